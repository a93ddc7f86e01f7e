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
	// A planned service is in one queue at most. It is broken if its path has stopped working, and moving if that works and
	// is outdated, or rules have since been laid beside it.
	broken, moving queue
	// The operators' new ones are in intake, and each application's in written.
	intake
	written map[ident.Application]*intake
	// shuffled has those in their order at the tick shuffledAt.
	shuffled   []*intake
	shuffledAt uint64
	// lapsed has those that have left moving, since their rules are too old. That changes no decision.
	lapsed set[*service]
	// ripe has the broken ones that seem to lack only their turns, and ripeNew the same of the operators' begun ones.
	ripe, ripeNew queue
	// severed has the broken ones that lack a rule, and have none that is unlawful.
	severed queue
	// These go by the services' numbers. Those with spare rules are unturned if any is newer than the path, and otherwise untidy.
	// Leaving has those on a link that they should soon leave, and reviews all.
	unturned, untidy, leaving [tidyEvery]shelves
	reviews                   [slowReviewEvery]sorted
	// used and spare count the planned services' rules.
	used, spare int

	// A service for which nothing can be done until a link returns is parked, and in no queue. That changes no decision.
	// Its lot is that of the island with one of its ends, or else mainland.
	islands  map[ident.Switch]*lot
	mainland lot
	floods   uint64
}

// file puts a service where rounds will find it.
func (x *index) file(s *service) {
	a := &x.agenda
	if s.limits != nil {
		s.limits.strays = x.oversteps(s) || x.givesWay(s)
	}
	x.fileExemptions(s)
	a.unlawful.put(s, s.planned && (x.forbidden(s) || x.suspect(s)) || !s.planned && x.services[s.ID] == s)
	switch {
	case x.fileConstrained(s) || !s.planned || x.forbidden(s):
		s.enqueue(nil)
	case !s.works(0, len(s.path)):
		s.enqueue(a.queueFor(s))
	case s.spareLaid > s.laid || s.outdated:
		s.enqueue(&a.moving)
	default:
		s.enqueue(nil)
		x.rest(s)
	}
	var ripe, severed *queue
	if s.queue == &a.broken && s.ripe() {
		ripe = &a.ripe
	} else if s.queue == &a.begun && x.reachesIngress(s) && s.ripe() {
		ripe = &a.ripeNew
	}
	if s.queue == &a.broken && s.severed() && !a.unlawful.has(s) {
		severed = &a.severed
	}
	s.asRipe.move(s, ripe)
	s.asSevered.move(s, severed)
	a.untidy[s.ID%tidyEvery].keep(s, &s.inUntidy, s.planned && s.hasSpare() && s.spareLaid <= s.laid)
	a.unturned[s.ID%tidyEvery].keep(s, &s.inUnturned, s.planned && s.spareLaid > s.laid)
	a.leaving[s.ID%tidyEvery].keep(s, &s.inLeaving, s.planned && s.works(0, len(s.path)) && s.leaves())
	a.lapsed.put(s, false)
	a.count(s)
	x.recount(s)
}

func (a *agenda) count(s *service) {
	a.used, a.spare = a.used-int(s.counted[0]), a.spare-int(s.counted[1])
	if s.counted = [2]int32{}; s.planned {
		s.counted = [2]int32{int32(len(s.path)), int32(s.spares())}
	}
	a.used, a.spare = a.used+int(s.counted[0]), a.spare+int(s.counted[1])
}

// reachesIngress reports whether the ingress rule could be turned into any other.
func (x *index) reachesIngress(s *service) bool {
	return slices.ContainsFunc(s.rules, func(e entry) bool { return x.couldTurn(s.path[0].place, e.place) })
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
	switch {
	case len(s.path) > 1 || slices.ContainsFunc(s.rules, func(e entry) bool { return !s.entered() || e.date < s.laid }):
		return &a.broken
	case !s.entered():
		return &a.intakeOf(s).unlaid
	case !s.hasSpare():
		return &a.intakeOf(s).dropping
	}
	return &a.intakeOf(s).begun
}

// isNew reports whether a service is queued, and has never had a path.
func (a *agenda) isNew(s *service) bool {
	return s.queue != nil && s.queue != &a.broken && s.queue != &a.moving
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

// shelves is a long sorted list, in parts that are quick to insert into.
type shelves [256]sorted

// keep puts a service in or takes it out. Its mark spares most calls their search.
func (l *shelves) keep(s *service, listed *bool, in bool) {
	if *listed != in {
		*listed = in
		l[s.key()>>24].put(s, in)
	}
}

func (l *shelves) from(share uint16, yield func(*service) bool) bool {
	for i := range l {
		if shelf := &l[(i+int(share>>8))%len(l)]; len(*shelf) > 0 && !shelf.from(share, yield) {
			return false
		}
	}
	return true
}

// order says under which switch a queue holds each service, so that those which a round takes have switches in common.
type order uint8

const (
	byFirst order = iota
	byLast
	// byBreak goes by the first switch that a path does not reach. Those paths share their ways round, so one report serves many.
	// The switches are shuffled, 64 at a time. A disaster strikes neighbours, and every round would otherwise come to the same few first.
	byBreak
)

func (o order) switchOf(s *service) ident.Switch {
	switch o {
	case byFirst:
		return s.From
	case byLast:
		return s.To
	case byBreak:
	}
	if i := slices.IndexFunc(s.path, func(h hop) bool { return !h.carries() }); i >= 0 {
		return s.path[i].wire.far.sw
	}
	return s.last().sw
}

type queue struct {
	order
	at map[ident.Switch]sorted
	// used has a bit for each key of at.
	used []uint64
	// size leaves out what this controller has parked, so no decision may go by it.
	size int
}

// enqueue moves a service to a queue, or to none.
func (s *service) enqueue(q *queue) {
	s.parked = false
	s.move(s, q)
}

// ticket is a service's place in a queue, if it has one.
type ticket struct {
	queue    *queue
	queuedAt ident.Switch
}

func (t *ticket) move(s *service, q *queue) {
	next := ticket{queue: q}
	if q != nil {
		next.queuedAt = q.switchOf(s)
	}
	if *t != next {
		t.queue.put(s, t.queuedAt, false)
		q.put(s, next.queuedAt, true)
		*t = next
	}
}

func (q *queue) put(s *service, sw ident.Switch, in bool) {
	if q == nil {
		return
	}
	if q.at == nil {
		q.at = map[ident.Switch]sorted{}
	}
	word, bit, list := int(sw/64), uint64(1)<<(sw%64), q.at[sw]
	q.used = append(q.used, make([]uint64, max(0, word+1-len(q.used)))...)
	list.put(s, in)
	if q.size += len(list) - len(q.at[sw]); len(list) > 0 {
		q.at[sw], q.used[word] = list, q.used[word]|bit
	} else {
		q.used[word] &^= bit
		delete(q.at, sw)
	}
}

// from yields all the services, starting at a share, in 65,536ths, of the way through a network and through each switch's keys.
// The order must not depend on how many there are, since that varies with what this controller has parked.
func (q *queue) from(share uint16, switches int) iter.Seq[*service] {
	return func(yield func(*service) bool) {
		words := (switches + 63) / 64
		span, shift := 1<<bits.Len(uint(words-1)), bits.LeadingZeros(uint(words-1))
		if q.order != byBreak {
			span = words
		}
		start := int(share) * min(64*span, max(switches, 64*(span-1)+1)) >> 16
		for i := 0; i <= span && len(q.at) > 0; i++ {
			word, mask := (start/64+i)%span, ^uint64(0)
			switch i {
			case 0:
				mask <<= start % 64
			case span:
				mask = 1<<(start%64) - 1
			}
			if q.order == byBreak {
				word = int(bits.Reverse(uint(word)) >> shift)
			}
			if word >= len(q.used) {
				continue
			}
			for mask &= q.used[word]; mask != 0; mask &= mask - 1 {
				if list := q.at[ident.Switch(64*word+bits.TrailingZeros64(mask))]; !list.from(share, yield) {
					return
				}
			}
		}
	}
}
