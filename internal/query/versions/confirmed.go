package versions

import (
	"context"
	"sync"
	"time"
)

// confirmation is a time before which nothing was saved that the latest version lacks.
type confirmation struct {
	mu sync.Mutex
	at time.Time
	// moved is nil unless somebody waits.
	moved chan struct{}
}

// Confirm says that the latest version holds everything saved before t. Call it after adding the versions that it rests on.
func (r *Ring) Confirm(t time.Time) {
	c := &r.confirmed
	c.mu.Lock()
	defer c.mu.Unlock()
	if !t.After(c.at) {
		return
	}
	if c.at = t; c.moved != nil {
		close(c.moved)
		c.moved = nil
	}
}

// AwaitConfirmed returns once the latest version is known to hold everything saved before the call.
func (r *Ring) AwaitConfirmed(ctx context.Context) error {
	for c, asked := &r.confirmed, time.Now(); ; {
		c.mu.Lock()
		if c.moved == nil {
			c.moved = make(chan struct{})
		}
		at, moved := c.at, c.moved
		if c.mu.Unlock(); at.After(asked) {
			return nil
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
