package blocklog

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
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
	syncEvery = 256 << 10
	// maxQueued is how many bytes may wait for the disk, or for room on it. Blocks past that are left out.
	maxQueued = 128 << 20
)

// series is the segments of one kind. It is safe for concurrent use.
type series struct {
	kind    kind
	disk    vfs.FS
	dir     string
	preface []byte
	budget  int64

	// mu is never held while the disk works.
	mu       sync.Mutex
	queue    []catchup.Kept
	queued   int
	last     durable.Place
	segments []*segment // in order of their first blocks
	// retention is nil while it is not known what the archives lack.
	retention *Retention
	// newest is how much of the budget the disk has room for, and full says that the last write found none.
	newest  int64
	full    bool
	dropped int64
	scrubs  int

	writing sync.Mutex
	open    *segment // the last one, unless nil
	file    vfs.File
	offset  int64
	buffer  []byte
	failure error
}

// segment describes a file. Its fields change only under both of the series' locks, but for suspect and depth.
type segment struct {
	first durable.Place
	// synced is how many of its bytes are known to have been sound.
	size, synced int64
	// spans are the blocks that it holds. They are presumed until it has been surveyed, and suspect if a read has missed one.
	spans             backfill.Spans
	surveyed, suspect bool
	// depth is the least share of the room with which some key would keep it.
	depth int64
}

// openSeries opens a series whose newest blocks take up to budget bytes, and one segment more.
func openSeries(disk vfs.FS, dir string, k kind, cluster ident.Cluster, budget int64, synced map[string]int64) (*series, error) {
	l := &series{kind: k, disk: disk, dir: dir, preface: preface(cluster), budget: budget, newest: budget, retention: new(Retention)}
	return l, l.explain(l.reopen(synced))
}

func (l *series) reopen(synced map[string]int64) error {
	names, err := l.disk.List(l.dir)
	if err != nil {
		return err
	}
	for _, name := range slices.Backward(names) {
		final, unfinished := strings.CutSuffix(name, vfs.TempSuffix)
		first, ok := l.kind.parse(final)
		if !ok {
			continue
		}
		if unfinished {
			if err := l.disk.Remove(filepath.Join(l.dir, name)); err != nil {
				return err
			}
			continue
		}
		s := &segment{first: first, synced: synced[name]}
		if err := l.measure(s); err != nil {
			return err
		}
		if s.size > 0 {
			l.segments = append(l.segments, s)
		} else if err := l.disk.Remove(l.path(first)); err != nil {
			return err
		}
	}
	slices.Reverse(l.segments)
	if len(l.segments) == 0 {
		return nil
	}
	l.open = l.segments[len(l.segments)-1]
	if l.file, err = l.disk.Edit(l.path(l.open.first)); err != nil {
		return err
	}
	return l.blankTail()
}

// blankTail erases what a crash or a full disk has left of a write. Once that was partly written over, or no longer
// in the last segment, it would look like damage.
func (l *series) blankTail() error {
	if l.file == nil {
		return nil
	}
	size, err := l.file.Size()
	if err != nil || size <= l.offset {
		return err
	}
	tail := make([]byte, size-l.offset)
	if _, err := l.file.ReadAt(tail, l.offset); err == nil && blank(tail) {
		return nil
	}
	clear(tail)
	if _, err := l.file.WriteAt(tail, l.offset); err != nil {
		return err
	}
	return l.file.Sync()
}

// measure finds a segment's size, given the later ones, newest first. Until it has found the newest block, it counts only what is sound.
func (l *series) measure(s *segment) error {
	if n := len(l.segments); n > 0 {
		file, err := l.disk.Open(l.path(s.first))
		if err != nil {
			return err
		}
		defer file.Close()
		s.spans = presumed(s.first, l.segments[n-1].first)
		s.size, err = file.Size()
		return err
	}
	content, err := vfs.ReadFile(l.disk, l.path(s.first))
	for k, end := range frames(content, l.preface) {
		l.last, l.offset, s.spans = k.Place, int64(end), extend(s.spans, k.Place)
	}
	s.size, s.synced, s.surveyed = l.offset, l.offset, true
	return err
}

func (l *series) path(first durable.Place) string { return filepath.Join(l.dir, l.kind.name(first)) }

func (l *series) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the blocks kept for mirrors in %s: %w", l.dir, err)
}

// add queues those of the blocks that are newer than all before them. It never waits for the disk.
func (l *series) add(blocks []catchup.Kept) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, f := range blocks {
		if f.Compare(l.last) <= 0 || l.budget <= 0 {
			continue
		}
		if l.last = f.Place; l.queued < maxQueued {
			l.queue, l.queued = append(l.queue, f), l.queued+len(f.Block)
		} else {
			l.drop(&segment{size: int64(len(f.Block) + len(f.Certificate)), spans: extend(nil, f.Place)})
		}
	}
}

// flush is Log.Flush, for one series.
func (l *series) flush() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	queue := l.queue
	l.mu.Unlock()
	if l.failure == nil && len(queue) > 0 {
		l.note(l.write(queue))
	}
	if l.failure == nil {
		l.failure = l.explain(l.trim())
	}
	return l.failure
}

// note takes the outcome of a write. It needs writing.
func (l *series) note(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.full, l.failure = vfs.IsFull(err), l.explain(unlessFull(err))
}

func unlessFull(err error) error {
	if vfs.IsFull(err) {
		return nil
	}
	return err
}

// write writes the first blocks of the queue, and takes each off it once it is synced. So those that find no room wait for the next flush.
func (l *series) write(queue []catchup.Kept) error {
	if err := l.blankTail(); err != nil {
		return err
	}
	written := 0
	l.buffer = l.buffer[:0]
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
		if err := l.file.Sync(); err != nil {
			return err
		}
		l.offset, l.buffer = l.offset+int64(len(l.buffer)), l.buffer[:0]
		l.mu.Lock()
		for l.open.size, l.open.synced = l.offset, l.offset; written <= i; written++ {
			l.open.spans = extend(l.open.spans, queue[written].Place)
			l.queued -= len(queue[written].Block)
			l.queue[0], l.queue = catchup.Kept{}, l.queue[1:]
		}
		l.mu.Unlock()
	}
	return nil
}

func (l *series) startSegment(first durable.Place) (err error) {
	if err := errors.Join(l.closeFile(), l.trim()); err != nil {
		return err
	}
	if err := vfs.WriteBytes(l.disk, l.path(first), l.preface); err != nil { // So no crash explains a segment without it.
		return err
	}
	if l.file, err = l.disk.Edit(l.path(first)); err != nil {
		return err
	}
	l.offset, l.open = int64(len(l.preface)), &segment{first: first, surveyed: true}
	l.insert(l.open)
	return nil
}

func (l *series) closeFile() error {
	file := l.file
	if l.file, l.open = nil, nil; file == nil {
		return nil
	}
	return file.Close()
}

// close flushes and closes the log.
func (l *series) close() error {
	err := l.flush()
	l.writing.Lock()
	defer l.writing.Unlock()
	l.failure = fs.ErrClosed
	return errors.Join(err, l.explain(l.closeFile()))
}

// after gives use the frames after a place, in order and with any gaps. Use must stop at the first that is past last.
func (l *series) after(at, last durable.Place, use func(iter.Seq[catchup.Kept])) (err error) {
	if _, _, newest := l.find(at, nil); newest { // The queue may hold them.
		if err := l.flush(); err != nil {
			return err
		}
	}
	use(func(yield func(catchup.Kept) bool) {
		var barren []*segment
		for s, _, _ := l.find(at, barren); s != nil; s, _, _ = l.find(at, barren) {
			var found []catchup.Kept
			if found, err = readFrames(l.disk, l.path(s.first), l.preface, at, last); errors.Is(err, fs.ErrNotExist) {
				err = nil
			} else if err != nil {
				return
			}
			from := at
			for _, k := range found {
				if k.Compare(at) <= 0 {
					continue
				} else if at != from && k.Height != at.Height+1 { // Another segment may fill this one's gap.
					break
				}
				if at = k.Place; !yield(k) {
					return
				}
			}
			if at == from {
				l.mu.Lock()
				s.suspect, barren = true, append(barren, s)
				l.mu.Unlock()
			}
		}
	})
	return l.explain(err)
}

// find returns the segment with the first block after a place, or nil, and the place which that block follows. It also reports
// whether no segment is later.
func (l *series) find(at durable.Place, except []*segment) (found *segment, start durable.Place, newest bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		if later := s.spans.From(at); len(later) > 0 && !slices.Contains(except, s) {
			next := slices.MaxFunc([]durable.Place{later[0].Start(), at}, durable.Place.Compare)
			if found == nil || next.Compare(start) <= 0 {
				found, start = s, next
			}
		}
	}
	return found, start, found == nil || found == l.segments[len(l.segments)-1]
}
