package ovs

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/openflow"
	"github.com/cairn-sdn/cairn/internal/rule"
)

// fenceCookie marks the flows that drop labelled frames which have no business on the bridge.
const fenceCookie = rule.Cookie | 2<<32

// labelled matches every frame that bears a service's label.
var labelled = openflow.Match{
	{ID: openflow.EthDst, Masked: true, Data: []byte{mark, 0, 0, 0, 0, 0, markMask, 0, 0, 0, 0, 0}},
	openflow.Exactly(openflow.EthType, typeMPLS),
}

// fences returns, by key, the flows that drop a label from any port but a planned link, since a host
// could claim with one to have passed the firewall. One more drops the labels that have no rule.
func (ports portTable) fences(planned []string) map[string]openflow.Flow {
	stray := openflow.Flow{Priority: rule.LabelPriority - 1, Cookie: fenceCookie, Match: labelled}
	flows := map[string]openflow.Flow{stray.Key(): stray}
	others := slices.Collect(maps.Keys(ports.nameless))
	for n, p := range ports.numbered {
		if _, isLink := slices.BinarySearch(planned, p.Name); !isLink {
			others = append(others, n)
		}
	}
	for _, n := range others {
		match := append(openflow.Match{openflow.Exactly(openflow.InPort, n)}, labelled...)
		f := openflow.Flow{Priority: trap.Priority - 1, Cookie: fenceCookie, Match: match}
		flows[f.Key()] = f
	}
	return flows
}

// mendFences returns the changes that leave the bridge with the right fences and no others.
func (s *session) mendFences() (changes []openflow.Change) {
	wanted := s.ports.fences(s.planned)
	for key, f := range s.flows {
		_, right := wanted[key]
		switch {
		case f.Cookie != fenceCookie:
		case !right:
			changes = append(changes, openflow.Change{Flow: f, Remove: true})
		case len(f.Actions) == 0 && len(f.Others) == 0 && f.Goto == 0:
			delete(wanted, key)
		}
	}
	for f := range maps.Values(wanted) {
		changes = append(changes, openflow.Change{Flow: f})
	}
	return changes
}
