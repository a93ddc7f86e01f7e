// Package blocklog keeps a controller's newest final blocks on disk, up to a number of bytes, so that a
// mirror that has been away can fetch every version that it missed. The controller itself never needs
// them, and no commit waits for them.
//
// # Format, version 1
//
// The log is segment files named EPOCH-HEIGHT.blocks, after their first block. Integers are
// little-endian, and the checksum is the CRC-32C of the rest of its frame.
//
//	segment: "CAIRNBLK" format:4 cluster:32, frames
//	frame:   epoch:8 height:8 block-size:4 certificate-size:4, block, certificate, checksum:4
//
// Frames are in the order of the log, with a gap wherever the controller fetched a view without its
// blocks. Whatever is torn, damaged or deleted is one more gap, which another controller may fill.
package blocklog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

const (
	// A segment is small enough to be read whole for one request, and to be deleted without holding up
	// the syncs that votes wait for.
	segmentSize = 4 << 20
	// Those syncs also wait for whatever the disk was given before them, so it gets syncEvery bytes at a time.
	syncEvery  = 256 << 10
	flushEvery = 250 * time.Millisecond
	// maxQueued is how many bytes may wait for the disk. Blocks past that are left out.
	maxQueued = 128 << 20
)

// Log is an open log. It is safe for concurrent use.
type Log struct {
	disk    vfs.FS
	dir     string
	preface []byte
	budget  int64

	// mu is never held while the disk works.
	mu       sync.Mutex
	queue    []catchup.Kept
	queued   int
	last     durable.Place
	segments []segment // oldest first

	writing sync.Mutex
	file    vfs.File // of the newest segment, unless nil
	offset  int64
	buffer  []byte
	failure error
}

type segment struct {
	first durable.Place
	size  int64
}

// Open opens a cluster's log in a folder that the caller has locked. The log takes up to budget bytes, and
// one segment more.
func Open(disk vfs.FS, dir string, cluster ident.Cluster, budget int64) (*Log, error) {
	l := &Log{disk: disk, dir: dir, preface: preface(cluster), budget: budget}
	return l, l.explain(l.reopen())
}

func (l *Log) reopen() error {
	names, err := l.disk.List(l.dir)
	if err != nil {
		return err
	}
	for _, name := range slices.Backward(names) {
		first, ok := parseName(name)
		if !ok {
			continue
		}
		size, err := l.measure(first)
		if err != nil {
			return err
		}
		if size > 0 {
			l.segments = append(l.segments, segment{first, size})
		} else if err := l.disk.Remove(l.path(first)); err != nil {
			return err
		}
	}
	slices.Reverse(l.segments)
	if len(l.segments) == 0 {
		return nil
	}
	if l.file, err = l.disk.Edit(l.path(l.segments[len(l.segments)-1].first)); err != nil {
		return err
	}
	// What a crash left, once partly written over, would look like damage.
	size, err := l.file.Size()
	if err == nil && size > l.offset {
		_, err = l.file.WriteAt(make([]byte, size-l.offset), l.offset)
	}
	return err
}

// measure returns a segment's size. Until it has found the newest block, it counts only what is sound.
func (l *Log) measure(first durable.Place) (int64, error) {
	if len(l.segments) > 0 {
		file, err := l.disk.Open(l.path(first))
		if err != nil {
			return 0, err
		}
		defer file.Close()
		return file.Size()
	}
	content, err := vfs.ReadFile(l.disk, l.path(first))
	for k, end := range frames(content, l.preface) {
		l.last, l.offset = k.Place, int64(end)
	}
	return l.offset, err
}

func (l *Log) path(first durable.Place) string { return filepath.Join(l.dir, segmentName(first)) }

func (l *Log) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the blocks kept for mirrors in %s: %w", l.dir, err)
}

// Add queues those of the blocks that are newer than all before them. It never waits for the disk.
func (l *Log) Add(blocks []catchup.Kept) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, f := range blocks {
		if f.Compare(l.last) > 0 && l.queued < maxQueued && l.budget > 0 {
			l.queue, l.queued, l.last = append(l.queue, f), l.queued+len(f.Block), f.Place
		}
	}
}

// Run flushes the log now and then, until ctx ends or the disk fails.
func (l *Log) Run(ctx context.Context) error {
	for ticks := time.Tick(flushEvery); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			if err := l.Flush(); err != nil {
				return err
			}
		}
	}
}

// Flush makes all that was added durable, and deletes what is past the budget. After one failure it always fails.
func (l *Log) Flush() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	queue := l.queue
	l.queue, l.queued = nil, 0
	l.mu.Unlock()
	if l.failure == nil {
		l.failure = l.explain(l.write(queue))
	}
	return l.failure
}

func (l *Log) write(queue []catchup.Kept) error {
	for i, f := range queue {
		if l.file == nil || l.offset >= segmentSize {
			if err := l.startSegment(f.Place); err != nil {
				return err
			}
		}
		l.buffer = appendFrame(l.buffer, f)
		if len(l.buffer) < syncEvery && i < len(queue)-1 {
			continue
		}
		if _, err := l.file.WriteAt(l.buffer, l.offset); err != nil {
			return err
		}
		l.offset, l.buffer = l.offset+int64(len(l.buffer)), l.buffer[:0]
		l.mu.Lock()
		l.segments[len(l.segments)-1].size = l.offset
		l.mu.Unlock()
		if err := l.file.Sync(); err != nil {
			return err
		}
	}
	return l.trim()
}

func (l *Log) startSegment(first durable.Place) (err error) {
	if err := errors.Join(l.closeFile(), l.trim()); err != nil {
		return err
	}
	if l.file, err = l.disk.Create(l.path(first)); err != nil {
		return err
	}
	l.offset, l.buffer = 0, append(l.buffer, l.preface...)
	l.mu.Lock()
	l.segments = append(l.segments, segment{first: first})
	l.mu.Unlock()
	return l.disk.SyncDir(l.dir)
}

// trim deletes the oldest segments that the newer ones can do without, and still fill the budget.
func (l *Log) trim() error {
	l.mu.Lock()
	keep := len(l.segments)
	for size := int64(0); keep > 0 && size < l.budget; size += l.segments[keep].size {
		keep--
	}
	old := l.segments[:keep]
	l.segments = l.segments[keep:]
	l.mu.Unlock()
	for _, s := range old {
		if err := l.disk.Remove(l.path(s.first)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (l *Log) closeFile() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// Close flushes and closes the log.
func (l *Log) Close() error {
	err := l.Flush()
	l.writing.Lock()
	defer l.writing.Unlock()
	l.failure = fs.ErrClosed
	return errors.Join(err, l.explain(l.closeFile()))
}

// After returns the run of blocks that follows a place, or nil if the log lacks it.
func (l *Log) After(at durable.Place) (run catchup.Run, err error) {
	next := durable.Place{Epoch: at.Epoch, Height: at.Height + 1}
	if _, newest := l.from(next); newest {
		if err := l.Flush(); err != nil {
			return nil, err
		}
	}
	segments, _ := l.from(next)
	run = catchup.RunAfter(at, func(yield func(catchup.Kept) bool) {
		for _, s := range segments {
			var content []byte
			if content, err = vfs.ReadFile(l.disk, l.path(s.first)); err != nil {
				return
			}
			for k := range frames(content, l.preface) {
				if k.Compare(at) > 0 && !yield(k) {
					return
				}
			}
		}
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return run, l.explain(err)
}

// from returns the segments from the one that would hold a place, and whether the queue may hold it instead.
func (l *Log) from(place durable.Place) (_ []segment, newest bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	after, found := slices.BinarySearchFunc(l.segments, place, func(s segment, p durable.Place) int { return s.first.Compare(p) })
	if found {
		after++
	}
	if newest = after == len(l.segments); after == 0 {
		return nil, newest
	}
	return slices.Clone(l.segments[after-1:]), newest
}
