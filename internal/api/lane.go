package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// lane runs at most a fixed number of turns at once, and gives the readers that wait one turn
// each, in rotation.
type lane struct {
	// allowance paces the lane when it rests, in nanoseconds of work.
	allowance *rate.Limiter

	mu      sync.Mutex
	free    int
	waiting []queued
}

// queued is one reader's turns that are to come.
type queued struct {
	reader *reader
	turns  []chan struct{}
}

// newLane returns a lane that, if it rests, works for share of the time on each slot, after a first burst.
func newLane(slots int, share float64, burst time.Duration) *lane {
	return &lane{free: slots, allowance: rate.NewLimiter(rate.Limit(share*float64(slots)*float64(time.Second)), int(burst))}
}

// acquire waits for a turn. Unless it fails, the caller must release the turn soon.
func (l *lane) acquire(ctx context.Context, r *reader) error {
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
	turn := make(chan struct{})
	l.waiting[i].turns = append(l.waiting[i].turns, turn)
	l.mu.Unlock()
	<-turn
	if err := ctx.Err(); err != nil {
		l.release()
		return err
	}
	return nil
}

func (l *lane) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		l.free++
		return
	}
	next := l.waiting[0]
	l.waiting = slices.Delete(l.waiting, 0, 1)
	close(next.turns[0])
	if next.turns = slices.Delete(next.turns, 0, 1); len(next.turns) > 0 {
		l.waiting = append(l.waiting, next)
	}
}

// rest waits until the allowance has paid for some work.
func (l *lane) rest(work time.Duration) {
	now := time.Now()
	time.Sleep(l.allowance.ReserveN(now, min(int(work), l.allowance.Burst())).DelayFrom(now))
}

// pass takes a turn only to pay for work that is done outside it.
func (l *lane) pass(ctx context.Context, r *reader, work time.Duration) error {
	if err := l.acquire(ctx, r); err != nil {
		return err
	}
	defer l.release()
	l.rest(work)
	return nil
}
