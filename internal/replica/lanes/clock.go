package lanes

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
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

// ripened returns when a batch counts as having fallen due, given that it has its quorum of acks now. The deadline's first two hops are
// for acks that liars kept from the leader, and for their echoes. The controller's own batch went to everyone, so they are the batch's way out
// and the acks' way to the leader, and have begun already. It may have been slow to go, so that takes off one hop at most, and only a long one.
func (t *Term[P]) ripened(b *batch[P]) time.Duration {
	return min(t.now, max(b.spreadAt, t.now-min(t.limits.RoundTrip/2, t.limits.Flight)))
}

// Shirks reports whether a member has yet to ack a batch that the leader is late with. Any honest one has at least echoed it by then.
func (t *Term[P]) Shirks(member ident.Member) bool {
	place := indexOf(t.config.Roster, member)
	for i := range t.lanes {
		at := t.cuts.confirmed.position(i)
		if b := t.lanes[i].next(&at); b != nil && t.now-b.dueAt >= t.limits.Deadline-t.limits.RoundTrip/2 && !b.ackers.has(place) {
			return true
		}
	}
	return false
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

// Ignored returns since when the leader has named no batch at all, though it needs no echo to find one due, or Never.
// Its cut is then only two hops away.
func (t *Term[P]) Ignored() time.Duration { return t.cuts.ignoredAt }

// watchLeader starts that clock once all but the leader have acked a batch, as the honest ones among them make a quorum with it.
// Early in a term the last leader is taken for one of the faulty. So it cannot buy a fellow time by withholding its ack.
func (t *Term[P]) watchLeader() {
	s, roster := &t.cuts, t.config.Roster
	if s.ignoredAt != Never || t.leader() == 0 {
		return
	}
	var excused members
	if excused.add(indexOf(roster, t.leader())); t.carried.from > 0 && t.retries <= lingering {
		excused.add(indexOf(roster, roster.Leader(t.carried.from)))
	}
	for i := range t.lanes {
		at := s.highest.position(i)
		if b := t.lanes[i].next(&at); b != nil && (b.ackers|excused).count() == len(t.lanes) {
			s.ignoredAt = t.now
		}
	}
}
