//go:build !linux

package alarm

import (
	"math"
	"time"
)

// timer is one of the runtime's.
type timer struct{ *time.Timer }

func newTimer() (timer, error) { return timer{time.NewTimer(math.MaxInt64)}, nil }

func (t timer) arm(after time.Duration) { t.Reset(after) }

func (t timer) wait() { <-t.C }

func (t timer) close() { t.Stop() }
