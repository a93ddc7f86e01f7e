package bridge

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
)

// facts returns the keys of those that say how Cairn's bridge is joined to its ports and to the operator's bridges.
func (s *site) facts() map[string]bool {
	keys := map[string]bool{}
	note := func(holds bool, f foreign.Fact) {
		if holds {
			keys[f.Entry().Key] = true
		}
	}
	note(s.Handover, foreign.Fact{Trait: foreign.HandsOver})
	note(s.HandoverFiltered, foreign.Fact{Trait: foreign.Filtered})
	note(s.filter(layout.IngressNumber, s.Ingress, s.ingress).Shut, foreign.Fact{Trait: foreign.Shut, Bridge: foreign.IngressFilter})
	note(s.filter(layout.WaypointNumber, s.Waypoint, s.waypoint).Shut, foreign.Fact{Trait: foreign.Shut, Bridge: foreign.WaypointFilter})
	for name, p := range s.Ports {
		// A port that was lost may have come back in the operator's bridge.
		note(p.Number != 0 || !slices.Contains(slices.Collect(maps.Values(s.OperatorsPorts)), name), foreign.Fact{Trait: foreign.Adopted, Port: name})
		note(p.Role.Sends() || p.Role.Receives(), foreign.Fact{Trait: foreign.Appliance, Port: name})
		note(p.Filtered, foreign.Fact{Trait: foreign.Filtered, Port: name})
		if p.TwinNumber == 0 {
			continue
		}
		note(p.Twin, foreign.Fact{Trait: foreign.Twinned, Port: name})
		note(!p.Twin && !s.present[name], foreign.Fact{Trait: foreign.Dark, Port: name})
		for _, vlan := range p.Shared {
			note(true, foreign.Fact{Trait: foreign.Shares, Port: name, Number: uint16(vlan)})
		}
	}
	return keys
}
