package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"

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

	viewKind, logKind, planKind, recoveryKind = ".view", ".log", ".plan", ".recovery"
)

var kinds = []string{viewKind, logKind, planKind, recoveryKind}

// ErrMissing means that the archive does not hold a version.
var ErrMissing = errors.New("the archive does not hold the version")

// Step is certified blocks that have been checked, and what they did.
type Step struct {
	From, To durable.Head
	Lineage  *cert.Lineage
	Run      *pb.CertifiedRun
	Links    []*pb.ArchivedLink
}

// Archive is an open archive. It is safe for concurrent use.
type Archive struct {
	disk    vfs.FS
	dir     string
	stretch int64
	lock    io.Closer

	queueing sync.Mutex
	queue    []queued
	queued   int
	// tip is the last version appended, and sinceView the bytes of log since a view.
	tip       mark
	sinceView int64

	writing sync.Mutex
	number  uint64 // of the newest file
	log     vfs.File
	offset  int64
	failure error

	past past
}

// mark names a version.
type mark struct {
	version uint64
	root    ident.Hash
}

func markOf(h durable.Head) mark { return mark{h.Header.Version(), h.Header.Root} }

// queued is a step that waits for the disk. It keeps no view alive but the one to be saved before it.
type queued struct {
	view        *snapshot.Snapshot
	after, last uint64
	run         *pb.CertifiedRun
	links       []*pb.ArchivedLink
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
	lock, err := disk.Lock(filepath.Join(dir, "lock"))
	if err != nil {
		return nil, durable.Head{}, fmt.Errorf("the archive in %s: %w", dir, err)
	}
	a := &Archive{disk: disk, dir: dir, stretch: stretch, lock: lock, past: past{rebuilding: semaphore.NewWeighted(1)}}
	head, err := a.reopen(lineage)
	if err != nil {
		return nil, durable.Head{}, errors.Join(fmt.Errorf("the archive in %s: %w", dir, err), lock.Close())
	}
	return a, head, nil
}

func (a *Archive) reopen(lineage *cert.Lineage) (durable.Head, error) {
	names, err := a.disk.List(a.dir)
	if err != nil {
		return durable.Head{}, err
	}
	for _, name := range names {
		if final, temporary := strings.CutSuffix(name, vfs.TempSuffix); temporary && slices.Contains(kinds, filepath.Ext(final)) {
			if err := a.disk.Remove(filepath.Join(a.dir, name)); err != nil {
				return durable.Head{}, err
			}
		}
	}
	return a.load(lineage)
}

// Newest returns the newest version in the archive in dir, with its certificate, which the lineage vouches for. Its View is
// nil if there is none, and a recovery may have given it up. It changes nothing, so a mirror may be using the folder.
func Newest(disk vfs.FS, dir string, lineage *cert.Lineage) (durable.Head, error) {
	head, err := (&Archive{disk: disk, dir: dir}).load(lineage)
	if err != nil {
		return durable.Head{}, fmt.Errorf("the archive in %s: %w", dir, err)
	}
	return head, nil
}

func (a *Archive) load(lineage *cert.Lineage) (durable.Head, error) {
	files, err := a.files()
	if err != nil || len(files) == 0 {
		return durable.Head{}, err
	}
	a.number = files[len(files)-1].number
	head, first, err := a.newestView(files, newest)
	if errors.Is(err, ErrMissing) {
		return durable.Head{}, nil
	} else if err != nil {
		return head, err
	}
	if head.View.Plan().Cluster() != lineage.Cluster() {
		return head, errors.New("it is another cluster's")
	}
	if head, a.sinceView, err = a.replay(context.Background(), head, files[first:], newest); err != nil {
		return head, err
	}
	a.tip = markOf(head)
	if head.Certificate != nil && !lineage.GivenUp(head.Header) {
		if certified, err := lineage.VerifyCommit(head.Certificate); err != nil || certified != head.Header {
			return head, fmt.Errorf("the trust file does not vouch for its version %d: %w", head.Header.Version(), cmp.Or(err, errDamaged))
		}
	}
	return head, nil
}

// Append queues a step for the next Flush. If the step does not follow the one before, the versions
// between are missing for good.
func (a *Archive) Append(s Step) error {
	q := queued{after: s.From.Header.Version(), last: s.To.Header.Version(), run: s.Run, links: s.Links}
	size := (&pb.ArchiveFrame{Runs: []*pb.CertifiedRun{s.Run}, Links: s.Links}).SizeVT()
	a.queueing.Lock()
	if a.tip != markOf(s.From) || a.sinceView >= max(a.stretch, s.From.View.Tree().Size()) {
		q.view, a.sinceView = snapshotOf(s.From, s.Lineage), 0
	}
	a.queue, a.tip = append(a.queue, q), markOf(s.To)
	a.queued, a.sinceView = a.queued+size, a.sinceView+int64(size)
	full := a.queued > maxQueued
	a.queueing.Unlock()
	if full {
		return a.Flush()
	}
	return nil
}

// KeepChanges saves changes of the plan that the mirror is about to leap over. Each is a checked run, oldest
// first, of the block that made the change and the headers that prove it.
func (a *Archive) KeepChanges(changes []*pb.CertifiedRun) error {
	if err := a.Flush(); err != nil {
		return err
	}
	a.writing.Lock()
	defer a.writing.Unlock()
	for _, run := range changes {
		h, _ := cert.ParseHeader(run.Blocks[0].Header) // It has been checked.
		if err := a.writeAlone(planKind, h.Version(), &pb.ArchiveFrame{Runs: []*pb.CertifiedRun{run}}); err != nil {
			return a.explain(err)
		}
	}
	return nil
}

// writeAlone writes a file that has only one version's frame.
func (a *Archive) writeAlone(kind string, version uint64, body *pb.ArchiveFrame) error {
	a.number++
	return vfs.WriteBytes(a.disk, a.path(file{a.number, version - 1, kind}), append(preface(), encodeFrame(version, version, body)...))
}

func (a *Archive) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot write the archive in %s: %w", a.dir, err)
}

// Flush makes all that was appended durable. After one failure it always fails.
func (a *Archive) Flush() error {
	a.writing.Lock()
	defer a.writing.Unlock()
	a.queueing.Lock()
	queue := a.queue
	a.queue, a.queued = nil, 0
	a.queueing.Unlock()
	for len(queue) > 0 && a.failure == nil {
		n, size := 1, queue[0].run.SizeVT()
		for ; n < len(queue) && queue[n].view == nil && size < fullFrame; n++ {
			size += queue[n].run.SizeVT()
		}
		a.failure, queue = a.explain(a.write(queue[:n])), queue[n:]
	}
	return a.failure
}

// write writes steps as one frame. Only the first may have a view.
func (a *Archive) write(steps []queued) error {
	if first := steps[0]; first.view != nil || a.log == nil {
		if err := a.startLog(first); err != nil {
			return err
		}
	}
	body := new(pb.ArchiveFrame)
	for _, s := range steps {
		body.Runs, body.Links = append(body.Runs, s.run), append(body.Links, s.links...)
	}
	raw := encodeFrame(steps[0].after+1, steps[len(steps)-1].last, body)
	if _, err := a.log.WriteAt(raw, a.offset); err != nil {
		return err
	}
	a.offset += int64(len(raw))
	return a.log.Sync()
}

// writeView also ends the log, so that the blocks after the view come in a later file.
func (a *Archive) writeView(view *snapshot.Snapshot) error {
	if err := a.closeLog(); err != nil {
		return err
	}
	a.number++
	return view.Save(a.disk, a.path(file{a.number, view.Head.Header.Version(), viewKind}))
}

func (a *Archive) startLog(first queued) (err error) {
	if first.view != nil {
		if err := a.writeView(first.view); err != nil {
			return err
		}
	}
	a.number++
	path := a.path(file{a.number, first.after, logKind})
	if err := vfs.WriteBytes(a.disk, path, preface()); err != nil {
		return err
	}
	a.offset = int64(prefaceSize)
	a.log, err = a.disk.Edit(path)
	return err
}

func (a *Archive) closeLog() error {
	log := a.log
	if a.log = nil; log == nil {
		return nil
	}
	return log.Close()
}

// Close flushes and closes the archive.
func (a *Archive) Close() error {
	err := a.Flush()
	a.writing.Lock()
	defer a.writing.Unlock()
	a.failure = errors.New("the archive is closed")
	return errors.Join(err, a.closeLog(), a.lock.Close())
}

// file is a view of a version, a log of the blocks after it, or what made the next version alone.
type file struct {
	number, version uint64
	kind            string
}

func (f file) name() string { return fmt.Sprintf("%08d-%012d%s", f.number, f.version, f.kind) }

func (a *Archive) path(f file) string { return filepath.Join(a.dir, f.name()) }

// files lists the folder each time, since an operator may delete old files while it is open.
func (a *Archive) files() (files []file, err error) {
	names, err := a.disk.List(a.dir)
	for _, name := range names {
		var f file
		if _, err := fmt.Sscanf(name, "%d-%d%s", &f.number, &f.version, &f.kind); err == nil && slices.Contains(kinds, f.kind) && f.name() == name {
			files = append(files, f)
		}
	}
	slices.SortFunc(files, func(a, b file) int { return cmp.Compare(a.number, b.number) })
	return files, err
}

// flushed lists the files once all that was appended is in them.
func (a *Archive) flushed() ([]file, error) {
	if err := a.Flush(); err != nil {
		return nil, err
	}
	return a.files()
}
