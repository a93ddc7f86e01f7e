package api

import (
	"sync"

	"github.com/cairn-sdn/cairn/internal/query/versions"
)

// waiters wakes each call of Write when its number is saved. If every call looked at every version, a backlog of them would
// take the cores that it is waiting for.
type waiters struct {
	mu sync.Mutex
	// numbers has, for each application, what each of its calls waits for.
	numbers map[string]map[chan struct{}]uint64
	// none is closed when the last call leaves.
	none chan struct{}
}

// add returns a channel that is ready once a version later than the call has the number. The caller must call leave.
func (w *waiters) add(ring *versions.Ring, application string, number uint64) (saved chan struct{}, leave func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.numbers) == 0 {
		w.numbers, w.none = map[string]map[chan struct{}]uint64{}, make(chan struct{})
		go w.follow(ring, ring.Changed(), w.none)
	}
	if w.numbers[application] == nil {
		w.numbers[application] = map[chan struct{}]uint64{}
	}
	saved = make(chan struct{}, 1)
	w.numbers[application][saved] = number
	return saved, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if delete(w.numbers[application], saved); len(w.numbers[application]) == 0 {
			delete(w.numbers, application)
		}
		if len(w.numbers) == 0 {
			close(w.none)
		}
	}
}

func (w *waiters) follow(ring *versions.Ring, changed, none <-chan struct{}) {
	for {
		select {
		case <-changed:
			changed = ring.Changed()
			w.wake(ring.Latest())
		case <-none:
			return
		}
	}
}

func (w *waiters) wake(v *versions.Version) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for application, calls := range w.numbers {
		g := v.View.Plan().GrantNamed(application)
		if g == nil {
			continue
		}
		position := v.View.Writer(g.ID).Position
		for saved, number := range calls {
			if number <= position && len(saved) == 0 {
				saved <- struct{}{}
			}
		}
	}
}
