package liar

import (
	"time"

	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	// The delay grows by this share of passing time, so that the first complaints come before it is too late.
	creepRate = 20
	// After a complaint the liar gives up this share of its delay, and waits for those that were under way.
	creepRetreat, creepCalm = 8, 100 * time.Millisecond
	// It tries for more again at this share of passing time.
	creepProbe = 1000
)

// creep, as leader, delays every cut by as much as the deadline allows. It finds out how much that is by
// trying, and gives ground when anyone complains.
type creep struct {
	deaf
	term  uint64
	delay time.Duration
	// last is when it last spoke, and retreated when it last gave ground in this term.
	last, retreated time.Time
	complaints      uint64
	held            delayLine
}

func (a *creep) speak(s *scene) {
	if !s.leading() {
		return
	}
	if a.term != s.term() {
		*a = creep{term: s.term(), last: s.now, complaints: s.complaints}
	}
	switch passed := s.now.Sub(a.last); {
	case s.complaints > a.complaints && s.now.Sub(a.retreated) > creepCalm:
		a.delay, a.retreated = a.delay-a.delay/creepRetreat, s.now
	case a.retreated.IsZero():
		a.delay += passed / creepRate
	default:
		a.delay += passed / creepProbe
	}
	a.last, a.complaints = s.now, s.complaints

	proposals := s.withhold(s.isProposal)
	if len(proposals) > 0 && a.delay > 0 {
		s.acted(workload.Creep, "cut")
	}
	a.held.hold(s.now.Add(a.delay), proposals...)
	a.held.release(s)
}
