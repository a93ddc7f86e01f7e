// Package workers runs the calls and timers of thousands of simulated switches on as few threads as the load needs.
//
// To wake a thread costs about as much as to sign a report, and all that it then does finds the caches cold. So the switches
// are dealt to queues, whose calls are made one at a time. One worker serves all queues while it keeps up, and stays on its
// thread. A burst calls in the others within a millisecond. See journal/cost-of-a-switch.md.
package workers

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
)

const (
	// tick is the time between looks at the timers, which ring up to that late.
	tick = 500 * time.Microsecond
	// helpAfter is how long a worker lets other queues wait before it calls in one more.
	helpAfter = 400 * time.Microsecond
	// watchEvery bounds their wait for a worker that has lost its core, or is in a long call.
	watchEvery = 4 * time.Millisecond

	queuesPerPrompt = 8
	never           = time.Duration(math.MaxInt64)
)

// Pool is some queues and their workers. It keeps times as durations since its start.
type Pool struct {
	Queues []*Queue
	// Prompt has a few more, for timers with little to do. Those wait behind no other queue, but only for a call to end.
	Prompt []*Queue
	all    []*Queue
	start  time.Time
	// ready has the queues that wait for a worker.
	ready chan *Queue
	// calls wakes a helper. None that is awake reads it.
	calls chan struct{}
	// lookAt is when the timers are next to be looked at, by whichever worker is first.
	lookAt atomic.Int64
	// asleep is set while the first worker waits for a signal on news, or for the first timer.
	asleep atomic.Bool
	news   chan struct{}
	// watch calls check while the first worker is awake.
	watch *time.Timer
}

// Start returns a pool of so many queues, which works until ctx ends.
func Start(ctx context.Context, queues int) *Pool {
	all := queues + (queues+queuesPerPrompt-1)/queuesPerPrompt
	p := &Pool{start: time.Now(), ready: make(chan *Queue, all), calls: make(chan struct{}), news: make(chan struct{}, 1)}
	for i := range all {
		q := &Queue{pool: p, prompt: i >= queues}
		q.due.Store(int64(never))
		p.all = append(p.all, q)
	}
	p.Queues, p.Prompt = p.all[:queues], p.all[queues:]
	p.watch = time.AfterFunc(never, func() { p.check(ctx) })
	p.watch.Reset(watchEvery)
	go p.lead(ctx)
	// A worker keeps its thread through a whole burst, so some are left for the sockets.
	for range min(queues, max(2, runtime.GOMAXPROCS(0)*7/8)) - 1 {
		go p.assist(ctx)
	}
	return p
}

func (p *Pool) now() time.Duration { return time.Since(p.start) }

// lead is the first worker.
func (p *Pool) lead(ctx context.Context) {
	for s, timer := (&shift{pool: p}), time.NewTimer(never); ctx.Err() == nil; {
		s.work(ctx)
		now := p.now()
		if len(p.Queues) > 1 && p.firstDue() < now+2*tick {
			nap(time.Duration(p.lookAt.Load()) - now)
			continue
		}
		p.asleep.Store(true)
		if due := p.firstDue(); len(p.ready) == 0 {
			if timer.Reset(due - now); due != never {
				clock.WakeIn(due - now)
			}
			select {
			case <-timer.C:
			case <-p.news:
			case <-ctx.Done():
			}
		}
		p.asleep.Store(false)
		if p.lookAt.Store(0); len(p.Queues) > 1 {
			p.watch.Reset(watchEvery)
		}
	}
}

func (p *Pool) assist(ctx context.Context) {
	for s := (&shift{pool: p}); ; s.work(ctx) {
		select {
		case <-p.calls:
		case <-ctx.Done():
			return
		}
	}
}

// check finds a helper if the timers have not been looked at for a while.
func (p *Pool) check(ctx context.Context) {
	if p.asleep.Load() || ctx.Err() != nil {
		return
	}
	if p.now() > time.Duration(p.lookAt.Load())+tick {
		p.callHelper()
	}
	p.watch.Reset(watchEvery)
}

func (p *Pool) callHelper() {
	select {
	case p.calls <- struct{}{}:
	default:
	}
}

func (p *Pool) firstDue() time.Duration {
	first := never
	for _, q := range p.all {
		first = min(first, time.Duration(q.due.Load()))
	}
	return first
}

// tell says that a queue is ready, or is due sooner than it was.
func (p *Pool) tell() {
	if p.asleep.Load() {
		wake.Signal(p.news)
	}
}

// shift is a worker's state.
type shift struct {
	pool   *Pool
	helpAt time.Duration
}

// work serves queues until none is ready.
func (s *shift) work(ctx context.Context) {
	for s.helpAt = s.pool.now() + helpAfter; ctx.Err() == nil; {
		now := s.look()
		select {
		case q := <-s.pool.ready:
			q.serve(s, now)
		default:
			return
		}
	}
}

// look returns the time. If it is time for that, it sees to the queues that are due, and calls for help with any that wait.
func (s *shift) look() time.Duration {
	p := s.pool
	now := p.now()
	if at := p.lookAt.Load(); int64(now) >= at && p.lookAt.CompareAndSwap(at, int64(now+tick)) {
		for _, q := range p.all {
			if q.due.Load() <= int64(now) {
				q.fallDue(s, now)
			}
		}
	}
	if now > s.helpAt {
		if s.helpAt = now + helpAfter; len(p.ready) > 0 {
			p.callHelper()
		}
	}
	return now
}
