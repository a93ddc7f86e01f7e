package controller

import (
	"cmp"
	"context"
	"runtime"
	"runtime/trace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/x"
	"github.com/cairn-sdn/cairn/internal/process/bell"
	"github.com/cairn-sdn/cairn/internal/replica"
)

const (
	// submitWait is how long a report waits for a turn that something else brings about.
	submitWait = 500 * time.Microsecond
	// maxWatching is one thread for the turns, and one for those that come while the first is syncing or has a job.
	// Each keeps one of Go's processors while it sleeps in the kernel, so the other idle threads sleep in Go.
	maxWatching = 2
	// Go takes a goroutine that has not been rescheduled for 10 ms for a hog, and then looks for more of them every 20 µs.
	yieldEvery = 5 * time.Millisecond
)

// loop shares the turns, the log's syncs and the replica's jobs among a few threads. Waking a thread costs more than most
// turns do, so whoever is woken takes the turn, then does the sync or the job that it asks for, and then takes the turn for the
// result. Another thread watches for input meanwhile, and more are called only when there is more to do.
type loop struct {
	// patient is set if there is input that can wait for submitWait.
	patient atomic.Bool

	mu sync.Mutex
	// bell is nil unless the loop is running, and set is when it rings next.
	bell       *bell.Bell
	set        time.Time
	turn, sync chair
	jobs       jobs
	// watching counts the threads that wait for the bell. The other idle ones wait for relief.
	watching int
	relief   sync.Cond
	// called is set from when a watching thread is called until one wakes.
	called, parked bool
	err    error
}

// chair is work that one thread at a time may do.
type chair struct{ wanted, taken bool }

func (c *chair) free() bool { return c.wanted && !c.taken }

// duties is what a loop's threads do. A turn follows each sync and each job.
type duties struct {
	// turn returns when the next one is due.
	turn func() (time.Time, error)
	sync func() error
	// done keeps a job's event for the next turn.
	done func(replica.Event)
	// width is how many jobs of one priority may run at once.
	width int
}

// run works until ctx ends or a duty fails. It waits for what has begun, and drops the other jobs. Input on the sockets brings a turn.
func (l *loop) run(ctx context.Context, d duties, sockets ...int) error {
	b, err := bell.New()
	if err != nil {
		return err
	}
	defer b.Close()
	for _, socket := range sockets {
		if err := b.Watch(socket); err != nil {
			return err
		}
	}
	defer context.AfterFunc(ctx, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.err = cmp.Or(l.err, context.Canceled)
		l.call()
	})()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bell, l.relief.L, l.jobs.width, l.turn.wanted, l.sync.wanted = b, &l.mu, d.width, true, true
	go x.Run()
	var threads sync.WaitGroup
	for id := range l.jobs.most() + 2 { // The turn and the sync never wait for a job.
		threads.Go(func() { l.work(d, id) })
	}
	l.mu.Unlock()
	threads.Wait()
	l.mu.Lock()
	l.bell = nil
	return l.err
}

func (l *loop) work(d duties, id int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for yielded := time.Now(); l.err == nil; {
		one := x.Is("one") || x.Is("onenoyield")
		switch priority, ready := l.jobs.next(); {
		case one && id == 0:
			if ready || l.sync.free() {
				l.relief.Signal()
			}
			if l.turn.free() {
				l.takeTurn(d.turn)
			} else if time.Since(yielded) > yieldEvery && x.Is("one") {
				l.mu.Unlock()
				runtime.Gosched()
				l.mu.Lock()
				yielded = time.Now()
			} else {
				l.watch()
			}
		case one && !ready && !l.sync.free():
			if l.parked {
				l.relief.Broadcast()
			} else if l.turn.free() && l.watching > 0 {
				l.bell.Call()
			}
			l.relief.Wait()
		case l.turn.free() && !one:
			l.takeTurn(d.turn)
		case l.sync.free():
			l.sync = chair{taken: true}
			l.aside("sync", d.sync)
			l.sync.taken, l.turn.wanted = false, true
		case ready:
			job := l.jobs.begin(priority)
			l.aside("job", func() error { d.done(job()); return nil })
			l.jobs.end(priority)
			l.turn.wanted = true
		case l.watching == maxWatching:
			l.parked = l.parked || id == 0
			l.relief.Wait()
			l.parked = l.parked && id != 0
		case time.Since(yielded) > yieldEvery && !x.Is("noyield") && !x.Is("raw"):
			l.mu.Unlock()
			runtime.Gosched()
			l.mu.Lock()
			yielded = time.Now()
		default:
			l.watch()
		}
	}
	l.relief.Broadcast()
	l.bell.Call()
}

func (l *loop) watch() {
	l.watching++
	l.mu.Unlock()
	rang := l.bell.Wait()
	l.mu.Lock()
	l.watching--
	l.called, l.turn.wanted = false, l.turn.wanted || rang
}

func (l *loop) takeTurn(turn func() (time.Time, error)) {
	l.turn = chair{taken: true}
	x.Turn()
	l.patient.Store(false)
	var due time.Time
	l.aside("turn", func() (err error) {
		due, err = turn()
		return err
	})
	l.turn.taken = false
	now := time.Now()
	if soon := now.Add(submitWait); l.patient.Load() && soon.Before(due) {
		due = soon
	}
	if l.turn.wanted = l.turn.wanted || !due.After(now); !l.turn.wanted && !due.Equal(l.set) {
		l.ringAt(due)
	}
}

func (l *loop) ringAt(t time.Time) {
	l.set = t
	l.bell.Set(t)
}

// aside does some work without the lock, under a name for the execution tracer.
// It first calls another thread if other work is waiting, or if no one would take the next turn.
func (l *loop) aside(name string, work func() error) {
	if _, ready := l.jobs.next(); ready || l.turn.free() || l.sync.free() || l.watching == 0 && !l.turn.taken {
		l.call()
	}
	l.mu.Unlock()
	region := trace.StartRegion(context.Background(), name)
	err := work()
	region.End()
	l.mu.Lock()
	l.err = cmp.Or(l.err, err)
}

// call wakes a thread, which calls the next if need be.
func (l *loop) call() {
	switch {
	case l.bell == nil || l.called:
	case l.watching > 0:
		l.called = true
		l.bell.Call()
	default:
		l.relief.Signal()
	}
}

// ask is for a turn, whose thread goes on to this work.
func (l *loop) ask(sync bool, jobs []replica.Job) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sync.wanted = l.sync.wanted || sync
	l.jobs.add(jobs)
}

// wake is for any goroutine that has queued input.
func (l *loop) wake() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.turn.wanted = true; !l.turn.taken {
		l.call()
	}
}

// soon is for input that can wait a little, in the hope of sharing a turn.
func (l *loop) soon() {
	if x.Is("nowait") {
		l.wake()
		return
	}
	if l.patient.Swap(true) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if due := time.Now().Add(submitWait); l.bell != nil && !l.turn.taken && due.Before(l.set) {
		l.ringAt(due)
	}
}
