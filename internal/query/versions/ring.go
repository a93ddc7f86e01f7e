// Package versions keeps the recent final versions of the view, where readers find them without
// ever holding up a commit.
package versions

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// An old version holds on to the tree pages that later ones replaced, a few kilobytes for each
// report, so the ring is bounded by the work done since as well as by age.
const (
	maxAge = 5 * time.Second
	// Past busyWork, which is about busyAge of a storm, versions go sooner: every collection of garbage
	// has to walk their pages.
	busyAge  = 2 * time.Second
	busyWork = 16 << 10
	// A unit of work is one entry, or bytesPerWork bytes of entries.
	maxWork      = 3 * busyWork
	bytesPerWork = 256
	// leapWork is charged for a version that came without its block, whose distance is unknown.
	leapWork = maxWork / 4
)

// ErrGone reports a version that is no longer held, or that a catch-up leapt over.
var ErrGone = errors.New("the version is no longer held")

// Version is a final version of the view. It is immutable.
type Version struct {
	View *view.View
	// Header is the one that Proof leads to.
	Header cert.Header
	// Block made this version from the one before. It may be nil after a start or a catch-up.
	Block *pb.Block
	Proof *pb.VersionProof
}

type slot struct {
	*Version
	number uint64
	added  time.Time
	work   int
}

// sighting is the time of a version's block, and when that version was added.
type sighting struct {
	proposed int64
	added    time.Time
}

// Ring holds the recent versions. One goroutine writes to it, and any number read.
type Ring struct {
	first      *plan.Plan
	latest     atomic.Pointer[slot]
	live       atomic.Pointer[sighting]
	lineage    atomic.Pointer[cert.Lineage]
	freshUntil atomic.Pointer[time.Time]
	confirmed  confirmation

	mu         sync.RWMutex
	slots      []slot
	milestones []milestone
	work       int
	changed    chan struct{}
}

// NewRing returns an empty, stale ring. The plan stands until the first version is added.
func NewRing(p *plan.Plan, lineage *cert.Lineage) *Ring {
	r := &Ring{first: p, changed: make(chan struct{})}
	r.SetLineage(lineage)
	r.SetFreshUntil(time.Time{})
	return r
}

// Add publishes versions, oldest first. The last one's proof must have no ancestors. A version with
// the latest one's number replaces it, which is how it gets a newer certificate.
func (r *Ring) Add(now time.Time, versions ...*Version) {
	if len(versions) == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range versions {
		r.push(slot{v, v.Header.Version(), now, workOf(v.Block)})
	}
	for len(r.slots) > 1 && expired(r.work-r.slots[0].work, now.Sub(r.slots[1].added)) {
		if isMilestone(&r.slots[0], &r.slots[1]) {
			r.milestones = append(r.milestones, milestone{r.slots[0].Version, r.slots[1].added})
		}
		r.work -= r.slots[0].work
		r.slots[0] = slot{}
		r.slots = r.slots[1:]
	}
	r.dropMilestones(now)
	last := r.slots[len(r.slots)-1]
	if before := r.latest.Swap(&last); before != nil && before.number != last.number && elapsed.Between(r.FreshUntil(), now) < 0 {
		r.live.Store(&sighting{last.Header.Time, now})
	}
	close(r.changed)
	r.changed = make(chan struct{})
}

// expired reports whether a version goes, given the work done and the time passed since it was the latest.
func expired(work int, age time.Duration) bool {
	return work > maxWork || age > maxAge || work > busyWork && age > busyAge
}

func (r *Ring) push(s slot) {
	for n := len(r.slots); n > 0 && r.slots[n-1].number >= s.number; n-- {
		old := r.slots[n-1]
		if old.number == s.number && old.Header.Root == s.Header.Root && old.Block != nil {
			s.Version, s.work = &Version{s.View, s.Header, old.Block, s.Proof}, old.work
		}
		r.work -= old.work
		r.slots = r.slots[:n-1]
	}
	r.slots = append(r.slots, s)
	r.work += s.work
}

func workOf(b *pb.Block) int {
	if b == nil {
		return leapWork
	}
	size := 0
	for _, entry := range b.Entries {
		size += len(entry)
	}
	return len(b.Entries) + size/bytesPerWork
}

// SetFreshUntil says when answers turn stale. Call it after adding the versions that it rests on.
func (r *Ring) SetFreshUntil(t time.Time) { r.freshUntil.Store(&t) }

// FreshUntil returns when answers turn stale. Like Fresh, it is asked before the version is taken.
func (r *Ring) FreshUntil() time.Time { return *r.freshUntil.Load() }

// SetLineage replaces the lineage. Call it before adding a version of a new epoch.
func (r *Ring) SetLineage(l *cert.Lineage) { r.lineage.Store(l) }

// Latest returns the newest version, whose proof has no ancestors, or nil before the first.
func (r *Ring) Latest() *Version {
	if s := r.latest.Load(); s != nil {
		return s.Version
	}
	return nil
}

// At returns a version, or nil if it is gone, given up or yet to come.
func (r *Ring) At(version uint64) *Version {
	r.mu.RLock()
	defer r.mu.RUnlock()
	i, found := slices.BinarySearchFunc(r.slots, version, func(s slot, n uint64) int { return cmp.Compare(s.number, n) })
	if !found || r.Lineage().GivenUp(r.slots[i].Header) {
		return nil
	}
	return r.slots[i].Version
}

// Await returns a version as soon as it is final. It fails with ErrGone, or with the context's error.
func (r *Ring) Await(ctx context.Context, version uint64) (*Version, error) {
	for {
		changed := r.Changed()
		if s := r.latest.Load(); s != nil && s.number >= version {
			if v := r.At(version); v != nil {
				return v, nil
			}
			return nil, fmt.Errorf("version %d: %w", version, ErrGone)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Changed returns a channel that is closed when the next version is added. Take it before reading.
func (r *Ring) Changed() <-chan struct{} {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.changed
}

// Fresh reports whether the latest version is known to be current, and how old it is. Ask before
// taking the version: an answer of true holds for any version that Latest returns afterwards.
func (r *Ring) Fresh() (fresh bool, age time.Duration) {
	until, s, now := *r.freshUntil.Load(), r.latest.Load(), time.Now()
	if s == nil {
		return false, 0
	}
	return elapsed.Between(until, now) < 0, r.Age(s.number, s.Header.Time)
}

// Current returns the latest version, and whether it is fresh. That is asked both before and after the version is taken, since
// a controller that turns stale between may show one that a quorum lacks on disk.
func (r *Ring) Current() (v *Version, fresh bool, age time.Duration) {
	before, _ := r.Fresh()
	v = r.Latest()
	after, age := r.Fresh()
	return v, before && after, age
}

// FreshView returns the latest view, or nil if that is not known to be current.
func (r *Ring) FreshView() *view.View {
	if fresh, _ := r.Fresh(); !fresh {
		return nil
	}
	return r.Latest().View
}

// Age returns how old a version is, given its block's time. It counts from the last version that came while the ring was fresh,
// and so was new. Only before there is one does it compare this machine's clock with the cluster's.
func (r *Ring) Age(version uint64, proposed int64) time.Duration {
	age := time.Since(time.UnixMicro(proposed))
	if live := r.live.Load(); live != nil {
		age = elapsed.Between(live.added, time.Now()) + time.UnixMicro(live.proposed).Sub(time.UnixMicro(proposed))
	}
	if s := r.latest.Load(); s != nil && s.number >= version {
		age = max(age, time.Since(s.added))
	}
	return max(age, 0)
}

// Lineage returns the known rosters.
func (r *Ring) Lineage() *cert.Lineage { return r.lineage.Load() }

// News returns the changes of members since an epoch that can be shown to be in effect.
func (r *Ring) News(since uint64) []*pb.EpochChange {
	var newest *pb.Certificate
	if v := r.Latest(); v != nil {
		newest = v.Proof.GetCertificate()
	}
	return r.Lineage().News(since, newest)
}

// Plan returns the latest version's plan, or before the first version the one that NewRing was given.
func (r *Ring) Plan() *plan.Plan {
	if v := r.Latest(); v != nil {
		return v.View.Plan()
	}
	return r.first
}
