package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/wake"
)

// write is one call of Begin.
type write struct {
	ctx   context.Context
	began time.Time
	// operations shares nothing with the caller's.
	operations []*Operation
	// losses counts the numbers that another holder of the key took from it.
	losses int
	// serial is its place among the application's writes. Services has the names in it, if its caller relies on that order.
	serial   uint64
	services map[string]bool
	// overtaken says that a write which it precedes has gone ahead.
	overtaken bool

	// left is closed once it waits no more for its first number, and ended once saved and err are set.
	left, ended chan struct{}
	saved       Saved
	err         error
}

func (w *write) end(saved Saved, err error) {
	w.saved, w.err = saved, err
	close(w.ended)
}

func serviceOf(o *Operation) string { return cmp.Or(o.GetPut().GetName(), o.GetRemove()) }

// precedes reports whether a write must not apply after another. Either may be nil, for an empty one.
func (w *write) precedes(other *write) bool {
	return w != nil && other != nil && w.serial < other.serial &&
		slices.ContainsFunc(other.operations, func(o *Operation) bool { return w.services[serviceOf(o)] })
}

// push puts a write in line for a number, and sees that the loop runs.
func (a *Application) push(w *write) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.pushed++
	w.serial = a.pushed
	if a.waiting = append(a.waiting, w); !a.running {
		a.running = true
		go a.numbering.run()
	}
	wake.Signal(a.begun)
}

// pop takes the first write from the line, or returns nil.
func (a *Application) pop() *write {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.waiting) == 0 {
		return nil
	}
	w := a.waiting[0]
	a.waiting[0], a.waiting = nil, a.waiting[1:]
	close(w.left)
	return w
}

// drop ends the writes in line that a test picks. None of them has been sent.
func (a *Application) drop(why error, picks func(*write) bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiting = slices.DeleteFunc(a.waiting, func(w *write) bool {
		if !picks(w) {
			return false
		}
		w.end(Saved{}, why)
		close(w.left)
		return true
	})
}

func (a *Application) hasWaiting() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.waiting) > 0
}

// rest reports whether the loop may end, as no write is in line. The next one then starts it again.
func (a *Application) rest() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.running = len(a.waiting) > 0
	return !a.running
}
