package archive

import (
	"errors"
	"io"
	"io/fs"
	"sync"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// locking is a disk that changes nothing unless it still holds the lock that it took. The lock's file may be deleted, or go with its folder when a disk
// is changed. It then takes the one that has the name now, and fails with [vfs.ErrLocked] if another process was first.
type locking struct {
	vfs.FS
	path string

	mu   sync.Mutex
	lock io.Closer // nil until take
	held vfs.Stamp
}

// hold makes sure of the lock, if it has been taken.
func (d *locking) hold() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lock == nil {
		return nil
	}
	if found, err := d.identity(); err != nil || found == d.held {
		return err
	}
	return d.take()
}

// take needs mu, once the disk is shared.
func (d *locking) take() error {
	lock, err := d.Lock(d.path)
	if err != nil {
		return err
	}
	found, err := d.identity()
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	if d.lock != nil {
		_ = d.lock.Close() // Its disk may have failed.
	}
	d.lock, d.held = lock, found
	return nil
}

// identity says which file has the lock's name. It is zero if none has.
func (d *locking) identity() (vfs.Stamp, error) {
	s, err := d.Stamp(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return vfs.Stamp{Device: s.Device, Inode: s.Inode}, err
}

// release gives up a lock that has been taken.
func (d *locking) release() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.lock.Close()
}

func (d *locking) Create(path string) (vfs.File, error) { return d.open(d.FS.Create, path) }
func (d *locking) Edit(path string) (vfs.File, error)   { return d.open(d.FS.Edit, path) }

func (d *locking) open(open func(string) (vfs.File, error), path string) (vfs.File, error) {
	if err := d.hold(); err != nil {
		return nil, err
	}
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	return lockingFile{file, d}, nil
}

func (d *locking) Rename(from, to string) error {
	if err := d.hold(); err != nil {
		return err
	}
	return d.FS.Rename(from, to)
}

func (d *locking) Remove(path string) error {
	if err := d.hold(); err != nil {
		return err
	}
	return d.FS.Remove(path)
}

type lockingFile struct {
	vfs.File
	disk *locking
}

func (f lockingFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.disk.hold(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}
