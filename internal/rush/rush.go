// Package rush makes a controller's chores wait while a burst of reports needs its cores.
//
// Waiting cures no lasting overload, and whoever can keep a controller busy must not be able to stop
// its chores. So they wait for a bounded share of the time.
package rush

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// longest outlasts a burst that meets a change of leader.
	longest = 700 * time.Millisecond
	// For each moment of waiting, the chores then get so many moments to run.
	runFor = 3
)

// Gate is shut during a rush. Its zero value is open. One goroutine at a time calls Set, and any number Wait.
type Gate struct {
	shut atomic.Pointer[spell]
	// spent is the waiting that has yet to be made up for, as of at.
	spent time.Duration
	at    time.Time
}

// spell is one time that the gate is shut. It ends when over is closed, or else at until.
type spell struct {
	until time.Time
	over  chan struct{}
}

// Set says whether there is a rush.
func (g *Gate) Set(now time.Time, rush bool) {
	s, passed := g.shut.Load(), now.Sub(g.at)
	if g.at = now; s == nil {
		g.spent = max(g.spent-passed/runFor, 0)
	} else {
		g.spent = min(g.spent+passed, longest)
	}
	switch {
	case s == nil && rush && g.spent <= longest/2:
		g.shut.Store(&spell{now.Add(longest - g.spent), make(chan struct{})})
	case s != nil && (!rush || !now.Before(s.until)):
		g.shut.Store(nil)
		close(s.over)
	}
}

// Wait returns once the gate is open, or ctx has ended. A nil gate is always open.
func (g *Gate) Wait(ctx context.Context) {
	if g == nil {
		return
	}
	if s := g.shut.Load(); s != nil {
		select {
		case <-s.over:
		case <-time.After(time.Until(s.until)):
		case <-ctx.Done():
		}
	}
}
