// Package room finds a service a route whose links have room for its bandwidth.
package room

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

const (
	// StrictTries bounds the searches by which one route of a service that must fit gets round full links.
	StrictTries = 64
	// LenientTries is the same for one that may overbook.
	LenientTries = 4
	// pairTries is the same for all the routes of one thorough search for a pair.
	pairTries = 8 * StrictTries
	// MaxUnmoved bounds the services of an overbooked lane that find no other path, before the latest are stopped.
	MaxUnmoved = 8
)

// Jointly runs a search for a pair of routes, which looks for each of them hundreds of times. Past a bound those no longer get round full links.
// The demands, of which either may be nil, have their Tries again afterwards.
func Jointly(demands [2]*Demand, pair *diverse.Pair) (routes [2]route.Route, ok bool) {
	left := pairTries
	if pair.Hasty {
		left = 2 * StrictTries
	}
	bounded := *pair
	for i, d := range demands {
		if d == nil {
			continue
		}
		bounded.Sides[i].Find = func(ban diverse.Ban) (route.Route, bool) {
			tries, before := d.Tries, d.Searches
			d.Tries = max(0, min(tries, left))
			r, ok := pair.Sides[i].Find(ban)
			d.Tries, left = tries, left-(d.Searches-before)
			return r, ok
		}
	}
	routes, ok, _ = bounded.Find()
	return routes, ok
}

// Demand is the bandwidth to find for a service, and what came of that.
type Demand struct {
	Rate int64
	// A Lenient one overbooks sooner than go without a path.
	Lenient bool
	// Worth, unless 0, is the cost of its present path, which another must beat.
	Worth uint64
	// Searches counts those for a way round. Each route may take Tries of them, however many were looked for before it.
	Searches, Tries int
	// Full is the first lane that was in the way, if it Met one.
	Full fabric.Lane
	Met  bool
}

// Search is a demand in a network.
type Search struct {
	*Demand
	lawful.Terms
	// Lacks reports whether a lane has no room for so much of the demand.
	Lacks func(lane fabric.Lane, wanted int64) bool
	// Cheapest returns the route of a search that keeps to the terms and to a ban, whatever the loads.
	Cheapest func(lawful.Searcher, diverse.Ban) (route.Route, bool)
	// AsGood reports whether a link can stand in for a parallel one.
	AsGood func(link, other uint32) bool

	// most is the count of Searches at which it gives up.
	most int
}

// Lanes returns those with a capacity that a route takes, once for each time. A line takes its links both ways.
func Lanes(t lawful.Terms, r route.Route) []fabric.Lane {
	lanes := make([]fabric.Lane, 0, len(r.Links))
	for i, id := range r.Links {
		if t.Plan.Capacity(id) == 0 {
			continue
		}
		lane := fabric.LaneOf(t.Plan, ident.Switch(r.Switches[i]), id)
		if lanes = append(lanes, lane); t.Service.Line {
			lanes = append(lanes, lane.Reverse())
		}
	}
	return lanes
}

// Times returns how often some lanes include one.
func Times(lanes []fabric.Lane, lane fabric.Lane) (n int64) {
	for _, other := range lanes {
		if other == lane {
			n++
		}
	}
	return n
}

// Find returns the cheapest route of a search that keeps to the terms and to a ban, and has room.
func (s Search) Find(search lawful.Searcher, ban diverse.Ban) (route.Route, bool) {
	first, ok := s.Cheapest(search, ban)
	if !ok {
		return first, false
	}
	s.most = s.Searches + s.Tries
	r, ok := s.roomy(first, search, ban)
	if !ok && !s.Lenient && s.Worth == 0 && s.Tries > 0 && len(first.Waypoints()) > 0 {
		r, ok = s.legByLeg(first, ban)
	}
	if !ok && s.Lenient {
		return first, true
	}
	return r, ok
}

// short returns the first of a route's lanes that lacks the room.
func (s Search) short(lanes []fabric.Lane) (_ fabric.Lane, is bool) {
	for _, lane := range lanes {
		if s.Lacks(lane, s.Rate*Times(lanes, lane)) {
			return lane, true
		}
	}
	return 0, false
}

// roomy searches again until a route has room. A router can only avoid a link both ways. That costs a single leg no route, if the link
// leaves a switch that the leg can reach or enters one from which it can go on. So each search avoids only those round the first and the last full lane.
func (s Search) roomy(r route.Route, search lawful.Searcher, ban diverse.Ban) (route.Route, bool) {
	ban.Links = slices.Clip(ban.Links)
	for ok := true; ok && (s.Worth == 0 || r.Cost < s.Worth); r, ok = s.Cheapest(search, ban) {
		r = s.sidestep(r, ban)
		lanes := Lanes(s.Terms, r)
		first, short := s.short(lanes)
		if !short {
			return r, true
		}
		if !s.Met {
			s.Full, s.Met = first, true
		}
		if s.Searches >= s.most {
			break
		}
		slices.Reverse(lanes)
		last, _ := s.short(lanes)
		from, _ := first.Start(s.Plan)
		to, _ := last.Reverse().Start(s.Plan)
		ban.Links = append(ban.Links, first.Link(), last.Link())
		for i, sw := range [...]ident.Switch{from, to} {
			for _, id := range s.Plan.LinksOf(sw) {
				if !slices.Contains(r.Links, id) && s.blocks(fabric.LaneOf(s.Plan, sw, id)^fabric.Lane(i)) {
					ban.Links = append(ban.Links, id)
				}
			}
		}
		s.Searches++
	}
	return route.Route{}, false
}

// sidestep replaces a route's full links with parallel ones that are as good, which takes no search.
func (s Search) sidestep(r route.Route, ban diverse.Ban) route.Route {
	p, other := s.Plan, r
	other.Links = slices.Clone(r.Links)
	for i, link := range r.Links {
		from := ident.Switch(r.Switches[i])
		if !s.blocks(fabric.LaneOf(p, from, link)) {
			continue
		}
		for _, id := range p.LinksOf(from) {
			if p.Across(id, from) == p.Across(link, from) && s.AsGood(id, link) && !slices.Contains(ban.Links, id) && !s.blocks(fabric.LaneOf(p, from, id)) {
				other.Links[i] = id
				break
			}
		}
	}
	if s.Oversteps(other) != lawful.None {
		return r
	}
	return other
}

// blocks reports whether the demand cannot cross a lane even once.
func (s Search) blocks(lane fabric.Lane) bool {
	return s.Lacks(lane, s.Rate) || s.Service.Line && s.Lacks(lane.Reverse(), s.Rate)
}

// legByLeg finds room through a route's waypoints, where one leg may need a link that is full in the direction of another.
func (s Search) legByLeg(like route.Route, ban diverse.Ban) (route.Route, bool) {
	r, ok := lawful.Legs(ident.Switch(like.Switches[0]), lawful.WaypointsOf(like), ident.Switch(like.Switches[len(like.Links)]), func(from, to uint32) (route.Route, bool) {
		leg := func(router *route.Router) (route.Route, bool) { return router.Segment(from, to) }
		if r, ok := s.Cheapest(leg, ban); ok {
			return s.roomy(r, leg, ban)
		}
		return route.Route{}, false
	})
	if !ok {
		return r, false
	}
	_, short := s.short(Lanes(s.Terms, r))
	return r, !short && s.Oversteps(r) == lawful.None
}
