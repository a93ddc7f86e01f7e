package paths

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/room"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

const (
	// shedWork is in searches. A storm leaves stormShedWork.
	shedWork, stormShedWork = 2048, 256
	// overbooking is how long a path that does not fit goes on after it has changed. Most failures are over by then.
	overbooking = int64(30 * time.Second / time.Microsecond)
	// atOnce is how far apart two paths may have come to a lane, and count as having come together. It covers the boot of a first switch.
	atOnce = rebooting
)

// sheds holds for one round in 16. That outlasts a decision's way into the view, so that no overbooking is undone twice.
func (r Round) sheds() bool { return r.Rarity() > Rare }

// shed undoes overbooking. The services of a lane move if they can. In the end those stop that cannot, and do not fit beside the earlier ones.
func (w *work) shed() {
	if len(w.over) == 0 || !w.sheds() {
		return
	}
	lanes, gone := slices.Sorted(maps.Keys(w.over)), set[*service](nil)
	start := int(uint64(uint32(w.Tick)*golden) * uint64(len(lanes)) >> 32)
	if w.searches = shedWork; w.stormy {
		w.searches = stormShedWork
	}
	for i := 0; i < len(lanes) && w.searches > 0; i++ {
		w.searches--
		w.relieve(lanes[(start+i)%len(lanes)], &gone)
	}
}

// user is a working service whose path has a part of a lane, and last changed at a date.
type user struct {
	*service
	part, date int64
}

// relieve sees to one lane, and adds the services that leave it to those that are gone.
func (w *work) relieve(lane fabric.Lane, gone *set[*service]) {
	var users []user
	excess := -w.capacity(lane)
	for _, s := range slices.DeleteFunc(w.usersOf(lane), gone.has) {
		u := user{s, sumAt(w.holdingsAt(s, s.rate), lane).paths, w.now - w.age(w.book(s).current.Date())}
		users, excess = append(users, u), excess+u.part
	}
	if excess <= 0 || !w.LinkState(lane.Link()).Carries() {
		return
	}
	newcomersFirst(users)
	leave := func(u user, steps []step) {
		w.out.add(steps)
		w.visited.put(u.service, true)
		gone.put(u.service, true)
		excess -= u.part
	}
	tried, unmoved := 0, 0
	for ; tried < len(users) && excess > 0 && unmoved < room.MaxUnmoved; tried++ {
		if w.searches <= 0 && unmoved < tried {
			return
		} else if steps := w.movingOff(users[tried].service, lane); steps != nil {
			leave(users[tried], steps)
		} else {
			unmoved++
		}
	}
	if unmoved < tried {
		return
	}
	left := w.capacity(lane)
	for i, u := range slices.Backward(users) {
		if u.part <= left {
			left -= u.part
		} else if w.age(u.date) >= overbooking && (i < tried || w.searches > 0) {
			var steps []step
			if i >= tried {
				steps = w.movingOff(u.service, lane)
			}
			if steps == nil {
				steps = w.parking(w.book(u.service), 0, w.refusalAt(u.service, lane))
			}
			leave(u, steps)
		}
	}
}

// movingOff returns the next steps that take a service off a lane, or nil if no other path has room.
func (w *work) movingOff(s *service, lane fabric.Lane) []step {
	w.searches--
	p := w.place(s, true)
	if len(p.steps) == 0 || !p.demands[0].found || sumAt(p.demands[0].laid, lane).paths > 0 {
		w.count(p)
		return nil
	}
	return w.commit(p)
}

// newcomersFirst puts users in the order in which they give way, so that a repair takes no room from a path that was there before.
// Those that came together get one date, and go by their numbers: a new service that raced a move must not win.
func newcomersFirst(users []user) {
	slices.SortFunc(users, func(a, b user) int { return cmp.Compare(b.date, a.date) })
	for i := 1; i < len(users); i++ {
		if users[i-1].date-users[i].date < atOnce {
			users[i].date = users[i-1].date
		}
	}
	slices.SortFunc(users, func(a, b user) int { return cmp.Or(cmp.Compare(b.date, a.date), byNumber(b.service, a.service)) })
}

// usersOf returns the working services whose paths have a part of a lane.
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
	slices.SortFunc(users, byNumber)
	return slices.Compact(users)
}
