package memfs

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
)

// sector is the unit that reaches the disk whole or not at all.
const sector = 512

// inode is a file's content, with what is needed to take back each write
// since the last sync.
type inode struct {
	number uint64
	writes int64
	// data may be shorter than size. The rest is zeros, which fill most of a log's file.
	data       []byte
	size       int
	syncedSize int
	undo       []oldSector // oldest first
}

// oldSector is what a sector held before a write. Missing bytes were zero.
type oldSector struct {
	offset int
	data   []byte
}

func (n *inode) write(p []byte, offset int) {
	end := offset + len(p)
	for at := offset - offset%sector; at < end; at += sector {
		n.undo = append(n.undo, oldSector{at, bytes.Clone(n.sector(at))})
	}
	n.size, n.writes = max(n.size, end), n.writes+1
	if offset < len(n.data) || bytes.Count(p, []byte{0}) < len(p) {
		copy(n.upTo(end)[offset:], p)
	}
}

// upTo returns the first bytes of the file, for writing.
func (n *inode) upTo(end int) []byte {
	n.data = append(n.data, make([]byte, max(0, min(end, n.size)-len(n.data)))...)
	return slices.Clip(n.data)[:end]
}

func (n *inode) ReadAt(p []byte, offset int64) (int, error) {
	clear(p[copy(p, n.data[min(int(offset), len(n.data)):]):])
	return len(p), nil
}

func (n *inode) sector(at int) []byte {
	return n.data[min(at, len(n.data)):min(at+sector, len(n.data))]
}

func (n *inode) sync() { n.syncedSize, n.undo = n.size, nil }

// crash takes back each unsynced sector write with the chance loss.
func (n *inode) crash(rng *rand.Rand, loss float64) {
	for _, old := range slices.Backward(n.undo) {
		if rng.Float64() < loss {
			s := n.sector(old.offset)
			clear(s[copy(s, old.data):])
		}
	}
	if grown := n.size - n.syncedSize; grown > 0 && rng.Float64() < loss {
		n.size = n.syncedSize + rng.IntN(grown)
		n.data = n.data[:min(n.size, len(n.data))]
	}
	n.sync()
}

type file struct {
	disk     *FS
	inode    *inode
	path     string
	boot     int
	writable bool
	closed   bool
}

// do runs one operation under the disk's lock, unless it is to fail.
func (f *file) do(op Op, run func() error) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.closed || f.boot != f.disk.boot {
		return &fs.PathError{Op: string(op), Path: f.path, Err: fs.ErrClosed}
	}
	if err := f.disk.inject(op, f.path); err != nil {
		return err
	}
	return run()
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.do(OpRead, func() (err error) {
		n, err = io.NewSectionReader(f.inode, 0, int64(f.inode.size)).ReadAt(p, offset)
		return err
	})
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.do(OpWrite, func() error {
		if !f.writable {
			return &fs.PathError{Op: "write", Path: f.path, Err: fs.ErrPermission}
		}
		f.inode.write(p, int(offset))
		n = len(p)
		return nil
	})
	return n, err
}

func (f *file) Size() (size int64, err error) {
	err = f.do(OpRead, func() error {
		size = int64(f.inode.size)
		return nil
	})
	return size, err
}

func (f *file) Sync() error {
	return f.do(OpSync, func() error {
		f.inode.sync()
		return nil
	})
}

func (f *file) Close() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.closed = true
	return nil
}
