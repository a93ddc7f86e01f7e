package paths

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// An Ethernet line is two services here, which are twins: the way there, and the way back. Either repairs itself, as neither should wait
// for the other. But whenever the way there has a path that could be laid again, the way back takes the reverse of that.
//
// In a diverse pair of lines only the ways there search. A way back reserves nothing but what its twin has reserved,
// and what it holds counts as its twin's too. So no risk is common to any direction of the one line and any of the other.

// twin returns a line's other direction, or nil.
func (x *index) twin(s *service) *service {
	if !s.Line || s.removed {
		return nil
	}
	return x.serviceAt(fabric.OriginOf(new(s.Reversed())))
}

// strays reports whether the chain of a line's direction is not the reverse of its twin's.
func (x *index) strays(s *service, c *fabric.Chain) bool {
	twin := x.twin(s)
	if twin == nil {
		return false
	}
	other := x.book(twin).current
	if other == nil {
		return s.paired
	}
	own, its := x.routeOf(c), lawful.Reversed(x.routeOf(other))
	if !slices.Equal(own.Switches, its.Switches) || !slices.Equal(own.Waypoints(), its.Waypoints()) || s.Constraints != "" && !slices.Equal(own.Links, its.Links) {
		return true
	}
	return s.paired && s.Back && !within(x.footprint(c).Links, x.footprint(other).Links)
}

func within(some, sorted []uint32) bool {
	return !slices.ContainsFunc(some, func(id uint32) bool {
		_, has := slices.BinarySearch(sorted, id)
		return !has
	})
}

// rejoins reports whether a line's direction that delivers is to move for its twin's sake. Nothing can follow a path that is on a backup.
func (x *index) rejoins(s *service) bool {
	twin := x.twin(s)
	return twin != nil && (s.Back && s.astray || !s.Back && s.onBackup && (s.astray || twin.slot != 0))
}

// routeOf returns a chain's path, as far as its rules lead. Of parallel links it has the first.
func (x *index) routeOf(c *fabric.Chain) route.Route {
	r, waypoints := route.Route{Switches: []uint32{uint32(c.Stops[0].Switch)}, Waypoint: route.NoWaypoint}, []int(nil)
	for i, stop := range c.Stops {
		if stop.Filter {
			waypoints = append(waypoints, len(r.Links))
		}
		if c.Rules[i] == nil || c.Rules[i].Send == nil {
			continue
		}
		at := stop.Switch
		for _, a := range c.Rules[i].Send.Hops {
			peer, _, ok := x.Hop(at, a)
			if !ok {
				break
			}
			r.Switches, r.Links, r.Cost = append(r.Switches, uint32(peer)), append(r.Links, slices.Min(x.Links(at, a))), r.Cost+x.Cost(at, a)
			at = peer
		}
	}
	if len(waypoints) > 0 {
		r.Waypoint, r.Further = waypoints[0], waypoints[1:]
	}
	return r
}

// pathOf returns a service's present path as a route, if it could be laid again as it is.
func (x *index) pathOf(b *book) *route.Route {
	if !b.service.works || b.service.onBackup || !b.suits(b.current) {
		return nil
	}
	r := x.routeOf(b.current)
	for i, id := range b.service.turns {
		t := x.turns.at(id)
		links := x.Members(t.Switch, t.Hop)
		open := slices.IndexFunc(links, func(id uint32) bool { return x.going[id] != never })
		if open < 0 {
			return nil
		}
		r.Links[i] = links[open]
	}
	return &r
}

// mirrored returns the route that a line's way back is to take within a ban, if its twin has one to follow.
func (x *index) mirrored(s *service, ban diverse.Ban) *route.Route {
	if !s.Back {
		return nil
	}
	if r := x.pathOf(x.book(x.twin(s))); r != nil && !meets(r.Switches, ban.Switches) && !meets(r.Links, ban.Links) {
		return new(lawful.Reversed(*r))
	}
	return nil
}

// mirrors is targets for the ways back of two lines. One whose twin has given up its path does so too.
func (p *pair) mirrors() (targets [2]*route.Route) {
	for i, s := range p.sides {
		switch {
		case s == nil || s.busy:
		case p.book(p.twin(s.service)).current == nil:
			p.evict(s)
		case !s.sound || s.service.astray || !s.fits(s.current) || p.regains(i):
			targets[i] = p.mirrored(s.service, diverse.Ban{})
		}
	}
	return targets
}

func (p *pair) regains(i int) bool {
	r := p.mirrored(p.sides[i].service, diverse.Ban{})
	return r != nil && p.improves(i, *r)
}

// beyond returns the links by which a backup of a line's way back could leave what its twin has reserved.
func (x *index) beyond(s *service) (links []uint32) {
	if !s.Back {
		return nil
	}
	held := x.footprint(x.book(x.twin(s)).current)
	for _, sw := range held.Switches {
		for _, id := range x.plan.LinksOf(ident.Switch(sw)) {
			if !within([]uint32{id}, held.Links) {
				links = append(links, id)
			}
		}
	}
	return links
}
