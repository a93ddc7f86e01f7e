package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
)

// walkAhead is how many versions the replay may be ahead of the visits. The two take about as long, and have a core each.
const walkAhead = 32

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
// before them, if the archive holds that. Versions that a fast clock dated later are passed over, like a gap.
// The walk is complete if the archive holds the version right after the last one.
func (a *Archive) Walk(ctx context.Context, l *cert.Lineage, since, until time.Time, visit func(Stop) error) (complete bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stops := make(chan Stop, walkAhead)
	var replaying errgroup.Group
	replaying.Go(func() (err error) {
		defer close(stops)
		complete, err = a.replaySpan(ctx, l, since, until, func(s Stop) error {
			s.View.Costs() // The next version inherits the links only if they are derived by now. Otherwise each visit would derive them anew.
			select {
			case stops <- s:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		return err
	})
	var err error
	for s := range stops {
		if err = visit(s); err != nil {
			break
		}
	}
	cancel()
	err = cmp.Or(err, replaying.Wait())
	return complete, err
}

func (a *Archive) replaySpan(ctx context.Context, l *cert.Lineage, since, until time.Time, visit func(Stop) error) (complete bool, _ error) {
	files, err := a.flushed()
	if files = slices.DeleteFunc(files, file.isInherited); err != nil || len(files) == 0 {
		return false, cmp.Or(err, ErrMissing)
	}
	legs, err := a.legs(files, l, period{since.UnixMicro(), until.UnixMicro()})
	w := walk{lineage: l, until: until.UnixMicro(), visit: visit}
	for i := 0; i < len(legs) && err == nil; i++ {
		err = a.walkLeg(ctx, &w, files, legs[i])
	}
	if err == nil && !w.begun {
		err = fmt.Errorf("%w from before %s", ErrMissing, until.UTC().Format(time.RFC3339))
	}
	return w.complete, err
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
	switch version := s.Header.Version(); {
	case w.lineage.GivenUp(s.Header) || w.begun && version <= w.shown:
		return nil
	case s.Header.Time >= w.until || version > w.end:
		if !w.passing {
			w.complete, w.passing = s.Follows, true
		}
		if version >= w.end {
			return errWalked
		}
		return nil
	}
	s.Follows = s.Follows && !w.passing
	// A recovery's version bears the time of the one that it keeps. After a loss it says nothing of the time until the next.
	afterLoss := w.lineage.IsOrdered(s.Header) && w.lineage.At(s.Header.Epoch).Terms.GetLossUntil() != 0
	w.shown, w.begun, w.passing, w.complete = s.Header.Version(), true, afterLoss, false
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
