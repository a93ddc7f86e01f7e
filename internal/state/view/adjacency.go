package view

import (
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Adjacencies returns a switch's planned links, with their numbers. They are in the order of Plan.LinksOf.
func (s *state) Adjacencies(sw ident.Switch) adjacency.Table { return s.adjacenciesUnder(s.plan, sw) }

func (s *state) adjacenciesUnder(p *plan.Plan, sw ident.Switch) adjacency.Table {
	record, _ := s.tree.Get(fact.AdjacenciesKey(sw))
	return must(adjacency.Decode(adjacency.WiresOf(p, sw), record))
}

// keepNumbers follows a change of an old plan. From rules 4 on, it gives no number to a second link.
func (ed *Editor) keepNumbers(old *plan.Plan) {
	if old.Rules() < evidence.Rules4 {
		if ed.plan.Rules() >= evidence.Rules5 && ed.plan.Roster().LastRecovery > 0 {
			ed.renumber()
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

// renumber gives new numbers to the switches that may have had some in versions that a recovery has lost. Old headers still hold those.
// Before rules 4, the view has one empty flow for all the entries of such a switch, once that is back.
func (ed *Editor) renumber() {
	for sw := range ident.Switch(ed.plan.NumSwitches()) {
		if ed.Restored(sw) || ed.tree.Has(fact.AppendFlowKey(nil, sw, &pb.Flow{Table: evidence.MaxTable})) {
			spent := adjacency.Table{Last: max(1, ed.Adjacencies(sw).Last)}
			if record := spent.RewireAfter(ed.plan.Roster().LastRecovery, adjacency.WiresOf(ed.plan, sw)).Record(); record != nil {
				ed.batch.Put(fact.AdjacenciesKey(sw), record)
				ed.changed()
			}
		}
	}
}
