package controller

import (
	"context"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/alarm"
	"github.com/cairn-sdn/cairn/internal/replica"
)

// briefJob is the longest job after which the cluster still counts as calm.
const briefJob = 2 * time.Millisecond

// aide runs one job at a time, ahead of the pool. Outside bursts jobs are brief and each leads to
// the next: a block's signatures, then its changes. So the aide takes the turn after a brief job
// itself, and goes on with the job that comes of it, on one thread and with nobody to wake.
type aide struct {
	post, bring func(replica.Event)
	alarm       *alarm.Alarm

	mu sync.Mutex
	// job is the one that waits or runs.
	job func() replica.Event
	// awake is set while the goroutine is sure to look for a job before it sleeps.
	awake bool
}

// offer reports whether the aide takes a job.
func (a *aide) offer(job func() replica.Event) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.job != nil {
		return false
	}
	if a.job = job; !a.awake {
		a.alarm.Ring()
	}
	return true
}

// run returns when ctx ends.
func (a *aide) run(ctx context.Context) error {
	defer context.AfterFunc(ctx, a.alarm.Ring)()
	for ctx.Err() == nil {
		a.mu.Lock()
		job := a.job
		a.awake = job != nil
		a.mu.Unlock()
		if job == nil {
			a.alarm.Wait()
			continue
		}
		began := time.Now()
		event := job()
		a.mu.Lock()
		a.job = nil
		a.mu.Unlock()
		if time.Since(began) < briefJob {
			a.bring(event)
		} else {
			a.post(event)
		}
	}
	return nil
}
