package delivery

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// A switch's timer cannot tell a carrier that fails from a cluster that is slow. A controller can, by the reports that it carries
// itself. So a late report is only owed its receipt, and is put in a second lane once it has been overtaken.

// crowd is how many switches must wait here for their reports to be a measure. With fewer, copies cost nothing.
const crowd = 16

// copyPrice is how many of a controller's own reports pay for one copy ahead of the horizon. So few cannot feed an overload.
const copyPrice = 32

// progress follows the reports that were carried here first.
type progress struct {
	// waiting counts the switches that have any under way. They have been a crowd, but for moments, between these times.
	waiting                int
	crowdedFrom, crowdedTo time.Time
	// The newest that has been saved came at through, and took so long.
	through time.Time
	took    time.Duration
	// writableAt is when the controller was last seen to be so, and resumedAt when it was again after an outage.
	writableAt, resumedAt time.Time
	// earned counts those that have been saved and have not yet paid for a copy.
	earned int
}

// saved takes one of them. It may have gone by another lane, so while others wait it lowers the measure only by degrees. A controller
// that is the last to read its messages would otherwise seem the quickest, and copy the others' reports.
func (p *progress) saved(now, since time.Time) {
	if p.earned = min(p.earned+1, copyPrice+p.waiting); since.Before(p.through) {
		return
	}
	least := time.Duration(0)
	if p.waiting > 1 {
		least = p.took - p.took/32
	}
	p.through, p.took = since, max(now.Sub(since), least)
}

// behind returns how long the reports that are now being saved have waited, or 0 if there is no telling.
func (s *shard) behind() time.Duration {
	p := &s.progress
	if s.now.Sub(p.crowdedTo) > s.promise() {
		p.crowdedFrom, p.took = s.now, 0
	}
	if p.waiting <= s.part(crowd) {
		return p.took
	}
	p.crowdedTo = s.now
	return max(p.took, min(s.now.Sub(p.through), s.now.Sub(p.crowdedFrom)))
}

// horizon returns the time before which a report must have come to count as overtaken. Lanes differ more as queues grow,
// and copies cost more, so another may take three times as long by the time that the switches' timers run out.
func (s *shard) horizon() time.Time {
	lag := s.behind()
	if stall := 4 * s.promise(); lag-s.progress.took > stall { // A crowd of which nothing is saved may be waiting for the very reports that are held back.
		return s.now.Add(-stall)
	}
	lag += min(s.trip, s.promise()/8) / 2 // Another carrier may get its certificates a hop later than this one.
	return s.now.Add(-lag - time.Duration(float64(lag)*min(4*lag.Seconds()/s.promise().Seconds(), 3)))
}

// watchLoad notes the end of an outage.
func (s *shard) watchLoad() {
	p := &s.progress
	if s.inOutage() {
		p.resumedAt, p.crowdedFrom, p.took = s.now, s.now, 0
	}
	p.writableAt = s.now
}

// inOutage reports whether the controller has been stale for longer than a burst makes it.
func (s *shard) inOutage() bool { return s.now.Sub(s.progress.writableAt) > 2*s.promise() }

// lateness is what an account needs for that.
type lateness struct {
	// waiting is its part of progress.waiting.
	waiting int
	// cameAt is when the report newest came. Those that follow a late one count as having come with it.
	newest evidence.Position
	cameAt time.Time
	// leftTo are the controllers before this one, while the account is listed as late.
	leftTo []uint32
	listed bool
}

type lateAccount struct {
	*account
	since time.Time
}

func (s *shard) owe(a *account, path Path, r report, before []uint32) {
	w := s.await(a, path, r)
	if a.leftTo = before; w.raw != nil && !a.listed {
		a.listed, s.late = true, append(s.late, lateAccount{a, a.cameAt})
	}
	switch s.recount(a); {
	case !s.writable(s.now) || !s.mayCopy(a.cameAt, s.horizon()):
	case w.raw == nil:
		s.carry(a, path, r, spare)
	default:
		s.carryOwed(a, spare)
	}
}

// mayCopy reports whether a report has been overtaken, and there is room. After an outage its carrier first has a turn.
func (s *shard) mayCopy(since, horizon time.Time) bool {
	fresh := s.standby.freshSince
	return s.hasRoom(spare) && !since.After(horizon) && !fresh.IsZero() && horizon.Sub(fresh) >= s.turn()
}

// takeLate carries the late reports that have been overtaken, and after a failure those that nobody else can.
func (s *shard) takeLate(failed bool) {
	horizon := s.horizon()
	if !failed && !s.mayCopy(time.Time{}, horizon) && s.progress.earned < copyPrice { // That spares a backlog's list.
		return
	}
	s.late = slices.DeleteFunc(s.late, func(a lateAccount) bool {
		switch {
		case failed && s.ableAmong(a.leftTo) == 0:
			s.carryOwed(a.account, express)
		case s.mayCopy(a.since, horizon) && s.mayCopy(a.cameAt, horizon):
			s.carryOwed(a.account, spare)
		case len(a.awaited) == 0:
		case s.progress.earned >= copyPrice && s.now.Sub(a.cameAt) > s.progress.took+s.turn():
			s.progress.earned -= copyPrice
			s.carryOwed(a.account, spare)
		default:
			return false
		}
		a.listed, a.leftTo = false, nil
		return true
	})
}

func (s *shard) carryOwed(a *account, c class) {
	for i := range a.awaited {
		if w := &a.awaited[i]; w.raw != nil && s.carry(a, a.replyTo, w.report, max(c, classOf(len(w.raw)))) {
			s.out.TakenUp++
		} else {
			w.raw = nil // A malformed one is one offence.
		}
	}
}
