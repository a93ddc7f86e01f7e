package elapsed

import (
	"context"
	"time"
)

// Pause waits, and reports whether ctx still runs.
func Pause(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
