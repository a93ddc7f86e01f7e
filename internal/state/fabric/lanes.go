package fabric

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// Lane is one direction of a link. Lanes number twice the links.
type Lane uint32

// LaneOf returns the one that leaves a switch by a link.
func LaneOf(p *plan.Plan, from ident.Switch, link uint32) Lane {
	return Lane(2*link) + Lane(side(from, p.Across(link, from)))
}

// Lane is LaneOf in the fabric's plan.
func (f *Fabric) Lane(from ident.Switch, link uint32) Lane { return LaneOf(f.plan, from, link) }

// Link returns the lane's.
func (l Lane) Link() uint32 { return uint32(l / 2) }

// Reverse returns the link's other lane.
func (l Lane) Reverse() Lane { return l ^ 1 }

// Start is Lane.Start in the fabric's plan.
func (f *Fabric) Start(l Lane) (ident.Switch, plan.Wire) { return l.Start(f.plan) }

// Start returns the switch that the lane leaves, and its wire there.
func (l Lane) Start(p *plan.Plan) (ident.Switch, plan.Wire) {
	link := p.Link(l.Link())
	from := [...]ident.Switch{link.A, link.B}[l%2]
	return from, link.From(from)
}

// Share says that a lane with a capacity takes one in so many Parts of a crossing's packets.
type Share struct {
	Lane  Lane
	Parts uint16
	// Detour says that the lane is of a backup in use.
	Detour bool
}

// AppendShares appends those of a crossing. A link that is down keeps its share, since the packets come back when it does.
func (f *Fabric) AppendShares(shares []Share, c Crossing, p Passage) []Share {
	shares = f.AppendHopShares(shares, c.Switch, segment.Hops{c.Hop}, false)
	if p.Way == RoundLink || p.Way == RoundSwitch {
		_, backup := f.Backup(c)
		shares = f.AppendHopShares(shares, c.Switch, backup, true)
	}
	return shares
}

// AppendHopShares appends those of some hops from a switch, as far as they lead.
func (f *Fabric) AppendHopShares(shares []Share, from ident.Switch, hops segment.Hops, detour bool) []Share {
	for _, a := range hops {
		links := f.Links(from, a)
		if len(links) == 0 {
			break
		}
		for _, id := range links {
			if f.plan.Capacity(id) != 0 {
				shares = append(shares, Share{f.Lane(from, id), uint16(len(links)), detour})
			}
		}
		from, _, _ = f.Hop(from, a)
	}
	return shares
}

// Reserved returns what a service has of each link of its path, if its ingress rule has a rate. That may be from before a change of its bandwidth.
// A line's way there has it both ways, and its way back has none.
func Reserved(s *plan.Service, rate uint64) int64 {
	if s.Back {
		return 0
	}
	return int64(min(rate, uint64(s.Bandwidth)))
}

// Excess returns what a direction of a service lets in beyond its bandwidth, until its ingress has lowered a policer of some rate. That room is not for sale.
func Excess(s *plan.Service, rate uint64) int64 {
	if s.Bandwidth == 0 || rate <= uint64(s.Bandwidth) {
		return 0
	}
	return int64(min(rate, uint64(netfile.MaxRate)) - uint64(s.Bandwidth))
}

// Lacking returns the lane for want of which a service's ingress says that it was refused its bandwidth, if it names one.
func (f *Fabric) Lacking(s *plan.Service, r segment.Refusal) (_ Lane, ok bool) {
	if r.Rate != uint64(s.Bandwidth) || r.Hop == 0 || int(r.Switch) >= f.plan.NumSwitches() {
		return 0, false
	}
	links := f.Links(r.Switch, r.Hop)
	if len(links) == 0 {
		return 0, false
	}
	return f.Lane(r.Switch, links[0]), true
}
