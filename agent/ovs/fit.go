package ovs

import (
	"slices"

	"github.com/cairn-sdn/cairn/agent/internal/describe"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// On a bridge, the rules at a service's ends have some actions that the view does not show, since no rule may lack them. A first rule
// asks the door if it names no port, and clears the sender's tag. One that delivers through the operator's table ends with departure.

// fitted adds those actions to a rule.
func fitted(f openflow.Flow) openflow.Flow {
	if f.Goto == rule.LocalTable {
		f.Actions = slices.Concat(f.Actions, departure(f.Match, 0))
	}
	if i := labelPush(f.Actions); i >= 0 {
		f.Actions = slices.Insert(slices.Clone(f.Actions), i, untag)
	}
	if _, attached := f.Match.Find(openflow.InPort); !attached && !takesLabels(f.Match) && len(f.Actions) > 0 {
		f.Actions = append([]openflow.Action{askDoor}, f.Actions...)
	}
	return f
}

// plain takes off as many of them as a rule has.
func plain(f openflow.Flow) openflow.Flow {
	if len(f.Actions) > 1 && f.Actions[0].Equal(askDoor) {
		f.Actions = f.Actions[1:]
	}
	if i := labelPush(f.Actions); i > 0 && f.Actions[i-1].Equal(untag) {
		f.Actions = slices.Concat(f.Actions[:i-1], f.Actions[i:])
	}
	if f.Goto == rule.LocalTable {
		end := departure(f.Match, 0)
		if start := len(f.Actions) - len(end); start >= 0 && slices.EqualFunc(f.Actions[start:], end, openflow.Action.Equal) {
			f.Actions = f.Actions[:start]
		}
	}
	return f
}

func isFitted(f openflow.Flow) bool {
	return !isRule(f) || slices.EqualFunc(f.Actions, fitted(plain(f)).Actions, openflow.Action.Equal)
}

// refit replaces the rules that lack some, as an earlier agent's may. Neither a packet nor the view sees a gap.
func (s *session) refit() (changes []openflow.Change) {
	for _, f := range s.rules {
		if !isFitted(f) {
			changes = append(changes, openflow.Change{Flow: fitted(plain(f))})
		}
	}
	return changes
}

var pushLabel = openflow.PushMPLS(typeMPLS)

// labelPush returns the place of the action that gives a packet its first label, or -1.
func labelPush(actions []openflow.Action) int {
	i := slices.IndexFunc(actions, pushLabel.Equal)
	if _, used := describe.LabelSet(actions[i+1:]); used == 0 {
		return -1
	}
	return i
}

func takesLabels(m openflow.Match) bool {
	ethType, _ := m.Number(openflow.EthType)
	return uint16(ethType) == typeMPLS
}
