package lookup

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// source is where links are described from: a fact.Reader, or a whole network already read.
type source struct {
	// enrolment never gives nil. After a failed proof it may give an empty one.
	enrolment func(ident.Switch) *plan.Switch
	port      func(ident.Switch, string) fact.Port
	contested func(ident.Switch) bool
	drains    []plan.Drain
	now       int64
	// rules is set only by readerSource.
	rules evidence.Rules
}

func readerSource(r *fact.Reader, now int64) source {
	enrolments := map[ident.Switch]*plan.Switch{}
	s := source{port: r.Port, now: now, enrolment: func(id ident.Switch) *plan.Switch {
		if enrolments[id] == nil {
			enrolments[id] = cmp.Or(r.Enrolment(id), new(plan.Switch))
		}
		return enrolments[id]
	}}
	contested := map[ident.Switch]bool{}
	s.contested = func(id ident.Switch) bool {
		if _, read := contested[id]; !read {
			contested[id] = r.Stream(id).Contested
		}
		return contested[id]
	}
	if head := r.Head(); head != nil {
		s.drains, s.rules = head.Drains, head.Rules()
	}
	return s
}

// Link looks up the link at a port: the one that is up there, or else the planned one. [Detailed] completes it.
func Link(name, port string) Lookup[Result[*pb.LinkInfo]] {
	return about(name, func(r *fact.Reader, sw ident.Switch, now int64) (found Result[*pb.LinkInfo]) {
		l := fact.LinkAt(sw, port, now)(r)
		if l == nil {
			return Result[*pb.LinkInfo]{Err: fmt.Errorf("%w: port %.80q of %s has no link, planned or up", ErrNotFound, port, name)}
		}
		s := readerSource(r, now)
		info := s.describe(l)
		info.Unvouched = info.Usable && r.Absent(l.A.Switch) && r.Absent(l.B.Switch)
		if found.Value, found.rules = info, s.rules; l.Floor != 0 {
			found.planned = []plannedLink{{plan.Wire{Port: port, Peer: l.B.Switch, PeerPort: l.B.Name}.Link(sw), info}}
		}
		return found
	})
}

// wire describes the link between a port and the far end of w, whose floor is 0 if it is not planned.
func (s source) wire(a fact.Port, w plan.Wire) *pb.LinkInfo {
	terms := fact.TermsOf(w.Link(a.Switch), s.enrolment(a.Switch), s.enrolment(w.Peer), s.drains, s.now)
	return s.describe(&fact.Link{A: a, B: s.port(w.Peer, w.PeerPort), Terms: terms, Contested: s.contested(a.Switch) || s.contested(w.Peer)})
}

// unplanned describes the link that is up at a port, unless it is the planned one. Otherwise it gives nil.
func (s source) unplanned(p fact.Port, planned plan.Wire) *pb.LinkInfo {
	if !p.SaysUp() || planned.Peer == p.Peer.Switch && planned.PeerPort == p.Peer.Name {
		return nil
	}
	if info := s.wire(p, plan.Wire{Port: p.Name, Peer: p.Peer.Switch, PeerPort: p.Peer.Name}); info.Up {
		return info
	}
	return nil
}

func (s source) describe(l *fact.Link) *pb.LinkInfo {
	status := l.Status()
	info := &pb.LinkInfo{
		A: s.enrolment(l.A.Switch).Name, APort: l.A.Name, B: s.enrolment(l.B.Switch).Name, BPort: l.B.Name,
		Cost: l.Cost(), PlanCost: status != fact.Down && l.A.PlanCost, Floor: l.Floor, Why: s.why(l),
		Up: status != fact.Down, Usable: status == fact.Usable, Quarantined: status.Quarantined(),
	}
	if l.Drained && status != fact.Drained { // The work that it was drained for may well take it down.
		info.Why += "; " + s.drainOf(l)
	}
	if until := l.UnsteadyUntil(); info.Up && until > s.now {
		info.UnsteadyUntil = timestamppb.New(time.UnixMicro(until))
	}
	for _, ends := range [...][2]*fact.Port{{&l.A, &l.B}, {&l.B, &l.A}} {
		if up, down := ends[0], ends[1]; up.SaysUp() && !down.SaysUp() && up.Peer.Switch == down.Switch && up.Peer.Name == down.Name {
			info.StillUpAt, info.DownSince = s.enrolment(up.Switch).Name, timestamppb.New(time.UnixMicro(down.Time))
		}
	}
	return info
}

// why adds the particulars to a link's status.
func (s source) why(l *fact.Link) string {
	status := l.Status()
	switch status {
	case fact.Usable:
		return ""
	case fact.Down:
		return fmt.Sprintf("%v: %s; %s", status, s.saying(&l.A, &l.B), s.saying(&l.B, &l.A))
	case fact.BelowFloor:
		return fmt.Sprintf("%v: it costs %d, and the floor is %d", status, l.Cost(), l.Floor)
	case fact.Revoked:
		revoked := s.enrolment(l.A.Switch)
		if !revoked.Revoked {
			revoked = s.enrolment(l.B.Switch)
		}
		return fmt.Sprintf("%v: %s", status, revoked.Name)
	case fact.Contested:
		end := l.A.Switch
		if !s.contested(end) {
			end = l.B.Switch
		}
		return fmt.Sprintf("%v: %s", status, s.enrolment(end).Name)
	case fact.Drained:
		return s.drainOf(l)
	}
	return status.String()
}

// drainOf describes the last to end of a drained link's drains.
func (s source) drainOf(l *fact.Link) string {
	link := plan.Wire{Port: l.A.Name, Peer: l.B.Switch, PeerPort: l.B.Name}.Link(l.A.Switch)
	var last plan.Drain
	for _, d := range s.drains {
		if d.Covers(link) && d.Until > last.Until {
			last = d
		}
	}
	return fmt.Sprintf("%v until %s: %s", fact.Drained, timeText(last.Until), cmp.Or(last.Reason, "no reason given"))
}

// saying tells what one end of a link that is down last said.
func (s source) saying(p, other *fact.Port) string {
	name := s.enrolment(p.Switch).Name
	switch {
	case p.Counter == fact.Counter{}:
		return name + " has never reported the port"
	case !p.SaysUp():
		return fmt.Sprintf("%s reported it down at %s", name, timeText(p.Time))
	case p.Peer.Switch != other.Switch || p.Peer.Name != other.Name:
		return fmt.Sprintf("%s reported it cabled to %s port %s at %s", name, s.enrolment(p.Peer.Switch).Name, p.Peer.Name, timeText(p.Time))
	}
	return fmt.Sprintf("%s last reported it up at %s", name, timeText(p.Time))
}

func timeText(micros int64) string { return time.UnixMicro(micros).UTC().Format(time.RFC3339) }

// drained reports whether a drain of the whole switch holds.
func (s source) drained(sw ident.Switch) bool {
	return slices.ContainsFunc(s.drains, func(d plan.Drain) bool { return d.Switch == sw && d.Port == "" && d.Holds(s.now) })
}
