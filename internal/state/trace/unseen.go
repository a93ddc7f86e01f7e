package trace

import (
	"iter"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A packet that a router sends by a port with no link may come to another router unseen, over a LAN or by way of one that
// has no agent. The view cannot show that way, but it does show where the packet's address is.

// locality has the routes of one region's routers for their own addresses, their connected subnets, and what they hand to a
// gateway outside the view. A default route says nothing of where an address is.
type locality struct {
	Switch
	// at is one of those routers.
	at ident.Switch
}

func (l *locality) routes() *table { return &l.bridges[foreign.Operators] }

func localities(p *plan.Plan, n *Snapshot) (all []*locality) {
	regions := map[string]*locality{}
	for id := range ident.Switch(p.NumSwitches()) {
		sw := p.Switch(id)
		t := n.Switch(sw.Name)
		if !t.isRouter {
			continue
		}
		if regions[sw.Region] == nil {
			regions[sw.Region] = &locality{Switch{isRouter: true}, id}
			all = append(all, regions[sw.Region])
		}
		for _, e := range t.bridges[foreign.Operators].entries {
			if e.does(foreign.OnLink) || e.prefix.Bits() > 0 && t.leavesView(&e) {
				regions[sw.Region].routes().add(entry{e.key, e.priority, &details{actions: e.actions}})
			}
		}
	}
	for _, l := range all {
		l.routes().sort()
	}
	return all
}

// leavesView reports whether a route has an output with no link, as that for a router's own address has.
func (sw *Switch) leavesView(e *entry) bool {
	return slices.ContainsFunc(e.actions, func(a *pb.Action) bool {
		_, linked := sw.links[a.GetOutput()]
		return a.GetOutput() != "" && !linked
	})
}

// barred yields the localities that a way must not go on to, if it leaves a router by a port with no link, or is for someone else on a link's LAN.
func (a *auditor) barred(p Packet, w Way) iter.Seq[*locality] {
	return func(yield func(*locality) bool) {
		last := w.last()
		if len(a.localities) == 0 || !w.leaves() && w.Fate != Unclaimed || !a.Switch(last.Switch).isRouter || last.entry == nil || last.entry.hasGateway(foreign.OwnPort) || !a.entrance(a.Snapshot, p) {
			return
		}
		from := a.id(p.Switch)
		for _, l := range a.localities {
			if a.misses(w, from, l.at) && !yield(l) {
				return
			}
		}
	}
}

// mayBypassUnseen reports whether a packet leaves the view short of its firewall, for an address that is beyond that.
func (a *auditor) mayBypassUnseen(p Packet, w Way) bool {
	for l := range a.barred(p, w) {
		if w.Fate == PassedOn && len(l.routes().matching(new(Step), &p)) > 0 || !l.disowns(End{}, &p) {
			return true
		}
	}
	return false
}
