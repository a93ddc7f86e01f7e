package liar

import (
	"time"

	"github.com/cairn-sdn/cairn/lab/workload"
)

// slow, as leader, lets its valid cuts out only every so often.
type slow struct {
	deaf
	every time.Duration
	next  time.Time
	held  delayLine
}

func (a *slow) speak(s *scene) {
	if !s.leading() {
		// The first cut of its next term goes out at once, so that the others settle in.
		a.next, a.held = s.now, nil
		return
	}
	if proposals := s.withhold(s.isProposal); len(proposals) > 0 {
		if s.now.Before(a.next) {
			s.acted(workload.Slow, "cut")
			a.held.hold(a.next, proposals...)
		} else {
			a.held.hold(s.now, proposals...)
		}
	}
	waiting := len(a.held)
	if a.held.release(s); len(a.held) < waiting {
		a.next = s.now.Add(a.every)
	}
}
