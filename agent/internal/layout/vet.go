package layout

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/agent/internal/shield"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// vet refuses the adoptions that would lose a setting of a port, or of something that refers to it.
func (sw Switch) vet(ctx context.Context, s *survey, uses map[string]Use) error {
	if len(uses) == 0 {
		return nil
	}
	devices, err := sw.Devices(ctx)
	if err != nil {
		return err
	}
	var around *surroundings
	for _, name := range slices.Sorted(maps.Keys(uses)) {
		i, exists := s.interfaces[name]
		_, sealed := s.sealed(name)
		use := uses[name]
		if use.hasTwin() && s.record.Ports[name].TwinNumber == 0 && (use.Role == Tenant || exists && i.bridge != Bridge) && s.spans(i) {
			return fmt.Errorf("%s would take part in the spanning tree of %s by a twin, which may not pass its frames, so packets could loop; "+
				"turn that off for the bridge, or in the port's other_config", name, s.record.Operator)
		}
		device, _ := devices.Named(name)
		if !sealed && (device.Bridged || device.Bonded) {
			return fmt.Errorf("%s is a member of a bridge or a bond of Linux; adopt that bond, or run 'ip link set dev %[1]s nomaster' first", name)
		}
		for _, upper := range devices.Above(device) {
			if !sealed && upper.Bridged {
				return fmt.Errorf("%s, which is built on %s, is a member of a bridge of Linux, and would carry nothing; run 'ip link set dev %[1]s nomaster' first", upper.Name, name)
			}
		}
		if !exists || sealed {
			continue
		}
		rows, err := sw.Database.ReadWhole(ctx, ovsdb.Select("Port", ovsdb.Is(i.port.UUID())), ovsdb.Select("Interface", ovsdb.Is(i.UUID())))
		if err != nil {
			return err
		}
		for n, table := range []string{"Port", "Interface"} {
			for _, row := range rows[n] {
				err = cmp.Or(err, mayCarry(table, row, use.Role))
			}
		}
		if err = cmp.Or(err, mayCarryType(i)); err != nil {
			return err
		} else if i.bridge == Bridge {
			continue
		}
		if around == nil {
			if around, err = sw.surroundings(ctx, s.record.Operator); err != nil {
				return err
			}
		}
		if err := cmp.Or(around.mayMove(i, use), s.mayMoveDevice(i, devices)); err != nil {
			return err
		}
	}
	return nil
}

// spans reports whether the operator's bridge would run a spanning tree on a port's twin.
func (s *survey) spans(i attached) bool {
	b := s.bridges[s.record.Operator]
	return b.STP && !i.port.OtherConfig.Is("stp-enable", false) || b.RSTP && !i.port.OtherConfig.Is("rstp-enable", false)
}

// surroundings is what bears on the ports of the operator's bridge, and is in none of their rows.
type surroundings struct {
	mirrors []ovsdb.Row
	shown   map[openflow.PortNumber]openflow.Port
	muffled []openflow.PortNumber
}

func (sw Switch) surroundings(ctx context.Context, operator string) (_ *surroundings, err error) {
	rows, err := sw.Database.Transact(ctx, ovsdb.Select("Mirror").With("name", "select_src_port", "select_dst_port", "output_port"))
	if err != nil {
		return nil, err
	}
	around := &surroundings{mirrors: rows[0]}
	err = sw.withPorts(ctx, operator, func(_ *openflow.Conn, shown map[openflow.PortNumber]openflow.Port) error {
		around.shown = shown
		return nil
	})
	if err == nil {
		around.muffled, err = sw.Daemon.Muffled(ctx, operator)
	}
	return around, err
}

// mayMove judges a port that is to leave the operator's bridge.
func (around *surroundings) mayMove(i attached, use Use) error {
	for _, m := range around.mirrors {
		if slices.Contains(slices.Concat(m.SelectSrcPort, m.SelectDstPort, m.OutputPort), i.port.UUID()) {
			return fmt.Errorf("the mirror %q names %s, and Cairn's bridge has no mirrors; take the port out of it first, and name its twin later", m.Name, i.Name)
		}
	}
	number := openflow.PortNumber(max(i.Ofport, 0))
	if p := around.shown[number]; (p.NoForward || p.NoReceive) && i.ExternalIDs[shutKey] == "" {
		return fmt.Errorf("%s is set to no-forward or no-receive, which would not last; undo that first, with 'ovs-ofctl mod-port'", i.Name)
	}
	if use.hasTwin() && slices.Contains(around.muffled, number) {
		return fmt.Errorf("%s is set to no-flood or no-packet-in, which its twin would not be; undo that first, with 'ovs-ofctl mod-port', and set it on the twin", i.Name)
	}
	return nil
}

// mayMoveDevice judges what Linux has of such a port.
func (s *survey) mayMoveDevice(i attached, devices shield.Devices) error {
	d, here := devices.Named(i.Name)
	// Open vSwitch makes qdiscs for a port's own settings, and for offloading. It deletes any others when the port joins a bridge.
	policed := i.PolicingRate+i.PolicingPackets > 0 || s.root.OtherConfig.Is("hw-offload", true)
	switch {
	case i.ownsDevice() && i.Ofport > 0 && (!here || d.Addressed || d.Master != 0 || len(devices.Above(d)) > 0):
		return fmt.Errorf("%s is of the type %s and in use, and Open vSwitch would destroy its device, with its addresses, to move it; "+
			"put a veth pair in its place, or delete it, add it anew and adopt it before you set it up", i.Name, i.Type)
	case d.Shaped && len(i.port.QoS) == 0, d.Classified && !policed:
		return fmt.Errorf("%s has a qdisc of tc, which Open vSwitch would delete; put its limits in the port's qos and ingress_policing_rate, "+
			"or delete it first and add it again after", i.Name)
	}
	return nil
}
