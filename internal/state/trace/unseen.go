package trace

import (
	"iter"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A packet that a router sends by a port with no link may come to another router unseen, over a LAN or by way of one that
// has no agent. The view cannot show that way, but it does show where the packet's address is.

// locality has the routes of one region's routers for their own addresses, their connected subnets, and what they hand to a
// gateway outside the view. A default route says nothing of where an address is.
type locality struct {
	Table
	// at is one of those routers.
	at ident.Switch
}

func localities(p *plan.Plan, n Network) (all []*locality) {
	regions := map[string]*locality{}
	for id := range ident.Switch(p.NumSwitches()) {
		sw := p.Switch(id)
		t := n.Table(sw.Name)
		if !t.router {
			continue
		}
		if regions[sw.Region] == nil {
			regions[sw.Region] = &locality{Table{router: true}, id}
			all = append(all, regions[sw.Region])
		}
		for i := range t.entries {
			if e := &t.entries[i]; e.does(rule.OnLink) || e.prefix.Bits() > 0 && t.leavesView(e) {
				f := e.flow()
				f.Match.InPort, f.Match.Other = "", ""
				regions[sw.Region].Add(f)
			}
		}
	}
	for _, l := range all {
		l.sort()
	}
	return all
}

// leavesView reports whether a route has an output with no link, as that for a router's own address has.
func (t *Table) leavesView(e *entry) bool {
	return slices.ContainsFunc(e.actions, func(a *pb.Action) bool {
		_, linked := t.links[a.GetOutput()]
		return a.GetOutput() != "" && !linked
	})
}

// barred yields the localities that a way must not go on to, if it leaves a router by a port with no link, or is for someone else on a link's LAN.
func (a *auditor) barred(p Packet, w Way) iter.Seq[*locality] {
	return func(yield func(*locality) bool) {
		last := &w.Steps[len(w.Steps)-1]
		if len(a.localities) == 0 || !w.handedOver() && w.Fate != Unclaimed || !a.Table(last.Switch).router || last.entry == nil || last.entry.hasGateway(rule.OwnPort) || !a.entrance(a.Network, p) {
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
		if w.Fate == PassedOn && len(l.matching(new(Step), &p)) > 0 || !l.disowns(End{}, &p) {
			return true
		}
	}
	return false
}
