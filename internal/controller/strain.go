package controller

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/plan"
)

const (
	// pressedAt is a home's pending reports that show a burst. A steady 5,000 a second leave about a third as many.
	pressedAt = 80
	// A commit takes two or three of the plan's round trips, and nearly four with controllers down.
	slowTrips, lateTrips = 4, 5
	lateFor              = 100 * time.Millisecond
)

// strain is how badly the reports need the controller's cores. While they are pressed reads give way to them,
// once they are slow rounds do, and once they are late so do applications' writes.
type strain struct{ pressedUntil, slowAt, lateUntil moment }

// moment is a time that is safe for concurrent use.
type moment struct{ at atomic.Pointer[time.Time] }

func (m *moment) set(at time.Time) {
	if !m.get().Equal(at) {
		m.at.Store(new(at))
	}
}

func (m *moment) get() time.Time {
	if at := m.at.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

func (m *moment) ahead() bool { return time.Now().Before(m.get()) }

// noteWaiting takes the reports that wait at this controller. More CPU helps them only while it is fresh. They are
// about to be slow when they are half of what the plan promises to commit in time.
func (s *strain) noteWaiting(now time.Time, reports int, freshUntil time.Time, p *plan.Plan) {
	if reports <= pressedAt {
		s.pressedUntil.set(time.Time{})
		return
	}
	s.pressedUntil.set(freshUntil)
	if promise, rate := p.Promise(); float64(reports*p.Roster().N()) > float64(max(rate, plan.DefaultRate))*promise.Seconds()/2 {
		s.slowAt.set(now)
	}
}

// note takes the times of reports that were saved together. It goes by the quickest, since a switch can delay its own.
func (s *strain) note(took []time.Duration, roundTrip time.Duration) {
	quickest := slices.Min(took)
	if quickest > slowTrips*roundTrip {
		s.slowAt.set(time.Now())
	}
	if quickest > lateTrips*roundTrip {
		s.lateUntil.set(time.Now().Add(lateFor))
	}
}
