package archive

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Gaps is what an archive lacks between its oldest view and its newest version, and of a backlog that it has inherited.
// The files are its only record.
type Gaps struct {
	// Newest is the last block on the disk, or zero.
	Newest durable.Place
	// Unwritten counts the blocks after that which the archive has been given, and could not write.
	Unwritten uint64
	// Blocks are those that no replay reaches, and Loose those that are kept without a view.
	Blocks, Loose backfill.Spans
	// Recoveries are those whose own version is missing, oldest first.
	Recoveries []backfill.Recovery
	// Views are the versions whose stored views are damaged.
	Views []uint64
}

// Gaps returns what the archive lacks, as far as damage has been met. Newest and Unwritten are set even if it fails.
func (a *Archive) Gaps(l *cert.Lineage) (Gaps, error) {
	a.queueing.Lock()
	given := a.given
	a.queueing.Unlock()
	a.tryFlush()
	g := Gaps{Newest: a.written()}
	g.Unwritten = backfill.Extents(l).Between(g.Newest, given).Blocks()
	files, err := a.files()
	if err != nil {
		return g, err
	}
	a.forgetChanged(files)
	held, err := a.held(files, l, logKind)
	if err != nil {
		return g, err
	}
	if g.Loose, err = a.held(files, l, looseKind); err != nil {
		return g, err
	}
	oldest, views, crossed := uint64(newest), map[uint64]bool{}, map[uint64]bool{}
	for _, f := range files {
		switch h, _ := a.survey.of(f); f.kind {
		case viewKind:
			oldest, views[f.version] = min(oldest, f.version), views[f.version] || !a.survey.isSpoilt(f)
		case recoveryKind:
			crossed[h.epoch] = crossed[h.epoch] || a.isSound(f)
		}
	}
	for version, sound := range views {
		if !sound {
			g.Views = append(g.Views, version)
		}
	}
	wanted := backfill.Extents(l).Between(durable.Place{}, g.Newest)
	for i := range wanted {
		wanted[i].After = max(wanted[i].After, oldest)
	}
	// Two gaps that meet at the oldest view stay apart, since the later can be replayed.
	g.Blocks = slices.Concat(inherited(files, l, oldest).Minus(g.Loose), backfill.Union(wanted...).Minus(held))
	g.Recoveries = slices.DeleteFunc(backfill.Recoveries(l), func(r backfill.Recovery) bool {
		return r.Kept < oldest || r.Anchor.Epoch > g.Newest.Epoch || crossed[r.Anchor.Epoch] && views[r.Anchor.Height]
	})
	return g, nil
}

// written returns the place up to which flushes have succeeded, or zero.
func (a *Archive) written() durable.Place {
	if base := a.base.Load(); base != nil {
		return base.Head.Place()
	}
	return durable.Place{}
}

// Wanted returns all the blocks that others must give to fill the gaps.
func (g Gaps) Wanted() backfill.Spans {
	spans := g.Blocks.Minus(g.Loose)
	for _, r := range g.Recoveries {
		spans = append(spans, r.Folded)
	}
	return backfill.Union(spans...)
}

// held returns the blocks of the cluster's history that some kinds of file have before any damage.
func (a *Archive) held(files []file, l *cert.Lineage, in ...string) (backfill.Spans, error) {
	var spans []backfill.Span
	// Searches and replays go by the order of the files, so they find none of a log's blocks past a later log or view.
	extents, taken := backfill.Extents(l), uint64(newest)
	for i, f := range slices.Backward(files) {
		if f.kind == viewKind {
			taken = min(taken, f.version)
		}
		if !slices.Contains(in, f.kind) && f.kind != recoveryKind {
			continue
		}
		h, err := a.extent(f)
		if err != nil {
			return nil, err
		}
		if f.kind == logKind {
			until := taken
			if f.part != 0 {
				until = a.overtaken(f, h.epoch, files[i+1:])
			}
			if h.sound = min(h.sound, until); h.epoch != 0 {
				taken = min(taken, f.version)
			}
		}
		for _, e := range extents {
			if f.kind != recoveryKind && h.epoch != 0 {
				spans = append(spans, backfill.Span{Epoch: e.Epoch, After: max(e.After, f.version), Last: min(e.Last, h.sound, l.LastKept(h.epoch))})
			}
		}
	}
	return backfill.Union(spans...), nil
}

// overtaken returns the version at which some later files take over from a patch. Its last run may have gone on
// past its gap, but searches go by the order of the files, and would not find those blocks.
func (a *Archive) overtaken(patch file, epoch uint64, later []file) uint64 {
	until := uint64(newest)
	for _, f := range later {
		takesOver := (f.kind == logKind || f.kind == viewKind) && f.version > patch.version
		if !takesOver && f.kind == logKind {
			h, _ := a.extent(f) // What cannot be read takes over nothing.
			takesOver = h.epoch != 0 && h.epoch <= epoch
		}
		if takesOver {
			until = min(until, f.version)
		}
	}
	return until
}

// Answer returns the reply to a request for a run of blocks. It may hold blocks that lie beyond damage.
func (a *Archive) Answer(l *cert.Lineage, request *pb.CatchupRequest) (*pb.CatchupReply, error) {
	lack := &pb.CatchupReply{Id: request.Id, Kind: &pb.CatchupReply_Lack{Lack: pb.CatchupLack_CATCHUP_LACK_GONE}}
	if request.GetRun() == nil {
		return lack, nil
	}
	files, err := a.flushed()
	if err != nil {
		return nil, err
	}
	held, err := a.held(files, l, logKind, looseKind)
	if err != nil {
		return nil, err
	}
	at := durable.Place{Epoch: request.Epoch, Height: request.Height}
	if later := held.From(at); request.GetRun().Skip && len(later) > 0 && later[0].Epoch == at.Epoch {
		at.Height = max(at.Height, later[0].After)
	}
	for _, f := range slices.Backward(files) {
		if h, _ := a.survey.of(f); f.kind != logKind && f.kind != looseKind || at.Height < f.version || at.Height >= h.end {
			continue
		}
		var run catchup.Run
		err := a.readLog(f, func(r logReader) (err error) {
			run = catchup.RunAfter(at, func(yield func(catchup.Kept) bool) { err = r.keptAfter(at, yield) })
			return unlessDamaged(err)
		})
		if err != nil {
			return nil, err
		} else if run != nil {
			return run.Reply(request.Id), nil
		}
	}
	return lack, nil
}

// keptAfter yields the log's blocks after a place.
func (r logReader) keptAfter(at durable.Place, yield func(catchup.Kept) bool) error {
	for _, f := range r.frames {
		if f.Last <= at.Height {
			continue
		}
		c, err := r.content(f)
		if err != nil {
			return err
		}
		for _, b := range c.blocks {
			final := durable.Final{Place: durable.Head{Header: b.header}.Place(), Block: b.Block, Certificate: b.certificate()}
			if final.Compare(at) > 0 && !yield(catchup.Keep([]durable.Final{final})[0]) {
				return nil
			}
		}
	}
	return nil
}
