package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// DefaultStretch is the least number of bytes of log between two views. There are also at least
	// as many as a view has, so views take up at most half of the archive.
	DefaultStretch = 64 << 20
	// maxQueued is how many bytes may wait for the disk before Append does too.
	maxQueued = 128 << 20
	// fullFrame bounds what a search must decode to see one version.
	fullFrame = 1 << 20

	viewKind, logKind, planKind, recoveryKind, looseKind = ".view", ".log", ".plan", ".recovery", ".loose"
)

var kinds = []string{viewKind, logKind, planKind, recoveryKind, looseKind}

// ErrMissing means that the archive does not hold a version.
var ErrMissing = errors.New("the archive does not hold the version")

// Ahead refuses to open an archive by a lineage that has yet to reach the epoch of its newest version.
type Ahead struct {
	Epoch uint64
	// Stored is the lineage in its newest view. That may not reach the epoch either.
	Stored *cert.Lineage
}

func (a Ahead) Error() string {
	return fmt.Sprintf("its newest version is of epoch %d, and the trust file is older", a.Epoch)
}

// Step is certified blocks that have been checked, and what they did.
type Step struct {
	From, To durable.Head
	Lineage  *cert.Lineage
	Run      *pb.CertifiedRun
	Links    []*pb.ArchivedLink
}

// Archive is an open archive. It is safe for concurrent use.
type Archive struct {
	// Prepare, if set before any use, runs at the start of each flush, which fails if it does.
	Prepare func() error

	disk    vfs.FS
	dir     string
	stretch int64
	lock    *locking
	// salvaging makes it read on past a damaged header.
	salvaging bool

	queueing sync.Mutex
	queue    []queued
	queued   int
	// tip is the last version appended, and sinceView the bytes of log since a view.
	tip       rootedVersion
	sinceView int64
	// given is the last place that has come, whether or not it was queued.
	given durable.Place
	// stalled says that the last flush failed. The queue then waits for the next, and takes nothing more.
	stalled bool
	// passed is the newest version that has come meanwhile. The archive leaps to it afterwards.
	passed *snapshot.Snapshot
	// last is the version that the queue ends in.
	last *snapshot.Snapshot

	writing sync.Mutex
	end     writer
	closed  bool
	// base is the version that the queue follows, or nil in a new archive.
	base atomic.Pointer[snapshot.Snapshot]

	survey *survey
	past   past
	// calendars has one for each log whose dates have been read.
	calendars sync.Map
}

// rootedVersion names a version.
type rootedVersion struct {
	version uint64
	root    ident.Hash
}

func versionOf(h durable.Head) rootedVersion { return rootedVersion{h.Header.Version(), h.Header.Root} }

// queued is a step that waits for the disk. It keeps no view alive but the one to be saved before it.
type queued struct {
	view               *snapshot.Snapshot
	epoch, after, last uint64
	run                *pb.CertifiedRun
	links              []*pb.ArchivedLink
	outcomes           []*pb.WriteOutcome
}

func (s Step) queued() (_ queued, size int) {
	q := queued{epoch: s.To.Header.Epoch, after: s.From.Header.Version(), last: s.To.Header.Version(), run: s.Run, links: s.Links, outcomes: outcomesOf(s.Run, s.To.View)}
	return q, (&pb.ArchiveFrame{Runs: []*pb.CertifiedRun{s.Run}, Links: s.Links, Outcomes: q.outcomes}).SizeVT()
}

// snapshotOf leaves out the later epochs, since a snapshot that is loaded moves on to the newest if it can.
func snapshotOf(head durable.Head, l *cert.Lineage) *snapshot.Snapshot {
	return &snapshot.Snapshot{State: durable.State{Head: head, Lineage: l.Until(head.Header.Epoch)}}
}

// Open opens or creates the archive of a cluster in dir. It returns the newest version that it holds,
// whose View is nil if there is none. A recovery may have given that version up.
func Open(disk vfs.FS, dir string, lineage *cert.Lineage, stretch int64) (*Archive, durable.Head, error) {
	if err := disk.MkdirAll(dir); err != nil {
		return nil, durable.Head{}, err
	}
	a := unopened(disk, dir)
	if err := a.takeLock(); err != nil {
		return nil, durable.Head{}, err
	}
	a.stretch, a.end.Archive = stretch, a
	head, err := a.reopen(lineage)
	if err != nil {
		return nil, durable.Head{}, errors.Join(fmt.Errorf("the archive in %s: %w", dir, err), a.lock.release())
	}
	return a, head, nil
}

func (a *Archive) reopen(lineage *cert.Lineage) (durable.Head, error) {
	names, err := a.disk.List(a.dir)
	if err != nil {
		return durable.Head{}, err
	}
	for _, name := range names {
		if final, temporary := strings.CutSuffix(name, vfs.TempSuffix); temporary && slices.Contains(kinds, filepath.Ext(strings.TrimSuffix(final, paritySuffix))) {
			if err := a.disk.Remove(filepath.Join(a.dir, name)); err != nil {
				return durable.Head{}, err
			}
		}
	}
	head, err := a.load(lineage)
	if err != nil {
		return head, err
	}
	if err := a.arrange(); !vfs.IsFull(err) { // The next gap that is filled tries again.
		return head, err
	}
	return head, nil
}

func (a *Archive) load(lineage *cert.Lineage) (durable.Head, error) {
	files, err := a.files()
	if err != nil || len(files) == 0 {
		return durable.Head{}, err
	}
	a.end.newest.number = files[len(files)-1].number
	head, first, err := a.newestView(files, newest)
	if errors.Is(err, ErrMissing) {
		return durable.Head{}, nil
	} else if err != nil {
		return head, err
	}
	if head.View.Plan().Cluster() != lineage.Cluster() {
		return head, errors.New("it is another cluster's")
	}
	if head, a.sinceView, err = a.replay(context.Background(), head, fromView(files, first), newest); err != nil {
		return head, err
	}
	if head.Header.Epoch > lineage.Roster().Epoch {
		view, err := a.loadView(files[first])
		return head, cmp.Or[error](err, Ahead{head.Header.Epoch, view.Lineage})
	}
	a.tip = versionOf(head)
	a.base.Store(snapshotOf(head, lineage))
	if head.Certificate != nil && !lineage.GivenUp(head.Header) {
		if certified, err := lineage.VerifyCommit(head.Certificate); err != nil || certified != head.Header {
			return head, fmt.Errorf("the trust file does not vouch for its version %d: %w; give the mirror a reader's present trust file", head.Header.Version(), cmp.Or(err, errDamaged))
		}
	}
	return head, nil
}

// Append queues a step for the next Flush. If the step does not follow the one before, the versions between are a gap.
// So are those that come while the archive is stalled. It flushes a long queue itself, and fails only as that does.
func (a *Archive) Append(s Step) error {
	q, size := s.queued()
	a.queueing.Lock()
	if a.given = s.To.Place(); a.stalled {
		a.passed = snapshotOf(s.To, s.Lineage)
		a.queueing.Unlock()
		return nil
	}
	if a.tip != versionOf(s.From) || a.sinceView >= max(a.stretch, s.From.View.Tree().Size()) {
		q.view, a.sinceView = snapshotOf(s.From, s.Lineage), 0
	}
	a.queue, a.tip = append(a.queue, q), versionOf(s.To)
	a.queued, a.sinceView, a.last = a.queued+size, a.sinceView+int64(size), snapshotOf(s.To, s.Lineage)
	full := a.queued > maxQueued
	a.queueing.Unlock()
	if full {
		return a.Flush()
	}
	return nil
}

// Leap queues a version that the mirror has fetched without the blocks that led to it.
func (a *Archive) Leap(head durable.Head, l *cert.Lineage) {
	a.queueing.Lock()
	defer a.queueing.Unlock()
	a.passed, a.given = snapshotOf(head, l), head.Place()
	a.leap()
}

// leap queues the version that has passed, unless the archive is stalled. It needs queueing.
func (a *Archive) leap() {
	if a.stalled || a.passed == nil {
		return
	}
	head := a.passed.Head
	a.queue = append(a.queue, queued{view: a.passed, after: head.Header.Version(), last: head.Header.Version()})
	a.tip, a.sinceView, a.last, a.passed = versionOf(head), 0, a.passed, nil
}

func (a *Archive) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot write the archive in %s: %w", a.dir, err)
}

// Flush makes all that was queued durable. If it fails, the archive is stalled until a later one succeeds.
// It fails with [vfs.ErrLocked] once another process has the folder.
func (a *Archive) Flush() error {
	a.writing.Lock()
	defer a.writing.Unlock()
	if a.closed {
		return errors.New("the archive is closed")
	}
	a.queueing.Lock()
	queue, last := a.queue, a.last
	a.queue, a.queued = nil, 0
	a.queueing.Unlock()
	var err error
	if a.Prepare != nil {
		err = a.Prepare()
	}
	if err == nil {
		err = a.lock.hold()
	}
	if err == nil && len(queue) > 0 {
		err = a.keepBase()
	}
	for len(queue) > 0 && err == nil {
		n, size := 1, queue[0].run.SizeVT()
		for ; n < len(queue) && queue[n].view == nil && size < fullFrame; n++ {
			size += queue[n].run.SizeVT()
		}
		if err = a.end.write(logKind, queue[:n]); err == nil {
			queue = queue[n:]
		}
	}
	if err == nil && last != nil {
		a.base.Store(last)
	}
	a.queueing.Lock()
	defer a.queueing.Unlock()
	a.queue, a.stalled = slices.Concat(queue, a.queue), err != nil
	a.leap()
	return a.explain(err)
}

// keepBase gives a folder that has lost all its views, as on a new disk, the one that the queue follows. Otherwise all
// before its next view would pass for pruned.
func (a *Archive) keepBase() error {
	base := a.base.Load()
	if base == nil || a.end.log != nil && a.end.logIsOurs() {
		return nil
	}
	files, err := a.files()
	if err != nil || slices.ContainsFunc(files, func(f file) bool { return f.kind == viewKind }) {
		return err
	}
	return a.end.writeView(base)
}

// Stalled reports whether the last flush failed. What is on the disk can still be read.
func (a *Archive) Stalled() bool {
	a.queueing.Lock()
	defer a.queueing.Unlock()
	return a.stalled
}

// Close flushes and closes the archive.
func (a *Archive) Close() error {
	err := a.Flush()
	a.writing.Lock()
	defer a.writing.Unlock()
	a.closed = true
	return errors.Join(err, a.end.closeLog(), a.lock.release())
}

// unopened returns the archive in dir, which it has neither locked nor read.
func unopened(disk vfs.FS, dir string) *Archive {
	lock := &locking{FS: disk, path: filepath.Join(dir, "lock")}
	return &Archive{disk: zeroing{lock}, lock: lock, dir: dir, survey: newSurvey(), past: past{rebuilding: semaphore.NewWeighted(1)}}
}

func (a *Archive) takeLock() error {
	if err := a.lock.take(); err != nil {
		return fmt.Errorf("the archive in %s: %w", a.dir, err)
	}
	return nil
}
