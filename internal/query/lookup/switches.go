package lookup

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// about returns a lookup of something about the switch with that name.
func about[T any](name string, read func(r *fact.Reader, sw ident.Switch, now int64) Result[T]) Lookup[Result[T]] {
	return func(now int64) fact.Query[Result[T]] {
		return func(r *fact.Reader) Result[T] {
			if netfile.CheckName(name) == nil {
				if sw, ok := r.Named(name); ok {
					return read(r, sw, now)
				}
			}
			return Result[T]{Err: UnknownSwitch(name)}
		}
	}
}

// Named looks up a switch's number.
func Named(name string) Lookup[Result[ident.Switch]] {
	return about(name, func(_ *fact.Reader, sw ident.Switch, _ int64) Result[ident.Switch] {
		return Result[ident.Switch]{Value: sw}
	})
}

// Switch looks up a switch with its planned links, and then those that are up against the plan. [Detailed] completes it.
func Switch(name string) Lookup[Result[*pb.SwitchInfo]] {
	return about(name, func(r *fact.Reader, sw ident.Switch, now int64) Result[*pb.SwitchInfo] {
		s := readerSource(r, now)
		info := s.describeSwitch(sw, r.Stream(sw))
		planned, links := map[string]plan.Wire{}, []plannedLink(nil)
		for _, w := range r.Wiring(sw) {
			planned[w.Port] = w
			link := s.wire(r.Port(sw, w.Port), w)
			info.Links, links = append(info.Links, link), append(links, plannedLink{w.Link(sw), link})
		}
		for _, p := range fact.PortsOf(sw, nil, fact.MaxPage)(r).Items {
			if link := s.unplanned(p.Port, planned[p.Name]); link != nil {
				info.Links = append(info.Links, link)
			}
		}
		info.Absent = r.Absent(sw)
		for _, l := range info.Links {
			l.Unvouched = info.Absent && l.Usable && absent(r, l.B)
		}
		return Result[*pb.SwitchInfo]{Value: info, planned: links, rules: s.rules}
	})
}

func absent(r *fact.Reader, name string) bool {
	sw, ok := r.Named(name)
	return ok && r.Absent(sw)
}

func silent(stream fact.Stream, now int64) bool {
	return stream.Generation == 0 || fact.Silent(stream.Time, now)
}

func (s source) describeSwitch(id ident.Switch, stream fact.Stream) *pb.SwitchInfo {
	sw, is := s.enrolment(id), conditionOf(stream, s.now)
	info := &pb.SwitchInfo{
		Name: sw.Name, Id: uint32(id), Region: sw.Region, Role: string(sw.Role),
		KeyGeneration: sw.Generation, Revoked: sw.Revoked, Drained: s.drained(id),
		Boot: stream.Boot, Seq: stream.Seq, FlowCount: uint32(stream.Flows), FlowsFull: is.flowsFull,
		Silent: !sw.Revoked && is.silent, Contested: !sw.Revoked && is.contested, Restored: !sw.Revoked && is.restored,
	}
	if stream.Generation != 0 {
		info.LastReport = timestamppb.New(time.UnixMicro(stream.Time))
	}
	if p := sw.Position; p != nil {
		info.Lat, info.Lon = new(p.Lat), new(p.Lon)
	}
	return info
}
