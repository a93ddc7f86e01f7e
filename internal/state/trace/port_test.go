package trace_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// pair returns the linked switches w and e, with a service that is not laid and some flows.
func pair(t *testing.T, service netfile.Service, flows ...string) *world {
	return newWorld(t, netfile.Network{Services: []netfile.Service{service}}, "w-e").flows(flows...)
}

func TestNoPacketIsDeliveredThatAPortLoses(t *testing.T) {
	for _, c := range []struct {
		sw, port        string
		trait           foreign.Trait
		bridged, routed trace.Fate
	}{
		{"e", "out", foreign.Dark, trace.PortDown, trace.PortDown},
		{"e", "out", foreign.Mute, trace.PortDown, trace.PortDown},
		{"e", "out", foreign.Deaf, trace.Delivered, trace.Delivered},
		{"w", "in", foreign.Deaf, trace.NotTaken, trace.NotTaken},
		{"e", "out", foreign.Protected, trace.Dropped, trace.Delivered},
		{"e", "w", foreign.NoIPv4, trace.Delivered, trace.NotForwarded},
		{"e", "", foreign.NoIPv4, trace.Delivered, trace.NotForwarded},
		{"e", "", foreign.NoIPv6, trace.Delivered, trace.Delivered},
	} {
		bridges, routers := pair(t, web, "w 1 any e", "e 1 any out").snapshot(true), pair(t, web).snapshot(true)
		addRoutes(routers, "w 10.1.0.0/16 e,e 10.1.0.0/16 on_link out")
		for s, want := range map[*trace.Snapshot]trace.Fate{bridges: c.bridged, routers: c.routed} {
			s.AddFlow("e", foreign.Fact{Port: "w", Trait: foreign.Protected}.Flow())
			s.AddFlow(c.sw, foreign.Fact{Port: c.port, Trait: c.trait}.Flow())
			wantOutcomes(t, c, s, want)
		}
	}
}

func TestWhatARouterMayDoUnseenIsNotFollowed(t *testing.T) {
	for trait, doubted := range map[foreign.Fact]bool{
		{Trait: foreign.Netfilter}: true, {Trait: foreign.NetfilterAtInput}: false, {Trait: foreign.IPsec}: true, {Trait: foreign.Unread, Text: "nftables"}: true,
		{Port: "w", Trait: foreign.NoARP}: true, {Port: "out", Trait: foreign.NoARP}: true, {Port: "w", Trait: foreign.IPv6Disabled}: false,
		{Port: "w", Trait: foreign.Shaped}: false, {Port: "out", Trait: foreign.Shaped}: true,
	} {
		s, want := pair(t, web).snapshot(true), []trace.Fate{trace.Delivered}
		addRoutes(s, "w 10.1.0.0/16 e,e 10.1.0.0/16 on_link out")
		if s.AddFlow("e", trait.Flow()); doubted {
			want = []trace.Fate{trace.Unknown, trace.Delivered}
		}
		wantOutcomes(t, trait, s, want...)
	}
}

func TestANeighbourThatMayBeAProxyIsFollowed(t *testing.T) {
	for trait, want := range map[foreign.Fact][]trace.Fate{
		{Port: "w", Trait: foreign.ProxyARP}:   {trace.Unknown, trace.Delivered},
		{Port: "w", Trait: foreign.ProxyNDP}:   {trace.Unclaimed},
		{Port: "out", Trait: foreign.ProxyARP}: {trace.Unclaimed},
	} {
		s := pair(t, web).snapshot(true)
		addRoutes(s, "w 10.1.0.0/16 on_link e,e 10.1.0.0/16 on_link out")
		s.AddFlow("e", trait.Flow())
		wantOutcomes(t, trait, s, want...)
	}
}

func TestAGatewayIsFollowedOnlyIfItIsTheNeighbour(t *testing.T) {
	for address, want := range map[string]trace.Fate{"10.0.0.2": trace.Delivered, "fe80::2": trace.Delivered, "10.0.0.3": trace.Unknown, "fe80::3": trace.Unknown} {
		for _, answers := range []bool{true, false} {
			s, gateway := pair(t, web).snapshot(true), netip.MustParseAddr(address)
			addRoutes(s, "w 10.1.0.0/16 e,e 10.1.0.0/16 on_link out,e 10.0.0.2/32 lo")
			s.AddFlow("e", foreign.Fact{Port: "w", Trait: foreign.OwnAddress, Address: netip.MustParseAddr("fe80::2")}.Flow())
			s.AddFlow("e", foreign.Fact{Port: "out", Trait: foreign.OwnAddress, Address: netip.MustParseAddr("fe80::3")}.Flow())
			s.AddFlow("w", foreign.Fact{Port: "e", Trait: foreign.IPv4Gateway, Address: gateway}.Flow())
			if answers {
				wantOutcomes(t, address, s, want)
				continue
			}
			s.AddFlow("w", foreign.Fact{Port: "e", Trait: foreign.Unanswered, Address: gateway}.Flow())
			wantOutcomes(t, "no answer from "+address, s, trace.Unknown)
		}
	}
}

func TestAGatewayThatStandsForAnotherStationIsNotFollowed(t *testing.T) {
	for station, want := range map[foreign.Station]trace.Fate{{6, 1}: trace.Delivered, {6, 2}: trace.Unknown} {
		s := pair(t, web).snapshot(true)
		addRoutes(s, "w 10.1.0.0/16 e,e 10.1.0.0/16 on_link out")
		s.AddFlow("e", foreign.Fact{Port: "w", Trait: foreign.OwnAddress, Station: foreign.Station{6, 1}}.Flow())
		s.AddFlow("w", foreign.Fact{Port: "e", Trait: foreign.IPv4Gateway, Station: station}.Flow())
		wantOutcomes(t, station, s, want)
	}
}

func TestASecondTagHidesAPacketFromTheNextSwitch(t *testing.T) {
	const tag = "push_vlan:0x8100 set_field:vlan_vid=0x1007 "
	for flow, want := range map[string]trace.Fate{"w 1 any " + tag + "e": trace.Delivered, "w 1 any " + tag + tag + "e": trace.Unmatched, "w 1 any " + tag + tag + "pop_vlan e": trace.Delivered} {
		wantOutcomes(t, flow, pair(t, web, flow, "e 1 dst=10.0.0.0/8 out").snapshot(false), want)
	}
}

func TestATraceFollowsConnectionTracking(t *testing.T) {
	s := pair(t, web, "w 1 any ct:table=255:0x01 e", "e 1 any ct:table=0:0x00").snapshot(true)
	s.AddFlow("e", &pb.Flow{Priority: 2, Match: &pb.Match{Other: "ct_state=0x00000020/0x00000020"}})
	s.AddFlow("e", &pb.Flow{Priority: 3, Match: &pb.Match{Other: "ct_state=0x00000022/0x00000022"}, Actions: []*pb.Action{{Kind: &pb.Action_Output{Output: "out"}}}})
	wantOutcomes(t, "tracked", s, trace.Delivered, trace.Dropped)
}

func TestAuditTriesANeighboursAddressAnywhereInItsSubnet(t *testing.T) {
	w := newWorld(t, netfile.Network{Policies: westEastFirewall}, "w-e w!fw")
	s, got := w.snapshot(true), []trace.Fault(nil)
	for sw, own := range map[string]string{"w": "10.0.0.1/32", "e": "10.0.0.254/32"} {
		addRoutes(s, fmt.Sprintf("%s %s lo,%[1]s 10.0.0.0/24 on_link %[3]s", sw, own, strings.Trim("we", sw)))
	}
	trace.Audit(w.View.Plan(), s, func(f trace.Finding) { got = append(got, f.Fault) })
	if !slices.Equal(got, []trace.Fault{trace.Bypass}) {
		t.Errorf("audit finds %v", got)
	}
}
