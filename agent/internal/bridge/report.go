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
	// The first listing may be slow, and the links must not come up without this.
	forwards := segment.Condition{Kind: segment.Forwards}.Entry()
	if _, holds := r.entries[forwards.Key]; holds {
		_ = a.SetFlow(forwards.Flow(), 0) // It is well formed.
	}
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

func (r *report) has(key string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, has := r.entries[key]
	return has
}

// dropAllBut makes a change remove every entry that it does not set, but for the links' conditions, which the ports keep.
func (r *report) dropAllBut(u *update) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for key, value := range r.entries {
		if _, stays := u.Set[key]; !stays {
			item, _ := segment.Entry{Key: key, Value: value}.Item()
			if c, _ := item.(segment.Condition); c.Kind != segment.GateShut && c.Kind != segment.NoRoom && c.Kind != segment.NoAgent {
				u.Removed[key] = true
			}
		}
	}
}

// publish tells the agent of a change.
//
// Entries are set in the order of their keys, and removed after that in the reverse. So, however the changes are split among
// reports, a rule is never in the view without the conditions and the nested claims that go with it.
func (r *report) publish(u update) {
	r.mu.Lock()
	defer r.mu.Unlock()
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
