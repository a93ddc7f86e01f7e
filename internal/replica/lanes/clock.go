package lanes

import (
	"iter"
	"time"
)

// confirm stops the clock for a cut's batches once a quorum has acked it.
func (t *Term[P]) confirm(c *heldCut[P]) {
	if c.ackers.count() >= t.quorum {
		t.markConfirmed(c)
	}
}

func (t *Term[P]) markConfirmed(c *heldCut[P]) {
	s := &t.cuts
	if c.height() <= s.confirmed.height() {
		return
	}
	for i := range t.lanes {
		t.lanes[i].pass(t.now, s.confirmed.position(i), c.To[i])
	}
	s.confirmed, s.confirmedAt = c, t.now
}

// pass notes when the batches between two positions fell due. The leader could not name a later one before
// that. If it has named one that was not the first due here, the lane's clock starts afresh.
func (l *lane[P]) pass(now time.Duration, from, to Position) {
	for from != to {
		b := l.next(&from)
		if b == nil || b.to.Count > to.Count {
			l.since = now
			return
		}
		l.since, from = max(l.since, b.dueAt), b.to
	}
}

// Owed returns the time from which the leader has owed a confirmed cut. That is when the oldest batch fell
// due that continues a lane from the confirmed cut, or else two heartbeats after that cut, which may be yet to come.
func (t *Term[P]) Owed() time.Duration {
	owed := t.cuts.confirmedAt + t.limits.idle
	for i := range t.lanes {
		l, at := &t.lanes[i], t.cuts.confirmed.position(i)
		if b := l.next(&at); b != nil {
			owed = min(owed, max(l.since, b.dueAt))
		}
	}
	return owed
}

// Due yields the peers' batches that are due and held, and not final.
func (t *Term[P]) Due() iter.Seq[P] {
	return func(yield func(P) bool) {
		for i := range t.lanes {
			for _, b := range t.lanes[i].due {
				if i != t.self && b.content != nil && !yield(b.content.record) {
					return
				}
			}
		}
	}
}
