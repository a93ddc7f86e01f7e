package archive

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

const (
	// A scrub rests for so many times as long as each file took to read, and for scrubRest after them all.
	scrubEase = 50
	scrubRest = 5 * time.Second
)

// extent is what a log holds after the version in its name.
type extent struct {
	// epoch is that of a block near its start, or 0 if none can be read. No log spans a recovery.
	epoch uint64
	// sound is the last version before any damage that has been met, and end the last of all.
	sound, end uint64
	// stamp is that of the file of which this is true.
	stamp vfs.Stamp
}

// survey remembers what has been seen of the files. Every read adds to it.
type survey struct {
	// extending is read-locked from a write to a log until its extent says so.
	extending sync.RWMutex

	mu   sync.Mutex
	logs map[file]extent
	// spoilt has the views that are damaged.
	spoilt map[file]bool
}

func newSurvey() *survey { return &survey{logs: map[file]extent{}, spoilt: map[file]bool{}} }

func (s *survey) of(f file) (extent, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h, known := s.logs[f]
	return h, known
}

func (s *survey) set(f file, h extent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.logs[f] = h
}

// extend notes a frame that has been added to a log.
func (s *survey) extend(f file, after, last uint64, stamp vfs.Stamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.logs[f]
	if h.end, h.stamp = last, stamp; h.sound == after {
		h.sound = last
	}
	s.logs[f] = h
}

// lose notes that a log cannot be read past a version.
func (s *survey) lose(f file, after uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h, known := s.logs[f]; known {
		h.sound = min(h.sound, after)
		s.logs[f] = h
	}
}

// move keeps what is known of a file that has been renamed.
func (s *survey) move(from, to file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h, known := s.logs[from]; known {
		s.logs[to] = h
	}
	s.spoilt[to] = s.spoilt[from]
	delete(s.logs, from)
	delete(s.spoilt, from)
}

func (s *survey) isSpoilt(view file) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.spoilt[view]
}

func (s *survey) setSpoilt(view file, spoilt bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spoilt[view] = spoilt
}

// forgetChanged has the logs surveyed afresh that another program has written or replaced, as by putting a copy back.
func (a *Archive) forgetChanged(files []file) {
	changed := func(f file) bool {
		h, known := a.survey.of(f)
		if !known {
			return false
		}
		stamp, err := a.disk.Stamp(a.path(f))
		return err == nil && stamp != h.stamp
	}
	for _, f := range files {
		if !changed(f) {
			continue
		}
		if a.survey.extending.Lock(); changed(f) {
			a.survey.mu.Lock()
			delete(a.survey.logs, f)
			a.survey.mu.Unlock()
			a.calendars.Delete(f)
		}
		a.survey.extending.Unlock()
	}
}

// readLog calls visit with a log, and notes the damage that it meets.
func (a *Archive) readLog(f file, visit func(logReader) error) error {
	before, known := a.survey.of(f)
	stamp, _ := a.disk.Stamp(a.path(f)) // The reading meets the same failure.
	return readLog(a.disk, a.path(f), a.salvaging, func(r logReader) error {
		r.lose = func(after uint64) { a.survey.lose(f, after) }
		end := f.version
		if n := len(r.frames); n > 0 {
			end = r.frames[n-1].Last
		}
		if _, since := a.survey.of(f); !known && !since {
			epoch, err := r.epoch()
			if err != nil {
				return err
			}
			a.survey.set(f, extent{epoch, end, end, stamp})
		} else if end < before.end {
			r.lose(end)
		}
		if r.broken {
			r.lose(f.version)
		}
		return visit(r)
	})
}

// extent returns what a log holds. The first call reads the headers of its frames.
func (a *Archive) extent(f file) (h extent, err error) {
	if h, known := a.survey.of(f); known {
		return h, nil
	}
	err = a.readLog(f, func(logReader) error { return nil })
	h, _ = a.survey.of(f)
	return h, err
}

// loadView reads a view, and notes if it is damaged beyond what its parity restores.
func (a *Archive) loadView(f file) (snapshot.Snapshot, error) {
	s, _, err := a.readView(a.path(f))
	a.survey.setSpoilt(f, errors.Is(err, snapshot.ErrDamaged))
	return s, err
}

// Scrub reads the whole archive again and again, newest first, until ctx ends. So damage is found while others still
// have the blocks. It tells failed of each file that the disk would not give.
func (a *Archive) Scrub(ctx context.Context, failed func(error)) {
	for rest := time.Duration(0); elapsed.Pause(ctx, rest); rest = scrubRest {
		files, _ := a.files() // Gaps meets the same failure.
		derived := a.derived(files)
		for _, f := range slices.Backward(files) {
			if f.kind == viewKind && derived[f] { // Loading them all would put off the next look at the logs.
				continue
			}
			began := time.Now()
			if err := a.scrub(ctx, f); err != nil && ctx.Err() == nil && !errors.Is(err, fs.ErrNotExist) {
				failed(err)
			}
			if !elapsed.Pause(ctx, scrubEase*time.Since(began)) {
				return
			}
		}
	}
}

// derived returns the views that can be made again from an earlier one, since a log leads up to them.
func (a *Archive) derived(files []file) map[file]bool {
	views, based := map[file]bool{}, false
	var logged backfill.Spans
	recovered := map[uint64]bool{}
	for _, f := range files {
		recovered[f.version+1] = recovered[f.version+1] || f.kind == recoveryKind
	}
	for _, f := range files {
		switch {
		case f.kind == viewKind:
			views[f], based = !recovered[f.version] && logged.Overlaps(backfill.Span{After: f.version - 1, Last: f.version}), true
		case f.kind == logKind && based:
			h, _ := a.extent(f) // One that cannot be read leads nowhere.
			logged = backfill.Union(append(logged, backfill.Span{After: f.version, Last: h.sound})...)
		}
	}
	return views
}

// scrubView restores a view from its parity, or the parity from the view.
func (a *Archive) scrubView(f file) error {
	_, restored, err := a.readView(a.path(f))
	if a.survey.setSpoilt(f, errors.Is(err, snapshot.ErrDamaged)); err != nil {
		return err
	}
	if restored == nil {
		return a.explain(a.protect(a.path(f)))
	}
	return a.explain(vfs.WriteBytes(a.disk, a.path(f), restored))
}

func (a *Archive) scrub(ctx context.Context, f file) error {
	if f.kind == viewKind {
		return a.scrubView(f)
	}
	return a.readLog(f, func(r logReader) error {
		for _, f := range r.frames {
			_, indexErr := r.index(f)
			_, bodyErr := r.body(f)
			if err := errors.Join(ctx.Err(), unlessDamaged(indexErr), unlessDamaged(bodyErr)); err != nil {
				return err
			}
		}
		return nil
	})
}
