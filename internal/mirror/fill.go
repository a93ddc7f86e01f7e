package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/process/backoff"
	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The controllers are asked again for what the archive lacks after fillEvery, and fillEach more for each gap.
const fillEvery, fillEach = time.Second, 100 * time.Millisecond

// stuckRest is the longest rest of work that keeps failing.
const stuckRest = 10 * time.Minute

// setback is when some work last failed, and how long it rests. Each rest is twice the last.
type setback struct {
	at   time.Time
	rest time.Duration
}

// filler fills the archive's gaps, beside the follower and at its own pace.
type filler struct {
	*Mirror
	// gleaner takes a gap's later blocks, when fetcher cannot get its first.
	fetcher, gleaner backfill.Fetcher
	// lineage is that of the present pass.
	lineage *cert.Lineage
	// stuck has the work that has failed for a reason of the archive's own, such as the lack of a view to start
	// from. It is tried again once something else has been filled, or after its rest.
	stuck map[any]setback
}

// fill runs until ctx ends.
func (m *Mirror) fill(ctx context.Context) {
	f := filler{Mirror: m, fetcher: backfill.Fetcher{Caught: m.caught}, gleaner: backfill.Fetcher{Caught: m.caught, Skip: true}, stuck: map[any]setback{}}
	for rest := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-m.leapt:
		case <-time.After(rest):
		}
		f.lineage = m.ring.Lineage()
		gaps, err := m.archive.Gaps(f.lineage)
		if rest = fillEvery + fillEach*time.Duration(len(gaps.Blocks)); err != nil {
			m.log.Warn("cannot tell what the archive lacks", "error", err)
		} else if f.pass(ctx, gaps) {
			clear(f.stuck)
			rest = 0
		}
	}
}

// pass tries each gap once, and reports whether it filled anything.
func (f *filler) pass(ctx context.Context, gaps archive.Gaps) (gained bool) {
	try := func(key any, work func() (bool, error)) {
		if s := f.stuck[key]; time.Since(s.at) < s.rest || f.archive.Stalled() || ctx.Err() != nil {
			return
		}
		done, err := work()
		if gained = gained || done; err != nil && ctx.Err() == nil {
			f.stuck[key] = setback{time.Now(), backoff.Doubling{First: fillEvery, Longest: stuckRest}.Next(f.stuck[key].rest)}
			f.log.Warn("cannot fill a gap in the archive", "error", err)
		}
	}
	changes := func(gap backfill.Span) {
		try(gap.End(), func() (bool, error) { return false, f.keepChanges(ctx, gap) })
	}
	for _, gap := range gaps.Blocks {
		if gap.Last-gap.After > catchup.MaxRunBlocks { // It takes long to fill, and these are what is looked for first.
			changes(gap)
		}
	}
	for _, version := range gaps.Views {
		try(version, func() (bool, error) { return f.mend(ctx, version) })
	}
	// A gap may have to start from a recovery's version, and that from the end of a gap.
	for _, r := range gaps.Recoveries {
		if !slices.ContainsFunc(gaps.Blocks, func(gap backfill.Span) bool { return gap.Epoch < r.Anchor.Epoch && gap.Last == r.Kept }) {
			try(r, func() (bool, error) { return f.cross(ctx, r) })
		}
	}
	for _, gap := range gaps.Blocks {
		if !slices.ContainsFunc(gaps.Recoveries, func(r backfill.Recovery) bool { return r.Anchor.Epoch == gap.Epoch && r.Anchor.Height == gap.After }) {
			try(gap, func() (bool, error) { return f.patch(ctx, gap) })
		}
	}
	if !gained {
		for _, gap := range gaps.Blocks {
			changes(gap)
		}
		for _, r := range gaps.Recoveries {
			if r.Folded.Last > 0 {
				changes(r.Folded)
			}
		}
		for _, gap := range gaps.Blocks.Minus(gaps.Loose) {
			try(looseIn(gap), func() (bool, error) { return f.keepLoose(ctx, gap) })
		}
	}
	return gained
}

// sources returns the archive itself, which may have loose blocks or sound ones beyond damage, and then the controllers.
func (f *filler) sources() []backfill.Source {
	sources := []backfill.Source{{Name: "this archive", Ask: func(_ context.Context, r *pb.CatchupRequest) (*pb.CatchupReply, error) {
		return f.archive.Answer(f.lineage, r)
	}}}
	for name, controller := range f.follower.Controllers() {
		sources = append(sources, backfill.Source{Name: name, Ask: controller.Catchup})
	}
	return sources
}

// patch fills as much of a gap as anyone has the blocks for.
func (f *filler) patch(ctx context.Context, gap backfill.Span) (gained bool, err error) {
	run := f.fetcher.Fetch(ctx, f.sources(), f.lineage, gap)
	if run == nil {
		return false, nil
	}
	head, err := f.archive.At(ctx, gap.After)
	if err != nil {
		return false, fmt.Errorf("version %d: %w", gap.After, err)
	}
	patch, err := f.archive.Patch(gap.Start())
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, patch.Close()) }()
	first := gap.After + 1
	gap.Last = min(gap.Last, patch.Until)
	for head = head.Enter(f.lineage.Until(gap.Epoch)); run != nil; gained = true {
		step, err := f.replay(head, run)
		if err == nil {
			err = patch.Append(step)
		}
		if err != nil {
			return gained, err
		}
		if head, gap.After, run = step.To, step.To.Header.Height, nil; gap.After < gap.Last {
			run = f.fetcher.Fetch(ctx, f.sources(), f.lineage, gap)
		}
	}
	f.log.Info("filled a gap in the archive", "first", first, "last", min(gap.After, gap.Last))
	return true, nil
}

// looseIn names the work of keepLoose.
type looseIn backfill.Span

// keepLoose saves whatever blocks the controllers have of a gap that cannot be replayed, so that they need not keep them.
func (f *filler) keepLoose(ctx context.Context, gap backfill.Span) (gained bool, err error) {
	controllers := f.sources()[1:]
	run := f.gleaner.Fetch(ctx, controllers, f.lineage, gap)
	if run == nil {
		return false, nil
	}
	patch, err := f.archive.Patch(gap.Start())
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, patch.Close()) }()
	for ; run != nil; gained = true {
		kept, err := patch.KeepLoose(run)
		if err != nil {
			return gained, err
		}
		if gap.After, run = kept.Last, nil; gap.After < gap.Last {
			run = f.gleaner.Fetch(ctx, controllers, f.lineage, gap)
		}
	}
	return true, nil
}

// replay applies a checked run.
func (f *filler) replay(from durable.Head, run *pb.CertifiedRun) (_ archive.Step, err error) {
	step := archive.Step{From: from, To: from, Lineage: f.lineage, Run: run}
	var series lookup.Series
	for _, b := range run.Blocks {
		next := durable.Head{Certificate: run.Certificate}
		next.Header, _ = cert.ParseHeader(b.Header) // It has been checked.
		if next.Header.Parent != step.To.Header.Hash() {
			return step, fmt.Errorf("block %d does not follow the archive's", next.Header.Height)
		}
		if next.View, err = view.Replay(step.To.View, []*pb.Block{b}); err != nil {
			return step, err
		}
		if next.Header.Closing == 0 {
			step.Links = append(step.Links, linksIn(next.Header.Version(), slices.Collect(series.Next(step.To.View, next.View, false)))...)
		}
		step.To = next
	}
	return step, nil
}

// cross makes a recovery's version from the last one that it kept, and the blocks that it folded in.
func (f *filler) cross(ctx context.Context, r backfill.Recovery) (gained bool, err error) {
	var folded *pb.CertifiedRun
	if r.Folded.Last > 0 {
		if folded = f.fetcher.Fetch(ctx, f.sources(), f.lineage, r.Folded); folded == nil {
			return false, nil
		}
	}
	head, err := f.archive.At(ctx, r.Kept)
	if err != nil {
		return false, fmt.Errorf("version %d: %w", r.Kept, err)
	}
	step := archive.Step{To: head, Lineage: f.lineage}
	if folded != nil {
		if step, err = f.replay(head.Enter(f.lineage.Until(r.Folded.Epoch)), folded); err != nil {
			return false, err
		}
	}
	before := step.To.View
	if step.To.View, err = durable.UnderNewestRoster(step.To.View.At(r.Kept, step.To.View.Time()), f.lineage.Until(r.Anchor.Epoch-1)); err != nil {
		return false, err
	}
	if step.To = step.To.Enter(f.lineage.Until(r.Anchor.Epoch)); step.To.Header != r.Anchor {
		return false, fmt.Errorf("the view that epoch %d was recovered from is not the archive's", r.Anchor.Epoch)
	}
	step.Links = append(step.Links, linksIn(r.Anchor.Height, slices.Collect(lookup.Differences(before, step.To.View, false)))...)
	patch, err := f.archive.Patch(durable.Place{Epoch: r.Anchor.Epoch, Height: r.Anchor.Height - 1})
	if err != nil {
		return false, err
	}
	err = errors.Join(patch.AppendRecovery(step), patch.Close())
	return err == nil, err
}

// keepChanges saves the changes of the plan in a gap, which controllers keep for longer than other blocks.
func (f *filler) keepChanges(ctx context.Context, gap backfill.Span) error {
	changes := f.fetcher.Changes(ctx, f.sources(), f.lineage, gap)
	if len(changes) == 0 {
		return nil
	}
	patch, err := f.archive.Patch(gap.Start())
	if err != nil {
		return err
	}
	return errors.Join(patch.KeepChanges(f.lineage, changes), patch.Close())
}

// mend makes a damaged view again, from an earlier one, the founding plan or another archive.
func (f *filler) mend(ctx context.Context, version uint64) (bool, error) {
	head, err := f.archive.At(ctx, version)
	if version == 0 {
		head, err = f.founding()
	} else if errors.Is(err, archive.ErrMissing) {
		head, err = f.borrow(ctx, version)
	}
	if err == nil {
		err = f.archive.MendView(head, f.lineage)
	}
	if err != nil {
		return false, fmt.Errorf("the damaged view of version %d: %w", version, err)
	}
	return true, nil
}
