package blocklog

import (
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// Yielding is a disk on which the blocks in a folder make way for any write that finds no room. Retain
// alone cannot ensure that: it measures the disk only now and then, and a checkpoint may need more than half of it.
type Yielding struct {
	vfs.FS
	Dir string
	log atomic.Pointer[Log]
}

// Tell names the folder's log, once that is open.
func (y *Yielding) Tell(l *Log) { y.log.Store(l) }

// insist repeats a write for as long as it lacks room, and some can be made.
func (y *Yielding) insist(write func() error) error {
	for {
		if err := write(); !vfs.IsFull(err) || !y.yield() {
			return err
		}
	}
}

// yield deletes the newest segment but one, since an archive can use blocks only as far as they follow on from its own.
func (y *Yielding) yield() bool {
	names, _ := y.List(y.Dir) // If it fails, there is nothing to delete.
	var segments []durable.Place
	for _, name := range names {
		if first, ok := allBlocks.parse(name); ok {
			segments = append(segments, first)
		}
	}
	if len(segments) < 2 {
		return false
	}
	first := segments[len(segments)-2]
	if l := y.log.Load(); l != nil {
		l.blocks.giveUp(first)
	}
	return vfs.RemoveIfThere(y.FS, filepath.Join(y.Dir, allBlocks.name(first))) == nil
}

// giveUp forgets a segment, and counts it as dropped if an archive lacks it.
func (l *series) giveUp(first durable.Place) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		if s.first == first {
			l.drop(s)
		}
	}
	l.forget(first)
}

// drop counts blocks that are given up, if an archive lacks them. It needs mu.
func (l *series) drop(s *segment) {
	if l.retention != nil && slices.ContainsFunc(slices.Concat(l.retention.Lacks...), s.serves) {
		l.dropped += s.size
	}
}

// Create implements [vfs.FS].
func (y *Yielding) Create(path string) (vfs.File, error) { return y.open(y.FS.Create, path) }

// Edit implements [vfs.FS].
func (y *Yielding) Edit(path string) (vfs.File, error) { return y.open(y.FS.Edit, path) }

// Rename implements [vfs.FS].
func (y *Yielding) Rename(from, to string) error {
	return y.insist(func() error { return y.FS.Rename(from, to) })
}

func (y *Yielding) open(open func(string) (vfs.File, error), path string) (vfs.File, error) {
	f := yieldingFile{disk: y}
	if err := y.insist(func() (err error) {
		f.File, err = open(path)
		return err
	}); err != nil {
		return nil, err
	}
	return f, nil
}

type yieldingFile struct {
	vfs.File
	disk *Yielding
}

func (f yieldingFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.disk.insist(func() (err error) {
		n, err = f.File.WriteAt(p, offset)
		return err
	})
	return n, err
}
