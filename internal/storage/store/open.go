package store

import (
	"errors"
	"io"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/wal"
)

// firstSegment is where the log of a folder with no snapshot starts.
const firstSegment wal.Segment = 1

// ErrExists refuses to make a data folder where there is one.
var ErrExists = errors.New("it already holds a controller's data")

// Create makes the folder of a founding or joining member: one that remembers
// having promised nothing. An incarnation must never be given two folders.
func Create(disk vfs.FS, dir string, owner Owner, incarnation uint64) error {
	f := folder{disk, dir, owner}
	return f.explain(f.whileLocked(func() error {
		if err := f.refuseExisting(); err != nil {
			return err
		}
		log, err := wal.Create(disk, dir, firstSegment, 0)
		if err != nil {
			return err
		}
		if err := f.beginMemory(log, incarnation); err != nil {
			return err
		}
		return owner.save(disk, dir)
	}))
}

// Restore makes a folder from a backup. Promises may have been made since, so
// the folder has lost its memory.
func Restore(disk vfs.FS, dir string, owner Owner, backup durable.State) error {
	f := folder{disk, dir, owner}
	if err := owner.admit(Owner{backup.Lineage.Cluster(), owner.Member}); err != nil {
		return err
	}
	state := durable.State{Head: backup.Head, Lineage: backup.Lineage}
	state.Forget("the data folder was restored from a backup")
	return f.explain(f.whileLocked(func() error {
		if err := f.refuseExisting(); err != nil {
			return err
		}
		_, err := f.rewrite(state)
		return err
	}))
}

// Open locks a folder and returns its state. One that is empty, missing or
// damaged opens too, with what is still good, and with Memory.Lost set and
// synced. Another's folder, or one in use or sealed, is refused and left as it is.
func Open(disk vfs.FS, dir string, owner Owner, genesis Genesis) (*Store, durable.State, error) {
	return folder{disk, dir, owner}.open(genesis, wal.DefaultSegmentSize)
}

func (f folder) open(genesis Genesis, segmentSize int64) (*Store, durable.State, error) {
	return f.openIf(f.refuseSealed, genesis, segmentSize)
}

// openIf opens the folder unless allowed, which runs under the lock, fails.
func (f folder) openIf(allowed func() error, genesis Genesis, segmentSize int64) (*Store, durable.State, error) {
	lock, err := f.lock()
	if err != nil {
		return nil, durable.State{}, f.explain(err)
	}
	s := &Store{folder: f, lock: lock}
	var state durable.State
	if err = allowed(); err == nil {
		state, err = s.recover(genesis, segmentSize)
	}
	if err != nil {
		_ = s.Close() // err is the cause to report.
		return nil, durable.State{}, f.explain(err)
	}
	return s, state, nil
}

func (s *Store) recover(genesis Genesis, segmentSize int64) (state durable.State, err error) {
	c, err := s.read(genesis)
	if err != nil {
		return state, err
	}
	s.snapshots = c.snapshots
	s.replayed = durable.FinalsIn(append(c.base.Records(), c.log.records...))
	resume := func() (err error) {
		if s.log, err = c.log.tail.Open(segmentSize); err != nil {
			return err
		}
		return errors.Join(s.log.Trim(c.first), s.removeUnfinished())
	}
	if c.damage == "" {
		var resuming errgroup.Group // The disk works during the replay.
		resuming.Go(resume)
		state, err = c.state()
		err = errors.Join(err, resuming.Wait())
	} else if state, err = c.state(); err == nil {
		if c.first, err = s.rewrite(state); err != nil {
			return state, err
		}
		s.snapshots = snapshot.NewSeries(s.disk, s.path(snapshotFile))
		if c.log = s.readLog(c.first); c.log.err != nil {
			return state, c.log.err
		}
		err = resume()
	}
	if err != nil {
		return state, err
	}
	s.growth, s.viewSize = c.log.growth, state.Head.View.Tree().Size()
	return state, s.owner.save(s.disk, s.dir)
}

// rewrite replaces whatever the folder holds with a snapshot of state and an
// empty log, whose segment it returns. If it is cut short, the folder is still
// seen to be damaged.
func (f folder) rewrite(state durable.State) (wal.Segment, error) {
	old, err := wal.Segments(f.disk, f.dir)
	if err != nil {
		return 0, err
	}
	// The snapshot goes first, so that no damaged log can end in the new segment.
	// It skips a number, so that none can lead to it either.
	first := slices.Max(append(old, firstSegment)) + 2
	if err := (&snapshot.Snapshot{State: state, Segment: first, Member: f.owner.Member}).Save(f.disk, f.path(snapshotFile)); err != nil {
		return 0, err
	}
	log, err := wal.Create(f.disk, f.dir, first, 0)
	if err != nil {
		return 0, err
	}
	return first, errors.Join(log.Close(), f.owner.save(f.disk, f.dir))
}

func (f folder) lock() (io.Closer, error) {
	if err := f.disk.MkdirAll(f.dir); err != nil {
		return nil, err
	}
	return f.disk.Lock(f.path(lockFile))
}

func (f folder) whileLocked(do func() error) error {
	lock, err := f.lock()
	if err != nil {
		return err
	}
	return errors.Join(do(), lock.Close())
}

func (f folder) refuseExisting() error {
	names, err := f.disk.List(f.dir)
	if err != nil {
		return err
	}
	segments, err := wal.Segments(f.disk, f.dir)
	if len(segments) > 0 || slices.Contains(names, ownerFile) || slices.Contains(names, snapshotFile) {
		return ErrExists
	}
	return err
}

// removeUnfinished deletes the store's own files that a crash left half written.
func (s *Store) removeUnfinished() error {
	names, err := s.disk.List(s.dir)
	for _, name := range names {
		final, unfinished := strings.CutSuffix(name, vfs.TempSuffix)
		if _, segment := wal.ParseName(final); err == nil && unfinished && segment {
			err = s.disk.Remove(s.path(name))
		}
	}
	return errors.Join(err, s.snapshots.RemoveSpares())
}
