package change

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/room"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// Shortage is what a failure or a change does for want of capacity.
type Shortage struct {
	// Overbooked names the links that are left with more than their capacity, when every service that can has moved.
	Overbooked []string `json:"overbooked,omitempty"`
	// NoRoom names the services that the controllers then stop, though they have a route.
	NoRoom []string `json:"no_room,omitempty"`
}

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
	// left is the world's network, less the links that have failed, which are in order.
	left   lawful.Network
	failed []uint32
	// services has those with a bandwidth and their partners, earliest first.
	services []plan.Service
	terms    []lawful.Terms
	partners []int

	held  []*holding
	// loads has what is reserved of each lane, and unused the part of that which broken paths have.
	loads, unused []int64
	// users has the services of each lane as of the last mark, and former what those held then that have moved since.
	users  [][]int
	former map[int]*holding
}

// newBooking returns one in which no service has a path yet.
func newBooking(w *world, all []plan.Service) *booking {
	b := &booking{world: w, left: w.Network, loads: make([]int64, 2*w.Plan.NumLinks()), unused: make([]int64, 2*w.Plan.NumLinks()), former: map[int]*holding{}}
	for i, partner := range partnersOf(all) {
		if all[i].Bandwidth != 0 || partner != alone && all[partner].Bandwidth != 0 {
			b.services = append(b.services, all[i])
		}
	}
	slices.SortStableFunc(b.services, func(a, b plan.Service) int { return cmp.Compare(a.ID, b.ID) })
	for _, s := range b.services {
		b.terms = append(b.terms, lawful.TermsOf(w.Plan, s))
	}
	b.partners, b.held = partnersOf(b.services), make([]*holding, len(b.services))
	return b
}

// admitAll goes through the services that lack their bandwidth, given the routes that they would have with no limits. It returns those that get no room.
func (b *booking) admitAll(unlimited map[string]lawful.Way) (waiting []int) {
	for i, s := range b.services {
		way, rate := unlimited[s.Name], int64(s.Bandwidth)
		if h := b.held[i]; h != nil && h.rate >= rate || !way.Found {
			continue
		}
		if h := b.holding(i, way.Route, rate); b.partners[i] == alone && !slices.ContainsFunc(h.lanes, func(l fabric.Lane) bool { return b.lacks(i, l, h.of(l)) }) {
			b.hold(i, h)
		} else if moved, met := b.move(i, rate); !moved && met {
			waiting = append(waiting, i)
		}
	}
	return waiting
}

// mark makes the present paths those that undo returns to.
func (b *booking) mark() {
	b.users, b.former = make([][]int, len(b.loads)), map[int]*holding{}
	for i, h := range b.held {
		for k := 0; h != nil && k < len(h.lanes); k++ {
			b.users[h.lanes[k]] = append(b.users[h.lanes[k]], i)
		}
	}
}

func (b *booking) undo() {
	for i, h := range b.former {
		b.hold(i, h)
	}
	b.left, b.failed, b.former = b.Network, nil, map[int]*holding{}
}

// fork returns a marked booking's copy, for another goroutine.
func (b *booking) fork() *booking {
	c := *b
	c.held, c.loads, c.unused, c.former = slices.Clone(b.held), slices.Clone(b.loads), slices.Clone(b.unused), map[int]*holding{}
	return &c
}

func (b *booking) holding(i int, r route.Route, rate int64) *holding {
	return &holding{Route: r, lanes: room.Lanes(b.terms[i], r), rate: rate}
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
		if b.loads[h.lanes[k]] += sign * h.rate; h.broken {
			b.unused[h.lanes[k]] += sign * h.rate
		}
	}
}

func (b *booking) capacity(lane fabric.Lane) int64 { return int64(b.Plan.Capacity(lane.Link())) }

// lacks reports whether a lane has no room for so much of a service, in place of what that has there.
func (b *booking) lacks(i int, lane fabric.Lane, wanted int64) bool {
	excess := b.loads[lane] + wanted - b.capacity(lane)
	return excess > 0 && wanted > 0 && b.capacity(lane) != 0 && excess > b.held[i].of(lane)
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
			_, failed := slices.BinarySearch(b.failed, link)
			return !failed && b.carrying.Weight(link) == b.carrying.Weight(other)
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
	routes, ok := [2]route.Route{1: b.held[j].Route}, false
	if routes[0], ok = pair.Sides[0].Find(pair.Beside(routes[1])); !ok {
		pair.Hasty = d.Met
		routes, ok, _ = pair.Find()
	}
	for side := 0; ok && side < len(both); side++ {
		b.hold(both[side], b.holding(both[side], routes[side], demands[side].Rate))
	}
	return ok, d.Met || demands[1].Met
}

// repair gives new paths to some services whose paths are broken, earliest first. One that finds no room overbooks its
// cheapest route, and stops unless others then make way.
func (b *booking) repair(broken []int) (short Shortage) {
	were, stuck := make([]*holding, len(broken)), []int(nil)
	for k, i := range broken {
		were[k] = b.held[i]
		b.hold(i, nil)
	}
	for k, i := range broken {
		if moved, met := b.move(i, were[k].rate); met && !moved {
			stuck = append(stuck, k)
		} else if !moved {
			b.hold(i, &holding{lanes: were[k].lanes, rate: were[k].rate, broken: true})
		}
	}
	cheapest, unmoved := make([]*holding, len(broken)), map[fabric.Lane]int{}
	for _, k := range stuck {
		cheapest[k] = b.cheapest(broken[k], were[k].rate)
		for _, lane := range b.overbooks(cheapest[k]) {
			unmoved[lane]++
		}
	}
	for _, k := range stuck {
		i, h := broken[k], cheapest[k]
		if h == nil {
			continue
		}
		for _, lane := range b.overbooks(h) {
			b.makeWay(h, lane, unmoved)
		}
		full := b.overbooks(h)
		if len(full) == 0 {
			b.hold(i, h)
			continue
		}
		short.NoRoom = append(short.NoRoom, b.services[i].Name)
		for _, lane := range full {
			short.Overbooked = append(short.Overbooked, b.Plan.LinkText(b.Plan.Link(lane.Link())))
		}
	}
	slices.Sort(short.NoRoom)
	slices.Sort(short.Overbooked)
	short.Overbooked = slices.Compact(short.Overbooked)
	return short
}

// cheapest returns the holding that a service would have if links had no limits, or nil.
func (b *booking) cheapest(i int, rate int64) *holding {
	n := b.left
	if j := b.partners[i]; j != alone && b.held[j].carries() {
		n = n.Avoiding(lawful.PairOf(b.Plan, &b.services[i], &b.services[j], nil).Beside(b.held[j].Route))
	}
	r, ok := n.Route(b.terms[i])
	if !ok {
		if r, ok = b.left.Route(b.terms[i]); !ok {
			return nil
		}
	}
	return b.holding(i, r, rate)
}

// excess returns by how much the traffic of a lane would exceed its capacity with one more holding.
func (b *booking) excess(h *holding, lane fabric.Lane) int64 {
	return b.loads[lane] - b.unused[lane] + h.of(lane) - b.capacity(lane)
}

// overbooks returns the lanes that have an excess with one more holding, which may be nil.
func (b *booking) overbooks(h *holding) []fabric.Lane {
	if h == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(h.lanes), func(lane fabric.Lane) bool { return b.excess(h, lane) <= 0 })
}

// makeWay moves the latest services off a lane that a holding would overbook, until too many of the lane's have failed to move.
func (b *booking) makeWay(h *holding, lane fabric.Lane, unmoved map[fabric.Lane]int) {
	b.book(h, +1)
	defer b.book(h, -1)
	for _, i := range slices.Backward(b.users[lane]) {
		if b.excess(nil, lane) <= 0 || unmoved[lane] >= room.MaxUnmoved {
			return
		}
		if own := b.held[i]; own.carries() && own.of(lane) > 0 {
			if moved, _ := b.move(i, own.rate); !moved {
				unmoved[lane]++
			}
		}
	}
}
