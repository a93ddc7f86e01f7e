package forwarding

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// A service with constraints shares no search with another, and its owner can make its searches long. So such services
// wait in lists of their own, of which a round takes a bounded part, and the others' repairs never wait behind them.
// The work on each is the same as on any service.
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
	// strays says that its path breaks a constraint, and margin is what it allows its links' bypasses.
	strays bool
	margin *lawful.Margin
	pairing
}

type ownedName struct {
	owner ident.Application
	name  string
}

// constrained finds the planned services with constraints.
type constrained struct {
	byName map[ownedName]*service
	// astray has those whose paths have failed or are on a bypass, and dropping those that have none. Ripe has those of either that seem to lack only their turns.
	astray, dropping, ripe byOwner
	// reviews has them all, in place of the agenda's.
	reviews [slowReviewEvery]sorted
	// exempting has the services, planned or not, whose exemptions are not as they should be.
	exempting set[*service]
	// senders has, by port, those with a rule that sends packets there, on their paths or off them.
	senders map[end]sorted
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
			x.touchPartner(s)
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

func (s *service) strays() bool { return s.limits != nil && s.limits.strays }

func (x *index) terms(s *service) lawful.Terms {
	t := lawful.Terms{Plan: x.plan, Service: &s.Service}
	if s.limits != nil {
		t.Limits = &s.limits.Limits
	}
	return t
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
	waits := s.entered() && !x.forbidden(s) && (s.onBypass() || !s.works(0, len(s.path)))
	x.constrained.astray.put(s, waits && !s.drops())
	x.constrained.dropping.put(s, waits && s.drops())
	x.constrained.ripe.put(s, waits && s.ripe())
	return waits
}

func (s *service) onBypass() bool {
	return slices.ContainsFunc(s.path, func(h hop) bool { return h.wire != nil && h.wire.state >= bypassed })
}

// costOf counts a link that is down at its floor.
func (x *index) costOf(link uint32) uint64 {
	if cost := x.view.Costs().At(link); cost != costs.Unusable {
		return uint64(cost)
	}
	return uint64(x.plan.Link(link).Floor)
}

// along extends a route by the links of some hops.
func (x *index) along(r route.Route, hops []hop) route.Route {
	for _, h := range hops {
		if w := h.wire; w != nil && w.planned {
			r = x.over(r, w.link)
		}
	}
	return r
}

// over extends a route by a link of its last switch.
func (x *index) over(r route.Route, link uint32) route.Route {
	next := x.plan.Across(link, ident.Switch(r.Switches[len(r.Switches)-1]))
	r.Switches, r.Links, r.Cost = append(r.Switches, uint32(next)), append(r.Links, link), r.Cost+x.costOf(link)
	return r
}

// taken returns a service's path as a route.
func (x *index) taken(s *service) route.Route {
	return x.along(route.Route{Switches: []uint32{uint32(s.From)}}, s.path)
}

// oversteps reports whether a path breaks its service's own constraints, by itself or by the bypasses that it is on.
func (x *index) oversteps(s *service) bool {
	r := x.taken(s)
	own := r.Cost
	for _, h := range s.path {
		if h.wire == nil || h.wire.state != bypassed || h.exempt {
			continue
		}
		if x.exposes(s, h) {
			return true
		}
		for _, link := range h.wire.round {
			r.Cost += uint64(x.plan.Link(link).Floor)
		}
		r.Cost -= x.costOf(h.wire.link)
	}
	r.Cost = max(r.Cost, own)
	return (len(s.path) > 1 || s.arrives) && x.terms(s).Oversteps(r) != lawful.None
}

// mayLeave reports whether a service's constraints allow the link that a rule sends packets to, if there is one.
func (x *index) mayLeave(s *service, e *entry) bool {
	if s.limits == nil {
		return true
	}
	link, planned := x.plan.LinkAt(e.sw, e.action().Port)
	return !planned || x.terms(s).MayUse(link)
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
	w.mendFairly(w.constrained.ripe, repairSearches, ripened)
	w.mendFairly(w.constrained.astray, repairSearches, unripe)
	searches := searchedTogether
	if w.laysMany() {
		searches = laySearches
	}
	w.mendFairly(w.constrained.dropping, searches, unripe)
	w.mendFairly(w.heirs, searches, func(*service) bool { return true })
	if w.storm {
		return
	}
	var due []*service
	for phase := range w.phases(slowReviewEvery) {
		all := rotated(w.constrained.reviews[phase], w.Tick/slowReviewEvery*constrainedReviews)
		due = append(due, all[:min(len(all), constrainedReviews)]...)
	}
	busy := func(s *service) bool {
		return s.spareLaid > s.laid || !s.works(0, len(s.path)) || s.leaves()
	}
	w.serve(slices.Values(slices.DeleteFunc(due, busy)), moveWork, (*service).entered, w.move)
}

// mendFairly divides some searches among the owners.
func (w *work) mendFairly(waiting byOwner, searches int, wanted func(*service) bool) {
	owners, share := slices.Sorted(maps.Keys(waiting)), uint16(w.Tick*40503) // 65,536 over the golden ratio
	for i := 0; i < len(owners) && searches > 0; i++ {
		var next []*service
		list, most := waiting[owners[(i+int(share)*len(owners)>>16)%len(owners)]], searches/(len(owners)-i)+1
		// The step is another irrational share, or an owner whose turn is rare would always start at one place.
		list.from(uint16(w.Tick*27145), func(s *service) bool {
			if wanted(s) && !w.awaits(s) {
				next = append(next, s)
			}
			return len(next) < most
		})
		searches -= w.mendSome(next, most)
	}
}

// mendSome goes on until it has made so many searches, and returns how many it has. Those that an
// earlier round made count too, or a controller that has just started would stop elsewhere.
func (w *work) mendSome(services []*service, most int) (searches int) {
	defer w.layStalled(0)
	for some := range slices.Chunk(services, searchedTogether) {
		w.findRoutes(some, func(s *service) bool { return s.partner() == nil }) // One pair may take all the searches.
		for _, s := range some {
			w.mend(s)
			_, routed := w.routeFor(s, nil)
			if searches += searchesFor(routed); s.limits.searched == w.era {
				searches += s.limits.searches
			}
			if searches >= most {
				return searches
			}
		}
	}
	return searches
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
