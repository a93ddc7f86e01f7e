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
	// quietedAt is when it last had cause to ask for quiet, or zero once it has taken that back.
	quietedAt time.Time
}

func (p *progress) saved(now, since time.Time) {
	if !since.Before(p.through) {
		p.through, p.took = since, now.Sub(since)
	}
}

// lag returns how long the reports that are now being saved have waited, or 0 if there is no telling. A crowd of which
// nothing is saved may be waiting for the very reports that are held back.
func (s *shard) lag() time.Duration {
	p := &s.progress
	if s.now.Sub(p.crowdedTo) > s.promise() {
		p.crowdedFrom, p.took = s.now, 0
	}
	if p.waiting <= s.part(crowd) {
		return p.took
	}
	p.crowdedTo = s.now
	if lag := min(s.now.Sub(p.through), s.now.Sub(p.crowdedFrom)); lag-p.took < 4*s.promise() {
		return lag
	}
	return 0
}

// horizon returns the time before which a report must have come to count as overtaken. Lanes differ more as queues grow,
// and copies cost more, so another may take three times as long by the time that the switches' timers run out.
func (s *shard) horizon() time.Time {
	lag := s.lag() + min(s.trip, s.promise()/8)/2 // Another carrier may get its certificates a hop later than this one.
	return s.now.Add(-lag - time.Duration(float64(lag)*min(4*lag.Seconds()/s.promise().Seconds(), 3)))
}

// retryAfter returns for how long a switch should leave this controller alone. That gives a lying carrier more time, so it is 0
// unless there is a standing queue, or the promise is broken already.
func (s *shard) retryAfter() time.Duration {
	if lag := s.lag(); lag > s.promise() || s.credit.window.standing() {
		return min(2*lag, 6*s.promise())
	}
	return 0
}

// watchLoad notes the end of an outage, and of an overload. Quiet standbys get no copies, so a carrier that fails could hold a
// report for as long as the quiet lasts. That is taken back when the overload has passed.
func (s *shard) watchLoad() {
	p := &s.progress
	if s.inOutage() {
		p.resumedAt, p.crowdedFrom, p.took = s.now, s.now, 0
	}
	if p.writableAt = s.now; p.quietedAt.IsZero() {
		return
	}
	if s.lag() > s.promise()/4 && p.waiting > 0 {
		p.quietedAt = s.now
	}
	if s.now.Sub(p.quietedAt) < s.promise()/2 { // A large commit makes any overload seem over for a moment.
		return
	}
	p.quietedAt, p.crowdedFrom, p.took = time.Time{}, s.now, 0
	for _, a := range s.accounts {
		if s.reaches(a) && a.quietUntil.Sub(s.now) > s.promise()/4 {
			s.newReply(a, a.path)
		}
	}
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
	// quietUntil is what the switch was last told by retryAfter.
	quietUntil time.Time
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
	s.late = slices.DeleteFunc(s.late, func(a lateAccount) bool {
		switch {
		case failed && s.ableAmong(a.leftTo) == 0:
			s.carryOwed(a.account, express)
		case s.mayCopy(a.since, horizon) && s.mayCopy(a.cameAt, horizon):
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
