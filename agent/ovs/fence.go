package ovs

import (
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// The fence drops every labelled frame that no gate has admitted, since a host could claim with a label to
// have passed the firewall. A gate marks the frames from one trusted port, and has table 0 look at them
// again. So a port is fenced from the moment that it exists, with no help from the agent.

const (
	// admitted is the bit of the last register that a gate sets.
	admitted = 31
	// A gate lapses by itself after gateLease seconds, so that none outlasts the agent that watches its link.
	// The agent renews it every renewEvery, which leaves a restart more than the 10 s that neighbours allow.
	gateLease, renewEvery = 15, 3 * time.Second
)

var (
	// labelled matches every frame that bears a service's label.
	labelled = openflow.Match{
		{ID: openflow.EthDst, Masked: true, Data: []byte{mark, 0, 0, 0, 0, 0, markMask, 0, 0, 0, 0, 0}},
		openflow.Exactly(openflow.EthType, typeMPLS),
	}
	unadmitted = append(slices.Clone(labelled), openflow.BitClear(openflow.LastRegister, admitted))
	admit      = []openflow.Action{openflow.SetBit(openflow.LastRegister, admitted), openflow.Resubmit(0)}

	fence = openflow.Flow{Priority: trap.Priority - 2, Cookie: rule.FenceCookie, Match: unadmitted}
	// stray drops the admitted labels that have no rule.
	stray = openflow.Flow{Priority: rule.LabelPriority - 1, Cookie: rule.FenceCookie, Match: labelled}
)

func gate(n openflow.PortNumber) openflow.Flow {
	match := append(openflow.Match{openflow.Exactly(openflow.InPort, n)}, unadmitted...)
	return openflow.Flow{Priority: trap.Priority - 1, Cookie: rule.FenceCookie, Match: match, Actions: admit, HardTimeout: gateLease}
}

// isUnadmitted reports whether a match is the fence's, or else that and a port.
func isUnadmitted(m openflow.Match) bool {
	if _, ok := m.Find(openflow.LastRegister); !ok {
		return false
	}
	rest := slices.DeleteFunc(slices.Clone(m), func(f openflow.Field) bool { return f.ID == openflow.InPort })
	return openflow.Flow{Priority: fence.Priority, Match: rest}.Key() == fence.Key()
}

func sameEffect(a, b openflow.Flow) bool {
	return slices.EqualFunc(a.Actions, b.Actions, openflow.Action.Equal) && len(a.Others)+len(b.Others) == 0 && a.Goto == b.Goto
}

// fenced reports whether the bridge has the fence.
func (s *session) fenced() bool {
	f, ok := s.fences[fence.Key()]
	return ok && sameEffect(f, fence)
}

// gated reports whether the bridge's fence lets a port's labels in. The first release's fence was a drop at
// each port that it did not trust, and had no gates.
func (s *session) gated(n openflow.PortNumber) bool {
	g := gate(n)
	if f, ok := s.fences[g.Key()]; ok || s.fenced() {
		return ok && sameEffect(f, g)
	}
	_, dropped := s.fences[openflow.Flow{Priority: g.Priority, Match: slices.Concat(g.Match[:1], labelled)}.Key()]
	return !dropped && slices.ContainsFunc(slices.Collect(maps.Values(s.fences)), func(f openflow.Flow) bool {
		return f.Priority == g.Priority && len(f.Actions) == 0
	})
}

// gates returns, by key, the gates of the trusted ports.
func (s *session) gates() map[string]openflow.Flow {
	gates := map[string]openflow.Flow{}
	for _, name := range s.trusted {
		if p, ok := s.ports.named[name]; ok {
			g := gate(p.Number)
			gates[g.Key()] = g
		}
	}
	return gates
}

// renewGates writes again the right gates that the bridge has. That takes no room in a full table.
func (s *session) renewGates() (changes []openflow.Change) {
	for key, g := range s.gates() {
		if _, ok := s.fences[key]; ok {
			changes = append(changes, openflow.Change{Flow: g})
		}
	}
	return changes
}

// mendFence returns the next changes towards the fence and the right gates. Wrong gates go first and by
// themselves, since a full table refuses a whole bundle that adds a flow.
func (s *session) mendFence() []openflow.Change {
	wanted := s.gates()
	wanted[fence.Key()], wanted[stray.Key()] = fence, stray
	var shut, others []openflow.Change
	for key, f := range s.fences {
		switch want, right := wanted[key]; {
		case !right && len(f.Actions) > 0:
			shut = append(shut, openflow.Change{Flow: f, Remove: true})
		case !right:
			others = append(others, openflow.Change{Flow: f, Remove: true})
		case sameEffect(f, want):
			delete(wanted, key)
		}
	}
	if len(shut) > 0 {
		return shut // The monitor's word of them brings the next turn.
	}
	for f := range maps.Values(wanted) {
		others = append(others, openflow.Change{Flow: f})
	}
	return others
}
