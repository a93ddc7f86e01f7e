package ovs

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The controllers go on asking for the rules that had no room, and hear only later that a full table has lost its own. So
// the driver keeps the room of a tenant's lost first rule, with a drop. The ledger does that for those with no port.

// withIncumbents adds those drops to a decision that brings a first rule which the bridge has never had.
func (s *session) withIncumbents(d decided) decided {
	spoken, brings := map[rule.Match]bool{}, false
	for i, f := range slices.Concat(d.remove, d.set) {
		m, ok := rule.MatchOf(f)
		if !ok || m.Label != 0 {
			continue
		}
		if spoken[m] = true; i < len(d.remove) {
			delete(s.ledger.incumbents, m)
		} else if !brings && s.ledger.incumbents[m] == "" {
			brings = s.lacks(f)
		}
	}
	if !brings {
		return d
	}
	for m, key := range s.ledger.incumbents {
		if isRule(s.rules[key]) || spoken[m] {
			continue
		}
		admission, admitted := s.ledger.guards[guardFlow(rule.Admission(0, m.From, m.Prefix, 0)).Key()]
		if drop := (rule.Rule{Service: admission.For, Match: m}).Flow(); !admitted {
			delete(s.ledger.incumbents, m)
		} else if s.lacks(drop) {
			d.set = append(d.set, drop)
		}
	}
	return d
}

// lacks reports whether the bridge has a rule's ports, and not the rule.
func (s *session) lacks(r *pb.Flow) bool {
	f, err := s.ports.encode(r)
	return err == nil && !isRule(s.rules[f.Key()])
}

// incumbentsOf returns, narrowest first, drops for the first rules that some steps bring back. No new service starts with one that carries.
func (s *session) incumbentsOf(steps []step) []openflow.Change {
	var drops []step
	for _, c := range steps {
		if m, _ := s.ports.entranceOf(c.Flow); c.growth > 0 && m.From.Port != "" && (s.ledger.incumbents[m] != "" || len(c.Actions) > 0) {
			c.Flow = dropping(c.Flow)
			drops = append(drops, c)
		}
	}
	slices.SortStableFunc(drops, func(a, b step) int { return cmp.Compare(b.prefix.Bits(), a.prefix.Bits()) })
	return changesOf(drops)
}

// halvings returns all of some changes, and then ever fewer from their start.
func halvings(changes []openflow.Change) (parts [][]openflow.Change) {
	for size := len(changes); size > 0; size /= 2 {
		parts = append(parts, changes[:size])
	}
	return parts
}
