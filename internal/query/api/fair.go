package api

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"
)

const (
	// maxOpen bounds the total weight of one reader's requests in progress.
	maxOpen = 256
	// Beyond this many requests a second, a reader's requests wait.
	requestRate, requestBurst = 4000, 400
	// A request is taken to cost this much outside its turns, so a controller admits requestRate of them
	// for each slot, from all readers together. While commits are pressed, it admits a pressedCharge-th.
	requestCost, pressedCharge = time.Second / requestRate, 5
	// Writes are admitted apart, at the same rate. While commits are late, only lateWrites a second are, whatever the slots: each costs all controllers.
	lateWrites = 200
	// Pressure is taken to last this long after it was seen, as receipts go out once the backlog has gone.
	pressedFor = 30 * time.Millisecond

	// While commits are pressed, a queue works for only a share of the time, once it has used its burst.
	quickShare, quickBurst = 0.7, 50 * time.Millisecond
	bulkShare, bulkBurst   = 0.04, 2 * time.Millisecond
)

var errBusy = errors.New("this reader has too many requests in progress")

// scheduler shares the cores that reads may use among the readers. Small requests have a queue of
// their own, so that bulk work can all but stop while commits need the cores.
type scheduler struct {
	quick, bulk *turnQueue
	// requests paces the requests themselves. Only a server that commits has pressed, and uses it.
	requests  *turnQueue
	pressed   func() bool
	pressedAt atomic.Pointer[time.Time]
	// writes is the limiter for those, so that they take nothing from reads.
	writes *turnQueue
	late   func() bool
	// meter runs work, and says what it cost.
	meter func(work func()) time.Duration

	mu      sync.Mutex
	readers map[string]*reader
}

// reader is one identity's share of a scheduler.
type reader struct {
	*scheduler
	identity string
	pace     *rate.Limiter
	open     int
}

// newScheduler returns a scheduler with so many slots in each queue.
func newScheduler(slots int) *scheduler {
	return &scheduler{
		quick: newTurnQueue(slots, quickShare, quickBurst), bulk: newTurnQueue(slots, bulkShare, bulkBurst),
		requests: newTurnQueue(slots, 1, requestBurst*requestCost), writes: newTurnQueue(slots, 1, requestBurst*requestCost),
		readers: map[string]*reader{}, meter: cpuSpent,
	}
}

func (s *scheduler) givingWay() bool {
	if s.pressed != nil && s.pressed() {
		s.pressedAt.Store(new(time.Now()))
		return true
	}
	last := s.pressedAt.Load()
	return last != nil && time.Since(*last) < pressedFor
}

// admit opens a request. The caller must call leave when it is over.
func (s *scheduler) admit(ctx context.Context, identity string, weight int) (*reader, error) {
	return s.admitBy(ctx, identity, weight, (*reader).passLimiter)
}

func (s *scheduler) admitWrite(ctx context.Context, identity string, weight int) (*reader, error) {
	return s.admitBy(ctx, identity, weight, func(r *reader, ctx context.Context) error { return r.passWrites(ctx, 1) })
}

func (s *scheduler) admitBy(ctx context.Context, identity string, weight int, pass func(*reader, context.Context) error) (*reader, error) {
	s.mu.Lock()
	r := s.readers[identity]
	if r == nil {
		s.forgetIdle()
		r = &reader{scheduler: s, identity: identity, pace: rate.NewLimiter(requestRate, requestBurst)}
		s.readers[identity] = r
	}
	err := r.enter(weight)
	if s.mu.Unlock(); err != nil {
		return nil, err
	}
	if err = r.charge(ctx, 1); err == nil && s.pressed != nil {
		err = pass(r, ctx)
	}
	if err != nil {
		r.leave(weight)
		return nil, err
	}
	return r, nil
}

func (r *reader) passLimiter(ctx context.Context) error {
	if r.givingWay() {
		return r.requests.pass(ctx, r, pressedCharge*requestCost)
	}
	return r.requests.pass(ctx, r, requestCost)
}

func (r *reader) passWrites(ctx context.Context, count int) (err error) {
	for ; count > 0 && err == nil; count-- {
		cost := requestCost
		if r.late != nil && r.late() {
			cost = time.Duration(r.writes.bucket.Limit()) / lateWrites
		}
		err = r.writes.pass(ctx, r, cost)
	}
	return err
}

// enter adds to the weight of the reader's requests in progress. It needs the scheduler's lock.
func (r *reader) enter(weight int) error {
	if r.open+weight > maxOpen {
		return connect.NewError(connect.CodeResourceExhausted, errBusy)
	}
	r.open += weight
	return nil
}

// charge waits until the reader's rate allows as much work as n small requests.
func (r *reader) charge(ctx context.Context, n int) error {
	if err := r.pace.WaitN(ctx, min(n, requestBurst)); err != nil {
		return connect.NewError(connect.CodeResourceExhausted, err)
	}
	return nil
}

func (s *scheduler) forgetIdle() {
	const remembered = 1024
	if len(s.readers) >= remembered {
		maps.DeleteFunc(s.readers, func(_ string, r *reader) bool { return r.open == 0 })
	}
}

func (r *reader) leave(weight int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open -= weight
}

// run does one short piece of work in a turn of a queue.
func (r *reader) run(ctx context.Context, in *turnQueue, work func()) error {
	if err := in.acquire(ctx, r); err != nil {
		return err
	}
	defer in.release()
	if r.givingWay() && (in != r.quick || !in.swamped()) { // A small read may wait for commits, but must not fail for them.
		in.rest(r.meter(work))
	} else {
		work()
	}
	return nil
}
