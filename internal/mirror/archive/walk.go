package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
)

var errWalked = errors.New("the walk has reached its end")

// Stop is a version on a walk.
type Stop struct {
	durable.Head
	// Follows says that it comes right after the one before, and that the archive holds all that made it.
	Follows bool
	// blocks made it: its own, or those that a recovery folded into it.
	blocks []block
}

// Walk calls visit with the versions from one time up to another, in order. It starts with the last one
// before them, if the archive holds that. The walk is
// complete if the archive holds the version right after the last one.
func (a *Archive) Walk(ctx context.Context, l *cert.Lineage, since, until time.Time, visit func(Stop) error) (complete bool, _ error) {
	files, err := a.flushed()
	if err != nil {
		return false, err
	}
	start, in, err := a.versionBefore(files, since.UnixMicro())
	if err != nil {
		return false, err
	}
	w := walk{lineage: l, until: until.UnixMicro(), visit: visit}
	if w.head, err = a.headAt(ctx, files[:in+1], start); err == nil && l.GivenUp(w.head.Header) {
		w.head, err = a.headAt(ctx, files[:in+1], l.LastKept(w.head.Header.Epoch))
	}
	if err != nil && !errors.Is(err, ErrMissing) {
		return false, err
	}
	err = w.arrive(w.head)
	for i := in; i < len(files) && err == nil; i++ {
		err = a.walkFile(ctx, &w, files[i])
	}
	if errors.Is(err, errWalked) {
		err = nil
	}
	if err == nil && !w.begun {
		err = fmt.Errorf("%w from before %s", ErrMissing, until.UTC().Format(time.RFC3339))
	}
	return w.complete, err
}

// versionBefore returns the last version in a log from before a time, and that log's index. If there is
// none, it returns the first file's.
func (a *Archive) versionBefore(files []file, time int64) (version uint64, in int, err error) {
	if len(files) == 0 {
		return 0, 0, ErrMissing
	}
	// Views, and logs that cannot be read, count as the next log that can.
	before := func(i int) (version uint64, found bool) {
		for known := false; i < len(files) && !known && err == nil; i++ {
			if files[i].kind == logKind {
				err = a.readLog(files[i], func(r logReader) (err error) {
					version, known, err = r.versionBefore(time)
					return err
				})
			}
		}
		return version, version > 0
	}
	in = sort.Search(len(files), func(i int) bool {
		_, found := before(i)
		return !found
	})
	if in == 0 {
		return files[0].version, 0, err
	}
	version, _ = before(in - 1)
	return version, in - 1, err
}

// versionBefore returns the log's last version from before a time, or 0. It is not known if no frame can be read.
func (r logReader) versionBefore(time int64) (version uint64, known bool, failure error) {
	sort.Search(len(r.frames), func(i int) bool {
		for _, f := range r.frames[i:] {
			c, err := r.content(f)
			if failure = errors.Join(failure, unlessDamaged(err)); len(c.blocks) == 0 {
				continue
			}
			known = true
			early := slices.DeleteFunc(c.blocks, func(b block) bool { return b.header.Time >= time })
			if len(early) > 0 {
				version = max(version, early[len(early)-1].header.Version())
			}
			return len(early) == 0
		}
		return true
	})
	return version, known, failure
}

// walk is at head, whose View is nil before the first that could be read.
type walk struct {
	replayer
	lineage *cert.Lineage
	until   int64
	visit   func(Stop) error
	// shown is the last version visited, and recovery what the last file of a recovery holds.
	shown    uint64
	recovery content

	begun, complete bool
}

// arrive moves to a version without its block.
func (w *walk) arrive(head durable.Head) error {
	if w.replayer = (replayer{head: head, limit: newest}); head.View == nil {
		return nil
	}
	blocks := w.recovery.blocks
	if n := len(blocks); n > 0 && blocks[n-1].header == head.Header && w.begun && w.shown == w.lineage.LastKept(head.Header.Epoch-1) {
		return w.show(Stop{head, true, blocks})
	}
	return w.show(Stop{Head: head})
}

func (w *walk) show(s Stop) error {
	switch {
	case w.lineage.GivenUp(s.Header):
		return nil
	case s.Header.Time >= w.until:
		w.complete = s.Follows
		return errWalked
	}
	w.shown, w.begun = s.Header.Version(), true
	return w.visit(s)
}

func (a *Archive) walkFile(ctx context.Context, w *walk, f file) error {
	if f.kind == planKind || f.kind == looseKind {
		return nil
	}
	if f.kind == recoveryKind {
		return a.readLog(f, func(r logReader) (err error) {
			for _, f := range r.frames {
				w.recovery, err = r.content(f)
			}
			return unlessDamaged(err)
		})
	}
	if f.kind == viewKind {
		if w.head.View != nil && f.version <= w.head.Header.Version() && !w.lineage.GivenUp(w.head.Header) {
			return nil
		}
		s, err := a.loadView(f)
		if errors.Is(err, snapshot.ErrDamaged) {
			return nil
		} else if err != nil {
			return err
		}
		return w.arrive(s.Head)
	}
	return a.readLog(f, func(r logReader) error {
		for _, f := range r.frames {
			if have := w.head.Header.Version(); w.head.View == nil || f.First > have+1 || f.Last < have {
				continue
			}
			c, err := r.content(f)
			if err := errors.Join(ctx.Err(), unlessDamaged(err)); err != nil {
				return err
			}
			for _, b := range c.blocks {
				if err := w.pass(b); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// pass applies a block, if it follows on.
func (w *walk) pass(b block) error {
	before := w.head.Header.Version()
	if err := errors.Join(w.add([]block{b}), w.apply()); err != nil || w.head.Header.Version() == before {
		return err
	}
	return w.show(Stop{w.head, w.begun, []block{b}})
}
