package controller

import (
	"slices"
	"sync/atomic"
	"time"
)

// A commit takes two or three of the plan's round trips, and nearly four with controllers down. Past slowTrips
// the laying of applications' services gives way to it, and past lateTrips their writes do too, for lateFor.
const (
	slowTrips, lateTrips = 4, 5
	lateFor              = 100 * time.Millisecond
)

// strain has the last times at which reports were slow to commit, and late.
type strain struct{ slow, late atomic.Pointer[time.Time] }

// note takes the times of reports that were saved together. It goes by the quickest, since a switch can delay its own.
func (s *strain) note(took []time.Duration, roundTrip time.Duration) {
	quickest := slices.Min(took)
	if quickest > slowTrips*roundTrip {
		s.slow.Store(new(time.Now()))
	}
	if quickest > lateTrips*roundTrip {
		s.late.Store(new(time.Now()))
	}
}

func (s *strain) lastSlow() time.Time {
	if at := s.slow.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

func (s *strain) isLate() bool {
	at := s.late.Load()
	return at != nil && time.Since(*at) < lateFor
}
