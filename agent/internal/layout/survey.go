package layout

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// These keys of an interface's external_ids say that it was adopted under a number, or that it is one of Cairn's patch ports.
const numberKey, patchKey = "cairn-number", "cairn-patch"

// watched has the columns that a survey reads, by table.
var watched = map[string][]string{
	"Open_vSwitch": {"other_config", "external_ids"},
	"Bridge":       {"name", "ports", "datapath_type", "fail_mode", "other_config", "controller", "mirrors", "protocols", "stp_enable", "rstp_enable"},
	"Port":         {"interfaces", "protected", "tag", "trunks", "cvlans", "vlan_mode", "other_config", "mac", "qos"},
	"Interface":    {"name", "type", "options", "external_ids", "ofport", "ofport_request", "error", "mtu", "mtu_request", "link_resets", "bfd", "link_state", "cfm_fault", "mac_in_use", "ingress_policing_rate", "ingress_policing_kpkts_rate"},
}

// survey is the database at one moment.
type survey struct {
	root    ovsdb.Row
	record  record
	bridges map[string]ovsdb.Row
	// interfaces are by name, which no two in a database share.
	interfaces map[string]attached
}

// attached is an interface, with its port and the name of its bridge.
type attached struct {
	ovsdb.Row
	port   ovsdb.Row
	bridge string
}

func read(ctx context.Context, db ovsdb.Database) (*survey, error) {
	all := func(table string, more string) ovsdb.Operation {
		return ovsdb.Select(table).With(append([]string{more}, watched[table]...)...)
	}
	found, err := db.Transact(ctx, all("Open_vSwitch", "next_cfg"), all("Bridge", "_uuid"), all("Port", "_uuid"), all("Interface", "_uuid"))
	if err != nil {
		return nil, err
	} else if len(found[0]) == 0 {
		return nil, errors.New("the database has not been initialized")
	}
	s := &survey{root: found[0][0], record: record{Ports: map[string]adoption{}}, bridges: map[string]ovsdb.Row{}, interfaces: map[string]attached{}}
	if text, has := s.root.ExternalIDs[recordKey]; has {
		if err := json.Unmarshal([]byte(text), &s.record); err != nil || s.record.Ports == nil {
			return nil, errors.Join(fmt.Errorf("external_ids:%s of the table Open_vSwitch is damaged", recordKey), err)
		}
	}
	rows := map[string]ovsdb.Row{}
	for _, r := range slices.Concat(found[2], found[3]) {
		rows[r.UUID()] = r
	}
	for _, b := range found[1] {
		s.bridges[b.Name] = b
		for _, port := range b.Ports {
			for _, id := range rows[port].Interfaces {
				s.interfaces[rows[id].Name] = attached{rows[id], rows[port], b.Name}
			}
		}
	}
	return s, nil
}

const userspaceType = "netdev"

func (s *survey) userspace() bool { return s.bridges[Bridge].DatapathType == userspaceType }

func seal(n openflow.PortNumber) ovsdb.TextMap { return ovsdb.Pair(numberKey, n.String()) }

// sealed returns the row that was adopted under a name, if it is still in Cairn's bridge.
func (s *survey) sealed(name string) (attached, bool) {
	i := s.interfaces[name]
	a, adopted := s.record.Ports[name]
	return i, adopted && i.bridge == Bridge && i.ExternalIDs[numberKey] == a.Number.String() && len(i.port.Interfaces) == 1
}

func (s *survey) layout() Layout {
	l := Layout{Userspace: s.userspace(), Ports: map[string]Port{}, HandoverFiltered: s.record.HandoverFiltered, Appliance: s.record.Appliance}
	if limit, err := strconv.Atoi(s.root.OtherConfig["vlan-limit"]); err == nil {
		l.TwoTags = limit != 1
	}
	l.Offloads = strings.EqualFold(s.root.OtherConfig["userspace-tso-enable"], "true")
	copy(l.Zones.Used[:], s.record.UsedZones)
	l.Zones.Last, l.Operator, l.OperatorsPorts = s.record.LastZone, s.record.Operator, map[openflow.PortNumber]string{}
	l.Bridges = make(map[string]string, len(s.interfaces))
	for name, i := range s.interfaces {
		if l.Bridges[name] = i.bridge; i.isCairnsPatch() {
			l.Bridges[name] = name
		}
		if i.bridge == l.Operator && i.Ofport > 0 {
			l.OperatorsPorts[openflow.FromShort(uint16(i.Ofport))] = name
		}
	}
	joined := map[openflow.PortNumber]bool{}
	for _, p := range s.patches() {
		joined[p.number()] = s.has(p.near) && s.has(p.far) && s.interfaces[p.far.name].Ofport > 0 && s.interfaces[p.near.name].Ofport == ovsdb.Optional(p.number())
	}
	l.Handover, l.Ingress, l.Waypoint = joined[HandoverNumber], joined[IngressNumber], joined[WaypointNumber]
	for name, a := range s.record.Ports {
		p := Port{Use: a.Use}
		if i, ok := s.sealed(name); ok && !a.Leaving && i.Ofport == ovsdb.Optional(a.Number) {
			p.Roams = i.Type == "internal" || i.Type == "tap"
			if p.Number, p.MTU, p.Resets, p.Unsized = a.Number, int(i.MTU), int(i.LinkResets), i.MTU == 0; joined[a.TwinNumber] {
				p.TwinNumber = a.TwinNumber
			}
		}
		l.Ports[name] = p
	}
	return l
}

// patch joins Cairn's bridge to another.
type patch struct{ near, far end }

type end struct {
	// peer is empty for the end of a veth pair.
	bridge, name, peer string
	// number stays when the port is made again, since flows name it by that.
	number int
	// columns are for its row of the table Port.
	columns ovsdb.Columns
}

func (p patch) number() openflow.PortNumber { return openflow.PortNumber(p.near.number) }

// patches returns those that the record calls for.
func (s *survey) patches() []patch {
	join := func(near string, n openflow.PortNumber, bridge, far string, farNumber int) patch {
		return patch{end{Bridge, near, far, int(n), protected}, end{bridge, far, near, farNumber, nil}}
	}
	filter := func(cable [2]string, n openflow.PortNumber, bridge string) patch {
		p := join(cable[0], n, bridge, cable[1], FilterPort)
		if !s.userspace() {
			p.near.peer, p.far.peer = "", ""
		}
		return p
	}
	all := []patch{
		join(Handover, HandoverNumber, s.record.Operator, FarHandover, int(HandoverNumber)),
		filter(FilterCables[0], IngressNumber, IngressBridge),
		filter(FilterCables[1], WaypointNumber, WaypointBridge),
	}
	for name, a := range s.record.Ports {
		if a.TwinNumber != 0 {
			p := join("cairn-twin-"+a.TwinNumber.String(), a.TwinNumber, s.record.Operator, TwinName(name), cmp.Or(a.Was, int(a.TwinNumber)))
			p.far.columns = s.interfaces[name].twinColumns(a.Protected)
			all = append(all, p)
		}
	}
	return all
}

func (s *survey) has(e end) bool {
	i := s.interfaces[e.name]
	return i.isCairnsPatch() && i.bridge == e.bridge && (i.Type == "patch") == (e.peer != "") && i.Options["peer"] == e.peer && (e.bridge != Bridge || int(i.OfportRequest) == e.number)
}

func (i attached) isCairnsPatch() bool { return i.ExternalIDs[patchKey] != "" }
