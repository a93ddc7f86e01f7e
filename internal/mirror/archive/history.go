package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	maxEvents = 256
	// fullPage is in bytes. An event's proof has the ids of all its block's entries, and gRPC's clients take 4 MiB.
	fullPage = 1 << 20
)

// History returns a page of the changes of the link at a port, or of the plan, newest first. The plan gives the
// switches' names, and the lineage the versions that were given up. The mirror has reached a version, which the
// archive lacks if it was leapt to. When ctx ends it returns what it has found, and where to go on from.
func (a *Archive) History(ctx context.Context, p *plan.Plan, l *cert.Lineage, reached uint64, req *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	a.queueing.Lock()
	end := max(a.tip.version, reached) + 1
	a.queueing.Unlock()
	files, err := a.flushed()
	if err != nil {
		return nil, err
	}
	s := search{archive: a, plan: p, lineage: l, recoveries: backfill.Recoveries(l), req: req, below: min(cmp.Or(req.Before, end), end), page: new(pb.HistoryResponse)}
	s.files, s.start, s.limit = files, s.below, int(min(cmp.Or(req.Limit, maxEvents), maxEvents))
	for _, f := range files {
		if f.kind == planKind && req.Plan {
			s.changes = append(s.changes, f)
		} else if f.kind == looseKind {
			s.loose = append(s.loose, f)
		}
	}
	for _, list := range [][]file{s.changes, s.loose} {
		slices.SortStableFunc(list, func(a, b file) int { return cmp.Compare(a.version, b.version) })
	}
	for _, f := range slices.Backward(files) {
		if f.kind == logKind || f.kind == recoveryKind {
			if err := s.search(ctx, f, 0); err != nil || s.page.Next != 0 {
				return s.page, err
			}
		}
	}
	return s.page, s.skipTo(ctx, 0)
}

// search goes back through the archive. It has dealt with every version from below on.
type search struct {
	archive    *Archive
	plan       *plan.Plan
	lineage    *cert.Lineage
	recoveries []backfill.Recovery
	req        *pb.HistoryRequest
	limit      int
	// changes are the files that hold single changes of the plan, and loose those of blocks with no view, by version. They count only in a gap.
	changes, loose []file
	// files is all of them, and wiring is that of the gap in which loose blocks were last searched.
	files  []file
	wiring wiring

	start, below uint64
	page         *pb.HistoryResponse
	size         int
}

// search searches a file's versions after one, until the page is full.
func (s *search) search(ctx context.Context, in file, after uint64) error {
	if in.version+1 >= s.below {
		return nil
	}
	return s.archive.readLog(in, func(r logReader) error {
		h, _ := s.archive.survey.of(in)
		for _, f := range slices.Backward(r.frames) {
			if s.below < s.start && ctx.Err() != nil {
				s.page.Next = s.below
			} else if err := unlessDamaged(s.visit(ctx, r, f, in.kind == looseKind, max(f.First, after+1), min(f.Last, s.lineage.LastKept(h.epoch)))); err != nil {
				return err
			}
			if s.page.Next != 0 {
				break
			}
		}
		return nil
	})
}

// skipTo deals with the versions after last, which no log has.
func (s *search) skipTo(ctx context.Context, last uint64) error {
	for i := len(s.loose) - 1; i >= 0 && last+1 < s.below; i-- {
		h, err := s.archive.extent(s.loose[i])
		if err == nil && h.end > last {
			err = s.search(ctx, s.loose[i], last)
		}
		if err != nil || s.page.Next != 0 {
			return err
		}
	}
	for n := len(s.changes); n > 0 && s.changes[n-1].version >= last; n = len(s.changes) {
		change := s.changes[n-1]
		s.changes = s.changes[:n-1]
		below := s.below
		if err := s.search(ctx, change, 0); err != nil || s.page.Next != 0 {
			return err
		}
		// A recovery may have folded in more changes than were found.
		if s.below < below && slices.ContainsFunc(s.recoveries, func(r backfill.Recovery) bool { return r.Anchor.Height == s.below }) {
			s.page.Missing = append(s.page.Missing, &pb.VersionRange{First: s.below, Last: s.below})
		}
	}
	if last+1 >= s.below {
		return nil
	}
	var givenUp []backfill.Span
	for _, r := range s.recoveries {
		// An order that the mirror crossed to may keep more of its own history, which the mirror never saw.
		givenUp = append(givenUp, backfill.Span{After: max(r.Kept, s.lineage.At(r.Anchor.Epoch).Kept()), Last: r.Anchor.Height - 1})
	}
	for _, gap := range slices.Backward(backfill.Spans{{After: last, Last: s.below - 1}}.Minus(backfill.Union(givenUp...))) {
		s.page.Missing = append(s.page.Missing, &pb.VersionRange{First: gap.After + 1, Last: gap.Last})
	}
	s.below = last + 1
	return nil
}

// visit searches some of a frame's versions.
func (s *search) visit(ctx context.Context, r logReader, f frame, loose bool, first, last uint64) error {
	if first >= s.below || first > last {
		return nil
	}
	find, viewless := s.changesIn, loose && !s.req.Plan && s.req.Application == ""
	if viewless {
		find = s.reportsIn
	} else if s.req.Application != "" {
		find = s.writtenIn
	}
	changes, c, err := find(r, f)
	if err != nil {
		return err
	}
	if err := s.skipTo(ctx, last); err != nil || s.page.Next != 0 {
		return err
	}
	if viewless {
		defer func(below uint64) { s.searchedInPart(max(first, s.page.Next), below-1) }(s.below)
	}
	for _, change := range slices.Backward(changes) {
		b, found := c.find(change.Version)
		if !found || b.made >= s.below || b.made < first || !s.req.Recoveries && s.lineage.IsOrdered(b.header) {
			continue
		}
		// A page never ends between two changes of one version.
		if n := len(s.page.Events); n > 0 && s.page.Events[n-1].Version > b.made && (n >= s.limit || s.size > fullPage) {
			s.page.Next = b.made + 1
			return nil
		}
		event := b.event(change.Link, s.plan)
		if s.req.Application != "" {
			event.Evidence = s.sought(b, c)
		}
		if event.StateUnknown = viewless; !s.req.Plan || !s.req.AllEdits {
			event = lookup.Shorten(event)
		}
		s.page.Events, s.size = append(s.page.Events, event), s.size+event.SizeVT()
	}
	s.below = first
	return nil
}

// changesIn returns the changes in a frame that are searched for. Those of the plan have no link.
func (s *search) changesIn(r logReader, f frame) (changes []*pb.ArchivedLink, c content, _ error) {
	if s.req.Plan {
		c, err := r.planContent(f)
		for _, b := range c.blocks {
			changes = append(changes, &pb.ArchivedLink{Version: b.header.Version()})
		}
		return changes, c, err
	}
	tags, err := r.index(f)
	if err != nil || !slices.Contains(tags, portTag(s.req.Switch, s.req.Port)) {
		return nil, c, err
	}
	c, err = r.content(f)
	return slices.DeleteFunc(c.links, func(change *pb.ArchivedLink) bool {
		l := change.Link
		return (l.GetA() != s.req.Switch || l.GetAPort() != s.req.Port) && (l.GetB() != s.req.Switch || l.GetBPort() != s.req.Port)
	}), c, err
}
