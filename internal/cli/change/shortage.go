package change

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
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

// shortageOf returns that of a change from one world to another. It also names the services that would start to wait for room.
func (p *Proposal) shortageOf(before, after *world) (short Shortage, waiting []string) {
	if !p.Cabling.sold(p.Next) || !p.BearsOnRoutes() {
		return Shortage{}, nil
	}
	was, waited := p.Cabling.booked(before)
	is := newBooking(after, p.Cabling.services(p.Next))
	broken := is.inherit(was)
	is.mark()
	short = is.repair(broken, func(string) bool { return false })
	return short, Beyond(waited, is.admit())
}

// inherit gives the services the paths that they had before a change. It returns in order those that must leave theirs: it is
// down or unlawful now, or no longer fits beside the earlier ones.
func (b *booking) inherit(was *booking) (broken []int) {
	former := make(map[string]*holding, len(was.services))
	for i, s := range was.services {
		former[s.Name] = was.held[i]
	}
	for i, s := range b.services {
		h := former[s.Name]
		if h == nil || !b.joins(i, h.Route) {
			continue
		}
		r, rate, wired := route.Route{Switches: h.Switches}, min(h.rate, int64(s.Bandwidth)), true
		for _, link := range h.Links {
			id, has := b.linkLike(was.Plan.Link(link))
			if wired = wired && has; wired {
				r.Links, r.Cost = append(r.Links, id), r.Cost+uint64(b.carrying.At(id))
			}
		}
		if !wired || !b.allows(i, r) || !b.take(i, b.holding(i, r, rate)) {
			b.hold(i, &holding{Route: route.Route{Switches: []uint32{uint32(s.From), uint32(s.To)}, Links: []uint32{spoilt}}, rate: rate})
		}
		if slices.ContainsFunc(b.held[i].Links, b.down) {
			broken = append(broken, i)
		}
	}
	return broken
}

// few is the most broken paths that are all repaired by the controllers' own search.
const few = 16

// repair gives new paths to some services whose paths are broken, earliest first, but for those that are known to be lost.
// One that finds no room overbooks its cheapest route, and stops unless others then make way.
func (b *booking) repair(broken []int, lost func(name string) bool) (short Shortage) {
	were, stuck, detours := make([]*holding, len(broken)), []int(nil), map[breach][]detour{}
	giveUp := func(k int) { b.hold(broken[k], &holding{lanes: were[k].lanes, rate: were[k].rate, broken: true}) }
	for k, i := range broken {
		if were[k] = b.held[i]; lost(b.services[i].Name) {
			giveUp(k)
		} else if len(broken) <= few || b.terms[i].Limits != nil {
			b.hold(i, nil)
		}
	}
	for k, i := range broken {
		if h := b.held[i]; h != nil && h != were[k] { // It is lost, or has moved already.
			continue
		}
		moved, sure := false, false
		if b.held[i] != nil {
			moved, sure = b.bypass(i, detours)
		}
		met := true
		if !sure {
			moved, met = b.move(i, were[k].rate)
		}
		if met && !moved {
			b.hold(i, &holding{broken: true})
			stuck = append(stuck, k)
		} else if !moved {
			giveUp(k)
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
			giveUp(k)
			continue
		}
		for _, lane := range b.overbooks(h) {
			b.makeWay(h, lane, unmoved)
		}
		full, j := b.overbooks(h), b.partners[i]
		if len(full) == 0 && (j == alone || !b.held[j].carries() || !lawful.Share(b.Plan, &b.services[i], &b.services[j], h.Route, b.held[j].Route)) {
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
	return h.of(lane) - b.spare[lane] - b.unused[lane]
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
