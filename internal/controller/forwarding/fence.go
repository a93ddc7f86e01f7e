package forwarding

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// noteFence takes one of the flows that a switch's driver keeps for itself, and flags the services that it may have shut out.
func (x *index) noteFence(sw ident.Switch, f *pb.Flow, delta int) {
	h, port := &x.switches[sw], f.Match.InPort
	if !h.Count(f, delta) {
		return
	}
	for _, link := range x.plan.LinksOf(sw) {
		if port == "" || x.plan.Link(link).From(sw).Port == port {
			x.agenda.flagLink(link)
		}
	}
}

// shut reports whether the labels that a switch sends over a link meet a fence with no gate.
func (x *index) shut(from ident.Switch, link uint32) bool {
	wire := x.plan.Link(link).From(from)
	return x.switches[wire.Peer].Shuts(wire.PeerPort)
}

// spills reports whether a path ends at a bridge with neither its rule nor a fence, whose other flows may send the labels anywhere.
func (x *index) spills(s *service) bool {
	last := len(s.path) - 1
	return last >= 0 && len(s.links) > last && s.links[last] != noLink &&
		x.switches[x.plan.Link(s.links[last]).From(s.path[last].sw).Peer].ReportsOnly()
}

// barred reports whether a route comes to a shut gate.
func (x *index) barred(r route.Route) bool {
	for i, link := range r.Links {
		if x.shut(ident.Switch(r.Switches[i]), link) {
			return true
		}
	}
	return false
}

// carries reports whether a service's packets get over the i'th link of its path.
func (w *work) carries(s *service, i int) bool {
	return s.links[i] == noLink || w.View.Costs().At(s.links[i]) != costs.Unusable && !w.shut(s.path[i].sw, s.links[i])
}

// gated returns a router that takes no link which is shut at either end.
func (w *work) gated() *route.Router {
	if w.gatedRouter == nil {
		var links []uint32
		for id := range ident.Switch(w.plan.NumSwitches()) {
			for _, link := range w.plan.LinksOf(id) {
				if w.switches[id].Shuts(w.plan.Link(link).From(id).Port) {
					links = append(links, link)
				}
			}
		}
		w.gatedRouter = w.router.Avoiding(nil, links)
	}
	return w.gatedRouter
}
