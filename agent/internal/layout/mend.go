package layout

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

const noInBand = "disable-in-band"

// protected is what every port of Cairn's bridge is.
var protected = ovsdb.Columns{"protected": true}

// edit is a transaction in the making.
type edit []ovsdb.Operation

func (e *edit) do(operations ...ovsdb.Operation) { *e = append(*e, operations...) }

// newPort makes a port of one interface, and returns its reference.
func (e *edit) newPort(name string, port, columns ovsdb.Columns) any {
	label := "row" + strconv.Itoa(len(*e))
	row := ovsdb.Columns{"name": name, "interfaces": ovsdb.NewRef(label + "_interface")}
	maps.Copy(row, port)
	columns["name"] = name
	e.do(ovsdb.Insert("Interface", label+"_interface", columns), ovsdb.Insert("Port", label, row))
	return ovsdb.NewRef(label)
}

func (e *edit) attach(bridge string, port any) {
	e.do(ovsdb.Mutate("Bridge", "ports", "insert", port, ovsdb.Named(bridge)))
}

// detach also deletes the port, unless it is attached again.
func (e *edit) detach(i attached) {
	e.do(ovsdb.Mutate("Bridge", "ports", "delete", ovsdb.Ref(i.port.UUID()), ovsdb.Named(i.bridge)))
}

func (e *edit) protect(i attached) {
	e.do(ovsdb.Update("Port", protected, ovsdb.Is(i.port.UUID())))
}

func (e *edit) set(name string, columns ovsdb.Columns) {
	e.do(ovsdb.Update("Interface", columns, ovsdb.Named(name)))
}

// mend makes the next step towards what the record calls for. It never adds an adopted port again.
func (s *survey) mend(e *edit, bfd BFD) error {
	if err := s.mendBridges(e); err != nil || len(*e) > 0 {
		return err
	}
	for name, a := range s.record.Ports {
		// The operator's flows would forward a tenant's packets with no policy. In Cairn's bridge, with no seal, the port carries nothing.
		if i, exists := s.interfaces[name]; exists && a.Role == Tenant && !a.Leaving && i.bridge != Bridge && i.bridge != name && len(i.port.Interfaces) == 1 {
			s.takeOver(e, i, 0)
		}
	}
	if len(*e) > 0 {
		return nil
	}
	s.yieldNumbers()
	s.mendPatches(e)
	for name := range s.record.Ports {
		s.mendTwin(e, name)
	}
	for name, i := range s.interfaces {
		if i.bridge == Bridge && !i.port.Protected {
			e.protect(i)
		}
		if _, ours := s.sealed(name); ours {
			s.mendPort(e, i, bfd)
		}
	}
	return nil
}

// mendBridges sees that only flows forward on them. A patch joins only bridges of one datapath, so they take the operator's.
func (s *survey) mendBridges(e *edit) error {
	model, found := s.bridges[s.record.Operator]
	if !found {
		if model, found = s.bridges[Bridge]; !found {
			return fmt.Errorf("there is no bridge %q", s.record.Operator)
		}
	}
	for _, name := range []string{Bridge, IngressBridge, WaypointBridge} {
		b, exists := s.bridges[name]
		other := ovsdb.TextMap{}
		maps.Copy(other, b.OtherConfig)
		other[noInBand] = "true"
		columns := ovsdb.Columns{"datapath_type": model.DatapathType, "fail_mode": "secure", "other_config": other}
		if name == Bridge { // A filter may have a controller of the operator's.
			columns["controller"], columns["mirrors"] = ovsdb.Set(), ovsdb.Set()
		}
		mute := len(b.Protocols) > 0 && !slices.Contains(b.Protocols, "OpenFlow14")
		if mute {
			columns["protocols"] = ovsdb.Set()
		}
		switch {
		case !exists:
			label := "bridge" + strconv.Itoa(len(*e))
			columns["name"], columns["ports"] = name, e.newPort(name, protected, ovsdb.Columns{"type": "internal"})
			e.do(ovsdb.Insert("Bridge", label, columns), ovsdb.Mutate("Open_vSwitch", "bridges", "insert", ovsdb.NewRef(label)))
		case mute || b.DatapathType != model.DatapathType || b.FailMode != "secure" || b.OtherConfig[noInBand] != "true" || name == Bridge && len(b.Controller)+len(b.Mirrors) > 0:
			e.do(ovsdb.Update("Bridge", columns, ovsdb.Named(name)))
		}
	}
	return nil
}

// mendPatches deletes those of Cairn's that are wrong. One is added only while its name is free, so no port of the operator's is touched.
func (s *survey) mendPatches(e *edit) {
	right := map[string]bool{}
	for _, p := range s.patches() {
		for _, end := range []end{p.near, p.far} {
			right[end.name] = s.has(end)
			_, taken := s.interfaces[end.name]
			if _, exists := s.bridges[end.bridge]; taken || !exists {
				continue
			}
			columns := ovsdb.Columns{"external_ids": ovsdb.Pair(patchKey, "true")}
			if end.bridge != s.record.Operator || !s.isTaken(end.bridge, end.number, "") {
				columns["ofport_request"] = end.number
			}
			if end.peer != "" {
				columns["type"], columns["options"] = "patch", ovsdb.Pair("peer", end.peer)
			}
			e.attach(end.bridge, e.newPort(end.name, end.columns, columns))
		}
	}
	for name, i := range s.interfaces {
		if i.isCairnsPatch() && !right[name] {
			e.detach(i)
		}
	}
}

func (s *survey) mendPort(e *edit, i attached, bfd BFD) {
	a, columns := s.record.Ports[i.Name], ovsdb.Columns{}
	if i.OfportRequest != ovsdb.Optional(a.Number) {
		columns["ofport_request"] = a.Number
	}
	if a.Role == Link && i.MTU > 0 && max(i.MTU, i.MTURequest) < pipeline.LinkMTU {
		columns["mtu_request"] = pipeline.LinkMTU
	}
	if (a.Role.Sends() || a.Role.Receives()) && i.MTU > 0 && max(i.MTU, i.MTURequest) < pipeline.ApplianceMTU {
		columns["mtu_request"] = pipeline.ApplianceMTU
	}
	if want := bfd[i.Name]; bfd != nil && a.Role == Link && !maps.Equal(i.BFD, want) {
		columns["bfd"] = ovsdb.TextMap(want)
	}
	if len(columns) > 0 {
		e.set(i.Name, columns)
	}
}
