// Package latch is a lock for short work that many goroutines do on busy cores.
//
// Once a sync.Mutex has been waited for for a millisecond, it is handed to its waiters in turn, and stays idle while each
// of them waits for a core. The queue then never empties. A latch goes to whoever is running. See journal/socket-queues.md.
package latch

import (
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/process/wake"
)

// Latch is not fair: it suits work that leaves it free for most of the time.
type Latch struct {
	held  atomic.Bool
	freed chan struct{}
}

// New returns one that is free.
func New() *Latch { return &Latch{freed: make(chan struct{}, 1)} }

// Lock waits until it has the latch.
func (l *Latch) Lock() {
	for !l.held.CompareAndSwap(false, true) {
		<-l.freed
	}
}

// Unlock frees it, and has one waiter try again.
func (l *Latch) Unlock() {
	l.held.Store(false)
	wake.Signal(l.freed)
}
