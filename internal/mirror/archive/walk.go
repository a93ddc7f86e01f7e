package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
)

var errWalked = errors.New("the walk has reached its end")

// Stop is a version on a walk.
type Stop struct {
	durable.Head
	// Time is its header's, in microseconds. But a recovery's header bears the time of the last version that it keeps, however much
	// later it came. Unless it lost any, it has the time of the next version here.
	Time int64
	// Follows says that it comes right after the one before, and that the archive holds all that made it.
	Follows bool
	// blocks made it: its own, or those that a recovery folded into it.
	blocks []block
}

// End is what follows a walk.
type End struct {
	// Complete says that the archive holds the version right after the last one visited. Next is then its time.
	Complete bool
	Next     time.Time
}

// Walk calls visit with the versions from one time up to another, in order. It starts with the last one
// before them, if the archive holds that. Versions that a fast clock dated later are passed over, like a gap.
func (a *Archive) Walk(ctx context.Context, l *cert.Lineage, since, until time.Time, visit func(Stop) error) (End, error) {
	files, err := a.flushed()
	if files = slices.DeleteFunc(files, file.isInherited); err != nil || len(files) == 0 {
		return End{}, cmp.Or(err, ErrMissing)
	}
	legs, err := a.legs(files, l, period{since.UnixMicro(), until.UnixMicro()})
	w := walk{lineage: l, until: until.UnixMicro(), visit: visit}
	for i := 0; i < len(legs) && err == nil; i++ {
		err = a.walkLeg(ctx, &w, files, legs[i])
	}
	if err == nil && !w.begun {
		err = fmt.Errorf("%w from before %s", ErrMissing, until.UTC().Format(time.RFC3339))
	}
	return w.after, err
}

func (a *Archive) walkLeg(ctx context.Context, w *walk, files []file, s leg) error {
	head, err := a.headAt(ctx, files[:s.in+1], s.start)
	if err == nil && w.lineage.GivenUp(head.Header) {
		head, err = a.headAt(ctx, files[:s.in+1], w.lineage.LastKept(head.Header.Epoch))
	}
	if err != nil && !errors.Is(err, ErrMissing) {
		return err
	}
	w.end = s.end
	err = w.arrive(head)
	for i := s.in; i < len(files) && err == nil; i++ {
		err = a.walkFile(ctx, w, files[i])
	}
	if errors.Is(err, errWalked) {
		return nil
	}
	return err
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

	// end is that of the present leg, and passing says that what came after the last visit is not shown.
	end     uint64
	passing bool

	// undated is a recovery's version that waits for the next one's time, unless nil.
	undated *Stop

	begun bool
	after End
}

// arrive moves to a version without its block.
func (w *walk) arrive(head durable.Head) error {
	if w.replayer = (replayer{head: head, limit: newest}); head.View == nil {
		return nil
	}
	blocks := w.recovery.blocks
	if n := len(blocks); n > 0 && blocks[n-1].header == head.Header && w.begun && w.shown == w.lineage.LastKept(head.Header.Epoch-1) {
		return w.show(Stop{Head: head, Follows: true, blocks: blocks})
	}
	return w.show(Stop{Head: head})
}

func (w *walk) show(s Stop) error {
	if w.lineage.GivenUp(s.Header) || w.begun && s.Header.Version() <= w.shown {
		return nil
	}
	recovered := w.undated
	if s.Time, w.undated = s.Header.Time, nil; w.lineage.IsOrdered(s.Header) && !w.afterLoss(s) {
		w.undated = &s
		return nil
	}
	if recovered != nil && s.Follows {
		recovered.Time = s.Time
		if err := w.showDated(*recovered); err != nil {
			return err
		}
	}
	return w.showDated(s)
}

// afterLoss reports whether a recovery with a loss made a version. That says nothing of the time until the next.
func (w *walk) afterLoss(s Stop) bool {
	return w.lineage.IsOrdered(s.Header) && w.lineage.At(s.Header.Epoch).Terms.GetLossUntil() != 0
}

func (w *walk) showDated(s Stop) error {
	if version := s.Header.Version(); s.Time >= w.until || version > w.end {
		if !w.passing && s.Follows {
			w.after = End{true, time.UnixMicro(s.Time)}
		}
		w.passing = true
		if version >= w.end {
			return errWalked
		}
		return nil
	}
	s.Follows = s.Follows && !w.passing
	w.shown, w.begun, w.passing, w.after = s.Header.Version(), true, w.afterLoss(s), End{}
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
	return w.show(Stop{Head: w.head, Follows: w.begun, blocks: []block{b}})
}
