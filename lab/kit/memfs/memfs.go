// Package memfs is a disk in memory that can lose power, fail and be rolled
// back. It is deterministic: the same calls and seed leave the same bytes.
//
// It is as unkind as POSIX allows. After [FS.Crash], each unsynced sector of a
// file holds any one of the contents that it has had since the last sync, and
// each unsynced change to a folder has or has not happened, in any mix.
package memfs

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// FS is one disk. It implements [vfs.FS].
type FS struct {
	mu      sync.Mutex
	dirs    map[string]bool
	names   map[string]*inode // what programs see
	durable map[string]*inode // what the last folder syncs left
	changes []change          // what leads from durable to names, oldest first
	locks   map[string]bool
	boot    int // rises at each Crash or Kill, which voids open files and locks
	fault   Fault
	created uint64 // counts the files, to number them
}

// change is one unsynced change to a folder. A rename has both paths, and
// happens whole or not at all.
type change struct {
	unlink, link string
	file         *inode
}

func (c change) apply(names map[string]*inode) {
	if names[c.unlink] == c.file {
		delete(names, c.unlink)
	}
	if c.link != "" {
		names[c.link] = c.file
	}
}

func (c change) dir() string { return filepath.Dir(max(c.unlink, c.link)) }

// New returns an empty disk.
func New() *FS {
	return &FS{
		dirs:    map[string]bool{".": true, "/": true},
		names:   map[string]*inode{},
		durable: map[string]*inode{},
		locks:   map[string]bool{},
	}
}

// Create implements [vfs.FS].
func (d *FS) Create(path string) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	path = filepath.Clean(path)
	if !d.dirs[filepath.Dir(path)] {
		return nil, missing("create", path)
	}
	if err := d.inject(OpCreate, path); err != nil {
		return nil, err
	}
	d.created++
	n := &inode{number: d.created}
	d.change(change{link: path, file: n})
	return &file{disk: d, inode: n, path: path, boot: d.boot, writable: true}, nil
}

// Open implements [vfs.FS].
func (d *FS) Open(path string) (vfs.File, error) { return d.open(path, false) }

// Edit implements [vfs.FS].
func (d *FS) Edit(path string) (vfs.File, error) { return d.open(path, true) }

func (d *FS) open(path string, writable bool) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	n := d.names[filepath.Clean(path)]
	if n == nil {
		return nil, missing("open", path)
	}
	return &file{disk: d, inode: n, path: path, boot: d.boot, writable: writable}, nil
}

// Rename implements [vfs.FS].
func (d *FS) Rename(from, to string) error {
	return d.unlink(OpRename, filepath.Clean(from), filepath.Clean(to))
}

// Link implements [vfs.FS].
func (d *FS) Link(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	from, to = filepath.Clean(from), filepath.Clean(to)
	switch {
	case d.names[from] == nil:
		return missing("link", from)
	case d.names[to] != nil:
		return &fs.PathError{Op: "link", Path: to, Err: fs.ErrExist}
	}
	if err := d.inject(OpLink, from); err != nil {
		return err
	}
	d.change(change{link: to, file: d.names[from]})
	return nil
}

// Remove implements [vfs.FS].
func (d *FS) Remove(path string) error { return d.unlink(OpRemove, filepath.Clean(path), "") }

func (d *FS) unlink(op Op, from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	n := d.names[from]
	if n == nil {
		return missing(string(op), from)
	}
	if err := d.inject(op, from); err != nil {
		return err
	}
	d.change(change{unlink: from, link: to, file: n})
	return nil
}

func (d *FS) change(c change) {
	c.apply(d.names)
	d.changes = append(d.changes, c)
}

// Stamp implements [vfs.FS]. A count of writes stands in for the time.
func (d *FS) Stamp(path string) (vfs.Stamp, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	path = filepath.Clean(path)
	if n := d.names[path]; n != nil {
		return vfs.Stamp{Device: 1, Inode: n.number, Size: int64(n.size), Modified: n.writes}, nil
	}
	if !d.dirs[path] {
		return vfs.Stamp{}, missing("stat", path)
	}
	return vfs.Stamp{Device: 1}, nil
}

// List implements [vfs.FS].
func (d *FS) List(dir string) ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	dir = filepath.Clean(dir)
	if !d.dirs[dir] {
		return nil, missing("list", dir)
	}
	var names []string
	for _, path := range slices.AppendSeq(slices.Collect(maps.Keys(d.names)), maps.Keys(d.dirs)) {
		if path != dir && filepath.Dir(path) == dir {
			names = append(names, filepath.Base(path))
		}
	}
	slices.Sort(names)
	return names, nil
}

// MkdirAll implements [vfs.FS].
func (d *FS) MkdirAll(dir string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for dir = filepath.Clean(dir); !d.dirs[dir]; dir = filepath.Dir(dir) {
		d.dirs[dir] = true
	}
	return nil
}

// SyncDir implements [vfs.FS].
func (d *FS) SyncDir(dir string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	dir = filepath.Clean(dir)
	if err := d.inject(OpSyncDir, dir); err != nil {
		return err
	}
	d.changes = slices.DeleteFunc(d.changes, func(c change) bool {
		if c.dir() != dir {
			return false
		}
		c.apply(d.durable)
		return true
	})
	return nil
}

// Lock implements [vfs.FS].
func (d *FS) Lock(path string) (io.Closer, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	path = filepath.Clean(path)
	if !d.dirs[filepath.Dir(path)] {
		return nil, missing("lock", path)
	}
	if d.locks[path] {
		return nil, fmt.Errorf("%s: %w", path, vfs.ErrLocked)
	}
	d.locks[path] = true
	return &lock{disk: d, path: path, boot: d.boot}, nil
}

type lock struct {
	disk     *FS
	path     string
	boot     int
	released bool
}

func (l *lock) Close() error {
	l.disk.mu.Lock()
	defer l.disk.mu.Unlock()
	if l.boot == l.disk.boot && !l.released {
		delete(l.disk.locks, l.path)
	}
	l.released = true
	return nil
}

func missing(op, path string) error {
	return &fs.PathError{Op: op, Path: path, Err: fs.ErrNotExist}
}
