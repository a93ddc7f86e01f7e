package trace_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/trace"
)

// star has a service from w by way of hub, fw and hub to e, and more flows. The link from hub to dark is down.
func star(t *testing.T, service netfile.Service, flows ...string) *world {
	network := netfile.Network{Policies: westEastFirewall, Services: []netfile.Service{service}}
	return newWorld(t, network, "hub-w hub-fw hub-e hub!dark").lay("w hub fw* hub e").flows(flows...)
}

func audit(t *testing.T, flows ...string) (findings []string, coverage trace.Coverage) {
	return star(t, web, flows...).audit()
}

func TestAuditFindsWhatOtherRulesDo(t *testing.T) {
	onward := []string{"hub 1 dst=10.1.0.0/16 e", "e 1 dst=10.1.0.0/16 host"}
	for name, c := range map[string]struct{ flows, want []string }{
		"the service alone":                 {},
		"a deliberate drop":                 {flows: []string{"w 5 dst=10.9.0.0/16 hub", "hub 5 any"}},
		"through the firewall":              {flows: []string{"w 5 dst=10.9.0.0/16 hub", "hub 5 dst=10.9.0.0/16 e", "hub 6 dst=10.9.0.0/16,in=w fw", "fw 5 dst=10.9.0.0/16,in=hub output:in_port", "e 5 dst=10.9.0.0/16 host"}},
		"a copy":                            {[]string{"w 5 dst=10.9.0.0/16 hub", "hub 5 dst=10.9.0.0/16 host e", "e 5 dst=10.9.0.0/16 host"}, []string{"bypass 10.9.0.0 [w hub e]"}},
		"the rest of a prefix":              {[]string{"e 5 dst=2001:db8::/32 hub", "hub 5 dst=2001:db8::/33 host"}, []string{"black hole 2001:db8:8000:: [e hub]"}},
		"a host on a bridge":                {append(onward, "hub bridge", "hub 1 dst=10.8.0.0/16 host"), []string{"bypass 10.1.0.0 [hub e]"}},
		"a bridge that only its trap shows": {append(onward, "hub 65535 cookie=0xca12000100000000,eth_type=0x88b5 to_agent", "hub 1 dst=10.8.0.0/16 host"), []string{"bypass 10.1.0.0 [hub e]"}},
		"two of one priority": {
			[]string{"w 5 dst=10.9.0.0/16 hub", "hub 5 dst=10.9.0.0/24,in=w", "hub 5 dst=10.8.0.0/15,in=w e", "e 5 dst=10.9.0.0/24 host", "e 1 any"},
			[]string{"bypass 10.9.0.0 [w hub e]"},
		},
		"an output to the in-port": {[]string{"w 5 dst=10.9.0.0/16 hub", "hub 5 dst=10.9.0.0/16,in=w w"}, []string{"black hole 10.9.0.0 [w hub]"}},
		"a loop":                   {[]string{"e 5 dst=10.9.0.0/16 clear_in_port hub", "hub 5 dst=10.9.4.0/24 clear_in_port e", "hub 1 dst=10.9.0.0/16 host"}, []string{"loop 10.9.4.0 [e hub e hub]", "loop 10.9.4.0 [hub e hub e]"}},
	} {
		if got, coverage := audit(t, c.flows...); !slices.Equal(got, c.want) || coverage.Unfollowed > 0 {
			t.Errorf("%s: found %q with %+v; want %q", name, got, coverage, c.want)
		}
	}
}

func TestAuditCountsWhatItCannotFollow(t *testing.T) {
	for _, flows := range [][]string{
		{"e 5 any NORMAL"},
		{"e 5 any clear_in_port push=7 hub hub", "hub 5 any clear_in_port push=7 e e"},
		{"w 5 dst=10.9.0.0/16 hub group:1", "hub 5 dst=10.9.0.0/16"},
		{"w 5 dst=10.9.0.0/16 set_field:ipv4_dst=10.8.0.1 hub", "hub 5 dst=10.9.0.0/16"},
	} {
		if got, coverage := audit(t, flows...); len(got) > 0 || coverage.Unfollowed == 0 {
			t.Errorf("%v: found %q with %+v", flows, got, coverage)
		}
	}
}

func TestAuditSaysWhatALinkThatIsDownMayHide(t *testing.T) {
	got, coverage := audit(t, "w 5 dst=10.9.0.0/16 hub", "hub 5 dst=10.9.0.0/16,in=w dark", "dark 5 dst=10.9.0.0/16 host")
	if !slices.Contains(got, "black hole 10.9.0.0 [w hub]") || coverage.Unfollowed == 0 {
		t.Errorf("found %q with %+v", got, coverage)
	}
}

func TestAuditLooksBelowManyConditionalFlows(t *testing.T) {
	flows := func(action func(port int) string) []string {
		all := []string{"w 5 dst=10.9.0.0/16 hub", "hub 5 dst=10.9.0.0/16,in=w e", "e 5 dst=10.9.0.0/16 host"}
		for port := range 300 {
			all = append(all, fmt.Sprintf("w 9 dst=10.9.0.0/16,tcp=%d %s", port, action(port)))
		}
		return all
	}
	if got, _ := audit(t, flows(func(int) string { return "" })...); !slices.Contains(got, "bypass 10.9.0.0 [w hub e]") {
		t.Errorf("below 300 drops it found %q", got)
	}
	if _, coverage := audit(t, flows(func(port int) string { return fmt.Sprint("host", port) })...); coverage.Unfollowed == 0 {
		t.Error("it gave up after too many ways, and did not say so")
	}
}
