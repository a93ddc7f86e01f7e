package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// turnQueue runs at most a fixed number of turns at once, and gives the readers that wait one turn
// each, in rotation.
type turnQueue struct {
	// bucket paces the queue when it rests, in nanoseconds of work.
	bucket *rate.Limiter

	mu      sync.Mutex
	free    int
	waiting []queued
}

// queued is one reader's turns that are to come.
type queued struct {
	reader *reader
	turns  []*turn
}

type turn struct {
	ticket
	given chan struct{}
}

// ticket gives a request its place among those of the same reader. The oldest goes first, so one that
// has begun is finished before the next begins.
//
// Once the oldest has waited for swampedAfter, there is more work than time, and the lowest lot goes
// first. A route needs the same answer from several controllers. As they all draw the same lot for a
// request, they answer the same ones, in time, and the rest wait until their askers give up.
type ticket struct {
	since time.Time
	lot   uint32
}

const swampedAfter = 200 * time.Millisecond

type ticketKey struct{}

// withTicket keeps one place for all the turns of a request. Without it each has a new place, and lot 0.
func withTicket(ctx context.Context, lot uint32) context.Context {
	return context.WithValue(ctx, ticketKey{}, ticket{time.Now(), lot})
}

// next returns the index of the turn that should come first.
func (q *queued) next() int {
	first := slices.MinFunc(q.turns, func(a, b *turn) int { return a.since.Compare(b.since) })
	if time.Since(first.since) > swampedAfter {
		first = slices.MinFunc(q.turns, func(a, b *turn) int { return cmp.Or(cmp.Compare(a.lot, b.lot), a.since.Compare(b.since)) })
	}
	return slices.Index(q.turns, first)
}

// newTurnQueue returns a queue that, if it rests, works for share of the time on each slot, after a first burst.
func newTurnQueue(slots int, share float64, burst time.Duration) *turnQueue {
	return &turnQueue{free: slots, bucket: rate.NewLimiter(rate.Limit(share*float64(slots)*float64(time.Second)), int(burst))}
}

// acquire waits for a turn. Unless it fails, the caller must release the turn soon.
func (l *turnQueue) acquire(ctx context.Context, r *reader) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	l.mu.Lock()
	if l.free > 0 {
		l.free--
		l.mu.Unlock()
		return nil
	}
	i := slices.IndexFunc(l.waiting, func(q queued) bool { return q.reader == r })
	if i < 0 {
		i, l.waiting = len(l.waiting), append(l.waiting, queued{reader: r})
	}
	t := &turn{ticket{since: time.Now()}, make(chan struct{})}
	if own, ok := ctx.Value(ticketKey{}).(ticket); ok {
		t.ticket = own
	}
	l.waiting[i].turns = append(l.waiting[i].turns, t)
	l.mu.Unlock()
	select {
	case <-t.given:
	case <-ctx.Done():
	}
	err := ctx.Err()
	if err != nil && !l.withdraw(r, t) {
		l.release()
	}
	return err
}

// withdraw takes a turn out of the queue, unless it has been given.
func (l *turnQueue) withdraw(r *reader, t *turn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.waiting {
		q := &l.waiting[i]
		if q.reader != r || !slices.Contains(q.turns, t) {
			continue
		}
		if q.turns = slices.DeleteFunc(q.turns, func(other *turn) bool { return other == t }); len(q.turns) == 0 {
			l.waiting = slices.Delete(l.waiting, i, i+1)
		}
		return true
	}
	return false
}

func (l *turnQueue) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		l.free++
		return
	}
	q := l.waiting[0]
	l.waiting = slices.Delete(l.waiting, 0, 1)
	i := q.next()
	close(q.turns[i].given)
	if q.turns = slices.Delete(q.turns, i, i+1); len(q.turns) > 0 {
		l.waiting = append(l.waiting, q)
	}
}

// swamped reports whether some reader's first turn has waited for swampedAfter.
func (l *turnQueue) swamped() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.waiting, func(q queued) bool { return time.Since(q.turns[0].since) > swampedAfter })
}

// rest waits until the bucket has paid for some work.
func (l *turnQueue) rest(work time.Duration) {
	now := time.Now()
	time.Sleep(l.bucket.ReserveN(now, min(int(work), l.bucket.Burst())).DelayFrom(now))
}

// pass takes a turn only to pay for work that is done outside it.
func (l *turnQueue) pass(ctx context.Context, r *reader, work time.Duration) error {
	if err := l.acquire(ctx, r); err != nil {
		return err
	}
	defer l.release()
	l.rest(work)
	return nil
}
