package paths

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/room"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

const (
	// shedWork is in searches. A storm leaves stormShedWork.
	shedWork, stormShedWork = 2048, 256
	fixedLanes              = 16
	// overbooking is how long a path that does not fit goes on after it has come. Most failures are over by then.
	overbooking = int64(30 * time.Second / time.Microsecond)
	// atOnce is how far apart two paths may have come to a lane, and count as having come together. A new service that raced a move must not win.
	atOnce = rebooting
)

// sheds holds for one round in 16. That outlasts a decision's way into the view, so that no overbooking is undone twice.
func (r Round) sheds() bool { return r.Rarity() > Rare }

// dismount takes the services with a bandwidth off their backups. All that one failure has put there go together, and so by rank,
// where a review would take each in its turn. In a storm that is left to the reviews.
func (w *work) dismount() {
	if w.Resumed || w.stormy || w.ticks() == 0 {
		return
	}
	ridden := riding
	if w.calm { // A link that only blinks moves nobody.
		ridden = patience
	}
	due := slices.DeleteFunc(slices.Collect(maps.Keys(w.riders)), func(s *service) bool {
		return w.moving.has(s) || !w.TakesRules(s.From) || w.outOfSight(s) || w.age(w.ridingSince(s)) < ridden
	})
	due = w.ranked(w.take(w.fairly(due), w.spanning(moveWork), moveWork))
	for _, steps := range w.visits(due, (&errand{aim: keeping, searches: w.spanning(searchWork)}).of) {
		if !slices.ContainsFunc(steps, w.leadsIntoDoubt) {
			w.out.add(steps)
		}
	}
}

// reclaim moves the services that overbook onto paths with room, before anybody else gets that. Those that fit by now say so.
func (w *work) reclaim() {
	var crowded []*service
	for _, s := range w.fairly(slices.Collect(maps.Keys(w.overbooking))) {
		switch own := w.holdingsAt(s, s.rate); {
		case !s.works || !w.TakesRules(s.From) || w.visited.has(s):
		case w.crowds(own):
			crowded = append(crowded, s)
		case w.sheds() && !slices.ContainsFunc(own, func(c claim) bool { return w.loads[c.lane].paths+w.placed[c.lane] > w.capacity(c.lane) }):
			w.out.add(w.policing(w.book(s), uint64(s.rate), false))
		}
	}
	bound := searchWork
	if w.sheds() && !w.stormy {
		bound = usualSpan * moveWork
	}
	crowded = w.take(slices.DeleteFunc(crowded, func(s *service) bool { return s.onBackup }), bound, min(bound, moveWork))
	slices.SortFunc(crowded, byRank)
	for _, steps := range w.visits(crowded, (&errand{aim: shedding, searches: together, brief: true}).of) {
		w.out.add(steps)
	}
}

// shed undoes overbooking. The services of a lane move if they can. In the end those stop that cannot, and do not fit beside the earlier ones.
func (w *work) shed() {
	if len(w.over) == 0 || !w.sheds() {
		return
	}
	lanes, e := slices.Sorted(maps.Keys(w.over)), &errand{aim: shedding, searches: shedWork}
	start := int(uint64(uint32(w.Tick)*golden) * uint64(len(lanes)) >> 32)
	if w.stormy {
		e.searches = stormShedWork
	}
	// The first lanes go in one order in every round, so that the clock has no say in who stops unless there are many.
	fixed := min(len(lanes), fixedLanes)
	lanes = slices.Concat(lanes[:fixed], lanes[max(start, fixed):], lanes[fixed:max(start, fixed)])
	var doomed []*service
	for i, whole := 0, e.searches; i < len(lanes); i++ {
		if i == fixed {
			e.searches = max(e.searches, whole/2)
		}
		if e.searches > 0 {
			e.searches--
			doomed = append(doomed, w.relieve(lanes[i], e)...)
		}
	}
	w.stop(doomed)
}

// user is a working service whose path has a part of a lane, and came there at a date.
type user struct {
	*service
	part, date int64
}

// lineUp returns the users that stay on a lane, in the order in which they give way, and by how much they exceed it.
func (w *work) lineUp(lane fabric.Lane) (users []user, excess int64) {
	excess = -w.capacity(lane)
	var overbooked int64
	for _, s := range w.usersOf(lane) {
		if laid, moves := w.moved[s]; moves && sumAt(laid, lane).paths == 0 {
			continue
		}
		u := user{service: s, part: sumAt(w.holdingsAt(s, s.rate), lane).paths}
		if users, excess = append(users, u), excess+u.part; s.state == room.Overbooking {
			overbooked += u.part
		}
	}
	if excess <= 0 {
		return nil, excess
	}
	for i := range users {
		users[i].date = w.now - w.age(w.arrival(users[i].service, lane, overbooked >= excess))
	}
	slices.SortFunc(users, func(a, b user) int { return cmp.Compare(b.date, a.date) })
	for i := 1; i < len(users); i++ {
		if users[i-1].date-users[i].date < atOnce {
			users[i].date = users[i-1].date
		}
	}
	slices.SortFunc(users, func(a, b user) int { return cmp.Or(cmp.Compare(b.date, a.date), byRank(b.service, a.service)) })
	return users, excess
}

// arrival returns when a service came to an overbooked lane. One that had the lane before its last move has had it since it was admitted.
// The excess is explained if those that say that they overbook make up all of it.
func (w *work) arrival(s *service, lane fabric.Lane, explained bool) int64 {
	right, known := w.View.Right(s.ID)
	c := w.book(s).current
	takes := func(p fact.Path) bool { return crosses(w.firstLeg(s, p, s.rate), lane) }
	switch {
	case !known: // The upgrade is not finalized.
		return c.Date()
	case s.state == room.Overbooking:
		return right.Moved
	case takes(right.Former):
		return right.Admitted
	case takes(right.Path):
		return max(right.Admitted, right.Moved)
	}
	came := right.Admitted
	if !right.Path.SameStops(right.Former) {
		came = max(came, right.Moved)
	}
	for _, r := range c.Rules[1:] { // No record has the hops of a later leg, so any repair there may have brought it.
		if !explained && r.Date-c.Egress().Date > patience {
			came = max(came, r.Date)
		}
	}
	return came
}

// relieve sees to one lane, and returns the services that must leave it and cannot. The rest of the round takes those for gone.
func (w *work) relieve(lane fabric.Lane, e *errand) (doomed []*service) {
	if !w.LinkState(lane.Link()).Carries() {
		return nil
	}
	users, excess := w.lineUp(lane)
	tried, unmoved := 0, 0
	for ; tried < len(users) && excess > 0 && unmoved < room.MaxUnmoved; tried++ {
		if e.searches <= 0 && unmoved < tried {
			return nil
		}
		if w.moveOff(users[tried].service, lane, e) {
			excess -= users[tried].part
		} else {
			unmoved++
		}
	}
	if unmoved < tried {
		return nil
	}
	left := w.capacity(lane)
	for i, u := range slices.Backward(users) {
		switch age := w.age(u.date); {
		case u.part <= left:
			left -= u.part
		case age < atOnce: // Its time runs from now on, whatever becomes of its path.
			w.out.add(w.policing(w.book(u.service), uint64(u.rate), true))
		case age >= overbooking && (i < tried || e.searches > 0 && !w.moveOff(u.service, lane, e)):
			doomed, w.moved[u.service] = append(doomed, u.service), nil
		}
	}
	return doomed
}

// stop has some services wait for the first overbooked lanes of their paths. It spares, by rank, those that fit once the others have gone:
// one that has to leave a lane may have made room on another.
func (w *work) stop(doomed []*service) {
	left := map[fabric.Lane]int64{}
	for _, s := range doomed {
		for _, c := range slices.DeleteFunc(w.holdingsAt(s, s.rate), func(c claim) bool { return !w.isOver(c) }) {
			if _, known := left[c.lane]; !known {
				_, excess := w.lineUp(c.lane)
				left[c.lane] = -excess
			}
		}
	}
	for _, s := range w.ranked(doomed) {
		own := slices.DeleteFunc(w.holdingsAt(s, s.rate), func(c claim) bool { return !w.isOver(c) })
		w.visited.put(s, true)
		if slices.ContainsFunc(own, func(c claim) bool { return sumAt(own, c.lane).paths > left[c.lane] }) {
			w.out.add(w.parking(w.book(s), 0, w.refusalAt(s, own[0].lane)))
			continue
		}
		for _, c := range own {
			left[c.lane] -= c.rate
		}
	}
}

// moveOff takes the next steps that get a service off a lane, and reports whether another path has room.
func (w *work) moveOff(s *service, lane fabric.Lane, e *errand) bool {
	p := w.place(s, e)
	e.searches--
	if e.count(p); len(p.steps) == 0 || !p.demands[0].found || sumAt(p.demands[0].laid, lane).paths > 0 {
		return false
	}
	w.out.add(w.commit(p))
	w.visited.put(s, true)
	return true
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
	slices.SortFunc(users, byRank)
	return slices.Compact(users)
}
