package workers

import (
	"container/heap"
	"sync"
	"sync/atomic"
	"time"
)

// Queue makes calls one at a time: first those that have been asked for, in order, and then those of timers that are due.
// It is safe for concurrent use, and no method but Drain waits.
type Queue struct {
	pool   *Pool
	prompt bool
	// due is the time of the first timer, or never while the queue is asked for or being served.
	due atomic.Int64

	mu     sync.Mutex
	calls  []func()
	timers timers
	// asked says that the queue is among the pool's ready ones, or is being served.
	asked bool

	// These are the serving worker's.
	shift *shift
	spent []func()
}

// Do has f called soon.
func (q *Queue) Do(f func()) {
	q.mu.Lock()
	q.calls = append(q.calls, f)
	q.askAndUnlock()
}

func (q *Queue) fallDue(s *shift, now time.Duration) {
	if q.mu.Lock(); !q.prompt {
		q.askAndUnlock()
	} else if q.claimAndUnlock() {
		q.serve(s, now)
	}
}

// askAndUnlock has the queue served.
func (q *Queue) askAndUnlock() {
	if q.claimAndUnlock() {
		q.pool.ready <- q
		q.pool.tell()
	}
}

// claimAndUnlock reports whether it falls to the caller to have the queue served.
func (q *Queue) claimAndUnlock() bool {
	defer q.mu.Unlock()
	if q.asked {
		return false
	}
	q.asked = true
	q.due.Store(int64(never))
	return true
}

// Drain makes the calls that have been asked for. Only a timer's function may use it, so that one with much to do can have
// each piece followed up while its memory is in the cache.
func (q *Queue) Drain() {
	q.mu.Lock()
	calls := q.calls
	q.calls = q.spent[:0]
	q.mu.Unlock()
	for i, f := range calls {
		f()
		calls[i] = nil
		q.shift.look()
	}
	q.spent = calls
}

// serve makes the calls that are due at its start. If more are due by its end, the queue waits behind the others.
func (q *Queue) serve(s *shift, now time.Duration) {
	q.shift = s
	q.Drain()
	q.mu.Lock()
	for len(q.timers) > 0 && q.timers[0].due <= now {
		ring := heap.Pop(&q.timers).(*Timer).ring
		q.mu.Unlock()
		ring()
		q.Drain()
		q.mu.Lock()
	}
	if len(q.calls) > 0 || q.timers.first() <= now {
		q.mu.Unlock()
		q.pool.ready <- q
		return
	}
	q.asked = false
	q.due.Store(int64(q.timers.first()))
	q.mu.Unlock()
	q.pool.tell()
}

// Timer has a function called by a queue.
type Timer struct {
	queue *Queue
	ring  func()
	// place is its index among the queue's timers, or -1.
	place int
}

// NewTimer returns a timer that is not set.
func (q *Queue) NewTimer() *Timer { return &Timer{queue: q, place: -1} }

// Set has ring called at a time, in place of any call that the timer still owes.
func (t *Timer) Set(at time.Time, ring func()) {
	q := t.queue
	due := at.Sub(q.pool.start)
	q.mu.Lock()
	if t.ring = ring; t.place < 0 {
		t.place, q.timers = len(q.timers), append(q.timers, timed{timer: t})
	}
	q.timers[t.place].due = due
	heap.Fix(&q.timers, t.place)
	sooner := !q.asked && int64(due) < q.due.Load()
	if sooner {
		q.due.Store(int64(due))
	}
	if q.mu.Unlock(); sooner {
		q.pool.tell()
	}
}

// timers is a heap.Interface. Each entry has its time beside it, so a comparison reads no timer.
type timers []timed

type timed struct {
	due   time.Duration
	timer *Timer
}

func (h timers) first() time.Duration {
	if len(h) == 0 {
		return never
	}
	return h[0].due
}

func (h timers) Len() int           { return len(h) }
func (h timers) Less(i, j int) bool { return h[i].due < h[j].due }

func (h timers) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].timer.place, h[j].timer.place = i, j
}

func (h *timers) Push(any) { panic("Set appends, since an interface would allocate") }

func (h *timers) Pop() any {
	last := &(*h)[len(*h)-1]
	t := last.timer
	*h, *last, t.place = (*h)[:len(*h)-1], timed{}, -1
	return t
}
