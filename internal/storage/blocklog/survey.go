package blocklog

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// scrubEvery is how many flushes pass between two reads of segments that have been read before.
const scrubEvery = 40

// extend adds a block that is later than all in the spans.
func extend(spans backfill.Spans, p durable.Place) backfill.Spans {
	if n := len(spans) - 1; n >= 0 && spans[n].Epoch == p.Epoch && spans[n].Last+1 == p.Height {
		spans[n].Last++
		return spans
	}
	return append(spans, backfill.Span{Epoch: p.Epoch, After: p.Height - 1, Last: p.Height})
}

// presumed returns what a segment that has not been read is taken to hold: every block up to the next one's first.
func presumed(first, next durable.Place) backfill.Spans {
	all := backfill.Union(backfill.Span{Epoch: first.Epoch, Last: backfill.Endless}, backfill.Span{Epoch: next.Epoch, Last: backfill.Endless})
	first.Height--
	next.Height--
	return all.Between(first, next)
}

// scrub reads the newest segment whose content is not known, or now and then another. So the log learns of its gaps, and of damage.
func (l *series) scrub() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	var next *segment
	if l.scrubs++; l.scrubs%scrubEvery == 0 && len(l.segments) > 0 {
		next = l.segments[l.scrubs/scrubEvery%len(l.segments)]
	}
	for _, s := range l.segments {
		if !s.surveyed || s.suspect {
			next = s
		}
	}
	l.mu.Unlock()
	if next == nil {
		return nil
	}
	return l.explain(l.survey(next))
}

// surveyAll reads every segment whose content is not known. The series must not be in use yet.
func (l *series) surveyAll() error {
	for _, s := range slices.Clone(l.segments) {
		if s.surveyed {
			continue
		}
		if err := l.survey(s); err != nil {
			return l.explain(err)
		}
	}
	return nil
}

// survey reads what a segment holds. One that cannot be read holds nothing. It needs writing.
func (l *series) survey(s *segment) error {
	content, err := vfs.ReadFile(l.disk, l.path(s.first))
	var spans backfill.Spans
	sound := len(l.preface)
	for k, end := range frames(content, l.preface) {
		spans, sound = extend(spans, k.Place), end
	}
	l.mu.Lock()
	if s.spans, s.synced, s.surveyed, s.suspect = spans, max(s.synced, int64(sound)), true, false; errors.Is(err, fs.ErrNotExist) {
		l.forget(s.first)
	}
	l.mu.Unlock()
	if s == l.open && (err != nil || int64(sound) < l.offset) { // Nothing after damage could be read.
		return l.closeFile()
	}
	return nil
}

// forget needs mu.
func (l *series) forget(first durable.Place) {
	l.segments = slices.DeleteFunc(l.segments, func(s *segment) bool { return s.first == first })
}

// insert adds a segment, in place of any with its name.
func (l *series) insert(s *segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forget(s.first)
	i, _ := slices.BinarySearchFunc(l.segments, s.first, func(s *segment, p durable.Place) int { return s.first.Compare(p) })
	l.segments = slices.Insert(l.segments, i, s)
}
