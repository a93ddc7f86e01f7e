package elapsed

import (
	"context"
	"time"
)

// Pause waits, and reports whether ctx still runs.
func Pause(ctx context.Context, d time.Duration) bool {
	if d <= 0 { // Timers that are due at once can crash the race detector on a fake clock.
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
