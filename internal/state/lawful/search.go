package lawful

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// maxSearches bounds those for one route that avoid only what was wrong with those before.
const maxSearches = 8

// Searcher finds a route with some router.
type Searcher func(*route.Router) (route.Route, bool)

// Fault reports whether a route should not leave a switch by a link.
type Fault func(from ident.Switch, link uint32) bool

// Search is the Searcher of the cheapest route that keeps to the terms.
func (t Terms) Search(router *route.Router) (route.Route, bool) {
	return t.Constrain(t.Unconstrained, router)
}

// Unconstrained is the Searcher of the cheapest route that meets the policy.
func (t Terms) Unconstrained(router *route.Router) (route.Route, bool) {
	s := t.Service
	if s.Line {
		if _, opposite, _ := linePolicy(t.Plan, s); opposite {
			r, ok := router.Route(uint32(s.To), uint32(s.From))
			return Reversed(r), ok
		}
	}
	return router.Route(uint32(s.From), uint32(s.To))
}

// Reversed returns the switches, links and waypoints of a route from its other end.
func Reversed(r route.Route) route.Route {
	back, waypoints := route.Route{Cost: r.Cost, Switches: slices.Clone(r.Switches), Links: slices.Clone(r.Links), Waypoint: route.NoWaypoint}, r.Waypoints()
	slices.Reverse(back.Switches)
	slices.Reverse(back.Links)
	slices.Reverse(waypoints)
	for i := range waypoints {
		waypoints[i] = len(r.Links) - waypoints[i]
	}
	if len(waypoints) > 0 {
		back.Waypoint, back.Further = waypoints[0], waypoints[1:]
	}
	return back
}

// Constrain holds a search to the constraints.
func (t Terms) Constrain(search Searcher, router *route.Router) (route.Route, bool) {
	if t.Limits != nil {
		router = router.Avoiding(t.Limits.Switches, t.Limits.AllLinks(t.Plan))
	}
	r, ok := search(router)
	return r, ok && t.Oversteps(r) == None && t.Ends() == None
}

// Network is a version's links, as services can use them.
type Network struct {
	Plan   *plan.Plan
	Router *route.Router
	// Shut, unless nil, says which usable links take no service in one direction.
	Shut Fault
}

// Clear searches again until a route has no shut link. Each time it also avoids all the shut links of each switch that the last left by one.
// If that takes too long, it reads the whole network, and avoids each link that is shut either way.
func (n Network) Clear(r route.Route, search Searcher) (_ route.Route, ok bool) {
	var avoided []uint32
	for range maxSearches {
		known := len(avoided)
		for i, link := range r.Links {
			if from := ident.Switch(r.Switches[i]); n.Shut != nil && n.Shut(from, link) {
				avoided = append(avoided, slices.DeleteFunc(slices.Clone(n.Plan.LinksOf(from)), func(l uint32) bool { return !n.Shut(from, l) })...)
			}
		}
		if len(avoided) == known {
			return r, true
		}
		if r, ok = search(n.Router.Avoiding(nil, avoided)); !ok {
			return route.Route{}, false
		}
	}
	for link := range uint32(n.Plan.NumLinks()) {
		if l := n.Plan.Link(link); n.Shut(l.A, link) || n.Shut(l.B, link) {
			avoided = append(avoided, link)
		}
	}
	return search(n.Router.Avoiding(nil, avoided))
}

// Route returns that of a service, whatever its partner does.
func (n Network) Route(t Terms) (route.Route, bool) {
	r, ok := t.Search(n.Router)
	if !ok {
		return route.Route{}, false
	}
	return n.Clear(r, t.Search)
}

// Way is a service's route, if it has one.
type Way struct {
	route.Route
	Found bool
	// Unpaired says that it and its partner each have a route, but no two were found that share no risk. Only one of them
	// then carries traffic. Here that is the first by name, while the controllers keep the one that carries already.
	Unpaired bool
}

// Routes returns the ways that some services would get if none had a path yet. Both halves of a pair must be among them.
func (n Network) Routes(services []plan.Service) []Way {
	type ownedName struct {
		owner ident.Application
		name  string
	}
	ways, halves := make([]Way, len(services)), map[ownedName]int{}
	for i, s := range services {
		if ways[i].Route, ways[i].Found = n.Route(TermsOf(n.Plan, s)); !ways[i].Found || s.Constraints == "" {
			continue
		}
		halves[ownedName{s.Owner, s.Name}] = i
		j, met := halves[ownedName{s.Owner, s.DiverseFrom()}]
		if !met || !s.PairsWith(services[j]) {
			continue
		}
		if services[j].Name < s.Name {
			i, j = j, i
		}
		if routes, ok := n.pair([2]Terms{TermsOf(n.Plan, services[i]), TermsOf(n.Plan, services[j])}); ok {
			ways[i].Route, ways[j].Route = routes[0], routes[1]
		} else {
			ways[i].Unpaired, ways[j] = true, Way{Unpaired: true}
		}
	}
	return ways
}

func (n Network) pair(both [2]Terms) ([2]route.Route, bool) {
	routes, ok, _ := PairOf(n.Plan, both[0].Service, both[1].Service, func(side int, ban diverse.Ban) (route.Route, bool) {
		return Network{n.Plan, n.Router.Avoiding(ban.Switches, ban.Links), n.Shut}.Route(both[side])
	}).Find()
	return routes, ok
}

// PairOf returns the search for two services' routes, given that for either alone.
func PairOf(p *plan.Plan, a, b *plan.Service, find func(side int, ban diverse.Ban) (route.Route, bool)) *diverse.Pair {
	pair := &diverse.Pair{Plan: p}
	for i, s := range [...]*plan.Service{a, b} {
		pair.Sides[i] = diverse.Side{Ends: [2]uint32{uint32(s.From), uint32(s.To)}, Find: func(ban diverse.Ban) (route.Route, bool) {
			r, ok := find(i, ban)
			return r, ok && !slices.Contains(ban.Switches, uint32(s.From)) // A route within one switch has no link to do without.
		}}
	}
	return pair
}

// Share reports whether the paths of a diverse pair have a risk in common.
func Share(p *plan.Plan, a, b *plan.Service, ofA, ofB route.Route) bool {
	return PairOf(p, a, b, nil).Share([2]route.Route{ofA, ofB})
}
