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
	Plan *plan.Plan
	// Router has only the links that take services. One that is shut at either end takes none, either way.
	Router *route.Router
	// Deaf has the switches that are not to be relied on. A route may end at one, since the service has no other end, but start no leg there.
	Deaf map[ident.Switch]bool
}

// Avoiding returns the network without some switches and links.
func (n Network) Avoiding(ban diverse.Ban) Network {
	n.Router = n.Router.Avoiding(ban.Switches, ban.Links)
	return n
}

// Route returns that of a service, whatever its partner does. Thousands of switches may be deaf, so at first it avoids only those that it meets.
func (n Network) Route(t Terms) (route.Route, bool) {
	from, to := t.Service.From, t.Service.To
	harmless := func(sw uint32) bool { return !n.Deaf[ident.Switch(sw)] || ident.Switch(sw) == to }
	for searches := 1; harmless(uint32(from)); searches++ {
		r, ok := t.Search(n.Router)
		if !ok {
			break
		}
		if len(n.Deaf) == 0 {
			return r, true
		}
		met := slices.DeleteFunc(slices.Clone(r.Switches), harmless)
		if len(met) == 0 {
			if slices.ContainsFunc(append(r.Waypoints(), 0), func(i int) bool { return i < len(r.Links) && n.Deaf[ident.Switch(r.Switches[i])] }) {
				break
			}
			return r, true
		}
		if searches == maxSearches {
			for sw := range n.Deaf {
				met = append(met, uint32(sw))
			}
		}
		n = n.Avoiding(diverse.Ban{Switches: slices.DeleteFunc(met, harmless)})
	}
	return route.Route{}, false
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
		return n.Avoiding(ban).Route(both[side])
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
