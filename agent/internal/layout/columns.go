package layout

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
)

// fate is what an adoption does to a column that is set.
type fate uint8

const (
	// A column that a later Open vSwitch has added is unknown, and refused.
	unknown fate = iota
	// kept ones tell a state, or act on the device, in whichever bridge it is.
	kept
	// twinned ones are for switching, which only the operator's bridge does. They go to the twin.
	twinned
	// A protocol takes its frames before any flow sees them. On a link it goes on. At any other port those frames are a tenant's.
	protocol
)

// fates has every column of a port that may be set when it is adopted. Those that mayMove and mayCarry judge count as kept.
var fates = map[string]map[string]fate{
	"Port": {
		"_uuid": kept, "_version": kept, "name": kept, "interfaces": kept, "external_ids": kept, "qos": kept, "mac": kept,
		"status": kept, "statistics": kept, "rstp_status": kept, "rstp_statistics": kept,
		// A port of one interface is no bond.
		"bond_mode": kept, "bond_updelay": kept, "bond_downdelay": kept, "bond_active_slave": kept, "bond_fake_iface": kept,
		"tag": twinned, "trunks": twinned, "cvlans": twinned, "vlan_mode": twinned, "protected": twinned, "other_config": twinned,
		"lacp": protocol,
	},
	"Interface": {
		"_uuid": kept, "_version": kept, "name": kept, "type": kept, "options": kept, "other_config": kept, "external_ids": kept,
		"mac": kept, "mtu_request": kept, "ofport_request": twinned,
		"ingress_policing_rate": kept, "ingress_policing_burst": kept, "ingress_policing_kpkts_rate": kept, "ingress_policing_kpkts_burst": kept,
		"ofport": kept, "ifindex": kept, "mac_in_use": kept, "mtu": kept, "error": kept, "status": kept, "statistics": kept,
		"admin_state": kept, "link_state": kept, "link_resets": kept, "link_speed": kept, "duplex": kept, "lacp_current": kept, "bfd_status": kept,
		"cfm_remote_mpids": kept, "cfm_flap_count": kept, "cfm_fault": kept, "cfm_fault_status": kept, "cfm_remote_opstate": kept, "cfm_health": kept,
		"bfd": protocol, "cfm_mpid": protocol, "lldp": protocol,
	},
}

// mayCarry judges one of a port's rows.
func mayCarry(table string, row ovsdb.Whole, role Role) error {
	var name string
	_ = json.Unmarshal(row["name"], &name) // Both tables have it, as a text.
	for _, column := range slices.Sorted(maps.Keys(row)) {
		remedy := fmt.Sprintf("run 'ovs-vsctl clear %s %s %s' first", table, name, column)
		switch fate := fates[table][column]; {
		case ovsdb.IsUnset(row[column]):
		case column == "fake_bridge":
			return fmt.Errorf("%s is a bridge's own port", name)
		case fate == unknown:
			return fmt.Errorf("%s has the setting %s, which Cairn cannot keep; %s", name, column, remedy)
		case fate != protocol || !runs(column, row[column]):
		case role != Link:
			return fmt.Errorf("%s has %s set, so Open vSwitch would take a tenant's frames of that protocol for its own; %s", name, column, remedy)
		case column == "bfd":
			return fmt.Errorf("%s has a BFD session of yours, which Cairn's would replace; %s", name, remedy)
		}
	}
	return nil
}

// runs reports whether a column that is set turns on a protocol of the operator's.
func runs(column string, value json.RawMessage) bool {
	if column != "bfd" && column != "lldp" {
		return string(value) != `"off"`
	}
	var settings ovsdb.TextMap
	_ = json.Unmarshal(value, &settings) // Both are maps.
	return settings.Is("enable", true) && settings[wire.BFDOwner] == ""
}

// carriedTypes are those of the interfaces that carry Ethernet frames, and work in a new bridge as they did in the old.
var carriedTypes = []ovsdb.OptionalText{
	"system", "internal", "tap", "patch", "afxdp", "afxdp-nonpmd", "dpdk", "dpdkvhostuserclient",
	"vxlan", "geneve", "gre", "ip6gre", "erspan", "ip6erspan", "stt",
}

func mayCarryType(i attached) error {
	if !slices.Contains(carriedTypes, cmp.Or(i.Type, "system")) {
		return fmt.Errorf("%s is of the type %s, which cannot be adopted", i.Name, i.Type)
	}
	for _, key := range slices.Sorted(maps.Keys(i.Options)) {
		if value := i.Options[key]; i.Type != "patch" && value == "flow" || key == "packet_type" && value != "legacy_l2" {
			return fmt.Errorf("%s has options:%s=%s, which needs flows of yours, and Cairn's bridge has none", i.Name, key, value)
		}
	}
	return nil
}

// twinColumns returns the twinned columns of the table Port that are set. An adopted row keeps them, to no effect, but for protected.
func (i attached) twinColumns(wasProtected bool) ovsdb.Columns {
	columns := ovsdb.Columns{}
	for name, value := range map[string]json.RawMessage{"tag": i.port.Tag, "trunks": i.port.Trunks, "cvlans": i.port.CVLANs, "vlan_mode": i.port.VLANMode} {
		if !ovsdb.IsUnset(value) {
			columns[name] = value
		}
	}
	if len(i.port.OtherConfig) > 0 {
		columns["other_config"] = i.port.OtherConfig
	}
	if wasProtected {
		columns["protected"] = true
	}
	return columns
}
