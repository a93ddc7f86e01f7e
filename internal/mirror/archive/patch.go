package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// At returns the last version with that number that the mirror passed through, or fails with ErrMissing.
func (a *Archive) At(ctx context.Context, number uint64) (durable.Head, error) {
	files, err := a.flushed()
	if err != nil {
		return durable.Head{}, err
	}
	head, err := a.headAt(ctx, files, number)
	if err == nil && head.Header.Version() != number {
		err = ErrMissing
	}
	return head, err
}

// Patch writes in a gap. One may be open at a time.
type Patch struct {
	writer
	// Until is the version at which later files take over. Any more of the gap needs another patch.
	Until     uint64
	sinceView int64
}

// Patch returns a patch for the gap after a place. The caller must close it.
func (a *Archive) Patch(at durable.Place) (*Patch, error) {
	files, err := a.flushed()
	if err != nil || len(files) == 0 {
		return nil, cmp.Or(err, ErrMissing)
	}
	p := &Patch{writer: writer{Archive: a, newest: file{number: files[0].number, epoch: at.Epoch}}}
	// Only a log tells its epoch. Any other file is before the gap if its version is, and the log before it.
	before := true
	for i, f := range files {
		var h extent
		if f.kind == logKind {
			if h, err = a.extent(f); err != nil {
				return nil, err
			}
		}
		if h.epoch != 0 {
			before = durable.Place{Epoch: h.epoch, Height: f.version}.Compare(at) <= 0
		}
		if before = before && (h.epoch != 0 || f.version <= at.Height); before {
			p.newest.number = patchNumber(f, files[i+1:])
		}
		p.newest.part = max(p.newest.part, f.part)
	}
	first := file{number: p.newest.number, epoch: at.Epoch, version: at.Height, part: p.newest.part + 1}
	later, _ := slices.BinarySearchFunc(files, first, file.compare)
	p.Until = max(a.overtaken(first, at.Epoch, files[later:]), at.Height+1)
	return p, nil
}

// Append writes the step that follows the patch's place, or its last step.
func (p *Patch) Append(s Step) error {
	q, size := s.queued()
	if p.sinceView >= max(p.stretch, s.From.View.Tree().Size()) {
		q.view, p.sinceView = snapshotOf(s.From, s.Lineage), 0
	}
	p.sinceView += int64(size)
	return p.explain(p.write(logKind, []queued{q}))
}

// KeepLoose writes a checked run that cannot be replayed, for want of the view before it. A patch takes either these or steps.
func (p *Patch) KeepLoose(run *pb.CertifiedRun) (kept backfill.Span, _ error) {
	first, _ := cert.ParseHeader(run.Blocks[0].Header) // Both have been checked.
	last, _ := cert.ParseHeader(run.Certificate.Header)
	if kept = (backfill.Span{Epoch: last.Epoch, After: first.Height - 1, Last: last.Version()}); kept.After >= kept.Last {
		return kept, ErrMissing // Blocks that only close an epoch make no version.
	}
	return kept, p.explain(p.write(looseKind, []queued{{epoch: kept.Epoch, after: kept.After, last: kept.Last, run: run}}))
}

// AppendRecovery writes the version that a recovery made, s.To. The step's run, if any, has the blocks that were folded into it.
func (p *Patch) AppendRecovery(s Step) error {
	anchor := s.To.Header
	body := &pb.ArchiveFrame{Runs: []*pb.CertifiedRun{runOf(anchor)}, Links: s.Links}
	body.Outcomes = outcomesOf(s.Run, s.To.View)
	if s.Run != nil {
		body.Runs = slices.Insert(body.Runs, 0, s.Run)
	}
	if err := p.writeView(snapshotOf(s.To, s.Lineage)); err != nil {
		return p.explain(err)
	}
	return p.explain(p.writeAlone(recoveryKind, anchor.Version(), body))
}

// KeepChanges saves those of some checked changes of the plan that the archive lacks.
func (p *Patch) KeepChanges(l *cert.Lineage, changes []backfill.Change) error {
	files, err := p.files()
	if err != nil {
		return err
	}
	byVersion := map[uint64][]backfill.Change{} // A recovery may have folded several into one.
	for _, c := range changes {
		_, version, _ := l.VerifyWork(versions.Proofs(c.Run)[0]) // It has been checked.
		byVersion[version] = append(byVersion[version], c)
	}
	for version, changes := range byVersion {
		held, err := p.changesOf(files, version)
		if err != nil {
			return err
		}
		all := slices.Concat(held, changes)
		slices.SortFunc(all, func(a, b backfill.Change) int { return a.Compare(b.Place) })
		if all = slices.CompactFunc(all, func(a, b backfill.Change) bool { return a.Place == b.Place }); len(all) == len(held) {
			continue
		}
		body := new(pb.ArchiveFrame)
		for _, c := range all {
			body.Runs = append(body.Runs, c.Run)
		}
		if version != all[0].Height {
			body.Runs = append(body.Runs, runOf(l.AnchorOf(l.After(all[0].Epoch).Epoch)))
		}
		if err := p.writeAlone(planKind, version, body); err != nil {
			return p.explain(err)
		}
	}
	return nil
}

// changesOf returns those in the last file that has a version's changes alone, unless it is damaged.
func (a *Archive) changesOf(files []file, version uint64) (changes []backfill.Change, err error) {
	for _, f := range slices.Backward(files) {
		if f.kind == planKind && f.version == version-1 {
			err = a.readChanges(f, func(b block) { changes = append(changes, backfill.ChangesIn(b.run)...) })
			break
		}
	}
	return changes, err
}

// readChanges calls visit with each sound block of a file that changes the plan.
func (a *Archive) readChanges(in file, visit func(block)) error {
	return a.readLog(in, func(r logReader) error {
		for _, f := range r.frames {
			c, err := r.planContent(f)
			if err := unlessDamaged(err); err != nil {
				return err
			}
			for _, b := range c.blocks {
				visit(b)
			}
		}
		return nil
	})
}

// runOf returns the run that stands for a recovery's own version.
func runOf(anchor cert.Header) *pb.CertifiedRun {
	return &pb.CertifiedRun{Blocks: []*pb.Block{{Header: anchor.Bytes()}}, Certificate: cert.Ordered(anchor)}
}

// isSound reports whether a file of one frame can be read.
func (a *Archive) isSound(f file) bool {
	h, err := a.extent(f)
	return err == nil && h.epoch != 0 && h.sound > f.version
}

// Close ends the patch.
func (p *Patch) Close() error { return p.explain(p.closeLog()) }

// MendView replaces the damaged views of a head's version.
func (a *Archive) MendView(head durable.Head, l *cert.Lineage) error {
	files, err := a.files()
	for _, f := range files {
		if f.kind == viewKind && f.version == head.Header.Version() && a.survey.isSpoilt(f) {
			if err := a.saveView(snapshotOf(head, l), a.path(f)); err != nil {
				return a.explain(err)
			}
			a.survey.setSpoilt(f, false)
		}
	}
	return err
}
