// Package alarm wakes one goroutine at a time that any other may set or bring forward.
package alarm

import (
	"math"
	"sync"
	"time"
)

// Alarm is safe for concurrent use, but only one goroutine may wait for it.
type Alarm struct {
	timer *time.Timer
	// rung stands in for the timer when the time has come already, which saves waking Go's poller.
	rung chan struct{}

	mu sync.Mutex
	// due is when it rings next, or zero.
	due time.Time
}

// New returns an alarm that is not set.
func New() *Alarm { return &Alarm{timer: time.NewTimer(math.MaxInt64), rung: make(chan struct{}, 1)} }

// Set makes the alarm ring at t, and not before.
func (a *Alarm) Set(t time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !t.Equal(a.due) {
		a.arm(t)
	}
}

// By makes the alarm ring at t, unless it is set to ring sooner.
func (a *Alarm) By(t time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.due.IsZero() || t.Before(a.due) {
		a.arm(t)
	}
}

// Ring makes the alarm ring at once.
func (a *Alarm) Ring() { a.By(time.Now()) }

func (a *Alarm) arm(t time.Time) {
	select {
	case <-a.rung:
	default:
	}
	a.due = t
	if after := time.Until(t); after > 0 {
		a.timer.Reset(after)
	} else {
		a.timer.Stop()
		a.rung <- struct{}{}
	}
}

// Wait returns once the alarm has rung, and leaves it unset. What was asked of the alarm before Wait
// returns may be forgotten, so the caller looks for work afterwards, and sets it again.
func (a *Alarm) Wait() {
	select {
	case <-a.timer.C:
	case <-a.rung:
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.due = time.Time{}
}
