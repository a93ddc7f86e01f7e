package blocklog

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// unwanted is the depth of a segment that no archive lacks. Those that only an unknown archive may lack are deeper than doubted.
const unwanted, doubted = math.MaxInt64, math.MaxInt64 / 2

// Retention says what to keep besides the newest blocks.
type Retention struct {
	// Lacks has the blocks that each archive lacks, key by key.
	Lacks [][]backfill.Spans
	// Free is the disk's free bytes. The log takes at most half of what would be free without it.
	Free int64
	Now  time.Time

	limit int64
	// doubt says that there may be other archives.
	doubt bool
}

// Usage describes the log's segments.
type Usage struct {
	Bytes, Limit int64
	// Backlog has the bytes that each archive lacks.
	Backlog []int64
	// Dropped counts the bytes that were deleted or left out though an archive lacked them.
	Dropped int64
}

// Retain sets what the next flush keeps, and returns what the log now takes.
func (l *Log) Retain(r Retention) Usage {
	s := l.blocks
	s.mu.Lock()
	defer s.mu.Unlock()
	archives := slices.Concat(r.Lacks...)
	u := Usage{Backlog: make([]int64, len(archives)), Dropped: s.dropped}
	for _, segment := range s.segments {
		u.Bytes += segment.size
		for i, lacks := range archives {
			if segment.serves(lacks) {
				u.Backlog[i] += segment.size
			}
		}
	}
	u.Limit = (r.Free + u.Bytes) / 2
	r.limit, r.doubt = u.Limit, max(r.Now.UnixMicro(), 0) < l.doubtUntil.Load()
	s.retention, s.newest = &r, min(s.budget, u.Limit/2+1)
	return u
}

// serves reports whether the segment has any of those blocks, or may have the certificate that proves one.
func (s *segment) serves(lacks backfill.Spans) bool {
	return slices.ContainsFunc(s.spans, func(span backfill.Span) bool {
		span.After -= min(span.After, catchup.MaxRunBlocks)
		return lacks.Overlaps(span)
	})
}

// older returns how many segments the newer ones can do without, and still fill the budget. It needs mu.
func (l *series) older() int {
	keep := len(l.segments)
	for size := int64(0); keep > 0 && size < l.newest; size += l.segments[keep].size {
		keep--
	}
	return keep
}

// surplus returns the segments to delete: the older ones that no archive lacks, and then as many as are past the limit. Those
// come off the longest backlog, so no key can crowd another out of an equal share. And they come off its newest end,
// since an archive can use blocks only as far as they follow on from its own.
func (l *series) surplus() (doomed []*segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.retention == nil {
		return nil
	}
	excess := -l.retention.limit
	for _, s := range l.segments {
		excess += s.size
	}
	old := slices.Clone(l.segments[:l.older()])
	for i, s := range old {
		if s.depth = unwanted; l.retention.doubt {
			s.depth = doubted + int64(i)
		}
	}
	for _, archives := range l.retention.Lacks {
		for _, lacks := range archives {
			var depth int64
			for _, s := range old {
				if s.serves(lacks) {
					depth += s.size * int64(len(archives))
					s.depth = min(s.depth, depth)
				}
			}
		}
	}
	slices.SortStableFunc(old, func(a, b *segment) int { return cmp.Compare(b.depth, a.depth) })
	for _, s := range old {
		if s.depth != unwanted && excess <= 0 && l.budget > 0 {
			break
		}
		doomed, excess = append(doomed, s), excess-s.size
	}
	return doomed
}

// trim deletes the surplus. It needs writing.
func (l *series) trim() error {
	for _, s := range l.surplus() {
		if !s.surveyed && len(l.retained().Lacks) > 0 { // It may hold more than its name tells. The next trim will know.
			if err := l.survey(s); err != nil {
				return err
			}
			continue
		}
		l.mu.Lock()
		if l.forget(s.first); s.depth < doubted {
			l.dropped += s.size
		}
		l.mu.Unlock()
		if err := vfs.RemoveIfThere(l.disk, l.path(s.first)); err != nil {
			return err
		}
	}
	return nil
}

func (l *series) retained() *Retention {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.retention
}

// Missing returns the blocks of a cluster's history that the log lacks and would keep: those among the newest, and those that
// archives lack. The second is empty once the log is near its limit.
func (l *Log) Missing(history backfill.Spans) (newest, forArchives backfill.Spans) {
	s := l.blocks
	s.mu.Lock()
	defer s.mu.Unlock()
	held, size := s.held()
	if len(held) == 0 || s.retention == nil || s.full {
		return nil, nil
	}
	end := held[len(held)-1].End()
	missing := history.Between(durable.Place{}, end).Minus(held)
	if newest = missing; size >= s.newest {
		newest = missing.Between(s.segments[min(s.older(), len(s.segments)-1)].first, end)
	}
	for _, segment := range s.segments {
		if segment.depth >= doubted { // It would make way.
			size -= segment.size
		}
	}
	if size < s.retention.limit/10*9 {
		forArchives = missing.Minus(missing.Minus(backfill.Union(slices.Concat(slices.Concat(s.retention.Lacks...)...)...)))
	}
	return newest, forArchives
}

// held returns the blocks in the segments, and their size. It needs mu.
func (l *series) held() (_ backfill.Spans, size int64) {
	var spans []backfill.Span
	for _, segment := range l.segments {
		spans, size = append(spans, segment.spans...), size+segment.size
	}
	return backfill.Union(spans...), size
}

// Fill adds a checked run of blocks that the log lacks, as a segment of its own.
func (l *Log) Fill(run *pb.CertifiedRun) error {
	end, _ := catchup.EndOf(&pb.CertifiedRun{Certificate: run.Certificate}) // It has been checked.
	if err := l.FillChanges(backfill.ChangesIn(run)); err != nil {
		return err
	}
	return l.fill(l.blocks, catchup.Keep(durable.Head{Header: end, Certificate: run.Certificate}.Finals(run.Blocks)))
}

func (l *Log) fill(s *series, frames []catchup.Kept) error {
	if err := l.record(); err != nil { // Only in a log with an index may a segment be short.
		return unlessFull(err)
	}
	if err := s.fill(frames); err != nil {
		return err
	}
	return unlessFull(l.record())
}

func (l *series) fill(blocks []catchup.Kept) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.failure != nil {
		return l.failure
	}
	s, content := &segment{first: blocks[0].Place, surveyed: true}, slices.Clone(l.preface)
	for _, k := range blocks {
		content, s.spans = appendFrame(content, k), extend(s.spans, k.Place)
	}
	s.size, s.synced = int64(len(content)), int64(len(content))
	var err error
	if l.open != nil && s.first.Compare(l.open.first) >= 0 { // A crash may tear only the last segment.
		if err = l.blankTail(); err == nil {
			err = l.closeFile()
		}
	}
	if err == nil {
		err = vfs.WriteBytes(l.disk, l.path(s.first), content)
	}
	if err == nil {
		l.insert(s)
	}
	l.note(err)
	return l.failure
}
