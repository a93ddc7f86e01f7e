package delivery_test

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

func TestBothDirectionsOfALineAreJudged(t *testing.T) {
	n := guarded(4, 1)
	n.Services = []netfile.Service{{Name: "web", Line: true, From: "s0", FromPort: "p", To: "s3", ToPort: "q", ToVLAN: 7}}
	port, vlan := segment.Circuit{Port: "p", VLAN: segment.WholePort}, segment.Circuit{Port: "q", VLAN: 7}
	// way lays one direction by s2, with legs of its own.
	way := func(tag uint64, from, to int, in, out segment.Circuit, filter *segment.Inspection, first, second hops) reports {
		leg := func(index uint8) *segment.Leg { return &segment.Leg{Service: 1, Index: index, Tag: tag} }
		return reports{
			set(-3, to, segment.Rule{Service: 1, Arrival: leg(1), Deliver: &segment.Delivery{Circuit: out}}),
			set(-2, 2, segment.Rule{Service: 1, Arrival: leg(0), Filter: filter, Send: &segment.Send{Leg: *leg(1), Hops: second}}),
			set(-1, from, segment.Rule{Service: 1, Ingress: &in, Send: &segment.Send{Leg: *leg(0), Hops: first}}),
		}
	}
	filter := new(segment.Inspection)
	there := way(1, 0, 3, port, vlan, filter, hops{east, east}, hops{east})
	for name, c := range map[string]struct {
		back      reports
		path      string
		offRoute  int
		violation string
	}{
		"one path":     {way(2, 3, 0, vlan, port, filter, hops{west}, hops{west, west}), "s0 s1 s2 s3", 0, ""},
		"two paths":    {way(2, 3, 0, vlan, port, filter, hops{west}, hops{east, east}), "s0 s1 s2 s3", 1, ""},
		"no way back":  {nil, "", 0, "1 services that have a route are out at the end, such as web (s3 has no rule that forwards it)"},
		"no filter":    {way(2, 3, 0, vlan, port, nil, hops{west}, hops{west, west}), "", 0, "the rules of service web delivered packets that had passed no firewall"},
		"another exit": {way(2, 3, 0, vlan, segment.Circuit{Port: "p", VLAN: 9}, filter, hops{west}, hops{west, west}), "", 0, "the rules of service web delivered packets to another port or VLAN"},
	} {
		got := measure(n, nil, append(slices.Clone(there), c.back...))
		if !slices.Equal(got.Paths, path(c.path)) || got.OffRoute != c.offRoute || append(got.Violations, "")[0] != c.violation {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
