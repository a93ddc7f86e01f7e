package ovs

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// The fence drops every labelled frame that no gate has admitted, since a host could claim with a label to
// have passed the firewall. A gate marks the frames from one trusted port, and has table 0 look at them
// again. So a port is fenced from the moment that it exists, with no help from the agent.

// admitted is the bit of the last register that a gate sets.
const admitted = 31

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
	return openflow.Flow{Priority: trap.Priority - 1, Cookie: rule.FenceCookie, Match: match, Actions: admit}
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
	f, ok := s.flows[fence.Key()]
	return ok && sameEffect(f, fence)
}

// mendFence returns the next changes towards the fence and the right gates. Wrong gates go first and by
// themselves, since a full table refuses a whole bundle that adds a flow.
func (s *session) mendFence() []openflow.Change {
	wanted := map[string]openflow.Flow{fence.Key(): fence, stray.Key(): stray}
	for _, name := range s.trusted {
		if p, ok := s.ports.named[name]; ok {
			g := gate(p.Number)
			wanted[g.Key()] = g
		}
	}
	var shut, others []openflow.Change
	for key, f := range s.flows {
		switch want, right := wanted[key]; {
		case f.Cookie != rule.FenceCookie:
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
