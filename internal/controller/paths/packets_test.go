package paths_test

import (
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// The packet model knows the tables' types and the switches' numbers, and nothing of how the controllers judge or follow them.

// probe is a packet from a customer.
type probe struct {
	sw      ident.Switch
	circuit segment.Circuit
	to      netip.Addr
}

func probeOf(s plan.Service) probe {
	return probe{s.From, segment.Circuit{Port: s.In.Port, VLAN: segment.VLAN(s.In.VLAN)}, s.Prefix.Addr().Next()}
}

// trip is what became of one.
type trip struct {
	switches []ident.Switch
	links    []plan.Link
	// filtered has the switches whose filters it passed, and stops the indexes in switches of those whose rules took it.
	filtered []ident.Switch
	stops    []int
	legs     []segment.Leg
	backups  int
	// out is nil unless it was delivered.
	out    *segment.Delivery
	looped bool
	// refused says that it was sent over a link that the far end has shut, and metShut that either end had shut one that it was to take.
	refused, metShut bool
}

func (t *trip) at() ident.Switch { return t.switches[len(t.switches)-1] }

// plane is the data plane at one moment.
type plane struct {
	table   func(ident.Switch) *segment.Table
	numbers []adjacency.Table
	live    func(plan.Link) bool
	// entropy chooses among parallel links.
	entropy int
	defect  defect
}

// defect is a planted fault of every switch.
type defect int

const (
	sound defect = iota
	skipsFilters
	ignoresNested
	ignoresClasses
	ignoresTags
	ignoresMembers
	repeatsLegs
	heedsThreeLiars
)

func (w *world) plane() *plane {
	if w.numbered != w.View.Plan() {
		w.numbered, w.numbers = w.View.Plan(), nil
		for sw := range ident.Switch(len(w.devices)) {
			w.numbers = append(w.numbers, w.View.Adjacencies(sw))
		}
	}
	return &plane{table: func(sw ident.Switch) *segment.Table { return &w.devices[sw].table }, numbers: w.numbers, live: w.live}
}

func (p *plane) send(in probe) (t trip) {
	t.switches = []ident.Switch{in.sw}
	rule := p.admit(in)
	for rule != nil {
		if t.stops = append(t.stops, len(t.switches)-1); rule.Filter != nil && p.defect != skipsFilters {
			t.filtered = append(t.filtered, t.at())
		}
		if rule.Deliver != nil {
			t.out = rule.Deliver
			return t
		}
		leg := rule.Send.Leg
		if t.looped = slices.Contains(t.legs, leg) || p.defect == repeatsLegs && len(t.legs) > 0; t.looped {
			return t
		}
		if t.legs = append(t.legs, leg); !p.travel(&t, rule.Send) || t.refused {
			return t
		}
		rule = nil
		for i, r := range p.table(t.at()).Rules {
			if a := r.Arrival; a != nil && (*a == leg || p.defect == ignoresTags && a.Index == leg.Index) {
				rule = &p.table(t.at()).Rules[i]
			}
		}
	}
	return t
}

// admit returns the ingress rule of the narrowest claim that has the packet, or nil if that claim has none.
func (p *plane) admit(in probe) (rule *segment.Rule) {
	table, bits := p.table(in.sw), -1
	for i, r := range table.Rules {
		if r.Ingress != nil && *r.Ingress == in.circuit && (r.Payload == segment.Payload{} || r.Payload.Prefix.Contains(in.to) && r.Payload.Prefix.Bits() > bits) {
			rule, bits = &table.Rules[i], r.Payload.Prefix.Bits()
		}
	}
	for _, c := range table.Nested {
		if c.Circuit == in.circuit && c.Payload.Prefix.Contains(in.to) && c.Payload.Prefix.Bits() > bits && p.defect != ignoresNested {
			return nil
		}
	}
	return rule
}

func (p *plane) travel(t *trip, send *segment.Send) bool {
	for hops, class := send.Hops, send.Class; len(hops) > 0; {
		if p.hop(t, hops[0]) {
			hops = hops[1:]
			continue
		}
		if p.numbers[t.at()].Ports(hops[0]) == nil { // A switch has no flow for a number that is not in use.
			return false
		}
		var taken *segment.Backup
		for i, b := range p.table(t.at()).Backups {
			if b.Failed == hops[0] && (b.Class == class || p.defect == ignoresClasses) && (b.Next == 0 && taken == nil || len(hops) > 1 && b.Next == hops[1]) {
				taken = &p.table(t.at()).Backups[i]
			}
		}
		if taken == nil {
			return false
		}
		if t.backups++; class.Once() && send.Hops.Size() <= segment.MaxOnceSize {
			class = segment.Unprotected
		}
		for _, a := range taken.Hops {
			if !p.hop(t, a) {
				return false
			}
		}
		if hops = hops[1:]; taken.Next != 0 {
			hops = hops[1:]
		}
	}
	return true
}

// hop sends the packet over a live link of an adjacency, if there is one.
func (p *plane) hop(t *trip, a segment.Adjacency) bool {
	var live []plan.Wire
	for _, w := range p.numbers[t.at()].Wires {
		left := slices.ContainsFunc(p.table(t.at()).Members, func(m segment.Members) bool { return m.Adjacency == a && !slices.Contains(m.Ports, w.Port) })
		t.metShut = t.metShut || (w.Own == a || w.Bundle == a) && (p.shuts(t.at(), w.Port) || p.shuts(w.Peer, w.PeerPort))
		if (w.Own == a || w.Bundle == a) && (!left || p.defect == ignoresMembers) && p.live(w.Link(t.at())) && !p.shuts(t.at(), w.Port) {
			live = append(live, w.Wire)
		}
	}
	if len(live) > 0 {
		w := live[p.entropy%len(live)]
		t.links, t.switches = append(t.links, w.Link(t.at())), append(t.switches, w.Peer)
		t.refused = t.refused || p.shuts(w.Peer, w.PeerPort)
	}
	return len(live) > 0
}

// shuts reports whether a switch has left the link at a port no member.
func (p *plane) shuts(sw ident.Switch, port string) bool {
	return slices.ContainsFunc(p.table(sw).Members, func(m segment.Members) bool {
		return len(m.Ports) == 0 && slices.Contains(p.numbers[sw].Ports(m.Adjacency), port)
	})
}
