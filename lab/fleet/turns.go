package fleet

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/lab/history"
)

// turns gives the agents their turns in the order in which they asked, on a few goroutines whose stacks
// stay in the caches. It is also where the harness's lag is measured, so that waiting for a core counts.
type turns struct {
	queue chan turn

	mu   sync.Mutex
	lags history.Usage
}

type turn struct {
	of   *device
	take func()
}

func (t *turns) start(ctx context.Context, devices int) {
	t.queue = make(chan turn, devices)
	// A worker may wait for an agent that is reading a receipt, so there are more of them than cores.
	for range min(devices, 2*runtime.GOMAXPROCS(0)) {
		go t.work()
		context.AfterFunc(ctx, func() { t.queue <- turn{} })
	}
}

func (t *turns) work() {
	for next := range t.queue {
		if next.take == nil {
			return
		}
		t.run(next)
	}
}

func (d *device) schedule(take func()) {
	t := &d.fleet.turns
	select {
	case t.queue <- turn{d, take}:
	default: // An agent that has since been rebooted holds a place.
		go t.run(turn{d, take})
	}
}

func (t *turns) run(next turn) {
	d := next.of
	d.mu.Lock()
	if len(d.dues) > 0 {
		now := time.Now()
		t.mu.Lock()
		for _, due := range d.dues {
			t.lags.AddLag(now.Sub(due))
		}
		t.mu.Unlock()
		d.dues = d.dues[:0]
	}
	d.mu.Unlock()
	next.take()
}

// handOverLags moves the lags so far to a sample.
func (t *turns) handOverLags(u *history.Usage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	u.LagMicros, u.LagCounts = t.lags.LagMicros, t.lags.LagCounts
	t.lags.Reset()
}
