package census

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// load is the bandwidth of some services, and of those among them that deliver.
type load struct{ reserved, used int64 }

func (l *load) add(other load, parts uint16) {
	l.reserved, l.used = l.reserved+other.reserved/int64(parts), l.used+other.used/int64(parts)
}

// loads returns each lane's, or nil if no link has a capacity. It takes a pass over all paths.
func (x *index) loads() []load {
	p := x.View().Plan()
	if !p.HasCapacities() {
		return nil
	}
	turns := make([]struct{ along, against load }, len(x.all))
	for _, s := range x.services {
		if s.course.Breach != lawful.None && !s.delivered { // The controllers keep no room for a path that they are to remove.
			continue
		}
		own, excess := load{reserved: fabric.Reserved(&s.Service, s.course.Rate)}, load{reserved: fabric.Excess(&s.Service, s.course.Rate)}
		if s.delivered {
			own.used, excess.used = own.reserved, excess.reserved
		}
		for _, id := range s.turns {
			turns[id].along.add(excess, 1)
			if turns[id].along.add(own, 1); s.Line {
				turns[id].against.add(own, 1)
			}
		}
	}
	loads, shares := make([]load, 2*p.NumLinks()), []fabric.Share(nil)
	for id, t := range turns {
		if t.along.reserved == 0 {
			continue
		}
		shares = x.AppendShares(shares[:0], x.all[id].Crossing, x.all[id].Passage)
		for _, share := range shares {
			if !x.LinkState(share.Lane.Link()).Carries() {
				loads[share.Lane].add(load{reserved: t.along.reserved}, share.Parts)
				loads[share.Lane.Reverse()].add(load{reserved: t.against.reserved}, share.Parts)
				continue
			}
			loads[share.Lane].add(t.along, share.Parts)
			loads[share.Lane.Reverse()].add(t.against, share.Parts)
		}
	}
	return loads
}

func (x *index) overbooked(lane fabric.Lane, l load) bool {
	return l.used > 0 && l.used > int64(x.View().Plan().Capacity(lane.Link()))
}

// countOverbooked counts the links that are, either way.
func (x *index) countOverbooked() (links int) {
	loads := x.loads()
	for lane := fabric.Lane(0); int(lane) < len(loads); lane += 2 {
		if x.overbooked(lane, loads[lane]) || x.overbooked(lane.Reverse(), loads[lane.Reverse()]) {
			links++
		}
	}
	return links
}

// fullest lists up to so many lanes that have a load.
func (x *index) fullest(limit int) (list []*pb.LinkLoad) {
	if limit == 0 {
		return nil
	}
	p, loads := x.View().Plan(), x.loads()
	var lanes []fabric.Lane
	for lane, l := range loads {
		if l.reserved > 0 {
			lanes = append(lanes, fabric.Lane(lane))
		}
	}
	slices.SortFunc(lanes, func(a, b fabric.Lane) int {
		aHigh, aLow := bits.Mul64(uint64(loads[a].reserved), uint64(p.Capacity(b.Link())))
		bHigh, bLow := bits.Mul64(uint64(loads[b].reserved), uint64(p.Capacity(a.Link())))
		return cmp.Or(cmp.Compare(bHigh, aHigh), cmp.Compare(bLow, aLow), cmp.Compare(a, b))
	})
	for _, lane := range lanes[:min(len(lanes), limit)] {
		from, wire := x.Start(lane)
		list = append(list, &pb.LinkLoad{
			From: p.Switch(from).Name, FromPort: wire.Port, To: p.Switch(wire.Peer).Name, ToPort: wire.PeerPort,
			Capacity: uint64(p.Capacity(lane.Link())), Reserved: uint64(loads[lane].reserved), Overbooked: x.overbooked(lane, loads[lane]),
		})
	}
	return list
}
