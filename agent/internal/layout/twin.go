package layout

import (
	"maps"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
)

// darkBFD is a session that nobody answers. A patch port always has a carrier, and only this makes it not live, for the operator's
// groups and controllers. Its one packet goes to the port that is down.
var darkBFD = ovsdb.TextMap{wire.BFDOwner: "dark", "enable": "true", "min_tx": "2000000"}

// mendTwin has a twin be live while its port is. It leaves a session of the operator's alone.
func (s *survey) mendTwin(e *edit, name string) {
	twin := s.interfaces[TwinName(name)]
	if !twin.isCairnsPatch() || len(twin.BFD) > 0 && twin.BFD[wire.BFDOwner] == "" {
		return
	}
	want := ovsdb.TextMap{}
	// A device in a container's namespace is shown as down.
	if i, sealed := s.sealed(name); !sealed || i.Ofport < 0 || i.LinkState == "down" && !i.ownsDevice() || bool(i.CFMFault) {
		want = darkBFD
	}
	if !maps.Equal(twin.BFD, want) {
		e.set(twin.Name, ovsdb.Columns{"bfd": want})
	}
}

// isTaken reports whether an interface of a bridge, but for one, has a number or asks for it. Open vSwitch would renumber that for another that asks.
func (s *survey) isTaken(bridge string, number int, but string) bool {
	for name, i := range s.interfaces {
		if name != but && i.bridge == bridge && (int(i.Ofport) == number || int(i.OfportRequest) == number) {
			return true
		}
	}
	return false
}

// yieldNumbers forgets a port's former number once another port has had it, since the operator's flows then mean that one.
func (s *survey) yieldNumbers() {
	for name, a := range s.record.Ports {
		if twin := TwinName(name); a.Was != 0 && int(s.interfaces[twin].Ofport) != a.Was && s.isTaken(s.record.Operator, a.Was, twin) {
			a.Was = 0
			s.record.Ports[name] = a
		}
	}
}

// keepAddress pins the address of the operator's bridge if that is a port's which leaves it. The bridge would take another, and a new datapath ID with it.
func (s *survey) keepAddress(e *edit, i attached) {
	address := s.interfaces[i.bridge].MACInUse
	if address != "" && (address == i.MACInUse || address == i.port.MAC) {
		e.do(ovsdb.Mutate("Bridge", "other_config", "insert", ovsdb.Pair("hwaddr", string(address)), ovsdb.Named(i.bridge)))
	}
}
