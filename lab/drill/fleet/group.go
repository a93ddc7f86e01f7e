package fleet

import (
	"context"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/kit/workers"
)

// group is the switches that share a socket, and a queue for their events, datagrams, timers and turns. Neighbours are
// in different groups, so that a burst is spread over all of them.
type group struct {
	queue     *workers.Queue
	datagrams *agent.Datagrams
	// steps holds what has yet to happen to its switches, in order.
	steps []*runfolder.Step

	mu sync.Mutex
	// lags has how late each recent step was played, so that waiting for a core shows.
	lags []time.Duration
}

// play plays the steps as they fall due, and then calls done. Each switch has its turn before the next is touched.
func (g *group) play(ctx context.Context, devices []*device, zero time.Time, done func()) {
	timer := g.queue.NewTimer()
	var ring func()
	ring = func() {
		for now := time.Since(zero); len(g.steps) > 0 && g.steps[0].At <= now; g.steps = g.steps[1:] {
			devices[g.steps[0].Switch].locked(ctx, (*device).playDue)
			g.queue.Drain()
		}
		if len(g.steps) == 0 {
			done()
		} else {
			timer.Set(zero.Add(g.steps[0].At), ring)
		}
	}
	timer.Set(time.Now(), ring)
}

func (g *group) lagged(lag time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lags = append(g.lags, lag)
}

// handOverLags moves the lags so far to a sample.
func (g *group) handOverLags(u *history.Usage) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, lag := range g.lags {
		u.AddLag(lag)
	}
	g.lags = g.lags[:0]
}
