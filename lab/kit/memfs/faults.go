package memfs

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
)

// Op is a kind of disk operation that can be made to fail.
type Op string

// The operations that a [Fault] is asked about.
const (
	OpCreate  Op = "create"
	OpRead    Op = "read"
	OpWrite   Op = "write"
	OpSync    Op = "sync"
	OpRename  Op = "rename"
	OpLink    Op = "link"
	OpRemove  Op = "remove"
	OpSyncDir Op = "sync folder"
)

// ErrPowerCut is a ready-made cause for [FailAfter].
var ErrPowerCut = errors.New("the power is cut")

// A Fault is asked before each operation. If it returns an error, the
// operation fails with it and has no effect. It must not call the disk.
type Fault func(op Op, path string) error

// FailAfter lets n changes to the disk through, and fails all later ones with
// cause. Reads still work.
func FailAfter(n int, cause error) Fault {
	return func(op Op, _ string) error {
		if op == OpRead {
			return nil
		}
		if n == 0 {
			return cause
		}
		n--
		return nil
	}
}

// SetFault replaces the disk's fault; nil removes it.
func (d *FS) SetFault(fault Fault) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fault = fault
}

func (d *FS) inject(op Op, path string) error {
	if d.fault == nil {
		return nil
	}
	if err := d.fault(op, path); err != nil {
		return &fs.PathError{Op: string(op), Path: path, Err: err}
	}
	return nil
}

// Kill is the death of the process: open files, locks and the fault are gone.
// Unsynced data stays, and can still be lost in a later [FS.Crash].
func (d *FS) Kill() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.kill()
}

func (d *FS) kill() {
	d.boot++
	d.fault = nil
	clear(d.locks)
}

// Crash is a power cut: a [FS.Kill] that keeps what was synced and a part of
// the rest, chosen by seed.
func (d *FS) Crash(seed uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.kill()
	rng := rand.New(rand.NewPCG(seed, 0))
	losses := []float64{0, 0.1, 0.5, 1}
	loss := losses[rng.IntN(len(losses))]
	for _, c := range d.changes {
		if rng.Float64() >= loss {
			c.apply(d.durable)
		}
	}
	d.changes = nil
	d.names = maps.Clone(d.durable)
	for _, path := range slices.Sorted(maps.Keys(d.names)) {
		d.names[path].crash(rng, loss)
	}
}

// Clone returns an independent copy of the disk as it is now, unsynced state
// included, with no locks and no fault. Starting from it later is a rollback.
func (d *FS) Clone() *FS {
	d.mu.Lock()
	defer d.mu.Unlock()
	copies := map[*inode]*inode{}
	copyOf := func(n *inode) *inode {
		if copies[n] == nil {
			copies[n] = &inode{number: n.number, writes: n.writes, data: bytes.Clone(n.data), size: n.size, syncedSize: n.syncedSize, undo: slices.Clone(n.undo)}
		}
		return copies[n]
	}
	c := New()
	c.created = d.created
	maps.Copy(c.dirs, d.dirs)
	for path, n := range d.names {
		c.names[path] = copyOf(n)
	}
	for path, n := range d.durable {
		c.durable[path] = copyOf(n)
	}
	for _, ch := range d.changes {
		ch.file = copyOf(ch.file)
		c.changes = append(c.changes, ch)
	}
	return c
}

// Flip inverts one byte of a file, as a decaying disk might. It panics if
// there is no such byte.
func (d *FS) Flip(path string, offset int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.names[path].upTo(offset + 1)[offset] ^= 0xff
}

// Used returns the total size of the disk's files.
func (d *FS) Used() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	total := 0
	for _, n := range d.names {
		total += n.size
	}
	return total
}
