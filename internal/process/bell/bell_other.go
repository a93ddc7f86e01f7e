//go:build !linux

// Package bell lets goroutines sleep until a time or another's call.
package bell

import (
	"errors"
	"math"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/wake"
)

// Bell is safe for concurrent use until it is closed.
type Bell struct {
	timer *time.Timer
	calls chan struct{}
}

// New returns a bell that is not set.
func New() (*Bell, error) { return &Bell{time.NewTimer(math.MaxInt64), make(chan struct{}, 1)}, nil }

// Watch works only on Linux.
func (*Bell) Watch(int) error { return errors.ErrUnsupported }

// Set makes the bell ring at t, and no longer at the time that was set before.
func (b *Bell) Set(t time.Time) { b.timer.Reset(time.Until(t)) }

// Call ends one Wait, or else the next. Calls that come together may count as one.
func (b *Bell) Call() { wake.Signal(b.calls) }

// Wait sleeps until the bell rings or somebody calls, and reports whether it rang.
func (b *Bell) Wait() (rang bool) {
	select {
	case <-b.timer.C:
		return true
	case <-b.calls:
		return false
	}
}

// Close needs every other call to have returned.
func (b *Bell) Close() { b.timer.Stop() }
