package liar

import (
	"time"

	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	// creepRate is the share of passing time by which the delay grows, so that no gap shows.
	creepRate = 2
	// creepProbe is the share by which it tries for more than seemed safe.
	creepProbe = 100
	// A complaint is repeated for a second, so the liar gives ground at most that often.
	creepCalm = 1200 * time.Millisecond
	// A wary liar is slow for creepSpell in each creepCycle, which is too seldom for the quicker test of habit.
	creepSpell, creepCycle = 600 * time.Millisecond, 2 * time.Second
)

// creep, as leader, delays every block by as much as the deadline allows, and gives ground when
// anyone complains. The test for habitual slowness removes it all the same. Once it has seen that
// happen, to itself or a fellow, it is wary: it is that slow only in spells, and keeps its term longer.
type creep struct {
	deaf
	wary bool
	// term is the latest that a liar has led, and opened when that began.
	term   uint64
	opened time.Time

	delay, margin   time.Duration
	last, retreated time.Time
	complaints      uint64
	held            delayLine
}

func (a *creep) speak(s *scene) {
	status := &s.out.Status
	if a.term != status.Term && (a.term != 0 || s.lies(status.Leader)) {
		*a = creep{wary: a.term != 0, term: status.Term, opened: s.now, last: s.now, complaints: s.complaints}
	}
	if !s.leading() {
		return
	}
	if s.complaints > a.complaints && s.now.Sub(a.retreated) > creepCalm {
		a.margin, a.retreated = a.margin+a.delay/8, s.now
	}
	passed := s.now.Sub(a.last)
	a.margin = max(a.margin-passed/creepProbe, -status.Deadline/4)
	a.delay = max(min(a.delay+passed/creepRate, a.limit(s)), 0)
	a.last, a.complaints = s.now, s.complaints

	proposals := s.withhold(s.isProposal)
	if len(proposals) > 0 && a.delay > 0 {
		s.acted(workload.Creep, "block")
	}
	a.held.hold(s.now.Add(a.delay), proposals...)
	a.held.release(s)
}

func (a *creep) limit(s *scene) time.Duration {
	deadline := s.out.Status.Deadline
	if a.wary && s.now.Sub(a.opened)%creepCycle > creepSpell {
		return deadline / 4
	}
	// An entry need only be in a block by the deadline, whose clock starts when a home has lost patience.
	return deadline - a.margin
}
