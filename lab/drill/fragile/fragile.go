// Package fragile is the machine's own disk, which can be made to lose what a power cut might: every write
// that its file's sync has not covered, and every name that its folder's has not.
package fragile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// Disk is a vfs.FS that remembers how to undo each change until that is synced. The zero Disk is ready.
type Disk struct {
	vfs.OS
	// power is read-locked for each change, and locked for good by Crash.
	power sync.RWMutex

	mu       sync.Mutex
	changes  uint64
	unsynced []change
}

// owner is what must be synced to make a change durable: a file by its inode, or a folder by its path.
type owner struct {
	inode  uint64
	folder string
}

type change struct {
	owner  owner
	number uint64
	undo   func() error
	// forget frees what undo needs.
	forget func()
}

// Crash undoes all that is not synced. Every later change or sync waits for ever.
func (d *Disk) Crash() (err error) {
	d.power.Lock()
	// The bytes go first, since a file may get its name back as a copy.
	for _, names := range []bool{false, true} {
		for _, c := range slices.Backward(d.unsynced) {
			if names == (c.owner.folder != "") {
				err = errors.Join(err, c.undo())
			}
		}
	}
	return err
}

func (d *Disk) remember(c change) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.changes++
	c.number = d.changes
	d.unsynced = append(d.unsynced, c)
}

// sync forgets the owner's changes that were made before it began.
func (d *Disk) sync(o owner, sync func() error) error {
	d.mu.Lock()
	covered := d.changes
	d.mu.Unlock()
	if err := sync(); err != nil {
		return err
	}
	d.power.RLock()
	defer d.power.RUnlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unsynced = slices.DeleteFunc(d.unsynced, func(c change) bool {
		durable := c.owner == o && c.number <= covered
		if durable {
			c.forget()
		}
		return durable
	})
	return nil
}

// replace runs a change of whatever has that path. To undo it, vacate frees the path, and the old file is put back.
func (d *Disk) replace(path string, do, vacate func() error) error {
	d.power.RLock()
	defer d.power.RUnlock()
	old, err := os.Open(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := do(); err != nil {
		_ = old.Close() // It may be nil.
		return err
	}
	forget := func() { go old.Close() } // Freeing its blocks is no part of a sync.
	d.remember(change{owner: owner{folder: filepath.Dir(path)}, forget: forget, undo: func() error {
		if err := vacate(); err != nil || old == nil {
			return err
		}
		back, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(back, old)
		return errors.Join(err, back.Close())
	}})
	return nil
}

// Create implements vfs.FS.
func (d *Disk) Create(path string) (f vfs.File, err error) {
	create := func() error {
		if err := vfs.RemoveIfThere(d.OS, path); err != nil {
			return err
		}
		f, err = d.watch(path, d.OS.Create)
		return err
	}
	err = d.replace(path, create, func() error { return os.Remove(path) })
	return f, err
}

// Edit implements vfs.FS.
func (d *Disk) Edit(path string) (vfs.File, error) { return d.watch(path, d.OS.Edit) }

// Rename implements vfs.FS.
func (d *Disk) Rename(from, to string) error {
	return d.replace(to, func() error { return os.Rename(from, to) }, func() error { return os.Rename(to, from) })
}

// Link implements vfs.FS.
func (d *Disk) Link(from, to string) error {
	return d.replace(to, func() error { return os.Link(from, to) }, func() error { return os.Remove(to) })
}

// Remove implements vfs.FS.
func (d *Disk) Remove(path string) error {
	return d.replace(path, func() error { return os.Remove(path) }, func() error { return nil })
}

// Stamp implements vfs.FS. After a crash it waits for ever too, since the undoing would pass for another program's work.
func (d *Disk) Stamp(path string) (vfs.Stamp, error) {
	d.power.RLock()
	defer d.power.RUnlock()
	return d.OS.Stamp(path)
}

// SyncDir implements vfs.FS.
func (d *Disk) SyncDir(dir string) error {
	return d.sync(owner{folder: filepath.Clean(dir)}, func() error { return d.OS.SyncDir(dir) })
}

type file struct {
	vfs.File
	disk  *Disk
	owner owner
	// twin is for undoing, so it outlasts Close while a write is not synced.
	twin *os.File
}

func (d *Disk) watch(path string, open func(string) (vfs.File, error)) (vfs.File, error) {
	inner, err := open(path)
	if err != nil {
		return nil, err
	}
	f := &file{File: inner, disk: d}
	var info fs.FileInfo
	if f.twin, err = os.OpenFile(path, os.O_RDWR, 0); err == nil {
		info, err = f.twin.Stat()
	}
	if err != nil {
		return nil, errors.Join(err, inner.Close(), f.twin.Close())
	}
	f.owner.inode = info.Sys().(*syscall.Stat_t).Ino
	return f, nil
}

// overwritten has room for the bytes that writes replace. They would be a fifth of a controller's garbage.
var overwritten = sync.Pool{New: func() any { return new([]byte) }}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.power.RLock()
	defer f.disk.power.RUnlock()
	size, err := f.Size()
	if err != nil {
		return 0, err
	}
	room, length := overwritten.Get().(*[]byte), int(min(int64(len(p)), max(0, size-offset)))
	*room = slices.Grow((*room)[:0], length)
	old, grows := (*room)[:length], offset+int64(len(p)) > size
	if _, err := f.ReadAt(old, offset); err != nil {
		return 0, err
	}
	defer f.disk.remember(change{owner: f.owner, forget: func() { overwritten.Put(room) }, undo: func() error {
		_, err := f.twin.WriteAt(old, offset)
		if err != nil || !grows {
			return err
		}
		return f.twin.Truncate(size)
	}})
	return f.File.WriteAt(p, offset)
}

func (f *file) Sync() error { return f.disk.sync(f.owner, f.File.Sync) }

// Close leaves the twin to the garbage collector if an undo may still need it.
func (f *file) Close() error {
	f.disk.power.RLock()
	defer f.disk.power.RUnlock()
	f.disk.mu.Lock()
	needed := slices.ContainsFunc(f.disk.unsynced, func(c change) bool { return c.owner == f.owner })
	f.disk.mu.Unlock()
	if needed {
		return f.File.Close()
	}
	return errors.Join(f.twin.Close(), f.File.Close())
}
