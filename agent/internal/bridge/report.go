package bridge

import (
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// report is the entries by which the bridge is known to forward, and its conditions.
type report struct {
	// known opens once they first are.
	known latch

	mu      sync.Mutex
	entries map[string]string
	sink    sink
}

func newReport() *report {
	return &report{known: newLatch(), entries: map[string]string{}}
}

func (r *report) tell(a sink) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sink = a
}

func (r *report) flows() iter.Seq[*pb.Flow] {
	r.mu.Lock()
	defer r.mu.Unlock()
	entries := maps.Clone(r.entries)
	return func(yield func(*pb.Flow) bool) {
		for key, value := range entries {
			if !yield(segment.Entry{Key: key, Value: value}.Flow()) {
				return
			}
		}
	}
}

// publish tells the agent of a change. If that is whole, it replaces all.
//
// Entries are set in the order of their keys, and removed after that in the reverse. So, however the changes are split among
// reports, a rule is never in the view without the conditions and the nested claims that go with it.
func (r *report) publish(u update, whole bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.known.open()
	if whole {
		for key := range r.entries {
			if _, stays := u.Set[key]; !stays {
				u.Removed[key] = true
			}
		}
	}
	maps.Copy(r.entries, u.Set)
	for key := range u.Removed {
		delete(r.entries, key)
	}
	if r.sink == nil {
		return
	}
	// Each has been checked, as a decision's flow or as an adopted port's name.
	for _, key := range slices.Sorted(maps.Keys(u.Set)) {
		_ = r.sink.SetFlow(segment.Entry{Key: key, Value: u.Set[key]}.Flow(), 0)
	}
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(u.Removed))) {
		_ = r.sink.DeleteFlow(segment.Entry{Key: key}.Flow(), 0)
	}
}
