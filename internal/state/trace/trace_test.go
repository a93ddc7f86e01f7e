package trace_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// audit sets up a service from w by way of hub, fw and hub to e, adds flows, and returns the findings.
// Ports are named after the switch that they face, and the link from hub to dark is down. A flow is
// written "SWITCH PRIORITY MATCH ACTION...".
func audit(t *testing.T, flows ...string) (findings []string, coverage trace.Coverage) {
	prefix := netip.MustParsePrefix("10.1.0.0/16")
	network := &netfile.Network{
		Switches: []netfile.Switch{
			{Name: "w", Region: "west", Role: netfile.Edge}, {Name: "hub", Region: "west", Role: netfile.Core},
			{Name: "fw", Region: "west", Role: netfile.Firewall}, {Name: "e", Region: "east", Role: netfile.Edge},
			{Name: "dark", Region: "east", Role: netfile.Core},
		},
		Policies: []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}},
		Services: []netfile.Service{{Name: "web", Prefix: prefix, From: "w", To: "e"}},
	}
	for _, far := range []string{"w", "fw", "e", "dark"} {
		network.Links = append(network.Links, netfile.Link{A: "hub", APort: far, B: far, BPort: "hub", Cost: 1})
	}
	cluster, err := bootstrap.New(network, bootstrap.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	s := trace.NewSnapshot()
	for _, l := range network.Links {
		s.AddLink(&pb.LinkInfo{A: l.A, APort: l.APort, B: l.B, BPort: l.BPort, Up: l.B != "dark"})
	}
	path, match := []string{"w", "hub", "fw", "fw", "hub", "e"}, rule.Match{Prefix: prefix}
	for i, sw := range path {
		action := rule.Action{Deliver: true}
		if i+1 < len(path) {
			action = rule.Action{Port: path[i+1], Next: rule.NewLabel(1, false, rule.Cleared, uint32(9-i), 0)}
			action.Filter = action.Port == sw
		}
		s.Table(sw).Add(rule.Rule{Service: 1, Match: match, Action: action}.Flow())
		match = rule.Match{Label: action.Next}
	}
	for _, text := range flows {
		words := strings.Fields(text)
		s.Table(words[0]).Add(parseFlow(words[1:]))
	}
	coverage = trace.Audit(cluster.Plan, s, func(f trace.Finding) {
		findings = append(findings, strings.TrimSpace(fmt.Sprint(f.Service, " ", f.Fault, " ", f.Packet.Dst, " ", f.Way.Switches())))
	})
	slices.Sort(findings)
	return findings, coverage
}

func parseFlow(words []string) *pb.Flow {
	number := func(s string) uint64 { n, _ := strconv.ParseUint(s, 10, 64); return n }
	f := &pb.Flow{Priority: uint32(number(words[0])), Match: new(pb.Match)}
	for part := range strings.SplitSeq(words[1], ",") {
		switch name, value, _ := strings.Cut(part, "="); name {
		case "table":
			f.Table = uint32(number(value))
		case "dst":
			f.Match.Prefix = evidence.PrefixBytes(netip.MustParsePrefix(value))
		case "label":
			f.Match.Label = number(value)
		case "in":
			f.Match.InPort = value
		case "labels":
			f.Match.Label, f.Match.Other, f.Cookie = rule.AnyLabel, "any service's label", rule.FenceCookie
		case "lease":
			f.Table, f.Match.Label, f.Match.Other, f.Cookie = rule.StampTable, rule.AnyLabel, "any service's label", rule.StampCookie
		case "token":
			f.Match.Other = rule.WithToken
		case "miss":
			f.Match.Other, f.Cookie = "no flow matches", rule.MissCookie
		case "filter":
			f.Match.Other, f.Cookie = strings.ReplaceAll(value, "_", " "), rule.FilterCookie
		case "frames":
			f.Match.Other, f.Cookie = "eth_type=0x88b5", rule.TrapCookie
		case "mpls":
			f.Match.Other, f.Cookie = "eth_type=0x8847", rule.FenceCookie
		case "tcp", "eth_type", "reg13":
			f.Match.Other = part
		}
	}
	for _, word := range words[2:] {
		a := &pb.Action{Kind: &pb.Action_Output{Output: word}}
		if label, ok := strings.CutPrefix(word, "push="); ok {
			a.Kind = &pb.Action_PushLabel{PushLabel: number(label)}
		} else if table, ok := strings.CutPrefix(word, "goto="); ok {
			a.Kind = &pb.Action_GotoTable{GotoTable: uint32(number(table))}
		} else if word == "NORMAL" || strings.Contains(word, "_") || word == rule.Admit || strings.Contains(word, ":") {
			a.Kind = &pb.Action_Other{Other: word}
		}
		f.Actions = append(f.Actions, a)
	}
	return f
}

func TestAuditFindsWhatOtherRulesDo(t *testing.T) {
	onward := []string{"hub 1 dst=10.1.0.0/16 e", "e 1 dst=10.1.0.0/16 host"}
	fences := []string{"e 65533 labels", "e 65534 labels,in=hub admit", "hub 65533 labels"}
	for _, port := range []string{"w", "fw", "e"} {
		fences = append(fences, "hub 65534 labels,in="+port+" admit")
	}
	for name, c := range map[string]struct{ flows, want []string }{
		"the service alone":    {},
		"a lower rule":         {flows: []string{"w 5 dst=10.1.0.0/16 host"}},
		"a deliberate drop":    {flows: []string{"w 5 dst=10.9.0.0/16 hub", "hub 5 any"}},
		"through the firewall": {flows: []string{"w 5 dst=10.9.0.0/16 hub", "hub 5 dst=10.9.0.0/16 e", "hub 6 dst=10.9.0.0/16,in=w fw", "fw 5 dst=10.9.0.0/16,in=hub output:in_port", "e 5 dst=10.9.0.0/16 host"}},
		"part of a service":    {append(onward, "w 65000 dst=10.1.7.0/24 hub"), []string{"web bypass 10.1.7.0 [w hub e]"}},
		"one TCP port":         {append(onward, "w 65000 dst=10.1.0.0/16,tcp=22 hub"), []string{"web bypass 10.1.0.0 [w hub e]"}},
		"one host":             {append(onward, "w 65000 dst=10.1.0.0/16,in=host hub"), []string{"web bypass 10.1.0.0 [w hub e]"}},
		"a plain MPLS rule":    {[]string{"hub 65000 label=18944 dark"}, []string{"black hole invalid IP [hub]", "web black hole 10.1.0.0 [w hub]"}},
		"a local drop":         {[]string{"e 1 table=1,dst=10.1.9.0/24"}, []string{"web black hole 10.1.9.0 [w hub fw hub e]"}},
		"a copy":               {[]string{"w 5 dst=10.9.0.0/16 hub", "hub 5 dst=10.9.0.0/16 host e", "e 5 dst=10.9.0.0/16 host"}, []string{"bypass 10.9.0.0 [w hub e]"}},
		"the rest of a prefix": {[]string{"e 5 dst=2001:db8::/32 hub", "hub 5 dst=2001:db8::/33 host"}, []string{"black hole 2001:db8:8000:: [e hub]"}},
		"a host on a bridge":   {append(onward, "hub 65535 frames", "hub 1 dst=10.8.0.0/16 host"), []string{"bypass 10.1.0.0 [hub e]"}},
		"two of one priority": {
			[]string{"w 5 dst=10.9.0.0/16 hub", "hub 5 dst=10.9.0.0/24,in=w", "hub 5 dst=10.8.0.0/15,in=w e", "e 5 dst=10.9.0.0/24 host", "e 1 any"},
			[]string{"bypass 10.9.0.0 [w hub e]"},
		},
		"an output to the in-port": {[]string{"w 5 dst=10.9.0.0/16 hub", "hub 5 dst=10.9.0.0/16,in=w w"}, []string{"black hole 10.9.0.0 [w hub]"}},
		"a rewritten address":      {flows: []string{"e 1 table=1,dst=10.1.0.0/16 dec_nw_ttl: set_field:eth_dst=06:00:00:00:00:02 host"}},
		"a loop":                   {[]string{"e 5 dst=10.9.0.0/16 clear_in_port hub", "hub 5 dst=10.9.4.0/24 clear_in_port e", "hub 1 dst=10.9.0.0/16 host"}, []string{"loop 10.9.4.0 [e hub e hub]", "loop 10.9.4.0 [hub e hub e]"}},
	} {
		if got, coverage := audit(t, slices.Concat(c.flows, fences)...); !slices.Equal(got, c.want) || coverage.Unfollowed > 0 {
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
		all := []string{"w 5 dst=10.9.0.0/16 hub", "hub 5 dst=10.9.0.0/16,in=w e", "e 5 dst=10.9.0.0/16 host", "e 65533 labels", "e 65534 labels,in=hub admit"}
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

func TestAuditFindsAMissingFence(t *testing.T) {
	host, trap := "e 1 table=1,dst=10.1.0.0/16 set_field:eth_dst=06:00:00:00:00:02 host", "e 65535 frames"
	fence, gate := "e 65533 labels", "e 65534 labels,in=hub admit"
	const bypass = "web bypass 10.1.0.0 [e]"
	filtered := fmt.Sprintf("fw 65000 label=%d,in=host,filter=not_passed", rule.NewLabel(1, false, rule.Cleared, 7, 0)) // It drops only a host's own.
	for name, c := range map[string]struct{ flows, want []string }{
		"a fence and its gate":              {flows: []string{host, trap, fence, gate}},
		"no fence":                          {[]string{host, "e 1 table=1,dst=10.7.0.0/16 guest"}, []string{bypass, "web missing fence 10.1.0.0 [e]"}},
		"a gate for a host":                 {[]string{host, fence, gate, "e 65534 labels,in=guest admit"}, []string{bypass}},
		"a drop for each known port":        {flows: []string{host, "e 65534 mpls,in=host"}},
		"and a bridge that may grow":        {[]string{host, trap, "e 65534 mpls,in=host"}, []string{bypass}},
		"no gate for a link":                {[]string{host, fence}, []string{"web black hole 10.1.0.0 [w hub fw hub e]"}},
		"a gate for a bridge with no fence": {[]string{host, fence, gate, "hub 65535 frames"}, []string{bypass, "web bypass 10.1.0.0 [fw hub e]", "web bypass 10.1.0.0 [hub e]"}},
		"an open port that skips none":      {[]string{"fw 1 table=1,dst=10.7.0.0/16 host", filtered}, []string{"web missing fence 10.1.0.0 [fw hub e]"}},
		"an open port beside the filter":    {[]string{"fw 1 table=1,dst=10.7.0.0/16 host"}, []string{"web bypass 10.1.0.0 [fw hub e]"}},
	} {
		if got, coverage := audit(t, c.flows...); !slices.Equal(got, c.want) || coverage.Unfollowed > 0 {
			t.Errorf("%s: found %q with %+v; want %q", name, got, coverage, c.want)
		}
	}
}
