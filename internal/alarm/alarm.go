// Package alarm wakes one goroutine at an exact time, or when another asks.
//
// Go's own timers fire up to a millisecond late in an idle process, and a timer or a channel wakes
// several threads: one for the goroutine, one to look for more work, and the runtime's monitor. On
// Linux the waiter here sleeps in the kernel, which wakes that one thread on time. The price is
// that the waiter keeps one of GOMAXPROCS while it sleeps. So only as many alarms work that way as
// package cores has threads to spare, and the others use Go's timers.
package alarm

import (
	"sync"
	"time"
)

// Alarm is safe for concurrent use, but only one goroutine may wait for it.
type Alarm struct {
	timer timer

	mu sync.Mutex
	// due is when it rings next, or zero.
	due    time.Time
	closed bool
}

// New returns an alarm that is not set.
func New() *Alarm { return &Alarm{timer: newTimer()} }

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
	if !a.closed {
		a.due = t
		a.timer.arm(max(time.Until(t), 1))
	}
}

// Wait returns once the alarm has rung, and leaves it unset. What was asked of the alarm before Wait
// returns may be forgotten, so the caller looks for work afterwards, and sets it again.
func (a *Alarm) Wait() {
	a.timer.wait()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.due = time.Time{}
}

// Close frees the alarm. Nobody may be waiting; other calls afterwards do nothing.
func (a *Alarm) Close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.closed {
		a.closed = true
		a.timer.close()
	}
}
