package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/wal"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Genesis gives the state that the cluster was founded with. It is called only
// for a folder with no usable snapshot.
type Genesis = func() (durable.Head, *cert.Lineage, error)

// folder is a data folder on a disk.
type folder struct {
	disk  vfs.FS
	dir   string
	owner Owner
}

func (f folder) path(name string) string { return filepath.Join(f.dir, name) }

// contents is what is still good in a folder.
type contents struct {
	// base is the state that the log follows on from.
	base durable.State
	// snapshots goes on from the snapshot that was read, if any.
	snapshots *snapshot.Series
	// first is the oldest segment that is needed.
	first wal.Segment
	log   logContents
	// damage says what is missing or damaged, if anything is.
	damage string
}

// logContents is a log up to its end, or to the error.
type logContents struct {
	records []*pb.Record
	growth  growth
	tail    wal.Tail
	err     error
}

// read reads a folder, its snapshot and its log at once, and changes nothing.
func (f folder) read(genesis Genesis) (contents, error) {
	var (
		reading sync.WaitGroup
		log     logContents
		began   wal.Segment
	)
	c, err := f.readBase(genesis, func(from wal.Segment) {
		began = from
		reading.Go(func() { log = f.readLog(from) })
	})
	reading.Wait()
	if err != nil || c.damage != "" {
		return c, err
	}
	if c.log = log; c.first != began || began == 0 {
		c.log = f.readLog(c.first)
	}
	if errors.Is(c.log.err, wal.ErrDamaged) {
		c.damage = c.log.err.Error()
		return c, nil
	}
	return c, c.log.err
}

func (f folder) readLog(from wal.Segment) (log logContents) {
	log.tail, log.err = wal.Read(f.disk, f.dir, from, func(_ wal.Segment, raw []byte) error {
		r := new(pb.Record)
		err := r.UnmarshalVTUnsafe(raw)
		if err == nil && r.GetBlock() == nil { // It may be kept for long, and must not hold its segment in memory.
			r.Reset()
			err = r.UnmarshalVT(raw)
		}
		log.records = append(log.records, r)
		log.growth.add(r, len(raw))
		return err
	})
	return log
}

// state replays the log. It has lost its memory if anything is damaged.
func (c *contents) state() (durable.State, error) {
	state, err := durable.Fold(c.base, c.log.records)
	if c.damage != "" {
		state.Forget(c.damage)
	}
	return state, err
}

func (f folder) readBase(genesis Genesis, early func(wal.Segment)) (c contents, err error) {
	if c.damage, err = f.checkOwner(); err != nil {
		return c, err
	}
	c.snapshots = snapshot.NewSeries(f.disk, f.path(snapshotFile))
	snap, err := c.snapshots.Load(early)
	if snap.Lineage != nil {
		if err := f.owner.admit(Owner{snap.Lineage.Cluster(), f.heirOf(snap.Member, snap.Lineage)}); err != nil {
			return c, err
		}
	}
	switch {
	case err == nil && c.damage == "":
		c.base, c.first = snap.State, snap.Segment
		return c, nil
	case err == nil: // The view is certified, but nothing says whose the log is.
		c.base.Head, c.base.Lineage = snap.Head, snap.Lineage
		return c, nil
	case errors.Is(err, snapshot.ErrDamaged):
		c.damage = err.Error()
	case !errors.Is(err, fs.ErrNotExist):
		return c, err
	}
	c.first = firstSegment
	if c.base.Head, c.base.Lineage, err = genesis(); err != nil {
		return c, err
	}
	if c.base.Lineage.Cluster() != f.owner.Cluster {
		return c, fmt.Errorf("the founding plan is of cluster %.12s, not %.12s", c.base.Lineage.Cluster(), f.owner.Cluster)
	}
	if snap.Lineage != nil {
		c.base.Lineage = snap.Lineage
	}
	return c, nil
}

// checkOwner refuses another's folder, and says why if it cannot tell whose it is.
func (f folder) checkOwner() (damage string, err error) {
	found, err := ReadOwner(f.disk, f.dir)
	switch {
	case err == nil:
		return "", f.owner.admit(found)
	case errors.Is(err, errBadOwner):
		return err.Error(), nil
	case !errors.Is(err, fs.ErrNotExist):
		return "", err
	}
	segments, err := wal.Segments(f.disk, f.dir)
	if len(segments) == 0 {
		return "the data folder was empty", err
	}
	return "the owner file is missing", err
}

// Inspect reads a folder without locking or changing it, so its controller may
// be running. Damage shows in Memory.Lost, as it would after Open.
func Inspect(disk vfs.FS, dir string, owner Owner, genesis Genesis) (durable.State, error) {
	f := folder{disk, dir, owner}
	state, err := f.inspect(genesis)
	return state, f.explain(err)
}

func (f folder) inspect(genesis Genesis) (durable.State, error) {
	// A write or a trim during the reading looks like damage, but does not recur in the same place.
	const attempts = 5
	var last string
	for range attempts {
		c, err := f.read(genesis)
		if err != nil {
			return durable.State{}, err
		}
		if c.damage == "" || c.damage == last {
			return c.state()
		}
		last = c.damage
	}
	return durable.State{}, errors.New("it changes too fast to be read; try again")
}

func (f folder) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("data folder %s: %w", f.dir, err)
}
