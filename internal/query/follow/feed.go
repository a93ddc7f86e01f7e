package follow

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// updateSize is the memory that a version takes besides its differences, with the slack of the list that it is in.
	updateSize = 256
	// maxBatch bounds the versions that a watcher takes at once, and so keeps alive.
	maxBatch = 256
	// hugeFor is how long a version that would take half of a feed is kept on top of its limit.
	hugeFor = 5 * time.Second
)

// update is what one version changed.
type update struct {
	epoch   uint64
	version uint64
	root    ident.Hash
	time    int64
	// parts has the differences, as those of encoded responses. Decoded, they would take several times the memory.
	parts [][]byte
	// until is how long the version could pass for fresh, or its predecessor could.
	until time.Time
}

func newUpdate(h *cert.Header) update {
	return update{epoch: h.Epoch, version: h.Version(), root: h.Root, time: h.Time}
}

func (u update) size() int {
	size := updateSize
	for _, part := range u.parts {
		size += cap(part)
	}
	return size
}

// news is a version and its differences, on their way to the feeds.
type news struct {
	update
	differences []*pb.Difference
}

// encoded leaves out the differences of flows, unless they are wanted.
func (n news) encoded(flows bool) update {
	wanted := n.differences
	if !flows {
		wanted = slices.DeleteFunc(slices.Clone(wanted), func(d *pb.Difference) bool { return d.GetFlow() != nil })
	}
	for part := range Parts(slices.Values(wanted)) {
		if len(part) > 0 {
			raw, _ := (&pb.WatchResponse{Differences: part}).MarshalVT() // It never fails.
			n.parts = append(n.parts, raw)
		}
	}
	return n.update
}

// feed holds the recent updates, with no gap, for watchers. It never waits for one.
type feed struct {
	limit int
	// flows says whether it keeps the differences of flows.
	flows bool

	mu      sync.Mutex
	updates []update // of consecutive versions; the first is only a place to start from
	size    int
	changed chan struct{}
	// loans are the room that huge versions have been lent, oldest first, and spare is their sum.
	loans []loan
	spare int
}

type loan struct {
	size  int
	until time.Time
}

func newFeed(limit int, flows bool) *feed {
	return &feed{limit: limit, flows: flows, changed: make(chan struct{})}
}

func (f *feed) restart(at update) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.updates, f.size = []update{at}, 0
	f.announce()
}

func (f *feed) add(all []news) {
	updates := make([]update, len(all))
	for i, n := range all {
		updates[i] = n.encoded(f.flows)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	for len(f.loans) > 0 && now.After(f.loans[0].until) {
		f.spare, f.loans = f.spare-f.loans[0].size, f.loans[1:]
	}
	for _, u := range updates {
		size := u.size()
		if size > f.limit/2 {
			f.spare, f.loans = f.spare+size, append(f.loans, loan{size, now.Add(hugeFor)})
		}
		u.until = f.updates[len(f.updates)-1].until
		f.updates, f.size = append(f.updates, u), f.size+size
	}
	for f.size > f.limit+f.spare && len(f.updates) > 1 {
		f.updates[0], f.updates = update{}, f.updates[1:]
		f.size -= f.updates[0].size()
		f.updates[0].parts = nil
	}
	f.announce()
}

// renew says until when the newest version may pass for fresh.
func (f *feed) renew(until time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.updates[len(f.updates)-1].until = until
}

func (f *feed) announce() {
	close(f.changed)
	f.changed = make(chan struct{})
}

// from returns the update of a version and some of those after it, and a channel that is closed when
// there are more. It returns none for a version that is yet to come. The root may be empty.
func (f *feed) from(version uint64, root []byte) (_ []update, changed <-chan struct{}, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	first := f.updates[0].version
	if version < first {
		return nil, nil, fmt.Errorf("the changes after version %d are held, and not those after %d", first, version)
	}
	rest := f.updates[min(version-first, uint64(len(f.updates))):]
	if len(rest) > 0 && len(root) > 0 && !slices.Equal(root, rest[0].root[:]) {
		return nil, nil, fmt.Errorf("version %d has another root here", version)
	}
	return slices.Clone(rest[:min(len(rest), maxBatch)]), f.changed, nil
}
