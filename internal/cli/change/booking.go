package change

import (
	"cmp"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/room"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// holding is a service's path, and what it reserves there. One that is broken carries nothing, and keeps its room.
type holding struct {
	route.Route
	lanes  []fabric.Lane
	rate   int64
	broken bool
}

// carries and of also serve a nil holding, which is that of a service with no path.
func (h *holding) carries() bool { return h != nil && !h.broken }

func (h *holding) of(lane fabric.Lane) int64 {
	if h == nil {
		return 0
	}
	return h.rate * room.Times(h.lanes, lane)
}

// booking places services on paper as the controllers do: it admits them in order, repairs them even if that overbooks, and then undoes that.
type booking struct {
	*world
	// left is the world's network, less the links that have failed. closed has those, and all that take no service.
	left   lawful.Network
	failed []uint32
	closed []bool
	flood  flood
	// services has those with a bandwidth and their partners, earliest first.
	services []plan.Service
	terms    []lawful.Terms
	partners []int

	held []*holding
	// spare has what is not reserved of each lane, and unused what broken paths reserve.
	spare, unused []int64
	// users has the services of each lane as of the last mark, and former what those held then that have moved since.
	users  [][]int
	former map[int]*holding
}

// newBooking returns one in which no service has a path yet.
func newBooking(w *world, all []plan.Service) *booking {
	b := &booking{world: w, left: w.Network, flood: newFlood(w.Plan), unused: make([]int64, 2*w.Plan.NumLinks()), former: map[int]*holding{}}
	for id := range uint32(w.Plan.NumLinks()) {
		capacity := cmp.Or(int64(w.Plan.Capacity(id)), math.MaxInt64)
		b.spare, b.closed = append(b.spare, capacity, capacity), append(b.closed, !w.carries(id))
	}
	for i, partner := range partnersOf(all) {
		if all[i].Bandwidth != 0 || partner != alone && all[partner].Bandwidth != 0 {
			b.services = append(b.services, all[i])
		}
	}
	head := w.Plan.Head()
	slices.SortStableFunc(b.services, func(a, b plan.Service) int { return cmp.Compare(head.Order(a.ID), head.Order(b.ID)) })
	for _, s := range b.services {
		b.terms = append(b.terms, lawful.TermsOf(w.Plan, s))
	}
	b.partners, b.held = partnersOf(b.services), make([]*holding, len(b.services))
	return b
}

// admit goes through the services that have no path, or less than their bandwidth. It names those that have a route, and get no room.
func (b *booking) admit() (waiting []string) {
	unlimited := make([]lawful.Way, len(b.services))
	cores.Fill(len(b.services), func(i int) {
		if h := b.held[i]; h == nil {
			unlimited[i].Route, unlimited[i].Found = b.Route(b.terms[i])
		} else if h.carries() && h.rate < int64(b.services[i].Bandwidth) {
			unlimited[i] = lawful.Way{Route: h.Route, Found: true}
		}
	})
	for i, s := range b.services {
		rate := int64(s.Bandwidth)
		if !unlimited[i].Found || b.partners[i] == alone && b.take(i, b.holding(i, unlimited[i].Route, rate)) {
			continue
		}
		moved, met := false, true
		if !b.hemmedIn(i, rate) {
			moved, met = b.move(i, rate)
		}
		if met && !moved {
			waiting = append(waiting, s.Name)
		}
	}
	slices.Sort(waiting)
	return waiting
}

// mark makes the present paths those that undo returns to.
func (b *booking) mark() {
	b.users, b.former = make([][]int, len(b.spare)), map[int]*holding{}
	for i, h := range b.held {
		for k := 0; h != nil && k < len(h.lanes); k++ {
			b.users[h.lanes[k]] = append(b.users[h.lanes[k]], i)
		}
	}
}

// fail takes some links down until undo.
func (b *booking) fail(links []uint32) {
	b.left, b.failed = b.Avoiding(diverse.Ban{Links: links}), links
	for _, id := range links {
		b.closed[id] = true
	}
}

func (b *booking) down(link uint32) bool { return link == spoilt || b.closed[link] }

func (b *booking) undo() {
	for _, id := range b.failed {
		b.closed[id] = !b.carries(id)
	}
	for i, h := range b.former {
		b.hold(i, h)
	}
	b.left, b.failed, b.former, b.flood.cuts = b.Network, nil, map[int]*holding{}, nil
}

// fork returns a marked booking's copy, for another goroutine.
func (b *booking) fork() *booking {
	c := *b
	c.held, c.spare, c.unused, c.closed = slices.Clone(b.held), slices.Clone(b.spare), slices.Clone(b.unused), slices.Clone(b.closed)
	c.former, c.flood = map[int]*holding{}, b.flood.fork()
	return &c
}

func (b *booking) holding(i int, r route.Route, rate int64) *holding {
	return &holding{Route: r, lanes: room.Lanes(b.terms[i], r), rate: rate}
}

// joins reports whether a route has a service's ends.
func (b *booking) joins(i int, r route.Route) bool {
	return r.Switches[0] == uint32(b.services[i].From) && r.Switches[len(r.Links)] == uint32(b.services[i].To)
}

// allows reports whether a service may have a route, drains aside: those links are down.
func (b *booking) allows(i int, r route.Route) bool {
	return b.joins(i, r) && b.terms[i].Judge(r, math.MaxInt64) == lawful.None
}

// hold gives a service another holding, or none.
func (b *booking) hold(i int, h *holding) {
	if _, moved := b.former[i]; !moved {
		b.former[i] = b.held[i]
	}
	b.book(b.held[i], -1)
	b.book(h, +1)
	b.held[i] = h
}

func (b *booking) book(h *holding, sign int64) {
	for k := 0; h != nil && k < len(h.lanes); k++ {
		if b.spare[h.lanes[k]] -= sign * h.rate; h.broken {
			b.unused[h.lanes[k]] += sign * h.rate
		}
	}
}

// take is hold, if the holding fits.
func (b *booking) take(i int, h *holding) bool {
	fits := !slices.ContainsFunc(h.lanes, func(lane fabric.Lane) bool { return b.lacks(i, lane, h.of(lane)) })
	if fits {
		b.hold(i, h)
	}
	return fits
}

// lacks reports whether a lane has no room for so much of a service, in place of what that has there.
func (b *booking) lacks(i int, lane fabric.Lane, wanted int64) bool {
	return wanted > max(0, b.spare[lane]) && wanted-b.spare[lane] > b.held[i].of(lane)
}

// search returns the controllers' search for a service.
func (b *booking) search(i int, d *room.Demand) room.Search {
	t := b.terms[i]
	return room.Search{
		Demand: d, Terms: t,
		Lacks: func(lane fabric.Lane, wanted int64) bool { return b.lacks(i, lane, wanted) },
		Cheapest: func(search lawful.Searcher, ban diverse.Ban) (route.Route, bool) {
			return t.Constrain(search, b.left.Avoiding(ban).Router)
		},
		AsGood: func(link, other uint32) bool {
			return !b.down(link) && b.carrying.Weight(link) == b.carrying.Weight(other)
		},
	}
}

func (b *booking) find(i int, d *room.Demand, ban diverse.Ban) (route.Route, bool) {
	return b.search(i, d).Find(b.terms[i].Unconstrained, ban)
}

// move gives a service a new path if it finds one, and says whether it met a full lane. Its partner moves too, if that is in the way.
func (b *booking) move(i int, rate int64) (moved, met bool) {
	d := &room.Demand{Rate: rate, Tries: room.StrictTries}
	j := b.partners[i]
	if j == alone || !b.held[j].carries() {
		r, ok := b.find(i, d, diverse.Ban{})
		if ok {
			b.hold(i, b.holding(i, r, rate))
		}
		return ok, d.Met
	}
	both, demands := [2]int{i, j}, [2]*room.Demand{d, {Rate: b.held[j].rate, Tries: room.StrictTries}}
	pair := lawful.PairOf(b.Plan, &b.services[i], &b.services[j], func(side int, ban diverse.Ban) (route.Route, bool) { return b.find(both[side], demands[side], ban) })
	beside, ok := pair.Sides[0].Find(pair.Beside(b.held[j].Route))
	routes := [2]route.Route{beside, b.held[j].Route}
	if !ok {
		pair.Hasty = d.Met
		routes, ok = room.Jointly(demands, pair)
	}
	for side := 0; ok && side < len(both); side++ {
		b.hold(both[side], b.holding(both[side], routes[side], demands[side].Rate))
	}
	return ok, d.Met || demands[1].Met
}
