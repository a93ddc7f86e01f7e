package pipeline

import (
	"fmt"
	"math/rand/v2"
	"net/netip"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// dice draws states from few values, so that their parts often collide.
type dice struct {
	*rand.Rand
	lastPort openflow.PortNumber
}

func newDice(seed uint64) *dice { return &dice{rand.New(rand.NewPCG(seed, 0)), FirstPort - 1} }

func oneOf[T any](d *dice, values ...T) T { return values[d.IntN(len(values))] }

func some[T any](d *dice, most int, draw func() T) (all []T) {
	for range d.IntN(most + 1) {
		all = append(all, draw())
	}
	return all
}

func (d *dice) port() openflow.PortNumber {
	d.lastPort++
	return d.lastPort
}

func (d *dice) portOrNone() openflow.PortNumber { return oneOf(d, d.port(), d.port(), 0) }

func (d *dice) token() Token { return Token{2, byte(d.IntN(3))} }

func (d *dice) vlan() segment.VLAN {
	return oneOf(d, segment.Untagged, segment.Untagged, 1, 100, 100, 101, 4094, segment.WholePort)
}

func (d *dice) adjacency() segment.Adjacency {
	return oneOf(d, 1, 2, segment.MaxShortAdjacency, segment.MaxShortAdjacency+1, segment.MaxMediumAdjacency, segment.MaxMediumAdjacency+1, segment.MaxAdjacency)
}

func (d *dice) hops() segment.Hops { return append(some(d, 12, d.adjacency), d.adjacency()) }

func (d *dice) address() netip.Addr {
	b := func() byte { return oneOf[byte](d, 0, 1, 128, 255) }
	if d.IntN(3) == 0 {
		return netip.AddrFrom16([16]byte{b(), b(), 15: b()})
	}
	return netip.AddrFrom4([4]byte{b(), b(), 0, b()})
}

func (d *dice) payload() segment.Payload {
	if d.IntN(8) == 0 {
		return segment.Payload{}
	}
	a := d.address()
	return segment.Payload{Prefix: netip.PrefixFrom(a, oneOf(d, 0, 1, 8, 9, 16, a.BitLen()-1, a.BitLen())).Masked()}
}

func (d *dice) circuit() segment.Circuit {
	return segment.Circuit{Port: oneOf(d, "", "p0", "p0", "p0", "p1", "p2", "stranger"), VLAN: d.vlan()}
}

func (d *dice) claim() segment.Claim {
	return segment.Claim{Circuit: d.circuit(), Payload: d.payload()}
}

func (d *dice) inspection() *segment.Inspection {
	return oneOf(d, nil, &segment.Inspection{Tenant: [16]byte{byte(d.IntN(3))}, Translated: d.IntN(2) == 0})
}

func (d *dice) rule() segment.Rule {
	r := segment.Rule{Service: 1 + d.Uint32N(4), Payload: d.payload(), Filter: d.inspection()}
	leg := func(index int) segment.Leg {
		return segment.Leg{Service: r.Service, Index: uint8(index), Tag: oneOf[uint64](d, 0, 1, 1<<20, 1<<40)}
	}
	if d.IntN(3) == 0 {
		r.Arrival = new(leg(d.IntN(2)))
	} else {
		r.Ingress, r.Screen = new(d.circuit()), d.inspection()
	}
	if d.IntN(3) == 0 {
		r.Deliver = &segment.Delivery{Circuit: d.circuit()}
	} else {
		r.Send = &segment.Send{Leg: leg(1 + d.IntN(2)), Class: segment.Class(d.IntN(3)), Hops: d.hops()}
	}
	return r
}

func (d *dice) backup() segment.Backup {
	return segment.Backup{Failed: d.adjacency(), Next: oneOf(d, 0, d.adjacency()), Class: segment.Class(d.IntN(3)), Hops: d.hops()}
}

func (d *dice) state() Switch {
	filter := func() Filter { return Filter{Port: d.portOrNone(), Fragments: d.IntN(2) == 0, Shut: d.IntN(10) == 0} }
	screen, linkName := filter(), func() string { return fmt.Sprint("l", d.IntN(6)) }
	sw := Switch{
		Table:       segment.Table{Rules: some(d, 60, d.rule), Backups: some(d, 20, d.backup), Nested: some(d, 10, d.claim)},
		Adjacencies: map[segment.Adjacency][]string{}, Links: map[string]Link{}, Ports: map[string]Port{},
		Handover: Port{Number: d.portOrNone(), Screen: screen}, Waypoint: Waypoint{Filter: filter(), MTU: oneOf[MTU](d, 0, ApplianceMTU)},
	}
	if sw.Waypoint.ToAppliance = d.portOrNone(); sw.Waypoint.ToAppliance != 0 {
		sw.Waypoint.FromAppliance = oneOf(d, sw.Waypoint.ToAppliance, d.port())
	}
	for i := range 5 {
		mtu := oneOf[MTU](d, 0, LinkMTU)
		sw.Links[fmt.Sprint("l", i)] = Link{Number: d.port(), Admit: some(d, 3, d.token), Stamp: d.token(), Health: oneOf(d, Watched, Watched, Up, Down), Twin: d.portOrNone(), MTU: mtu, TwinMTU: mtu}
		sw.Adjacencies[d.adjacency()] = some(d, 4, linkName)
	}
	for i := range 3 {
		sw.Ports[fmt.Sprint("p", i)] = Port{Number: d.port(), Shared: some(d, i, d.vlan), Twin: d.portOrNone(), Screen: oneOf(d, screen, filter()), MTU: oneOf[MTU](d, 0, 1500)}
	}
	sw.Table.Members = some(d, 2, func() segment.Members { return segment.Members{Adjacency: d.adjacency(), Ports: some(d, 3, linkName)} })
	sw.Tickets, _ = sw.Tickets.For(sw.Table.Rules)
	sw.Mixed, sw.TwoTags, sw.Tickets.Secret = MixedPorts(sw.Table.Rules, sw.Ports), d.IntN(4) == 0, d.Uint64()
	sw.Kernel = d.IntN(2) == 0
	return sw
}
