package forwarding

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// Neither of a diverse pair is turned onto a route that shares a risk with the other's path, while that is whole. If the two paths
// share one all the same, as when the pair is newer than they are, one is stopped: the one that does not work, or else the second by name.

func (s *service) partner() *service {
	if s.limits == nil {
		return nil
	}
	return s.limits.partner
}

func (s *service) isSecond() bool { return s.partner().Name < s.Name }

// touchPartner follows a change in a service, on whose path its partner's route depends.
func (x *index) touchPartner(s *service) {
	if other := s.partner(); other != nil {
		s.route, s.routed, other.route, other.routed = nil, 0, nil, 0
		s.limits.pairing, other.limits.pairing = pairing{}, pairing{}
		x.touch(other)
	}
}

// share reports whether a route of a service has a risk in common with its partner's path.
func (x *index) share(s *service, r route.Route) bool {
	return lawful.Share(x.plan, &s.Service, &s.partner().Service, r, x.taken(s.partner()))
}

// beside returns what a service's path leaves its partner to do without.
func (x *index) beside(s *service) diverse.Ban { return x.besideRoute(s, x.taken(s)) }

func (x *index) besideRoute(s *service, r route.Route) diverse.Ban {
	return lawful.PairOf(x.plan, &s.Service, &s.partner().Service, nil).Beside(r)
}

// fit reports whether a path works, within its service's own constraints.
func (x *index) fit(s *service) bool { return s.works(0, len(s.path)) && !x.oversteps(s) }

// delivers reports whether a path is fit, and loses its packets at no port of its ends or its appliances.
func (x *index) delivers(s *service) bool {
	return x.fit(s) && x.serves(s, x.taken(s))
}

// serves reports whether a path on a route would deliver.
func (x *index) serves(s *service, r route.Route) bool {
	shut, _ := x.shutEnd(s)
	_, filtered := x.waypointsBut(x.cutOffAt, s, r.Switches)
	return filtered && shut == None
}

// givesWay reports whether a path is to be stopped for its partner's sake.
func (x *index) givesWay(s *service) bool {
	other := s.partner()
	return other != nil && (len(s.path) > 1 || s.arrives) && x.fit(other) && (s.isSecond() || !x.fit(s)) && x.share(s, x.taken(s))
}

// routeUnder returns a service's route under a ban, whatever its partner does.
func (w *work) routeUnder(s *service, ban diverse.Ban) (route.Route, bool) {
	search := func(router *route.Router) (route.Route, bool) {
		return w.search(router.Avoiding(ban.Switches, ban.Links), s)
	}
	r, ok := search(w.router)
	if !ok || slices.Contains(ban.Switches, uint32(s.From)) {
		return route.Route{}, false
	}
	return w.refine(r, search, nil, func(sw ident.Switch) bool { return w.shuns(s, sw) })
}

// pairedRoute returns the route for one of a pair. Both ask it, each for itself, and the answers agree: a path that is
// fit stays while the other needs a way, and moves only if the other can have none beside it. The other waits for that.
func (w *work) pairedRoute(s *service) (route.Route, bool) {
	other, side, both := s.partner(), 0, [2]*service{s, s.partner()}
	if s.isSecond() {
		side, both = 1, [2]*service{other, s}
	}
	s.limits.pairing = pairing{searched: w.era}
	alone, ok := w.routeUnder(s, diverse.Ban{})
	if !ok { // That counts for nothing, as a controller that knows of an island makes no search.
		return alone, false
	}
	find := func(either int, ban diverse.Ban) (route.Route, bool) {
		if either == side && len(ban.Switches)+len(ban.Links) == 0 {
			return alone, true
		}
		r, ok := w.routeUnder(both[either], ban)
		s.limits.searches += searchesFor(ok)
		return r, ok
	}
	holds, yields := w.fit(s), w.fit(other)
	switch stuck := !w.delivers(s) || s.onBypass(); {
	case stuck && (yields || holds && !w.delivers(s)) && !w.delivers(other) && w.serves(s, alone): // No room is kept for a path that loses its packets.
		if r, ok := find(side, w.beside(other)); ok && w.serves(s, r) {
			return r, true
		}
		return alone, true
	case stuck && yields:
		if r, ok := find(side, w.beside(other)); ok {
			return r, true
		}
	case holds && !s.onBypass() && (!yields || other.onBypass()):
		if _, ok := find(1-side, w.beside(s)); ok {
			return w.taken(s), true
		}
	}
	routes, ok, _ := lawful.PairOf(w.plan, &both[0].Service, &both[1].Service, find).Find()
	switch {
	case ok && (!yields || !w.share(s, routes[side])):
		return routes[side], true
	case yields:
		s.limits.blocked = ok
		return w.taken(s), holds && !s.onBypass()
	case other.arrives && w.delivers(s) && !s.onBypass() && w.share(s, alone): // A cheaper route is not worth the partner's path.
		return w.taken(s), true
	case !holds && (side == 1 || !w.serves(s, alone)): // There is no pair, and neither carries.
		theirs, routed := find(1-side, diverse.Ban{})
		s.limits.defers = routed && (w.serves(other, theirs) || side == 1 && !w.serves(s, alone))
	}
	return alone, true
}

// pairing is what else was found with the route of one of a pair, in the era searched.
type pairing struct {
	searched uint64
	searches int
	// blocked says that it will have a route once its partner has moved.
	blocked bool
	// defers says that only one of the two can have its route, and the partner comes first.
	defers bool
}

// defers reports whether a path that is ready is to leave its partner some more time. The view does not show all that
// can keep that from being laid, so it is not waited for any longer.
func (w *work) defers(s *service) bool {
	return s.partner() != nil && s.limits.searched == w.era && s.limits.defers && w.now-w.past(max(s.laid, s.spareLaid)) <= patience
}

// rivalOfPair returns a route without some switches, that leaves the partner its path, or if it can, its route.
func (w *work) rivalOfPair(s *service, without []uint32) (route.Route, bool) {
	other := s.partner()
	under := func(ban diverse.Ban) (route.Route, bool) {
		return w.routeUnder(s, diverse.Ban{Switches: slices.Concat(ban.Switches, without), Links: ban.Links})
	}
	if w.fit(other) {
		return under(w.beside(other))
	}
	if theirs, ok := w.routeFor(other, nil); ok {
		if r, ok := under(w.besideRoute(other, theirs)); ok {
			return r, true
		}
	}
	return under(diverse.Ban{})
}

// makeRoom moves the partner of a service that waits for it to.
func (w *work) makeRoom(s *service) {
	if other := s.partner(); other != nil && s.limits.searched == w.era && s.limits.blocked {
		w.move(other)
	}
}

// offer is the turn of one of a pair onto a route whose rules are ready.
type offer struct {
	route.Route
	turn func()
}

// offerTurn leaves a turn for the round's end, since the partner may be ready too, and on a rival route. It returns the forks.
func (w *work) offerTurn(u urgency, s *service, detours []detour, turns []rule.Action) (forks []ident.Switch) {
	r := route.Route{Switches: []uint32{uint32(s.From)}}
	for n, d := range detours {
		if fork := s.path[d.fork]; fork.rule == nil || fork.rule.action() != turns[n] {
			forks = append(forks, fork.sw)
		}
		for _, at := range d.stops {
			if link, planned := w.plan.LinkAt(at.sw, at.port); planned {
				r = w.over(r, link)
			}
		}
	}
	w.offers[s] = append(w.offers[s], offer{r, func() { w.turn(u, s, detours, turns) }})
	return forks
}

// turnPairs makes the turns that were offered, but none that shares a risk with a partner that is being rejoined, or that comes first and turns too.
// A path that the view has broken may carry packets all the same, so one that is in a turn's way is stopped first.
func (w *work) turnPairs() {
	ready := slices.SortedFunc(maps.Keys(w.offers), byID)
	for _, s := range ready {
		w.offers[s] = slices.DeleteFunc(w.offers[s], func(own offer) bool {
			clashes := func(other offer) bool {
				return lawful.Share(w.plan, &s.Service, &s.partner().Service, own.Route, other.Route)
			}
			theirs, rejoined := w.rejoined[s.partner()]
			return rejoined && clashes(offer{Route: theirs}) || s.isSecond() && slices.ContainsFunc(w.offers[s.partner()], clashes)
		})
	}
	obstructed := func(s *service) bool {
		other := s.partner()
		return (len(other.path) > 1 || other.arrives) && slices.ContainsFunc(w.offers[s], func(own offer) bool { return w.share(s, own.Route) })
	}
	for _, s := range ready {
		other := s.partner()
		if obstructed(s) {
			if w.stop(other); other.arrives {
				continue
			}
		}
		if obstructed(other) || len(w.offers[s]) == 0 {
			continue
		}
		if (!other.drops() || other.From != s.From) && !w.clearFor(s) {
			continue
		}
		for _, own := range w.offers[s] {
			own.turn()
		}
		if other.drops() && other.hasSpare() && len(w.offers[other]) == 0 { // It may have been turned, and not yet be reported so.
			w.out.keep(other.From, rule.Rule{Service: other.ID, Match: other.entrance().match()}.Flow())
		}
	}
}

// clearFor keeps the rules that a partner may have been turned into off the switches that a service is ready to turn onto, and reports whether
// the view has none there. A turn that is yet to be reported then leads nowhere, and the switch that took it need not answer.
func (w *work) clearFor(s *service) bool {
	other, free := s.partner(), true
	for _, own := range w.offers[s] {
		taken := w.besideRoute(s, own.Route).Switches
		for e := range other.spare() {
			if slices.Contains(taken, uint32(e.sw)) && (e.date > other.laid || !w.fit(other)) {
				w.out.remove(urgent, other.ID, e.sw, other.match(e.place))
				free = false
			}
		}
		for i := 0; i < len(taken) && !s.isSecond(); i++ { // The second's fork may never answer, and must not keep the first down.
			w.out.withhold(other, ident.Switch(taken[i]))
		}
	}
	return free
}

// stop takes a path away at every hop, and leaves the rules beside it.
func (w *work) stop(s *service) {
	w.out.drop(s.ID, s.entrance())
	for _, h := range s.path[1:] {
		w.out.remove(urgent, s.ID, h.sw, s.match(h.place))
	}
}
