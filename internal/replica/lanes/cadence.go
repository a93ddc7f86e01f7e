package lanes

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/x"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

const (
	// worthBlock is the length that a block waits for. Its votes and syncs cost each controller more than these reports do.
	worthBlock = 24 * evidence.ReportWork
	// longestWait bounds that wait.
	longestWait = 15 * time.Millisecond
)

// cadence returns the time between blocks that suits the load: see journal/cadence.md. A leader that fails is noticed later
// by as much as this exceeds the interval, and across long distances the promise has no such time to spare.
func (t *Term[P]) cadence() time.Duration {
	if t.limits.Flight > 0 {
		return t.limits.Interval
	}
	fill := time.Duration(worthBlock) * time.Second / time.Duration(max(t.acks.load, 1))
	if x.Is("half") || x.Is("halfinterval") {
		fill /= 2
	}
	return max(min(fill, longestWait), t.limits.Interval)
}

// Spacing returns the time between the controller's short batches: a tick, or up to two as the cadence allows while
// cuts keep coming. Batches are what a leader is timed by, so one that is late gains nothing.
func (t *Term[P]) Spacing() time.Duration {
	s, cadence := &t.cuts, t.cadence()
	if s.confirmed == nil || len(s.confirmed.Batches) == 0 || t.now-s.confirmedAt > cadence+t.limits.Tick {
		return t.limits.Tick
	}
	return min(t.limits.Tick*cadence/t.limits.Interval, 2*t.limits.Tick) //nolint:durationcheck // It scales by a ratio.
}

// timedFrom returns when the leader's time begins for a batch that has just fallen due. The deadline allows for one interval,
// and a short batch may have to wait for the rest of the cadence. None does after an empty cut.
func (t *Term[P]) timedFrom(b *batch[P]) time.Duration {
	if last := t.cuts.newest; b.Length > shortLength || last == nil || len(last.Batches) == 0 {
		return t.ripened(b)
	}
	return t.ripened(b) + t.cadence() - t.limits.Interval
}

// nextCut returns when to name what is ripe. A batch waits at most an interval after its time has begun.
func (t *Term[P]) nextCut() time.Duration {
	l := &t.lead
	soonest, at := l.at+t.limits.Interval, l.at+t.cadence()
	if l.ripe >= freeLength || len(l.last.Batches) == 0 {
		return soonest
	}
	for i := range t.lanes {
		if b := t.lanes[i].next(&l.last.To[i]); b != nil {
			at = min(at, b.dueAt+t.limits.Interval)
		}
	}
	return max(at, soonest)
}
