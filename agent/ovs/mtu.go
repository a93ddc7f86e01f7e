package ovs

import (
	"context"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

const (
	// linkMTU is Ethernet's usual MTU, and room for a service's label and a bypass's. An earlier release asked for oneLabelMTU.
	linkMTU, oneLabelMTU = 1500 + 2*4, 1500 + 4
	// keepMTUKey marks a request for oneLabelMTU as the operator's own.
	keepMTUKey = "cairn-keep-mtu"
	// maxProbe is the largest MTU that is tried. An OpenFlow message holds little more.
	maxProbe = 65_000
)

// readInterfaces takes what only the database says of the ports, and returns the bridge's interfaces.
func (s *session) readInterfaces(ctx context.Context, db database) (own []row, _ error) {
	found, err := db.transact(ctx,
		selection("Interface", condition{"ofport", ">", 0}).with("_uuid", "name", "ofport", "type", "mtu", "mtu_request", "link_resets", "bfd", "external_ids"),
		selection("Port").with("interfaces", "protected", "status", "rstp_status"))
	if err != nil {
		return nil, err
	}
	ports := map[string]row{}
	for _, r := range found[1] {
		for _, id := range r.Interfaces {
			ports[id] = r
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range found[0] {
		n := openflow.FromShort(r.Ofport)
		if p, ours := s.ports.all[n]; !ours || p.Name != r.Name {
			continue
		}
		own = append(own, r)
		s.alter(n, func(l *link) {
			l.width.own, l.resets, l.roomy, l.operatorsBFD = uint16(min(r.MTU, maxProbe)), uint32(r.LinkResets), !r.narrow() || r.hasOperatorsMTU(), r.hasOperatorsBFD()
			port := ports[r.id()]
			l.protected, l.blocked, l.onward = port.Protected, port.blocked(), slices.Contains(onwardTypes, r.Type)
		})
		s.tellTraits(r.Name)
	}
	return own, nil
}

// narrow is false for a tunnel or a patch port, which has no MTU.
func (r *row) narrow() bool { return r.MTU > 0 && r.MTU < linkMTU }

func (r *row) hasOperatorsMTU() bool {
	return r.MTURequest != 0 && (r.MTURequest != oneLabelMTU || r.ExternalIDs[keepMTUKey] == "true") && r.MTURequest < linkMTU
}

func updateInterface(name, column string, value any) operation {
	return operation{"op": "update", "table": "Interface", "where": []condition{{"name", "==", name}}, "row": map[string]any{column: value}}
}

func requestMTU(name string, mtu optional) operation {
	return updateInterface(name, "mtu_request", mtu)
}

// widenLinks asks for linkMTU on each link that has less, where the operator has not asked for another.
// Such a port would lose every full-size packet of a service, and pass the small ones, so its gate waits.
func (s *session) widenLinks(ctx context.Context, db database, interfaces []row) error {
	var internal []row
	var updates []operation
	var raised, stuck []string
	s.mu.Lock()
	for _, r := range interfaces {
		switch _, gated := s.gateAt(r.Name); {
		case !gated && r.Type == "internal" && r.MTU > 0:
			internal = append(internal, r)
		case !gated || !r.narrow():
		case r.MTURequest < linkMTU && !r.hasOperatorsMTU():
			raised, updates = append(raised, r.Name), append(updates, requestMTU(r.Name, linkMTU))
		default:
			stuck = append(stuck, r.Name)
		}
	}
	s.mu.Unlock()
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
