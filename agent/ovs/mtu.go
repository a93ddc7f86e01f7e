package ovs

import (
	"context"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

const (
	// linkMTU is Ethernet's usual MTU, and room for a label.
	linkMTU = 1500 + 4
	// maxProbe is the largest MTU that is tried. An OpenFlow message holds little more.
	maxProbe = 65_000
	// shownName is how many bytes of a port's name OpenFlow shows.
	shownName = 15
)

// readInterfaces takes what only the database says of the ports. It returns the bridge's internal interfaces, and those that have a gate.
func (s *session) readInterfaces(ctx context.Context, db database) (internal, links []row, _ error) {
	found, err := db.transact(ctx, selection("Interface", condition{"ofport", ">", 0}, condition{"mtu", ">", 0}).
		with("name", "ofport", "type", "mtu", "mtu_request", "link_resets"))
	if err != nil {
		return nil, nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range found[0] {
		n := openflow.FromShort(r.Ofport)
		p, ours := s.ports.all[n]
		if !ours || p.Name != r.Name[:min(len(r.Name), shownName)] {
			continue
		}
		s.measure(n, func(w *width) { w.own = uint16(min(r.MTU, maxProbe)) })
		if s.resets[n] != uint32(r.LinkResets) {
			s.resets[n], s.unfenced = uint32(r.LinkResets), true
			s.signal()
		}
		if slices.ContainsFunc(s.gates, func(g agent.Gate) bool { return g.Port == p.Name }) {
			links = append(links, r)
		} else if r.Type == "internal" {
			internal = append(internal, r)
		}
	}
	return internal, links, nil
}

func requestMTU(name string, mtu optional) operation {
	return operation{"op": "update", "table": "Interface", "where": []condition{{"name", "==", name}}, "row": map[string]optional{"mtu_request": mtu}}
}

// widenLinks asks for linkMTU on each link that has less, where nobody has asked for another.
// Such a port would lose every full-size packet of a service, and pass the small ones.
func (s *session) widenLinks(ctx context.Context, db database) error {
	internal, links, err := s.readInterfaces(ctx, db)
	if err != nil {
		return err
	}
	var updates []operation
	var raised, stuck []string
	for _, r := range links {
		switch {
		case r.MTU >= linkMTU:
		case r.MTURequest == 0:
			raised, updates = append(raised, r.Name), append(updates, requestMTU(r.Name, linkMTU))
		default:
			stuck = append(stuck, r.Name)
		}
	}
	slices.Sort(raised)
	slices.Sort(stuck)
	if len(updates) > 0 {
		// Open vSwitch would give these the least MTU of the other ports, and the machine would then send more than its network takes.
		for _, r := range internal {
			if r.MTURequest == 0 {
				updates = append(updates, requestMTU(r.Name, r.MTU))
			}
		}
		if _, err := db.transact(ctx, updates...); err != nil {
			return fmt.Errorf("raising the mtu_request of %v: %w", raised, err)
		}
		s.log.Info("raised links' MTU, to make room for labels", "ports", raised, "mtu", linkMTU)
	}
	if len(stuck) > 0 {
		return fmt.Errorf("raise the mtu_request of %v", stuck)
	}
	return nil
}

// measure changes what is known of a link's width, and has its gate looked at if that may matter. It needs the session's lock.
func (s *session) measure(n openflow.PortNumber, change func(*width)) {
	before := s.widths[n]
	after := before
	change(&after)
	if s.widths[n] = after; before.passes(false) != after.passes(false) || before.passes(true) != after.passes(true) {
		s.unfenced = true
		s.signal()
	}
}
