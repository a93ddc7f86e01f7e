package forwarding

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// agenda finds the services that a round may have work for, without a look at the rest.
type agenda struct {
	// unlawful has those with a rule that the plan forbids.
	unlawful set[*service]
	// A planned service is in one of these at most: if its path has stopped working, if it has had none, or if
	// it works and rules have since been laid beside it.
	broken, unlaid, moving queue
	// ripe has those of the first two that seem to lack only their turns.
	ripe sorted
	// untidy has those with spare rules or on a link that they should soon leave, and reviews all, by their numbers.
	untidy  [tidyEvery]sorted
	reviews [slowReviewEvery]sorted

	// A service for which nothing can be done until a link returns is parked, and in no queue. That changes no decision.
	// Its lot is that of the island with one of its ends, or else mainland.
	islands  map[ident.Switch]*lot
	mainland lot
	floods   uint64
}

// file puts a service where rounds will find it.
func (x *index) file(s *service) {
	a, leaves := &x.agenda, false
	a.unlawful.put(s, s.planned && (x.forbidden(s) || x.suspect(s)) || !s.planned && x.services[s.ID] == s)
	switch {
	case x.fileConstrained(s) || !s.planned || x.forbidden(s):
		s.enqueue(nil)
	case !s.works(0, len(s.path)):
		s.enqueue(a.queueFor(s))
	case s.spareLaid > s.laid:
		s.enqueue(&a.moving)
	default:
		s.enqueue(nil)
		x.rest(s)
		leaves = s.leaves()
	}
	a.ripe.keep(s, &s.inRipe, s.queue != nil && s.queue != &a.moving && s.ripe())
	a.untidy[s.ID%tidyEvery].keep(s, &s.inUntidy, s.planned && (leaves || s.hasSpare()))
	x.recount(s)
}

// rest spares a path that has just been put on its route a second search, and a third after its sweep.
func (x *index) rest(s *service) {
	if s.routed == x.era && s.route != nil && s.crosses(s.route.Links) && !x.shaky(s.route.Links) {
		s.settled = x.era
	}
	if s.settled != x.era || !s.hasSpare() {
		s.route, s.routed = nil, 0
	}
}

// leaves reports whether a path is on a link that it should not wait for its review to leave.
func (s *service) leaves() bool {
	return slices.ContainsFunc(s.path, func(h hop) bool { return h.wire != nil && (h.wire.state == unattended || h.wire.state == mending) })
}

// queueFor tells a service that has had a path from a new one, whose oldest rule is the drop at its ingress.
func (a *agenda) queueFor(s *service) *queue {
	if len(s.path) > 1 || slices.ContainsFunc(s.rules, func(e entry) bool { return !s.entered() || e.date < s.laid }) {
		return &a.broken
	}
	return &a.unlaid
}

// sorted is services by rising key.
type sorted []*service

// key spreads the services' numbers evenly, and no two share one.
func (s *service) key() uint32 { return s.ID * 0x9e3779b9 }

func (l *sorted) search(key uint32) (int, bool) {
	return slices.BinarySearchFunc(*l, key, func(s *service, key uint32) int { return cmp.Compare(s.key(), key) })
}

func (l *sorted) put(s *service, in bool) {
	switch i, found := l.search(s.key()); {
	case in && !found:
		*l = slices.Insert(*l, i, s)
	case found && !in:
		*l = slices.Delete(*l, i, i+1)
	}
}

// keep is put for a list whose members bear a mark, which spares most calls their search.
func (l *sorted) keep(s *service, mark *bool, in bool) {
	if *mark != in {
		*mark = in
		l.put(s, in)
	}
}

// from yields all the services, starting at a share, in 65,536ths, of the way through the keys.
func (l *sorted) from(share uint16, yield func(*service) bool) bool {
	first, _ := l.search(uint32(share) << 16)
	for i := range *l {
		if !yield((*l)[(first+i)%len(*l)]) {
			return false
		}
	}
	return true
}

// queue holds services in the order of their first switches, so those that a round takes have switches in common.
type queue struct {
	byFirst map[ident.Switch]sorted
	// used has a bit for each key of byFirst.
	used []uint64
}

// enqueue moves a service to a queue, or to none.
func (s *service) enqueue(q *queue) {
	if s.parked = false; s.queue != q {
		s.queue.put(s, false)
		q.put(s, true)
		s.queue = q
	}
}

func (q *queue) put(s *service, in bool) {
	if q == nil {
		return
	}
	if q.byFirst == nil {
		q.byFirst = map[ident.Switch]sorted{}
	}
	word, bit, list := int(s.From/64), uint64(1)<<(s.From%64), q.byFirst[s.From]
	q.used = append(q.used, make([]uint64, max(0, word+1-len(q.used)))...)
	if list.put(s, in); len(list) > 0 {
		q.byFirst[s.From], q.used[word] = list, q.used[word]|bit
	} else {
		q.used[word] &^= bit
		delete(q.byFirst, s.From)
	}
}

// from yields all the services, starting at a share, in 65,536ths, of the way through a network and through each switch's keys.
// The order must not depend on how many there are, since that varies with what this controller has parked.
func (q *queue) from(share uint16, switches int) iter.Seq[*service] {
	return func(yield func(*service) bool) {
		start := int(share) * switches >> 16
		for _, span := range [...][2]int{{start, 64 * len(q.used)}, {0, min(start, 64*len(q.used))}} {
			for sw := span[0]; sw < span[1] && len(q.byFirst) > 0; sw++ {
				if word := q.used[sw/64] >> (sw % 64); word&1 == 0 {
					sw += min(bits.TrailingZeros64(word), 64-sw%64) - 1
					continue
				}
				if list := q.byFirst[ident.Switch(sw)]; !list.from(share, yield) {
					return
				}
			}
		}
	}
}
