package archive

import (
	"errors"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// wiring says what the searched port was wired to, from one stored view to the next.
type wiring struct {
	after, last uint64
	// links is in order. It is empty if a change of the plan between the two is lost.
	links []*pb.ArchivedLink
}

// linkAt returns the searched port's link in a version that has no view. That has a far end only if the plan of the time is known.
func (s *search) linkAt(version uint64) (_ *pb.LinkInfo, err error) {
	if version <= s.wiring.after || version > s.wiring.last {
		if s.wiring, err = s.wiringAround(version); err != nil {
			return nil, err
		}
	}
	for _, l := range slices.Backward(s.wiring.links) {
		if l.Version <= version {
			return l.Link, nil
		}
	}
	return s.portAlone(), nil
}

func (s *search) portAlone() *pb.LinkInfo {
	return &pb.LinkInfo{A: s.req.Switch, APort: s.req.Port, Why: "state unknown"}
}

func (s *search) linkIn(p *plan.Plan, version uint64) *pb.ArchivedLink {
	link := s.portAlone()
	if sw, named := p.Named(s.req.Switch); named {
		if id, wired := p.LinkAt(sw, s.req.Port); wired {
			row := p.LinkRow(p.Link(id))
			link.A, link.APort, link.B, link.BPort = row.A, row.APort, row.B, row.BPort
			lookup.Planned(link, p, id)
		}
	}
	return &pb.ArchivedLink{Version: version, Link: link}
}

// wiringAround applies the operators' changes to the plan of the view before a version. None is missing if that gives the next view's plan.
func (s *search) wiringAround(version uint64) (wiring, error) {
	w := wiring{last: newest}
	var before, after file
	for _, f := range s.files {
		if f.kind == viewKind && w.after <= f.version && f.version < version {
			before, w.after = f, f.version
		} else if f.kind == viewKind && version <= f.version && f.version <= w.last {
			after, w.last = f, f.version
		}
	}
	p, err := s.planOf(before)
	if p == nil {
		return w, err
	}
	changes, err := s.operatorsChanges(w.after, w.last)
	if err != nil {
		return w, err
	}
	links := []*pb.ArchivedLink{s.linkIn(p, w.after)}
	for _, at := range slices.Sorted(maps.Keys(changes)) {
		if next, err := p.After(changes[at]); err == nil { // Otherwise the plans will differ.
			p, links = next, append(links, s.linkIn(next, at))
		}
	}
	end, err := s.planOf(after)
	if end != nil && end.Head().Base == p.Head().Base {
		w.links = links
	}
	return w, err
}

// planOf returns nil if there is no such view, or it is damaged.
func (s *search) planOf(view file) (p *plan.Plan, _ error) {
	if view.kind == viewKind {
		stored, err := s.archive.loadView(view)
		if err == nil {
			p = stored.Head.View.Plan()
		} else if !errors.Is(err, snapshot.ErrDamaged) {
			return nil, err
		}
	}
	return p, nil
}

// operatorsChanges returns those that the archive has after one version and up to another, by version. No on-call change wires a port.
func (s *search) operatorsChanges(after, last uint64) (map[uint64]*plan.Change, error) {
	changes := map[uint64]*plan.Change{}
	note := func(b block) {
		for _, raw := range b.Entries {
			if e, err := evidence.Parse(raw); err == nil && e.Kind == evidence.KindChange && after < b.made && b.made <= last {
				if c, err := plan.ParseChange(e.Body); err == nil && !c.OnCall {
					changes[b.made] = c
				}
			}
		}
	}
	for _, f := range s.files {
		if f.kind == viewKind || f.version >= last {
			continue
		}
		h, err := s.archive.extent(f)
		if err == nil && h.end > after {
			err = s.archive.readChanges(f, note)
		}
		if err != nil {
			return nil, err
		}
	}
	return changes, nil
}
