package forwarding

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// A service with constraints shares no search with another, and its owner can make its searches long. So such services
// wait in lists of their own, of which a round takes a bounded part, and the others' repairs never wait behind them.
const (
	// These count searches. One that fails may have covered the whole network, and counts for failedSearch.
	repairSearches, laySearches, failedSearch = 256, 256, 8
	// constrainedReviews bounds the services that are reviewed in a tick, and searchedTogether those that share the cores.
	constrainedReviews, searchedTogether = 4, 8
	// maxSpare is how many of a service's unused rules a switch may keep, and two more for each waypoint.
	maxSpare = 3
)

// limits is what the index knows of a planned service with constraints.
type limits struct {
	plan.Limits
	// partner is the service that it shares no risk with, if the two name each other.
	partner *service
	// strays says that its path breaks a constraint.
	strays bool
	// searches counts those that finding the pair took, in the era searched.
	searches int
	searched uint64
}

type ownedName struct {
	owner ident.Application
	name  string
}

// constrained finds the planned services with constraints.
type constrained struct {
	byName map[ownedName]*service
	// astray has those whose paths have failed or stray, and dropping those that have none. Ripe has those of either that seem to lack only their turns.
	astray, dropping, ripe byOwner
	// reviews has them all, in place of the agenda's.
	reviews [slowReviewEvery]sorted
}

// byOwner has a list for each owner with any services in it, so that one's cannot crowd out another's.
type byOwner map[ident.Application]sorted

func (b *byOwner) put(s *service, in bool) {
	list := (*b)[s.Owner]
	switch list.put(s, in); {
	case len(list) == 0:
		delete(*b, s.Owner)
	case *b == nil:
		*b = byOwner{s.Owner: list}
	default:
		(*b)[s.Owner] = list
	}
}

// constrain follows a service's entry into the plan, or its leaving.
func (x *index) constrain(s *service) {
	c, name := &x.constrained, ownedName{s.Owner, s.Name}
	if s.limits != nil {
		if other := s.limits.partner; other != nil {
			other.limits.partner = nil
		}
		s.limits = nil
		delete(c.byName, name)
		c.astray.put(s, false)
		c.dropping.put(s, false)
		c.ripe.put(s, false)
		c.reviews[s.ID%slowReviewEvery].put(s, false)
	}
	if s.route, s.routed = nil, 0; !s.planned || s.Constraints == "" {
		return
	}
	x.agenda.reviews[s.ID%slowReviewEvery].put(s, false)
	c.reviews[s.ID%slowReviewEvery].put(s, true)
	s.limits, c.byName[name] = &limits{Limits: x.plan.Limits(s.Constraints)}, s
	if other := c.byName[ownedName{s.Owner, s.DiverseFrom()}]; other != nil && s.PairsWith(other.Service) {
		s.limits.partner, other.limits.partner = other, s
		x.touchPartner(s)
	}
}

func (s *service) partner() *service {
	if s.limits == nil {
		return nil
	}
	return s.limits.partner
}

func (s *service) strays() bool { return s.limits != nil && s.limits.strays }

// touchPartner follows a change in a service, on whose path its partner's route depends.
func (x *index) touchPartner(s *service) {
	if other := s.partner(); other != nil {
		s.route, s.routed, other.route, other.routed = nil, 0, nil, 0
		x.touch(other)
	}
}

// repriced has the paths over a link judged again, if they have a highest cost.
func (x *index) repriced(link uint32) {
	if len(x.constrained.byName) == 0 {
		return
	}
	l := x.plan.Link(link)
	for _, at := range [...]end{{l.A, l.APort}, {l.B, l.BPort}} {
		if w := x.wires.byEnd[at]; w != nil {
			for _, u := range w.users {
				if u.limits != nil && u.limits.MaxCost > 0 {
					x.touch(u.service)
				}
			}
		}
	}
}

// fileConstrained reports whether a service waits in one of the lists. One that lacks its first rule gets that like any other.
func (x *index) fileConstrained(s *service) bool {
	if s.limits == nil {
		return false
	}
	other := s.partner()
	s.limits.strays = x.oversteps(s) || other != nil && s.arrives && x.fit(other) && x.pairOf(s, other, nil).Share([2]route.Route{x.taken(s), x.taken(other)})
	waits := s.entered() && !x.forbidden(s) && (s.limits.strays || !s.works(0, len(s.path)))
	x.constrained.astray.put(s, waits && !s.drops())
	x.constrained.dropping.put(s, waits && s.drops())
	x.constrained.ripe.put(s, waits && s.ripe())
	return waits
}

// taken returns a service's path as a route.
func (x *index) taken(s *service) route.Route {
	r := route.Route{Switches: []uint32{uint32(s.From)}}
	for _, h := range s.path {
		if w := h.wire; w != nil && w.planned {
			r.Switches, r.Links, r.Cost = append(r.Switches, uint32(w.far.sw)), append(r.Links, w.link), r.Cost+uint64(x.view.Costs().At(w.link))
		}
	}
	return r
}

// oversteps reports whether a path breaks its service's own constraints. A bypass serves all of a link's services, and
// heeds none of theirs, so a path that is on one may.
func (x *index) oversteps(s *service) bool {
	return !s.limits.Allow(x.plan, x.taken(s)) ||
		slices.ContainsFunc(s.path, func(h hop) bool { return h.wire != nil && (h.wire.state == bypassed || h.wire.state == mending) })
}

func (x *index) fit(s *service) bool { return s.works(0, len(s.path)) && !x.oversteps(s) }

// under keeps the round's own router if it can, since that is the faster.
func under(router *route.Router, ban diverse.Ban) *route.Router {
	if len(ban.Switches)+len(ban.Links) == 0 {
		return router
	}
	return router.Avoiding(ban.Switches, ban.Links)
}

// routeWithin returns the cheapest route that meets a service's own constraints, if it has any.
func (x *index) routeWithin(router *route.Router, s *service) (route.Route, bool) {
	if s.limits == nil {
		return router.Route(uint32(s.From), uint32(s.To))
	}
	r, ok := under(router, diverse.Ban{Switches: s.limits.Switches, Links: s.limits.AllLinks(x.plan)}).Route(uint32(s.From), uint32(s.To))
	return r, ok && s.limits.Allow(x.plan, r)
}

func (x *index) pairOf(a, b *service, find func(*service, diverse.Ban) (route.Route, bool)) *diverse.Pair {
	pair := &diverse.Pair{Plan: x.plan}
	for i, s := range [...]*service{a, b} {
		pair.Sides[i] = diverse.Side{Ends: [2]uint32{uint32(s.From), uint32(s.To)}, Find: func(ban diverse.Ban) (route.Route, bool) { return find(s, ban) }}
	}
	return pair
}

// routeUnder returns a service's route under a ban, whatever its partner does.
func (w *work) routeUnder(s *service, ban diverse.Ban) (route.Route, bool) {
	search := func(router *route.Router) (route.Route, bool) {
		return w.search(under(router, ban), s)
	}
	r, ok := search(w.router)
	if !ok || slices.Contains(ban.Switches, uint32(s.From)) {
		return route.Route{}, false
	}
	return w.refine(r, search, nil, func(sw ident.Switch) bool { return w.shuns(s, sw) })
}

// pairedRoute returns the route for one of a pair. Both ask it, each for itself, and the answers agree: a path that is
// fit stays while the other needs a way, and moves only if the other can have none beside it.
func (w *work) pairedRoute(s *service) (route.Route, bool) {
	other, side, both := s.partner(), 0, [2]*service{s, s.partner()}
	if other.Name < s.Name {
		side, both = 1, [2]*service{other, s}
	}
	s.limits.searches, s.limits.searched = 0, w.era
	alone, ok := w.routeUnder(s, diverse.Ban{})
	if !ok { // That counts for nothing, as a controller that knows of an island makes no search.
		return alone, false
	}
	find := func(either *service, ban diverse.Ban) (route.Route, bool) {
		if either == s && len(ban.Switches)+len(ban.Links) == 0 {
			return alone, true
		}
		r, ok := w.routeUnder(either, ban)
		s.limits.searches += searchesFor(ok)
		return r, ok
	}
	pair := w.pairOf(both[0], both[1], find)
	beside := func(s, other *service) (route.Route, bool) { return find(s, pair.Beside(w.taken(other))) }
	// Of two fit paths that share a risk, the second gives way.
	holds, yields := w.fit(s) && (!s.limits.strays || side == 0), w.fit(other) && (!other.limits.strays || side == 1)
	switch {
	case holds && yields: // At its review it moves only onto a route that the other's present and next paths leave free.
		if routes, ok, _ := pair.Find(); ok && !pair.Share([2]route.Route{routes[side], w.taken(other)}) {
			return routes[side], true
		}
		return w.taken(s), true
	case holds && !s.limits.strays:
		return w.taken(s), true
	case holds:
		if _, ok := beside(other, s); ok {
			return w.taken(s), true
		}
	case yields:
		if r, ok := beside(s, other); ok {
			return r, true
		}
	}
	routes, ok, _ := pair.Find()
	switch {
	case ok || yields:
		return routes[side], ok
	case holds:
		return w.taken(s), true
	case side == 1: // There is no pair, and neither carries. The first goes alone if it can.
		if _, ok := find(other, diverse.Ban{}); ok {
			return route.Route{}, false
		}
	}
	return alone, true
}

func searchesFor(found bool) int {
	if found {
		return 1
	}
	return failedSearch
}

// conform works on some of the services with constraints.
func (w *work) conform() {
	ripened := func(s *service) bool { return w.fresh(s.spareLaid, w.now) && s.ripe() }
	unripe := func(s *service) bool { return !ripened(s) }
	w.rerouteFairly(repair, w.constrained.ripe, repairSearches, ripened)
	w.rerouteFairly(repair, w.constrained.astray, repairSearches, unripe)
	searches := searchedTogether
	if w.laysMany() {
		searches = laySearches
	}
	w.rerouteFairly(routine, w.constrained.dropping, searches, unripe)
	if w.storm {
		return
	}
	var due []*service
	for phase := range w.phases(slowReviewEvery) {
		all := rotated(w.constrained.reviews[phase], w.Tick/slowReviewEvery*constrainedReviews)
		due = append(due, all[:min(len(all), constrainedReviews)]...)
	}
	busy := func(s *service) bool {
		return s.spareLaid > s.laid || s.strays() || !s.works(0, len(s.path)) || s.leaves()
	}
	w.serve(slices.Values(slices.DeleteFunc(due, busy)), moveWork, (*service).entered, w.move)
}

// rerouteFairly divides some searches among the owners.
func (w *work) rerouteFairly(u urgency, waiting byOwner, searches int, wanted func(*service) bool) {
	owners, share := slices.Sorted(maps.Keys(waiting)), uint16(w.Tick*40503) // 65,536 over the golden ratio
	for i := 0; i < len(owners) && searches > 0; i++ {
		var next []*service
		list, most := waiting[owners[(i+int(share)*len(owners)>>16)%len(owners)]], searches/(len(owners)-i)+1
		// The step is another irrational share, or an owner whose turn is rare would always start at one place.
		list.from(uint16(w.Tick*27145), func(s *service) bool {
			if wanted(s) && (s.strays() || !w.awaits(s)) {
				next = append(next, s)
			}
			return len(next) < most
		})
		searches -= w.rerouteSome(u, next, most)
	}
}

// rerouteSome goes on until it has made so many searches, and returns how many it has. Those that an
// earlier round made count too, or a controller that has just started would stop elsewhere.
func (w *work) rerouteSome(u urgency, services []*service, most int) (searches int) {
	for some := range slices.Chunk(services, searchedTogether) {
		w.findRoutes(some, (*service).entered)
		for _, s := range some {
			if searches += searchesFor(w.reroute(u, s)); s.limits.searched == w.era {
				searches += s.limits.searches
			}
		}
		if searches >= most {
			break
		}
	}
	return searches
}

// reroute takes the next step in putting a service on its route, and reports whether it has one. With none, a path that strays is stopped.
func (w *work) reroute(u urgency, s *service) bool {
	r, ok := w.routeFor(s, nil)
	switch {
	case ok:
		w.shed(s)
		stops := w.stopsOf(s, r)
		if awaited := w.build(u, s, s.fitted(stops, s.detours(stops))); w.due(s.ID, tidyEvery) && !s.limits.strays && s.partner() == nil {
			w.layRivals(u, s, awaited)
		}
	case s.limits.strays || !s.drops() && !w.stalls(s) && !w.leadsOutOfSight(s):
		w.out.set(u, s, s.path[0].place, rule.Action{}, s.path[0].rule)
	}
	return ok
}

// shed removes the expired rules of a service wherever they pile up. A sweep waits for the service to rest, which an owner that keeps
// changing its constraints never lets it. A late turn into such a rule loses only that service's packets, until it is repaired.
func (w *work) shed(s *service) {
	spare := map[ident.Switch]int{}
	for e := range s.spare() {
		spare[e.sw]++
	}
	for e := range s.spare() {
		if spare[e.sw] > maxSpare+2*s.role.Len() && !w.fresh(e.date, w.now) {
			w.out.remove(urgent, s.ID, e.sw, s.match(e.place))
		}
	}
}

// askAwaited asks the switches, each in its turn, for the acknowledgements that free removed services' numbers.
func (w *work) askAwaited() {
	share := uint64(len(w.switches))/slowReviewEvery + 1
	for phase := range w.phases(slowReviewEvery) {
		for sw, time := range w.View.Awaited(ident.Switch(phase*share), ident.Switch(phase*share+share)) {
			if !w.View.Absent(sw) && !w.plan.Switch(sw).Revoked {
				w.out.Barrier(sw, time)
			}
		}
	}
}
