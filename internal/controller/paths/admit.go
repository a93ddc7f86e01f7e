package paths

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// A round cannot know what the one before admitted. So it goes through all who ask in the order of their ranks, and admits again those
// whose rules are on their way. One that does not fit gets an ingress rule that says so, and thus leaves the queue. It comes back when
// the link that the rule names has room, and now and then in case another has.

// Whatever their links, the first retried of those that wait are tried, and about as many more for retryTicks on end. About glanced more try their cheapest routes.
const retried, glanced, retryTicks = together / 2, 512, 16

// intake is what a round has yet to do about those that ask for room.
type intake struct {
	// slow has those that may never get their rules, and must hold up no other.
	slow []*service
	// behind says that it has left out some that have a right to room, so that it cannot tell what is free.
	behind bool
}

// ripe reports whether a service that asks for room is to be seen to in its order. It must come after mapIslands.
func (w *work) ripe(in *intake, s *service) bool {
	switch {
	case s.state.Entered() && s.slot != 0: // Its repair comes first.
	case !w.mayConnect(&need{from: s.From, to: s.To, roles: s.roles}):
	case w.Absent(s.From) || w.Has(s.From, segment.TableFull, "") || w.stuck(s):
		in.slow = append(in.slow, s)
	default:
		return true
	}
	return false
}

// stuck reports whether a service has long had only some of its rules.
func (w *work) stuck(s *service) bool {
	if !w.admitted.has(s) || w.justBooted(s.From) {
		return false
	}
	var newest int64
	for h := range s.held.all() {
		if h.stop > 0 {
			newest = max(newest, h.date)
		}
	}
	return newest != 0 && w.age(newest) > rebooting && len(w.book(s).staged()) > 0
}

// restore sees to the services that have a right to room and no path, and keeps that room for those that have to wait for a boot.
func (w *work) restore() (in intake) {
	if len(w.admitted)+len(w.torn) == 0 {
		return in
	}
	w.mapIslands()
	var due, booting []*service
	for s := range w.admitted {
		if w.ripe(&in, s) {
			due = append(due, s)
		}
	}
	taken := w.take(w.fairly(slices.Clone(due)), w.spanning(layWork), layWork)
	slices.SortFunc(taken, byRank)
	lists := w.visits(taken, (&errand{searches: w.spanning(searchWork), brief: true}).of)
	for _, steps := range lists {
		w.out.add(steps)
	}
	in.behind = slices.ContainsFunc(due, func(s *service) bool { return !w.visited.has(s) && !w.rebooted(s) })
	for _, some := range [...]set[*service]{w.admitted, w.torn} {
		for s := range some {
			if _, laid := w.moved[s]; !laid && w.rebooted(s) {
				booting = append(booting, s)
			}
		}
	}
	for _, claims := range mapped(earliest(booting, usualSpan*layWork), w.lostRoom) {
		for _, c := range claims {
			w.placed[c.lane] += c.rate
		}
	}
	return in
}

// admit gives out the room that is left: to those that overbook, and then to those that ask.
func (w *work) admit(in intake) {
	if !w.limited || len(w.queued)+len(in.slow) == 0 && w.ticks() == 0 {
		return
	}
	if len(w.queued)+len(w.waiting) > 0 {
		w.mapIslands()
	}
	var asking []*service
	for s := range w.queued {
		if w.ripe(&in, s) {
			asking = append(asking, s)
		}
	}
	woken, first, group, sample := w.retries(&in, len(asking) > 0 || w.sheds())
	if !w.Resumed && (w.ticks() > 0 || len(asking)+len(woken) > 0) { // A review, which follows, could take their room too.
		w.reclaim()
		w.shed()
	}
	if w.keepVacated(); in.behind || len(asking)+len(woken)+len(first)+len(in.slow) == 0 {
		return
	}
	w.countRemnants()
	// Each kind has its own bounds, so that no number of services that fit nowhere can use up another's.
	var all []*service
	bound, errands := w.spanning(layWork), map[*service]*errand{}
	add := func(services []*service, e errand) {
		for _, s := range w.take(services, bound, layWork) {
			all, errands[s] = append(all, s), &e
		}
	}
	asking = earliest(asking, bound+1)
	add(asking, errand{searches: w.spanning(searchWork), inOrder: true})
	unserved := slices.IndexFunc(asking, func(s *service) bool { return !w.visited.has(s) && w.weight(s) == 1 })
	add(w.fairly(group), errand{searches: 2 * searchWork, brief: true})
	add(earliest(woken, bound), errand{searches: searchWork, brief: true})
	add(first, errand{searches: searchWork, brief: true})
	add(earliest(sample, bound), errand{brief: true})
	if unserved >= 0 { // Nobody passes it.
		all = slices.DeleteFunc(all, func(s *service) bool { return byRank(s, asking[unserved]) > 0 })
	}
	slices.SortFunc(all, byRank)
	add(w.fairly(in.slow), errand{searches: searchWork, brief: true})
	for _, steps := range w.visits(all, func(s *service) *errand { return errands[s] }) {
		w.out.add(steps)
	}
}

// keepVacated keeps their former room for the services that a boot has just put on overbooked links, as a switch's links come up one by one.
// It must follow all that could move them back.
func (w *work) keepVacated() {
	for sw := 0; len(w.over) > 0 && sw < len(w.stations); sw++ {
		if !w.justBooted(ident.Switch(sw)) {
			continue
		}
		for _, s := range w.stations[sw].claims {
			if _, moves := w.moved[s]; moves || s.rerouted < w.ForwardsSince(s.From) {
				continue
			}
			if own := w.holdingsAt(s, s.rate); w.crowds(own) {
				right, _ := w.View.Right(s.ID)
				for _, c := range w.firstLeg(s, right.Former, s.rate) {
					w.placed[c.lane] += max(0, c.rate-sumAt(own, c.lane).paths)
				}
			}
		}
	}
}

// retries returns the waiting services whose links have room now. If it is to look further, it also returns the first of all that wait,
// a group whose turn it is to search, and a sample. The last two change with each pass, so that none is always behind the same others.
func (w *work) retries(in *intake, further bool) (woken, first, group, sample []*service) {
	if w.Resumed && len(w.overbooking) > 0 { // Those come first, and cannot move yet.
		return
	}
	turn := w.Tick / retryTicks
	among := func(s *service, size int) bool {
		groups := uint64(len(w.waiting)/size) | 1
		return uint64(scatter(s.ID+uint32(turn/groups/2)*golden)>>8)%groups == turn%groups
	}
	for s := range w.waiting {
		lane, named := w.Lacking(&s.Service, s.refused)
		wakes := named && !w.stillLacks(s, lane)
		if !wakes && !further || !w.ripe(in, s) {
			continue
		}
		if wakes {
			woken = append(woken, s)
		}
		if !further {
			continue
		}
		if first = append(first, s); among(s, retried) {
			group = append(group, s)
		} else if among(s, glanced) {
			sample = append(sample, s)
		}
	}
	return woken, earliest(first, retried), group, sample
}
