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

// A version and a difference count as so many bytes of memory each.
const (
	updateSize     = 128
	differenceSize = 400
	// maxBatch bounds the versions that a watcher takes at once, and so keeps alive.
	maxBatch = 256
)

// update is what one version changed.
type update struct {
	version     uint64
	root        ident.Hash
	time        int64
	differences []*pb.Difference
	// until is how long the version could pass for fresh, or its predecessor could.
	until time.Time
}

func newUpdate(h *cert.Header, differences []*pb.Difference) update {
	return update{version: h.Version(), root: h.Root, time: h.Time, differences: differences}
}

func (u *update) size() int { return updateSize + differenceSize*len(u.differences) }

// backlog holds the recent updates, with no gap, for watchers. It never waits for one.
type backlog struct {
	limit int

	mu      sync.Mutex
	updates []update // of consecutive versions; the first is only a place to start from
	size    int
	changed chan struct{}
}

func newBacklog(limit int) *backlog { return &backlog{limit: limit, changed: make(chan struct{})} }

func (b *backlog) restart(at update) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.updates, b.size = []update{at}, 0
	b.announce()
}

func (b *backlog) add(updates []update) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, u := range updates {
		u.until = b.updates[len(b.updates)-1].until
		b.updates, b.size = append(b.updates, u), b.size+u.size()
	}
	for b.size > b.limit && len(b.updates) > 1 {
		b.updates[0], b.updates = update{}, b.updates[1:]
		b.size -= b.updates[0].size()
		b.updates[0].differences = nil
	}
	b.announce()
}

// renew says until when the newest version may pass for fresh.
func (b *backlog) renew(until time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.updates[len(b.updates)-1].until = until
}

func (b *backlog) announce() {
	close(b.changed)
	b.changed = make(chan struct{})
}

// from returns the update of a version and some of those after it, and a channel that is closed when
// there are more. It returns none for a version that is yet to come. The root may be empty.
func (b *backlog) from(version uint64, root []byte) (_ []update, changed <-chan struct{}, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	first := b.updates[0].version
	if version < first {
		return nil, nil, fmt.Errorf("the changes after version %d are held, and not those after %d", first, version)
	}
	rest := b.updates[min(version-first, uint64(len(b.updates))):]
	if len(rest) > 0 && len(root) > 0 && !slices.Equal(root, rest[0].root[:]) {
		return nil, nil, fmt.Errorf("version %d has another root here", version)
	}
	return slices.Clone(rest[:min(len(rest), maxBatch)]), b.changed, nil
}
