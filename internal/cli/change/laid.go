package change

import (
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/room"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// sold reports whether some links have capacities and some services bandwidths. Only then can one lack room.
func (c *Cabling) sold(p *plan.Plan) bool {
	return p.HasCapacities() && slices.ContainsFunc(c.services(p), func(s plan.Service) bool { return s.Bandwidth != 0 })
}

// ReadPaths learns where the services lie, if that bears on capacity. It asks for those of each owner, by the name of the
// application or "" for the operators. Without that, loads are worked out as if all services were placed afresh.
func (c *Cabling) ReadPaths(p *plan.Plan, list func(application string) ([]*client.ServiceStatus, error)) error {
	if !c.sold(p) {
		return nil
	}
	laid, read := map[string]*client.ServiceStatus{}, map[ident.Application]bool{}
	for _, s := range c.services(p) {
		if s.Bandwidth == 0 || read[s.Owner] {
			continue
		}
		prefix := strings.TrimSuffix(s.Name, ownName(s))
		statuses, err := list(strings.TrimSuffix(prefix, "/"))
		if read[s.Owner] = true; err != nil {
			return err
		}
		for _, status := range statuses {
			laid[prefix+status.Name] = status
		}
	}
	c.laid = laid
	return nil
}

// booked returns the booking of a cabling's services, and names those that have less room than they ask for.
// They have the paths that they are known to have, as far as those are sound and fit. The rest are admitted beside them.
func (c *Cabling) booked(w *world) (_ *booking, waiting []string) {
	b := newBooking(w, c.services(w.Plan))
	if c == nil {
		return b, b.admit()
	}
	for i, s := range b.services {
		if status := c.laid[s.Name]; status.GetReason() != fabric.NotRaised.Name() {
			b.follow(i, status.GetPath(), int64(s.Bandwidth))
		}
	}
	for i, s := range b.services { // No status tells the former bandwidth of one that was not raised, so it has all that it can have.
		if status := c.laid[s.Name]; status.GetReason() == fabric.NotRaised.Name() {
			b.follow(i, status.GetPath(), 0)
		}
	}
	return b, b.admit()
}

// follow gives a service a path by its switches' names, at its bandwidth or else at what is left there, if that is at least so much.
func (b *booking) follow(i int, path []string, least int64) {
	var r route.Route
	for k, name := range path {
		sw, known := b.Plan.Named(name)
		if r.Switches = append(r.Switches, uint32(sw)); !known {
			return
		} else if k == 0 {
			continue
		}
		link := b.likeliest(i, r.Switches[k-1], r.Switches[k])
		if link == spoilt {
			return
		}
		r.Links, r.Cost = append(r.Links, link), r.Cost+uint64(b.carrying.At(link))
	}
	if len(path) == 0 || !b.allows(i, r) {
		return
	}
	h := b.holding(i, r, int64(b.services[i].Bandwidth))
	for _, lane := range h.lanes {
		h.rate = min(h.rate, b.spare[lane]/room.Times(h.lanes, lane))
	}
	if h.rate >= least {
		b.hold(i, h)
	}
}

// likeliest returns the link by which a service goes from one switch to the next, or spoilt. Of parallel ones that is the cheapest with room.
func (b *booking) likeliest(i int, from, to uint32) uint32 {
	takes, best, bestTakes := b.takes(i, int64(b.services[i].Bandwidth)), spoilt, false
	for _, e := range b.flood.exits[from] {
		id := e.lane.Link()
		if e.peer != to || b.closed[id] || !b.terms[i].MayUse(id) {
			continue
		}
		if fits := takes(e.lane); best == spoilt || fits && !bestTakes || fits == bestTakes && b.carrying.Weight(id) < b.carrying.Weight(best) {
			best, bestTakes = id, fits
		}
	}
	return best
}
