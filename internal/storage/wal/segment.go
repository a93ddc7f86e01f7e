package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// segment is a segment file that is open for writing.
type segment struct {
	header
	file   vfs.File
	offset int64 // of the next frame
	// newest is the header of the last frame that this process wrote, at newestAt. That is 0 before the first.
	newest   [frameHeader]byte
	newestAt int64
}

// checkNewest fails if the file has been put back since the last frame. Its time of change would not always show that:
// it moves in ticks of some milliseconds, and a busy log is written in most of them.
func (s *segment) checkNewest() error {
	var found [frameHeader]byte
	if s.newestAt == 0 {
		return nil
	}
	if _, err := s.file.ReadAt(found[:], s.newestAt); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if found != s.newest {
		return fmt.Errorf("%s %w", s.number.path(""), vfs.ErrChanged)
	}
	return nil
}

func (s *segment) write(frame []byte, last bool) error {
	if err := s.checkNewest(); err != nil {
		return err
	}
	finishFrame(frame, s.salt, s.offset, last)
	s.newest, s.newestAt = [frameHeader]byte(frame), s.offset
	if _, err := s.file.WriteAt(frame, s.offset); err != nil {
		return err
	}
	s.offset += int64(len(frame))
	return s.file.Sync()
}

// writeTrailer leaves word that everything before the next frame is synced.
func (s *segment) writeTrailer() error {
	var trailer [frameHeader]byte
	finishFrame(trailer[:], s.salt, s.offset, false)
	_, err := s.file.WriteAt(trailer[:], s.offset)
	return err
}

// Prepared reports whether the next segment is ready.
func (l *Log) Prepared() bool { return l.next.Load() != nil }

// Prepare makes the next segment, unless it is ready. That can take as long as
// writing a segment, and does not hold up Sync.
func (l *Log) Prepare() error {
	if err := l.prepare(l.segmentSize); err != nil {
		return fmt.Errorf("cannot make the next log segment: %w", err)
	}
	return nil
}

func (l *Log) prepare(size int64) error {
	l.preparing.Lock()
	defer l.preparing.Unlock()
	if l.Prepared() {
		return nil
	}
	s, err := l.reuseSegment(l.Current() + 1)
	if s == nil && err == nil {
		s, err = l.makeSegment(l.Current()+1, size)
	}
	l.next.Store(s)
	return err
}

// maxSpares is more segments than lie between two checkpoints.
const maxSpares = 8

// Trim deletes the segments before the given one, but never the current one.
// A crash may bring any of them back.
func (l *Log) Trim(before Segment) error { return l.retire(before, 0) }

// Retire is Trim for a log that goes on. It keeps some of the files until Close, for
// Prepare to use again: freeing a file's blocks can hold up every sync on the disk.
// No crash may leave those segments needed.
func (l *Log) Retire(before Segment) error { return l.retire(before, maxSpares) }

func (l *Log) retire(before Segment, keep int) error {
	l.sparing.Lock()
	defer l.sparing.Unlock()
	all, err := Segments(l.disk, l.dir)
	old := slices.DeleteFunc(all, func(s Segment) bool { return s >= min(before, l.Current()) })
	keep = min(keep, len(old))
	l.spares = old[len(old)-keep:]
	for _, s := range old[:len(old)-keep] {
		if err == nil {
			err = l.disk.Remove(s.path(l.dir))
		}
	}
	return err
}

func newHeader(number Segment, size int64) header {
	h := header{number: number, size: uint64(max(size, firstFrame))}
	rand.Read(h.salt[:])
	return h
}

// reuseSegment makes a segment of a spare one, or returns nil if there is none. The new salt voids
// the frames in it, and is durable before the file has its new name.
func (l *Log) reuseSegment(number Segment) (*segment, error) {
	l.sparing.Lock()
	defer l.sparing.Unlock()
	for len(l.spares) > 0 {
		spare := l.spares[0].path(l.dir)
		l.spares = l.spares[1:]
		h := newHeader(number, l.segmentSize)
		fits, err := l.relabel(spare, h)
		switch {
		case err != nil:
			return nil, err
		case fits:
			if err := vfs.RenameDurably(l.disk, spare, number.path(l.dir)); err != nil {
				return nil, err
			}
			return l.openSegment(h, firstFrame)
		}
		if err := l.disk.Remove(spare); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// relabel gives a file a new header, unless it is too short for that.
func (l *Log) relabel(path string, h header) (fits bool, err error) {
	f, err := l.disk.Edit(path)
	if err != nil {
		return false, err
	}
	size, err := f.Size()
	if fits = err == nil && uint64(size) >= h.size; fits {
		_, err = f.WriteAt(h.encode(), 0)
		err = errors.Join(err, f.Sync())
	}
	return fits, errors.Join(err, f.Close())
}

func (l *Log) makeSegment(number Segment, size int64) (*segment, error) {
	h := newHeader(number, size)
	err := vfs.WriteFile(l.disk, number.path(l.dir), func(w io.Writer) error {
		_, err := w.Write(h.encode())
		var zeros [4096]byte
		for left := h.size - headerSize; left > 0 && err == nil; {
			n := min(left, uint64(len(zeros)))
			_, err = w.Write(zeros[:n])
			left -= n
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return l.openSegment(h, firstFrame)
}

func (l *Log) openSegment(h header, offset int64) (*segment, error) {
	f, err := l.disk.Edit(h.number.path(l.dir))
	if err != nil {
		return nil, err
	}
	return &segment{header: h, file: f, offset: offset}, nil
}

// writeAgain makes the newest frame durable. A killed process leaves it readable but perhaps not
// on the disk. So does a failed sync, after which Linux counts the pages as clean, and a sync
// alone would succeed and write nothing.
func (l *Log) writeAgain(frame extent) error {
	if frame.bytes == nil {
		return nil
	}
	f, err := l.disk.Edit(frame.in.path(l.dir))
	if err != nil {
		return err
	}
	_, err = f.WriteAt(frame.bytes, int64(frame.offset))
	return errors.Join(err, f.Sync(), f.Close())
}
