package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// At returns the last version with that number that the mirror passed through. Its View is nil if the archive does not lead to one.
func (a *Archive) At(number uint64) (durable.Head, error) {
	files, err := a.flushed()
	if err != nil {
		return durable.Head{}, err
	}
	head, err := a.headAt(context.Background(), files, number)
	if errors.Is(err, ErrMissing) || err == nil && head.Header.Version() != number {
		return durable.Head{}, nil
	}
	return head, err
}

// AppendRecovery saves the version that a recovery made. If the archive lacks a block that was folded into it,
// the version can be read, but counts as missing in a search.
func (a *Archive) AppendRecovery(anchor durable.Head, l *cert.Lineage) error {
	files, err := a.flushed()
	if err != nil {
		return err
	}
	body, err := a.recoveryFrame(files, anchor.Header, l)
	if err != nil && !errors.Is(err, ErrMissing) {
		return err
	}
	a.queueing.Lock()
	a.tip, a.sinceView = markOf(anchor), 0
	a.queueing.Unlock()
	a.writing.Lock()
	defer a.writing.Unlock()
	if body != nil {
		if err := a.writeAlone(recoveryKind, anchor.Header.Version(), body); err != nil {
			return a.explain(err)
		}
	}
	return a.explain(a.writeView(snapshotOf(anchor, l)))
}

// recoveryFrame gathers the blocks that a recovery folded into its version: the one that the order names, and its
// ancestors, as far as their numbers are used again.
func (a *Archive) recoveryFrame(files []file, anchor cert.Header, l *cert.Lineage) (*pb.ArchiveFrame, error) {
	body := &pb.ArchiveFrame{Runs: []*pb.CertifiedRun{{Blocks: []*pb.Block{{Header: anchor.Bytes()}}, Certificate: cert.Ordered(anchor)}}}
	last, named := l.RecoveredFrom(anchor.Epoch - 1)
	if !named || last.Version() < anchor.Height {
		return body, nil
	}
	folded := &pb.CertifiedRun{Certificate: cert.Ordered(last)}
	for number, hash := last.Version(), last.Hash(); number >= anchor.Height; number-- {
		c, _, err := a.findFrame(files, number)
		if err != nil {
			return nil, err
		}
		b, _ := c.find(number)
		if b.header.Hash() != hash || len(folded.Blocks) > cert.MaxAncestors {
			return nil, ErrMissing
		}
		links := slices.DeleteFunc(c.links, func(l *pb.ArchivedLink) bool { return l.Version != number })
		folded.Blocks, body.Links, hash = slices.Insert(folded.Blocks, 0, b.Block), append(links, body.Links...), b.header.Parent
	}
	body.Runs = slices.Insert(body.Runs, 0, folded)
	return body, nil
}

// lastKept returns the highest version in the log that still counts. No log spans a recovery, and a recovery's own
// ends in its header, so the last block of any frame will tell.
func (r logReader) lastKept(l *cert.Lineage) (uint64, error) {
	if l.LastKept(0) == newest {
		return newest, nil
	}
	for _, f := range r.frames {
		if c, err := r.content(f); len(c.blocks) > 0 {
			return l.LastKept(c.blocks[len(c.blocks)-1].header.Epoch), nil
		} else if err := unlessDamaged(err); err != nil {
			return 0, err
		}
	}
	return 0, nil
}
