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

// A version counts as so many bytes of memory, and a difference as so many at least.
const (
	updateSize     = 128
	differenceSize = 400
	// decodedFactor is about how much more memory a long difference takes than its encoding.
	decodedFactor = 3
	// maxBatch bounds the versions that a watcher takes at once, and so keeps alive.
	maxBatch = 256
	// hugeFor is how long a version that would take half of a feed is kept on top of its limit.
	hugeFor = 5 * time.Second
)

// update is what one version changed.
type update struct {
	epoch       uint64
	version     uint64
	root        ident.Hash
	time        int64
	differences []*pb.Difference
	// until is how long the version could pass for fresh, or its predecessor could.
	until time.Time
	// size is what a feed has counted for it.
	size int
}

func newUpdate(h *cert.Header, differences []*pb.Difference) update {
	return update{epoch: h.Epoch, version: h.Version(), root: h.Root, time: h.Time, differences: differences}
}

func sizeOf(differences []*pb.Difference) int {
	size := updateSize
	for _, d := range differences {
		size += max(differenceSize, decodedFactor*d.SizeVT())
	}
	return size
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

func (f *feed) add(updates []update) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	for len(f.loans) > 0 && now.After(f.loans[0].until) {
		f.spare, f.loans = f.spare-f.loans[0].size, f.loans[1:]
	}
	for _, u := range updates {
		if !f.flows {
			u.differences = withoutFlows(u.differences)
		}
		if u.size = sizeOf(u.differences); u.size > f.limit/2 {
			f.spare, f.loans = f.spare+u.size, append(f.loans, loan{u.size, now.Add(hugeFor)})
		}
		u.until = f.updates[len(f.updates)-1].until
		f.updates, f.size = append(f.updates, u), f.size+u.size
	}
	for f.size > f.limit+f.spare && len(f.updates) > 1 {
		f.updates[0], f.updates = update{}, f.updates[1:]
		f.size -= f.updates[0].size
		f.updates[0].differences = nil
	}
	f.announce()
}

func withoutFlows(all []*pb.Difference) (rest []*pb.Difference) {
	for _, d := range all {
		if d.GetFlow() == nil {
			rest = append(rest, d)
		}
	}
	return rest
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
