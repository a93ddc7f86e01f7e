package fleet

import (
	"context"
	"runtime"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/kit/tray"
)

// turnsPerDevice sizes the queue. When it is full, events wait in the schedule.
const turnsPerDevice = 4

// turns works through the switches that have something to do, in order, on a few goroutines whose stacks
// stay in the caches. It is also where the harness's lag is counted, so that waiting for a core shows.
type turns struct {
	queue chan turn
	lags  tray.Tray[time.Duration]
}

// turn is an agent's, or else a device whose events are due. The zero turn ends a worker.
type turn struct {
	agent  func()
	device *device
}

func (t *turns) start(ctx context.Context, devices int) {
	// A worker keeps its thread through a whole burst, so some are left for the schedule and the sockets.
	workers := min(devices, max(2, runtime.GOMAXPROCS(0)*3/4))
	t.queue = make(chan turn, turnsPerDevice*devices)
	for range workers {
		go t.work(ctx)
		context.AfterFunc(ctx, func() { t.queue <- turn{} })
	}
}

func (t *turns) work(ctx context.Context) {
	for next := range t.queue {
		if next.device != nil {
			next.agent = next.device.playAndClaimTurn(ctx)
		} else if next.agent == nil {
			return
		}
		if next.agent != nil {
			next.agent()
		}
	}
}

// schedule is the agents' Config.Schedule.
func (d *device) schedule(agent func()) {
	if d.claimed.CompareAndSwap(&unasked, &agent) {
		return
	}
	select {
	case d.fleet.turns.queue <- turn{agent: agent}:
	default:
		go agent()
	}
}

// unasked stands in device.claimed until the agent asks for a turn.
var unasked func()

// playAndClaimTurn plays the events that are due. It returns the turn that the agent asks for meanwhile, if
// any, which thus need not queue a second time.
func (d *device) playAndClaimTurn(ctx context.Context) func() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.claimed.Store(&unasked)
	d.playDue(ctx)
	return *d.claimed.Swap(nil)
}

// handOverLags moves the lags so far to a sample.
func (t *turns) handOverLags(u *history.Usage) {
	for lag := range t.lags.Take() {
		u.AddLag(lag)
	}
}
