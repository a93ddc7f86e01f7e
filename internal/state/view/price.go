package view

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// A link whose ends sign no cost of their own has the plan's. The view writes that cost into both ports'
// records, and writes it again in the version in which the plan changes it. So a port's record gives its
// link's cost by itself, to every reader, whichever way the cost was chosen.

// unplannedCost is the cost of such a link while the plan does not have it. It carries no route then.
const unplannedCost = 1

// planCost returns the plan's cost for a link between two ports.
func (s *state) planCost(own, peer fact.End) uint32 {
	if id, planned := s.plan.LinkAt(own.Switch, own.Name); planned {
		if w := s.plan.Link(id).From(own.Switch); w.Peer == peer.Switch && w.PeerPort == peer.Name {
			return w.Floor
		}
	}
	return unplannedCost
}

// reprice brings up to date the ports of links that have come into the plan, left it, or changed in it.
func (ed *Editor) reprice(changed []plan.Link) {
	for _, l := range changed {
		ed.repricePort(l.A, l.APort)
		ed.repricePort(l.B, l.BPort)
	}
}

func (ed *Editor) repricePort(sw ident.Switch, name string) {
	if p := ed.Port(sw, name); p.PlanCost {
		p.Cost = ed.planCost(p.End, p.Peer)
		ed.key, ed.value = portKey(p.End), p.Append(ed.value[:0])
		ed.put()
	}
}
