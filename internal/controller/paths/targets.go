package paths

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/room"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// targets returns the route that each side is to move to, or nil.
func (p *pair) targets() (targets [2]*route.Route) {
	if p.sides[0].service.Back {
		return p.mirrors()
	}
	needs := func(i int) bool { return p.sides[i] != nil && !p.sides[i].sound }
	if needs(0) && needs(1) {
		return p.restarts()
	}
	for i := range p.sides {
		if !needs(i) {
			continue
		}
		if targets[i] = p.apart(i, p.heldByOther(i)); targets[i] != nil || p.sides[1-i] == nil {
			// This side may never install its part, and the other's chain of former terms cannot wait for that.
			if other := p.sides[1-i]; other != nil && !other.busy && other.current != nil && !other.fits(other.current) {
				targets[1-i] = p.apart(1-i, join(p.sides[i].held, *targets[i]))
			}
			return targets
		}
		// The other makes room: by giving up backups if that will do, and else by moving.
		if path := p.pathOf(p.sides[1-i].book); path != nil {
			if targets[i], targets[1-i] = p.apart(i, *path), path; targets[i] != nil {
				return targets
			}
		}
		if targets, ok := p.jointly(); ok {
			return targets
		}
		if targets = ([2]*route.Route{}); p.yields(1 - i) {
			if targets[i] = p.apart(i, p.pinned(p.sides[1-i])); targets[i] != nil {
				return targets
			}
		}
	}
	for i, s := range p.sides {
		if s != nil && s.sound && !s.busy {
			if r := p.apart(i, p.heldByOther(i)); r != nil && p.improves(i, *r) {
				targets[i] = r
				break
			}
		}
	}
	return targets
}

// restarts is targets for when neither side has a path. A broken one may heal at any moment, so it is given up only if nothing else will do.
func (p *pair) restarts() (targets [2]*route.Route) {
	both, joint := p.jointly()
	if joint && !p.clashes(0, *both[0]) && !p.clashes(1, *both[1]) {
		return both
	}
	// The one that has just lost its path comes first, or else the first by name, until it has had its time. They then take turns,
	// since either's switches may install nothing.
	order := [2]int{0, 1}
	if p.yields(0) || !p.yields(1) && p.precedes() {
		order = [2]int{1, 0}
	}
	for _, i := range order {
		if i == order[1] && (p.yields(i) || p.overdue(p.sides[i])) {
			break
		}
		if targets[i] = p.apart(i, p.heldByOther(i)); targets[i] != nil {
			if other := 1 - i; joint {
				targets[other] = p.apart(other, join(p.sides[i].held, *targets[i]))
			}
			return targets
		}
	}
	if joint {
		return both
	}
	for _, i := range order {
		if targets[i] = p.apart(i, p.pinned(p.sides[1-i])); targets[i] != nil {
			break
		}
	}
	return targets
}

// soundRoute returns a side's route within a ban, unless a waypoint would lose its packets, or has just failed to install a rule.
// That would only keep the other from making room.
func (p *pair) soundRoute(i int, ban diverse.Ban) (route.Route, bool) {
	b := p.sides[i].book
	r, ok := p.route(b, ban)
	return r, ok && !slices.ContainsFunc(lawful.WaypointsOf(r), func(sw ident.Switch) bool {
		return p.stations[sw].unfiltering || b.ingress != nil && p.age(b.ingress.Date) < grace && p.stalls(b, sw, b.others...)
	})
}

// apart returns a side's route beside what the other uses, or nil.
func (p *pair) apart(i int, used route.Route) *route.Route {
	if r, ok := p.soundRoute(i, p.beside(used)); ok && p.sides[i].Breach == lawful.None && p.TakesRules(p.sides[i].service.To) {
		return &r
	}
	return nil
}

func (p *pair) jointly() (targets [2]*route.Route, ok bool) {
	for _, s := range p.sides {
		if s.service.barred || !p.TakesRules(s.service.From) || !p.TakesRules(s.service.To) {
			return targets, false
		}
	}
	search := lawful.PairOf(p.plan, p.sides[0].Service, p.sides[1].Service, p.soundRoute)
	search.Hasty = p.hasty
	var demands [2]*room.Demand
	for i, s := range p.sides {
		if d := p.demandFor(s.Terms); d != nil {
			demands[i] = &d.Demand
		}
	}
	routes, ok := room.Jointly(demands, search)
	return [2]*route.Route{&routes[0], &routes[1]}, ok
}

// improves reports whether a sound side would gain by a route. Each gain is strict, so the two cannot chase each other.
func (p *pair) improves(i int, r route.Route) bool {
	s := p.sides[i]
	path := p.pathOf(s.book)
	if path == nil || s.stale(s.current) || p.cramped(s.book) {
		return true
	}
	if was, is := s.service.joins(s.service.waypoints), s.service.joins(lawful.WaypointsOf(r)); was != is {
		return is
	}
	isShaky := func(id uint32) bool { return p.going[id] == shaky }
	if was, is := slices.ContainsFunc(path.Links, isShaky), slices.ContainsFunc(r.Links, isShaky); was != is || r.Cost != path.Cost {
		return was && !is || was == is && r.Cost < path.Cost && (s.service.onBackup || !p.waitsForRoom(1-i))
	}
	working := 0
	for _, way := range s.current.Egress().Reserved {
		if _, state := p.Travel(way.From, way.Hops); way.Protects.Hop != 0 && state == fabric.Open {
			working++
		}
	}
	l, ok := p.reservation(i, r, route.Route{})
	return ok && len(l.reserved)-len(l.legs) > working
}

// waitsForRoom reports whether a side has no path, and has met a full link. The other may have made way for it, and would be sent away again if it came back.
func (p *pair) waitsForRoom(i int) bool {
	s := p.sides[i]
	return s != nil && !s.sound && p.demandFor(s.Terms) != nil && p.demandFor(s.Terms).Met
}
