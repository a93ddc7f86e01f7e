package ovs

import (
	"context"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

const (
	// linkMTU is Ethernet's usual MTU, and room for a service's label and a bypass's. An earlier release asked for oneLabelMTU.
	linkMTU, oneLabelMTU = wire.TwoLabelMTU, wire.OneLabelMTU
	// keepMTUKey marks a request for oneLabelMTU as the operator's own.
	keepMTUKey = "cairn-keep-mtu"
)

// readInterfaces takes what only the database says of the ports, and returns the bridge's interfaces.
func (s *session) readInterfaces(ctx context.Context, db ovsdb.Database) (own []ovsdb.Row, _ error) {
	found, err := db.Transact(ctx,
		ovsdb.Select("Interface", ovsdb.Condition{"ofport", ">", 0}).With("_uuid", "name", "ofport", "type", "mtu", "mtu_request", "link_resets", "bfd", "external_ids"),
		ovsdb.Select("Port").With("interfaces", "protected", "status", "rstp_status"))
	if err != nil {
		return nil, err
	}
	ports := map[string]ovsdb.Row{}
	for _, r := range found[1] {
		for _, id := range r.Interfaces {
			ports[id] = r
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range found[0] {
		n := openflow.FromShort(uint16(r.Ofport))
		if p, ours := s.ports.all[n]; !ours || p.Name != r.Name {
			continue
		}
		own = append(own, r)
		s.alter(n, func(l *link) {
			l.width.Own, l.resets, l.roomy, l.operatorsBFD = uint16(min(r.MTU, wire.MaxProbe)), uint32(r.LinkResets), !narrow(r) || hasOperatorsMTU(r), hasOperatorsBFD(r)
			port := ports[r.UUID()]
			l.protected, l.blocked, l.onward = port.Protected, blocked(port), slices.Contains(onwardTypes, r.Type)
		})
		s.tellTraits(r.Name)
	}
	return own, nil
}

// narrow is false for a tunnel or a patch port, which has no MTU.
func narrow(r ovsdb.Row) bool { return r.MTU > 0 && r.MTU < linkMTU }

func hasOperatorsMTU(r ovsdb.Row) bool {
	return r.MTURequest != 0 && (r.MTURequest != oneLabelMTU || r.ExternalIDs[keepMTUKey] == "true") && r.MTURequest < linkMTU
}

func updateInterface(name, column string, value any) ovsdb.Operation {
	return ovsdb.Operation{"op": "update", "table": "Interface", "where": []ovsdb.Condition{{"name", "==", name}}, "row": map[string]any{column: value}}
}

func requestMTU(name string, mtu ovsdb.Optional) ovsdb.Operation {
	return updateInterface(name, "mtu_request", mtu)
}

// widenLinks asks for linkMTU on each link that has less, where the operator has not asked for another.
// Such a port would lose every full-size packet of a service, and pass the small ones, so its gate waits.
func (s *session) widenLinks(ctx context.Context, db ovsdb.Database, interfaces []ovsdb.Row) error {
	var internal []ovsdb.Row
	var updates []ovsdb.Operation
	var raised, stuck []string
	s.mu.Lock()
	for _, r := range interfaces {
		switch _, gated := s.gateAt(r.Name); {
		case !gated && r.Type == "internal" && r.MTU > 0:
			internal = append(internal, r)
		case !gated || !narrow(r):
		case r.MTURequest < linkMTU && !hasOperatorsMTU(r):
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
		if _, err := db.Transact(ctx, updates...); err != nil {
			return fmt.Errorf("raising the mtu_request of %v: %w", raised, err)
		}
		s.log.Info("raised links' MTU, to make room for labels", "ports", raised, "mtu", linkMTU)
	}
	if len(stuck) > 0 {
		return fmt.Errorf("raise the mtu_request of %v", stuck)
	}
	return nil
}
