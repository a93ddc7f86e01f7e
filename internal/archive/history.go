package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/plan"
	"github.com/cairn-sdn/cairn/internal/versions"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	maxEvents = 256
	// fullPage is in bytes. An event's proof has the ids of all its block's entries.
	fullPage = 8 << 20
)

// History returns a page of the changes of the link at a port, newest first. The plan gives the
// switches' names, and the lineage the versions that were given up. When ctx ends it returns what it
// has found, and where to go on from.
func (a *Archive) History(ctx context.Context, p *plan.Plan, l *cert.Lineage, req *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	a.queueing.Lock()
	end := a.tip.version + 1
	a.queueing.Unlock()
	files, err := a.flushed()
	if err != nil {
		return nil, err
	}
	s := search{plan: p, req: req, below: min(cmp.Or(req.Before, end), end), page: new(pb.HistoryResponse)}
	limit := int(min(cmp.Or(req.Limit, maxEvents), maxEvents))
	start := s.below
	for _, f := range slices.Backward(files) {
		if f.kind != logKind || f.version+1 >= s.below {
			continue
		}
		err := readLog(a.disk, a.path(f), func(r logReader) error {
			kept, err := r.lastKept(l)
			if err != nil {
				return err
			}
			for _, f := range slices.Backward(r.frames) {
				f.Last = min(f.Last, kept)
				if s.below < start && ctx.Err() != nil {
					s.page.Next = s.below
				} else if err := unlessDamaged(s.visit(r, f, limit)); err != nil {
					return err
				}
				if s.page.Next != 0 {
					break
				}
			}
			return nil
		})
		if err != nil || s.page.Next != 0 {
			return s.page, err
		}
	}
	s.skipTo(0)
	return s.page, nil
}

// search goes back through the archive. It has dealt with every version from below on.
type search struct {
	plan  *plan.Plan
	req   *pb.HistoryRequest
	below uint64
	page  *pb.HistoryResponse
	size  int
}

// skipTo notes that the versions after last are missing.
func (s *search) skipTo(last uint64) {
	if last+1 < s.below {
		s.page.Missing = append(s.page.Missing, &pb.VersionRange{First: last + 1, Last: s.below - 1})
		s.below = last + 1
	}
}

func (s *search) visit(r logReader, f frame, limit int) error {
	if f.First >= s.below || f.First > f.Last {
		return nil
	}
	var c content
	listed, err := r.mayChange(f, portTag(s.req.Switch, s.req.Port))
	if listed {
		c, err = r.content(f)
	}
	if err != nil {
		return err
	}
	s.skipTo(f.Last)
	for _, change := range slices.Backward(c.links) {
		l := change.Link
		here := l.GetA() == s.req.Switch && l.GetAPort() == s.req.Port || l.GetB() == s.req.Switch && l.GetBPort() == s.req.Port
		if !here || change.Version >= s.below {
			continue
		}
		// A page never ends between two changes of one version.
		if n := len(s.page.Events); n > 0 && s.page.Events[n-1].Version > change.Version && (n >= limit || s.size > fullPage) {
			s.page.Next = change.Version + 1
			return nil
		}
		if b, ok := c.find(change.Version); ok {
			event := s.event(b, l)
			s.page.Events, s.size = append(s.page.Events, event), s.size+event.SizeVT()
		}
	}
	s.below = f.First
	return nil
}

func (s *search) event(b block, l *pb.LinkInfo) *pb.LinkEvent {
	event := &pb.LinkEvent{
		Version: b.header.Version(), Time: timestamppb.New(time.UnixMicro(b.header.Time)), Link: l, Proof: versions.Proofs(b.run)[b.place],
	}
	for _, id := range cert.EntryIDs(b.Entries) {
		event.EntryIds = append(event.EntryIds, id[:])
	}
	for _, raw := range b.Entries {
		if e, err := evidence.Parse(raw); err == nil {
			if what := s.says(e, l); what != "" {
				event.Evidence = append(event.Evidence, &pb.LinkEvidence{Entry: raw, What: what})
			}
		}
	}
	return event
}

// says tells what an entry last says of either end of a link, if anything.
func (s *search) says(e *evidence.Entry, l *pb.LinkInfo) (what string) {
	if e.Kind == evidence.KindChange {
		return "a signed change of the plan"
	}
	r := e.Report
	if r == nil {
		return ""
	}
	name := func(sw uint32) string { return cmp.Or(s.plan.Switch(ident.Switch(sw)), new(plan.Switch)).Name }
	isEnd := func(sw uint32, port string) bool {
		return port == l.APort && name(sw) == l.A || port == l.BPort && name(sw) == l.B
	}
	links := r.Links
	for _, o := range r.Observations() {
		if down := o.GetPortDown(); down != nil && isEnd(uint32(r.Switch), down.Port) {
			what = fmt.Sprintf("port %s is down", down.Port)
		} else if o.GetLinkUp() != nil {
			if up := links[0]; isEnd(up.Own.Switch, up.Own.Port) || isEnd(up.Peer.Switch, up.Peer.Port) {
				what = fmt.Sprintf("port %s is up to %s port %s at %s, countersigned", up.Own.Port, name(up.Peer.Switch), up.Peer.Port, up.CostText())
			}
			links = links[1:]
		}
	}
	if what == "" {
		return ""
	}
	return fmt.Sprintf("%s signed, in boot %d, report %d: %s", name(uint32(r.Switch)), r.Boot, r.Seq, what)
}
