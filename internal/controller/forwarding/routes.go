package forwarding

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

const (
	// searchWork is what a search that no other round or service shares counts for, in steps.
	searchWork = 64
	// routesPerCore is the fewest that repay waking another core.
	routesPerCore = 4
)

// shuns reports whether a switch is deaf, and a service might do without it.
func (w *work) shuns(s *service, sw ident.Switch) bool {
	return sw != s.From && sw != s.To && w.deaf(sw)
}

func (x *index) shaky(links []uint32) bool { return slices.ContainsFunc(links, x.unsteady.has) }

// answer is what routeFor returns.
type answer struct {
	route.Route
	ok bool
}

// routeFor returns the route that a service should take, without some switches.
func (w *work) routeFor(s *service, without []uint32) (route.Route, bool) {
	if a, known := w.answers[s]; known && without == nil {
		return a.Route, a.ok
	}
	if w.cutOff(s) {
		return route.Route{}, false
	}
	return w.lookUp(s, without)
}

// cutOff reports whether a service is known to have no route, without a search.
func (w *work) cutOff(s *service) bool {
	if s.routed != w.era && w.island(s.From, s.To, nearby) != nil {
		s.route, s.routed = nil, w.era
	}
	return s.routed == w.era && s.route == nil
}

// lookUp is the part of routeFor that changes only its own service.
func (w *work) lookUp(s *service, without []uint32) (route.Route, bool) {
	if s.routed != w.era {
		w.findRoute(s)
	}
	if s.route == nil {
		return route.Route{}, false
	}
	if s.partner() != nil && without != nil {
		return w.rivalOfPair(s, without)
	} else if s.partner() != nil {
		return *s.route, true
	}
	// A deaf switch need not be told of a path that stays as it is.
	stays := s.crosses(s.route.Links) && carryAll(s.path) && !w.shaky(s.route.Links)
	search := func(router *route.Router) (route.Route, bool) { return w.search(router, s) }
	return w.refine(*s.route, search, without, func(sw ident.Switch) bool { return !stays && w.shuns(s, sw) })
}

// search keeps off the waypoints whose appliances are down, if it can.
func (w *work) search(router *route.Router, s *service) (route.Route, bool) {
	cheapest, ok := w.terms(s).Search(router)
	var down []uint32
	for r, found := cheapest, ok; found && len(down) < maxRivals; r, found = w.terms(s).Search(router.Avoiding(down, nil)) {
		via, named := w.waypointsOn(s, r.Switches)
		i := slices.IndexFunc(via[:s.role.Len()], func(sw ident.Switch) bool { return w.cutOffAt(uint32(sw)) })
		if !named || i < 0 {
			return r, named
		}
		down = append(down, uint32(via[i]))
	}
	return cheapest, ok
}

func (w *work) findRoute(s *service) {
	s.route, s.routed = nil, w.era
	if s.partner() != nil {
		if r, ok := w.pairedRoute(s); ok {
			s.route = &r
		}
	} else if r, ok := w.steadiest(func(router *route.Router) (route.Route, bool) { return w.search(router, s) }); ok {
		s.route = &r
	}
}

// steadiest searches without the unsteady links first, which in a storm spares many routes a second search.
func (w *work) steadiest(search lawful.Searcher) (route.Route, bool) {
	if len(w.unsteady) > 0 {
		if r, ok := search(w.steady); ok && len(r.Unvouched) == 0 {
			return r, true
		}
	}
	return search(w.router)
}

// findRoutes looks up, on all cores, the routes that visits to some services are likely to need.
func (w *work) findRoutes(services []*service, routed func(*service) bool) {
	services = slices.DeleteFunc(slices.Clone(services), func(s *service) bool { return s.settled == w.era || !routed(s) || w.cutOff(s) })
	found := make([]answer, len(services))
	spread(len(services), routesPerCore, func(i int) { found[i].Route, found[i].ok = w.lookUp(services[i], nil) })
	clear(w.answers)
	for i, s := range services {
		w.answers[s] = found[i]
	}
}

// refine turns the router's answer into a route that comes to no shut gate, and to none of the barred switches. Where it can,
// that also avoids deaf switches, which a new path would wait for for ever, and then unsteady links.
func (w *work) refine(r route.Route, search lawful.Searcher, barred []uint32, deaf func(ident.Switch) bool) (route.Route, bool) {
	ok, faulty := true, lawful.Fault(w.shut)
	if len(barred) > 0 {
		r, ok = search(w.router.Avoiding(barred, nil))
	}
	if ok {
		r, ok = w.without(faulty, r, w.router, search, barred)
	}
	if !ok {
		return route.Route{}, false
	}
	shutOrDeaf := func(from ident.Switch, link uint32) bool { return deaf(from) || w.shut(from, link) }
	if slices.ContainsFunc(r.Switches, func(sw uint32) bool { return deaf(ident.Switch(sw)) }) {
		if heard, ok := w.without(shutOrDeaf, r, w.router, search, barred); ok && len(heard.Unvouched) <= len(r.Unvouched) {
			r, faulty = heard, shutOrDeaf
		}
	} else {
		faulty = shutOrDeaf
	}
	if !w.shaky(r.Links) {
		return r, true
	}
	steady, ok := search(w.steady.Avoiding(barred, nil))
	if ok {
		steady, ok = w.without(faulty, steady, w.steady, search, barred)
	}
	if ok && len(steady.Unvouched) <= len(r.Unvouched) {
		r = steady
	}
	return r, true
}

// without searches again until a route has no fault.
func (w *work) without(faulty lawful.Fault, r route.Route, router *route.Router, search lawful.Searcher, barred []uint32) (route.Route, bool) {
	return lawful.Network{Plan: w.plan, Router: router, Shut: faulty}.Clear(r, func(router *route.Router) (route.Route, bool) {
		return search(router.Avoiding(barred, nil))
	})
}
