package view

import (
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Adjacencies returns a switch's planned links, with their numbers. They are in the order of Plan.LinksOf.
func (s *state) Adjacencies(sw ident.Switch) adjacency.Table { return s.adjacenciesUnder(s.plan, sw) }

func (s *state) adjacenciesUnder(p *plan.Plan, sw ident.Switch) adjacency.Table {
	record, _ := s.tree.Get(fact.AdjacenciesKey(sw))
	return must(adjacency.Decode(adjacency.WiresOf(p, sw), record))
}

// Seed returns the secret from which legs get their tags. A view has one from rules 4 on, and it never changes.
func (s *state) Seed() (seed ident.Hash, ok bool) {
	record, ok := s.tree.Get(fact.SeedKey())
	copy(seed[:], record)
	return seed, ok
}

// keepSegments follows a change, with that body, of an old plan. The one that brings rules 4 gives the seed, and later ones keep the adjacencies' numbers.
func (ed *Editor) keepSegments(old *plan.Plan, body []byte) {
	if old.Rules() < evidence.Rules4 {
		if ed.plan.Rules() >= evidence.Rules4 {
			ed.batch.Put(fact.SeedKey(), fact.SeedRecord(plan.SeedOf(body)))
			ed.changed()
		}
		return
	}
	if old.SameWiring(ed.plan) {
		return
	}
	done := map[ident.Switch]bool{}
	for _, l := range compareWiring(old, ed.plan, func(_, _ uint32) {}) {
		for _, sw := range [...]ident.Switch{l.A, l.B} {
			if done[sw] {
				continue
			}
			done[sw] = true
			if record := ed.adjacenciesUnder(old, sw).RewireAfter(ed.plan.Head().Roster.LastRecovery, adjacency.WiresOf(ed.plan, sw)).Record(); record != nil {
				ed.batch.Put(fact.AdjacenciesKey(sw), record)
			} else {
				ed.batch.Delete(fact.AdjacenciesKey(sw))
			}
			ed.changed()
		}
	}
}
