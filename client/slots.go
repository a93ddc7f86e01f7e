package client

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// maxBatches bounds the requests under way. Beyond it, batches wait.
	maxBatches = 32
	// A queue whose oldest batch has waited this long is not about to drain.
	swampedAfter = time.Second
)

// slots lets maxBatches be under way, and the others wait their turn. When they come faster than the
// controllers can answer, the newest goes first. Otherwise each would be sent just as its callers gave
// up, and the controllers would work for nobody. Its zero value has every slot free.
type slots struct {
	mu      sync.Mutex
	taken   int
	waiting []*waiter // the oldest first
}

type waiter struct {
	since time.Time
	turn  chan struct{}
}

// take waits for a slot. Unless it fails, the caller must release it.
func (s *slots) take(ctx context.Context) error {
	s.mu.Lock()
	if s.taken < maxBatches {
		s.taken++
		s.mu.Unlock()
		return nil
	}
	w := &waiter{time.Now(), make(chan struct{})}
	s.waiting = append(s.waiting, w)
	s.mu.Unlock()
	select {
	case <-w.turn:
		return nil
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.Index(s.waiting, w); i >= 0 {
		s.waiting = slices.Delete(s.waiting, i, i+1)
	} else {
		s.passOn()
	}
	return ctx.Err()
}

func (s *slots) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.passOn()
}

func (s *slots) passOn() {
	if len(s.waiting) == 0 {
		s.taken--
		return
	}
	next := 0
	if time.Since(s.waiting[0].since) > swampedAfter {
		next = len(s.waiting) - 1
	}
	close(s.waiting[next].turn)
	s.waiting = slices.Delete(s.waiting, next, next+1)
}

func (s *slots) idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.taken == 0
}
