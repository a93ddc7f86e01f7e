package paths

import (
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

const (
	// shedEvery outlasts a decision's way into the view, so that no overbooking is undone twice.
	shedEvery period = 21
	// shedWork is in searches, and maxUnmoved bounds the services of one lane that find no other path before the round gives up on it.
	shedWork, maxUnmoved = 2048, 8
	// overbooking is how long a lane stays overbooked after a path on it has changed, sooner than stop a service. Most failures are over by then.
	overbooking = int64(30 * time.Second / time.Microsecond)
)

// shed undoes overbooking. The latest services of a lane move if they can, and in the end stop if they cannot.
func (w *work) shed() {
	if len(w.over) == 0 || !w.calm || !w.due(0, shedEvery) {
		return
	}
	lanes, gone := slices.Sorted(maps.Keys(w.over)), set[*service](nil)
	start := int(uint64(uint32(w.Tick)*golden) * uint64(len(lanes)) >> 32)
	w.searches = shedWork
	for i := 0; i < len(lanes) && w.searches > 0; i++ {
		w.searches--
		w.relieve(lanes[(start+i)%len(lanes)], &gone)
	}
}

// relieve sees to one lane, and adds the services that leave it to those that are gone.
func (w *work) relieve(lane fabric.Lane, gone *set[*service]) {
	users, excess := w.usersOf(lane), -w.capacity(lane)
	users = slices.DeleteFunc(users, gone.has)
	part := func(s *service) int64 { return sumAt(w.holdingsAt(s, s.rate), lane).paths }
	for _, s := range users {
		excess += part(s)
	}
	if excess <= 0 || !w.LinkState(lane.Link()).Carries() {
		return
	}
	moved, unmoved := false, 0
	for _, s := range users {
		if excess <= 0 || unmoved == maxUnmoved {
			break
		} else if w.searches <= 0 {
			return
		}
		w.searches--
		p := w.place(s, true)
		if len(p.steps) == 0 || !p.demands[0].found || sumAt(p.demands[0].laid, lane).paths > 0 {
			w.count(p)
			unmoved++
			continue
		}
		w.out.add(w.commit(p))
		w.visited.put(s, true)
		moved, excess = gone.put(s, true), excess-part(s)
	}
	if moved || slices.ContainsFunc(users, func(s *service) bool { return w.age(w.book(s).current.Date()) < overbooking }) {
		return
	}
	for i := 0; excess > 0; i++ {
		s := users[i]
		w.out.add(w.parking(w.book(s), w.refusalAt(s, lane)))
		w.visited.put(s, true)
		gone.put(s, true)
		excess -= part(s)
	}
}

// usersOf returns the working services whose paths have a part of a lane, the latest first.
func (x *index) usersOf(lane fabric.Lane) (users []*service) {
	for _, way := range [...]fabric.Lane{lane, lane.Reverse()} {
		from, _ := x.Start(way)
		numbers := x.Numbers(from, lane.Link())
		for _, hop := range [...]segment.Adjacency{numbers.Own, numbers.Bundle} {
			for _, t := range x.stations[from].by(hop) {
				for _, id := range x.presentUsers(x.turns.at(t.id)) {
					if s := x.services.at(id); s.works && s.rate > 0 && (way == lane || s.Line) {
						users = append(users, s)
					}
				}
			}
		}
	}
	slices.SortFunc(users, func(a, b *service) int { return byNumber(b, a) })
	return slices.Compact(users)
}
