package client

import (
	"cmp"
	"context"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// Avoid names up to 256 switches and links that a question treats as down. That gives a backup path,
// or shows what a drain would do. Policies still hold.
type Avoid struct {
	Switches []string
	Links    []Port
}

// Port names a link by either of its ends.
type Port struct{ Switch, Port string }

func (a *Avoid) encode() *pb.Avoid {
	if a == nil || len(a.Switches)+len(a.Links) == 0 {
		return nil
	}
	encoded := &pb.Avoid{Switches: a.Switches}
	for _, l := range a.Links {
		encoded.Links = append(encoded.Links, &pb.PortName{Switch: l.Switch, Port: l.Port})
	}
	return encoded
}

// Packet is a packet on its way from Src to Dst.
type Packet struct {
	Src, Dst string
	// At is the switch that holds it; Src by default.
	At string
	// PastWaypoint says that it has been through every switch that its policy demands.
	PastWaypoint bool
	// Avoid may be nil.
	Avoid *Avoid
	// Segment is that of the Hop that brought it. Under a policy of several roles, it has no route without that.
	Segment int
}

func (p Packet) question() *pb.RouteQuestion {
	return &pb.RouteQuestion{Src: p.Src, Dst: p.Dst, At: cmp.Or(p.At, p.Src), PastWaypoint: p.PastWaypoint, Avoid: p.Avoid.encode(), Segment: uint32(max(p.Segment, 0))}
}

// Hop is where a switch sends a Packet.
type Hop struct {
	AsOf
	// Found is false if there is no route, and then the other fields are empty.
	Found bool
	// Port leads to the switch Next. Both are empty if the packet has arrived.
	Port, Next string
	// Target ends the segment that the packet leaves in: its waypoint or its destination.
	Target string
	// PastWaypoint is what to ask with at Next.
	PastWaypoint bool
	// Unvouched says that the rest of the way crosses a link whose two ends have fallen silent.
	Unvouched bool
	// Segment is also to be asked with. It counts from 1 under a policy of several roles, and is otherwise 0.
	Segment int
}

func newHop(asOf AsOf, hop *pb.HopInfo) Hop {
	return Hop{asOf, hop != nil, hop.GetPort(), hop.GetNext(), hop.GetTarget(), hop.GetPastWaypoint(), hop.GetUnvouched(), int(hop.GetSegment())}
}

// NextHop returns where the switch that holds a packet must send it.
func (c *Client) NextHop(ctx context.Context, p Packet, options ...ReadOption) (Hop, error) {
	answer, asOf, err := c.answer(ctx, p.question(), options)
	return newHop(asOf, answer.GetHop()), err
}

// Step is a port, and the switch that it leads to.
type Step struct{ Port, Next string }

// Hops is a Hop, with all that are as good.
type Hops struct {
	Hop
	// EqualCost has every port that starts a cheapest path to the Target, the Hop's own first.
	// It is empty if the packet has arrived, or has no route.
	EqualCost []Step
}

// NextHops is NextHop for a switch that spreads traffic over equal-cost paths. Whichever of them each
// switch picks, the packet meets the same waypoint and cannot loop.
func (c *Client) NextHops(ctx context.Context, p Packet, options ...ReadOption) (Hops, error) {
	q := p.question()
	q.EqualCost = true
	answer, asOf, err := c.answer(ctx, q, options)
	hops := Hops{Hop: newHop(asOf, answer.GetHop())}
	for _, step := range answer.GetHop().GetEqualCost() {
		hops.EqualCost = append(hops.EqualCost, Step{step.Port, step.Next})
	}
	return hops, err
}

// TableEntry is what a switch does with the packets for one destination.
type TableEntry = pb.TableEntry

// NextHopTable returns a switch's entry for every destination that it can reach, in the order of their
// ids. Avoid may be nil.
func (c *Client) NextHopTable(ctx context.Context, sw string, avoid *Avoid, options ...ReadOption) ([]*TableEntry, AsOf, error) {
	answer, asOf, err := c.answer(ctx, &pb.RouteQuestion{Src: sw, Table: true, Avoid: avoid.encode()}, options)
	return answer.GetTable(), asOf, err
}
