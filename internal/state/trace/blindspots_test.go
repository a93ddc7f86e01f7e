package trace_test

import (
	"slices"
	"testing"
)

// bridgeAtTheEnd makes e a real bridge, with its trap and its fence.
var bridgeAtTheEnd = []string{"e 65535 frames", "e 65533 labels", "e 65534 labels,in=hub admit"}

func TestAuditSeesWhatABridgeDoes(t *testing.T) {
	const toTheHosts = "e 1 table=1,dst=10.1.0.0/16 set_field:eth_dst=06:00:00:00:00:02 host"
	fences := append([]string{"hub 65533 labels"}, bridgeAtTheEnd...)
	for _, port := range []string{"w", "fw", "e"} {
		fences = append(fences, "hub 65534 labels,in="+port+" admit")
	}
	for name, c := range map[string]struct{ flows, want []string }{
		"a sound network":       {flows: []string{toTheHosts}},
		"no flow for the hosts": {want: []string{"web black hole 10.1.0.0 [w hub fw hub e]"}},
		"a host's own label": {
			[]string{toTheHosts, "w 5 label=100,in=host hub", "hub 5 label=100,in=w e", "e 5 label=100,in=hub host"},
			[]string{"bypass invalid IP [w hub e]"},
		},
		"any frame but ARP": {
			[]string{toTheHosts, "w 9 eth_type=0x0806", "w 9 dst=0.0.0.0/0", "w 9 dst=::/0", "w 5 in=host hub", "hub 5 in=w e", "e 5 in=hub host"},
			[]string{"bypass invalid IP [w hub e]"},
		},
		"a type that only a later switch names": {
			[]string{toTheHosts, "w 5 in=host hub", "hub 1 any", "hub 5 eth_type=0x8864,in=w e", "e 5 in=hub host"},
			[]string{"bypass invalid IP [w hub e]"},
		},
		"a label that only a later switch names": {
			[]string{toTheHosts, "w 5 eth_type=0x8847,in=host hub", "hub 1 any", "hub 5 label=100,in=w e", "e 5 in=hub host"},
			[]string{"bypass invalid IP [w hub e]"},
		},
		"a loop of ARP": {
			[]string{toTheHosts, "w 5 eth_type=0x0806,in=hub output:in_port", "hub 5 eth_type=0x0806,in=w output:in_port"},
			[]string{"loop invalid IP [hub w hub]", "loop invalid IP [w hub w]"},
		},
	} {
		if got, coverage := audit(t, slices.Concat(c.flows, fences)...); !slices.Equal(got, c.want) || coverage.Unfollowed > 0 {
			t.Errorf("%s: found %q with %+v; want %q", name, got, coverage, c.want)
		}
	}
}

func TestAuditCountsWhatMayGoRoundTheFlowsThatItFollows(t *testing.T) {
	sound := append([]string{
		"e 1 table=1,dst=10.1.0.0/16 set_field:eth_dst=06:00:00:00:00:02 host", "w 65535 frames", "w 65533 labels", "w 65534 labels,in=hub admit", "w 65534 lease admit", "w 65533 lease",
	}, bridgeAtTheEnd...)
	onward := []string{"hub 5 dst=10.9.0.0/16,in=w e", "hub 1 any", "e 5 dst=10.9.0.0/16,in=hub host"}
	for name, c := range map[string]struct {
		flows   []string
		counted bool
	}{
		"a sound network":                   {},
		"MPLS below the fence":              {flows: []string{"w 5 eth_type=0x8847,in=host hub", "hub 1 any"}},
		"MPLS above the fence":              {[]string{"w 65535 eth_type=0x8847,in=host hub", "hub 1 any"}, true},
		"MPLS level with the fence":         {[]string{"w 65533 eth_type=0x8847,in=host hub", "hub 1 any"}, true},
		"a drop above the fence":            {flows: []string{"w 65535 eth_type=0x8847,in=host"}},
		"another type above the fence":      {flows: []string{"w 65535 eth_type=0x88cc,in=host hub", "hub 1 any"}},
		"a flow above the lease":            {[]string{"e 65535 table=253 host"}, true},
		"a bypass in a table after a miss":  {append([]string{"w 5 table=2,dst=10.9.0.0/16,in=host hub", "w 180000 miss"}, onward...), true},
		"the same where misses are dropped": {flows: append([]string{"w 5 table=2,dst=10.9.0.0/16,in=host hub"}, onward...)},
		"the same after a flow that drops":  {flows: append([]string{"w 180000 miss", "w 5 table=2,dst=10.9.0.0/16,in=host hub", "w 0 any"}, onward...)},
		"no bypass in a table after a miss": {flows: []string{"w 180000 miss", "w 5 table=1,dst=10.9.0.0/16 host"}},
	} {
		if got, coverage := audit(t, slices.Concat(c.flows, sound)...); len(got) > 0 || (coverage.Unfollowed > 0) != c.counted {
			t.Errorf("%s: found %q with %+v", name, got, coverage)
		}
	}
}
