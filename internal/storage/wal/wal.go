package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

const (
	// DefaultSegmentSize holds several seconds of a storm.
	DefaultSegmentSize = 16 << 20
	// MaxUnsynced is the most bytes that may be appended between two syncs.
	MaxUnsynced = 1 << 30
)

// Log is an open log. One goroutine at a time may call Append, Sync, Rotate and
// Close. The other methods are safe to call from another, and are meant for it.
//
// After a failed write or sync nobody knows what the disk holds, so every
// later Sync and Rotate fails with the same error.
type Log struct {
	disk        vfs.FS
	dir         string
	segmentSize int64

	current *segment
	frame   []byte // room for a frame header, then the unsynced records
	err     error

	preparing sync.Mutex // held while next is made or taken
	number    atomic.Uint64
	next      atomic.Pointer[segment]

	sparing sync.Mutex // held while old segments are listed, deleted or renamed
	spares  []Segment
}

// Create starts an empty log whose first segment has the given number. The
// folder must hold no segment with that number or a higher one.
func Create(disk vfs.FS, dir string, first Segment, segmentSize int64) (*Log, error) {
	l := &Log{disk: disk, dir: dir, segmentSize: segmentSize}
	s, err := l.makeSegment(first, segmentSize)
	if err != nil {
		return nil, err
	}
	l.start(s)
	return l, nil
}

// Open drops a torn tail, and returns the log ready for appending. All that Read
// visited is then durable. The log must not have changed since.
func (t Tail) Open(segmentSize int64) (*Log, error) {
	l := &Log{disk: t.disk, dir: t.dir, segmentSize: segmentSize}
	if err := errors.Join(t.disk.SyncDir(t.dir), l.writeAgain(t.newest)); err != nil {
		return nil, err
	}
	s, err := l.openSegment(t.header, int64(t.offset))
	if err != nil {
		return nil, err
	}
	l.start(s)
	if t.next != nil {
		s, err = l.openSegment(*t.next, firstFrame)
		l.next.Store(s)
	}
	if err == nil {
		err = l.current.writeTrailer()
	}
	if err != nil {
		return nil, errors.Join(err, l.closeFiles())
	}
	return l, nil
}

func (l *Log) start(s *segment) {
	l.current, l.frame = s, make([]byte, frameHeader)
	l.number.Store(uint64(s.number))
}

// Append copies a record into memory. It reaches the disk at the next Sync,
// together with all the others since the last one, or not at all.
func (l *Log) Append(record []byte) {
	if l.err == nil && len(l.frame)+len(record) > MaxUnsynced {
		l.err = fmt.Errorf("more than %d bytes were appended to the log without a sync", MaxUnsynced)
	}
	if l.err == nil {
		l.frame = append(binary.AppendUvarint(l.frame, uint64(len(record))), record...)
	}
}

// Sync makes all appended records durable, with one write and one sync. A full
// segment is left for the next if that is prepared, and otherwise grows.
func (l *Log) Sync() error {
	if l.err != nil || len(l.frame) == frameHeader {
		return l.err
	}
	full := l.current.offset+int64(len(l.frame)) >= int64(l.current.size)
	return l.flush(full && l.Prepared())
}

// Rotate syncs and moves on to a new segment, whose number it returns: the log
// can later be opened from there, and trimmed up to there. It costs no more
// than a Sync if the log is [Log.Prepared].
func (l *Log) Rotate() (Segment, error) {
	if l.err == nil {
		l.fail(l.prepare(firstFrame))
	}
	if l.err != nil {
		return 0, l.err
	}
	err := l.flush(true)
	return l.current.number, err
}

func (l *Log) flush(last bool) error {
	err := l.current.write(l.frame, last)
	l.frame = l.frame[:frameHeader]
	if err == nil && last {
		err = l.advance()
	}
	if err == nil {
		err = l.current.writeTrailer()
	}
	l.fail(err)
	return l.err
}

func (l *Log) advance() error {
	l.preparing.Lock()
	defer l.preparing.Unlock()
	old := l.current
	l.current = l.next.Swap(nil)
	l.number.Store(uint64(l.current.number))
	return old.file.Close()
}

func (l *Log) fail(err error) {
	if err != nil {
		l.err = fmt.Errorf("cannot write the log: %w", err)
	}
}

// Current returns the segment that the next sync will write to.
func (l *Log) Current() Segment { return Segment(l.number.Load()) }

// Close syncs the log, trailer included, and closes it. No other call may be
// running.
func (l *Log) Close() error {
	err := l.Sync()
	if err == nil {
		err = l.current.file.Sync()
	}
	if n := len(l.spares); err == nil && n > 0 {
		err = l.Trim(l.spares[n-1] + 1)
	}
	l.fail(fs.ErrClosed)
	return errors.Join(err, l.closeFiles())
}

func (l *Log) closeFiles() error {
	err := l.current.file.Close()
	if next := l.next.Swap(nil); next != nil {
		err = errors.Join(err, next.file.Close())
	}
	return err
}
