package forwarding

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

const (
	// maxSearches bounds those for one route, each of which avoids what was wrong with those before.
	maxSearches = 8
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
	if s.partner() != nil {
		return *s.route, without == nil
	}
	// A deaf switch need not be told of a path that stays as it is.
	stays := s.crosses(s.route.Links) && carryAll(s.path) && !w.shaky(s.route.Links)
	search := func(router *route.Router) (route.Route, bool) { return w.search(router, s) }
	return w.refine(*s.route, search, without, func(sw ident.Switch) bool { return !stays && w.shuns(s, sw) })
}

func (w *work) search(router *route.Router, s *service) (route.Route, bool) {
	r, ok := w.routeWithin(router, s)
	_, lawful := w.waypointsOn(s, r.Switches)
	return r, ok && lawful && !w.endsAtLink(s)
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
func (w *work) steadiest(search searcher) (route.Route, bool) {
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

// searcher finds a route with some router.
type searcher func(*route.Router) (route.Route, bool)

// fault reports whether a route should not leave a switch by a link.
type fault func(from ident.Switch, link uint32) bool

// refine turns the router's answer into a route that comes to no shut gate, and to none of the barred switches. Where it can,
// that also avoids deaf switches, which a new path would wait for for ever, and then unsteady links.
func (w *work) refine(r route.Route, search searcher, barred []uint32, deaf func(ident.Switch) bool) (route.Route, bool) {
	ok, faulty := true, fault(w.shut)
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

// without searches again until a route has no fault. Each time it also avoids all the faulty links of each switch that the last left by one.
func (w *work) without(faulty fault, r route.Route, router *route.Router, search searcher, barred []uint32) (_ route.Route, ok bool) {
	var avoided []uint32
	for range maxSearches {
		known := len(avoided)
		for i, link := range r.Links {
			if from := ident.Switch(r.Switches[i]); faulty(from, link) {
				avoided = append(avoided, slices.DeleteFunc(slices.Clone(w.plan.LinksOf(from)), func(l uint32) bool { return !faulty(from, l) })...)
			}
		}
		if len(avoided) == known {
			return r, true
		}
		if r, ok = search(router.Avoiding(barred, avoided)); !ok {
			break
		}
	}
	return r, false
}
