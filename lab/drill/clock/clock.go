// Package clock has the waits that the lab's parts share.
package clock

import (
	"context"
	"time"
)

// Until waits for a time, and reports whether it came before ctx ended.
func Until(ctx context.Context, t time.Time) bool {
	wait := time.Until(t)
	if wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Sleep waits for a while. It returns ctx's error if ctx has ended.
func Sleep(ctx context.Context, d time.Duration) error {
	Until(ctx, time.Now().Add(d))
	return ctx.Err()
}

// Poll calls done at intervals until it reports true, and reports whether it did before ctx ended.
func Poll(ctx context.Context, every time.Duration, done func() bool) bool {
	for !done() {
		if !Until(ctx, time.Now().Add(every)) {
			return false
		}
	}
	return true
}
