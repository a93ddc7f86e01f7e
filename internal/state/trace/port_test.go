package trace_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var served = netip.MustParsePrefix("10.1.0.0/16")

// pair returns the switches w and e, whose ports e and w are linked, with some flows.
func pair(flows ...string) *trace.Snapshot {
	s := trace.NewSnapshot()
	s.AddLink(&pb.LinkInfo{A: "w", APort: "e", B: "e", BPort: "w", Up: true, Cost: 5})
	for _, text := range flows {
		words := strings.Fields(text)
		s.Table(words[0]).Add(parseFlow(words[1:]))
	}
	return s
}

// auditPair takes a network that lacks its switches and links.
func auditPair(n *netfile.Network, s *trace.Snapshot) (faults []trace.Fault, _ trace.Coverage) {
	n.Switches = []netfile.Switch{{Name: "w", Region: "west", Role: netfile.Edge}, {Name: "e", Region: "east", Role: netfile.Edge}, {Name: "fw", Region: "west", Role: netfile.Firewall}}
	n.Links = []netfile.Link{{A: "w", APort: "e", B: "e", BPort: "w", Cost: 1}}
	coverage := trace.Audit(must.Get(bootstrap.New(n, bootstrap.Options{Seed: 1})).Plan, s, func(f trace.Finding) { faults = append(faults, f.Fault) })
	return faults, coverage
}

func wantOutcomes(t *testing.T, what any, s *trace.Snapshot, want ...trace.Fate) {
	t.Helper()
	var got []trace.Fate
	for _, w := range trace.Follow(s, trace.Packet{End: trace.End{Switch: "w", Port: "in"}, Dst: served.Addr(), Tag: trace.Tag{Known: true}}) {
		got = append(got, w.Outcome())
	}
	if !slices.Equal(got, want) {
		t.Errorf("%v: the ways end as %q, want %q", what, got, want)
	}
}

func TestNoPacketIsDeliveredThatAPortLoses(t *testing.T) {
	for _, c := range []struct {
		sw, port        string
		trait           rule.Trait
		bridged, routed trace.Fate
	}{
		{"e", "out", rule.Dark, trace.PortDown, trace.PortDown},
		{"e", "out", rule.Mute, trace.PortDown, trace.PortDown},
		{"e", "out", rule.Deaf, trace.Delivered, trace.Delivered},
		{"w", "in", rule.Deaf, trace.NotTaken, trace.NotTaken},
		{"e", "out", rule.Protected, trace.Dropped, trace.Delivered},
		{"e", "w", rule.NoIPv4, trace.Delivered, trace.NotForwarded},
		{"e", "", rule.NoIPv4, trace.Delivered, trace.NotForwarded},
		{"e", "", rule.NoIPv6, trace.Delivered, trace.Delivered},
	} {
		bridges, routers := pair("w 1 any e", "e 1 any out"), pair()
		addRoutes(routers, "w 10.1.0.0/16 e,e 10.1.0.0/16 on_link out")
		for s, want := range map[*trace.Snapshot]trace.Fate{bridges: c.bridged, routers: c.routed} {
			s.Table("e").Add(rule.PortTrait{Port: "w", Trait: rule.Protected}.Flow())
			s.Table(c.sw).Add(rule.PortTrait{Port: c.port, Trait: c.trait}.Flow())
			wantOutcomes(t, c, s, want)
		}
	}
}

func TestWhatARouterMayDoUnseenIsNotFollowed(t *testing.T) {
	for trait, doubted := range map[rule.PortTrait]bool{
		{Trait: rule.Netfilter}: true, {Trait: rule.NetfilterAtInput}: false, {Trait: rule.IPsec}: true, {Trait: rule.Unread + "nftables"}: true,
		{Port: "w", Trait: rule.NoARP}: true, {Port: "out", Trait: rule.NoARP}: true, {Port: "w", Trait: rule.IPv6Disabled}: false,
		{Port: "w", Trait: rule.Shaped}: false, {Port: "out", Trait: rule.Shaped}: true,
	} {
		s, want := pair(), []trace.Fate{trace.Delivered}
		addRoutes(s, "w 10.1.0.0/16 e,e 10.1.0.0/16 on_link out")
		if s.Table("e").Add(trait.Flow()); doubted {
			want = []trace.Fate{trace.Unknown, trace.Delivered}
		}
		wantOutcomes(t, trait, s, want...)
	}
}

func TestANeighbourThatMayBeAProxyIsFollowed(t *testing.T) {
	for trait, want := range map[rule.PortTrait][]trace.Fate{
		{Port: "w", Trait: rule.ProxyARP}:   {trace.Unknown, trace.Delivered},
		{Port: "w", Trait: rule.ProxyNDP}:   {trace.Unclaimed},
		{Port: "out", Trait: rule.ProxyARP}: {trace.Unclaimed},
	} {
		s := pair()
		addRoutes(s, "w 10.1.0.0/16 on_link e,e 10.1.0.0/16 on_link out")
		s.Table("e").Add(trait.Flow())
		wantOutcomes(t, trait, s, want...)
	}
}

func TestAGatewayIsFollowedOnlyIfItIsTheNeighbour(t *testing.T) {
	for address, want := range map[string]trace.Fate{"10.0.0.2": trace.Delivered, "fe80::2": trace.Delivered, "10.0.0.3": trace.Unknown, "fe80::3": trace.Unknown} {
		s, gateway := pair(), netip.MustParseAddr(address)
		addRoutes(s, "w 10.1.0.0/16 e,e 10.1.0.0/16 on_link out,e 10.0.0.2/32 lo")
		s.Table("e").Add(rule.PortTrait{Port: "w", Trait: rule.OwnAddress, Address: netip.MustParseAddr("fe80::2")}.Flow())
		s.Table("e").Add(rule.PortTrait{Port: "out", Trait: rule.OwnAddress, Address: netip.MustParseAddr("fe80::3")}.Flow())
		s.Table("w").Add(rule.PortTrait{Port: "e", Trait: rule.IPv4Gateway, Address: gateway}.Flow())
		wantOutcomes(t, address, s, want)
		s.Table("w").Add(rule.PortTrait{Port: "e", Trait: rule.Unanswered, Address: gateway}.Flow())
		wantOutcomes(t, "no answer from "+address, s, trace.Unknown)
	}
}

func TestAGatewayThatStandsForAnotherStationIsNotFollowed(t *testing.T) {
	for station, want := range map[rule.MAC]trace.Fate{{6, 1}: trace.Delivered, {6, 2}: trace.Unknown} {
		s := pair()
		addRoutes(s, "w 10.1.0.0/16 e,e 10.1.0.0/16 on_link out")
		s.Table("e").Add(rule.PortTrait{Port: "w", Trait: rule.OwnAddress, Station: rule.MAC{6, 1}}.Flow())
		s.Table("w").Add(rule.PortTrait{Port: "e", Trait: rule.IPv4Gateway, Station: station}.Flow())
		wantOutcomes(t, station, s, want)
	}
}

func TestATraceFollowsConnectionTracking(t *testing.T) {
	s := pair("w 1 any ct:table=255:0x01 e", "e 1 any ct:table=0:0x00")
	s.Table("e").Add(&pb.Flow{Priority: 2, Match: &pb.Match{Other: "ct_state=0x00000020/0x00000020"}})
	s.Table("e").Add(&pb.Flow{Priority: 3, Match: &pb.Match{Other: "ct_state=0x00000022/0x00000022"}, Actions: []*pb.Action{{Kind: &pb.Action_Output{Output: "out"}}}})
	wantOutcomes(t, "tracked", s, trace.Delivered, trace.Dropped)
}

func TestASentryKeepsATenantsPacketFromTheOperatorsFlows(t *testing.T) {
	s := pair("w 1 any uplink")
	s.Table("w").Add(rule.Bar(rule.Attachment{Port: "in"}, served).Flow())
	s.Table("w").Add(&pb.Flow{Priority: rule.SentryPriority, Cookie: rule.SentryCookie, Actions: []*pb.Action{{Kind: &pb.Action_Other{Other: rule.StopTenants}}}})
	wantOutcomes(t, "with a bar", s, trace.Delivered)
	s.Table("w").Add(rule.Admission(1, rule.Attachment{Port: "in"}, served, 7).Flow())
	wantOutcomes(t, "with an admission", s, trace.Barred)
}

func TestAPacketWhoseVLANIsNotGivenMeetsEachBarOfItsPort(t *testing.T) {
	s, other, own := pair("e 65535 frames", "e 1 any out"), rule.Attachment{Port: "in", VLAN: 100}, rule.Attachment{Port: "in", VLAN: 200}
	lay(s, rule.Match{Prefix: served})
	s.Table("w").Add(rule.Bar(other, served).Flow())
	s.Table("w").Add(rule.Bar(own, served).Flow())
	s.Table("w").Add(rule.Rule{Service: 2, Match: rule.Match{Prefix: served, From: own}}.Flow())
	barred := 0
	for _, w := range trace.Follow(s, trace.Packet{End: trace.End{Switch: "w", Port: "in"}, Dst: served.Addr()}) {
		if w.Fate == trace.Barred {
			barred++
		}
	}
	if barred != 1 {
		t.Errorf("%d ways end at a bar", barred)
	}
}

// lay gives the pair the rules of service 1, from some first one on.
func lay(s *trace.Snapshot, first rule.Match) {
	label := rule.NewLabel(1, false, rule.Cleared, 5, 0)
	s.Table("w").Add(rule.Rule{Service: 1, Match: first, Action: rule.Action{Port: "e", Next: label}}.Flow())
	s.Table("e").Add(rule.Rule{Service: 1, Match: rule.Match{Label: label}, Action: rule.Action{Deliver: true}}.Flow())
}

func TestAnApplianceIsNeitherBlamedNorTrusted(t *testing.T) {
	s, filtering := pair(
		"w 65535 frames", "w 65533 labels", "w 65535 table=250,filter=labelled_IPv4 to_appliance out", "w 65533 in=back,dst=0.0.0.0/0,filter=given_back to_filter",
		"w 65531 in=back,filter=not_passed", "w 65531 in=out,filter=not_passed", "w 0 table=1,reg13=1 goto=251", "w 65535 table=251,filter=reg13=1 from_filter",
	), rule.NewLabel(1, false, rule.Cleared, 6, 0)
	s.Table("w").Add(rule.Rule{Service: 1, Match: rule.Match{Prefix: served}, Action: rule.Action{Filter: true, Next: filtering}}.Flow())
	lay(s, rule.Match{Label: filtering})
	wantOutcomes(t, "lit", s, trace.UpToAppliance)
	if faults, coverage := auditPair(&netfile.Network{Services: []netfile.Service{{Name: "own", Prefix: served, From: "w", To: "e"}}}, s); faults != nil || coverage.Unfollowed == 0 {
		t.Errorf("audit finds %v with %+v", faults, coverage)
	}
	s.Table("w").Add(rule.PortTrait{Port: "out", Trait: rule.Dark}.Flow())
	wantOutcomes(t, "dark", s, trace.PortDown)
}

func TestABroadcastIsNoDelivery(t *testing.T) {
	for mac, want := range map[rule.MAC]trace.Fate{{}: trace.Broadcast, {6}: trace.Delivered} {
		s := pair("w 65535 frames")
		s.Table("w").Add(rule.Rule{Service: 1, Match: rule.Match{Prefix: served}, Action: rule.Exit{Attachment: rule.Attachment{Port: "out"}, MAC: mac}.Action()}.Flow())
		wantOutcomes(t, mac, s, want)
	}
}

func TestAFrameThatKeepsItsLabelsAddressIsNoDelivery(t *testing.T) {
	address := &pb.Action{Kind: &pb.Action_Other{Other: "set_field:eth_dst=06:00:00:00:00:02"}}
	out := &pb.Action{Kind: &pb.Action_Output{Output: "out"}}
	for want, actions := range map[trace.Fate][]*pb.Action{trace.Unaddressed: {out, address}, trace.Delivered: {address, out}} {
		s := pair("e 65535 frames")
		lay(s, rule.Match{Prefix: served})
		s.Table("e").Add(&pb.Flow{Table: rule.LocalTable, Priority: 9, Actions: actions})
		wantOutcomes(t, actions, s, want)
	}
}

func TestAuditHoldsAPathAgainstItsConstraints(t *testing.T) {
	for most, want := range map[uint64][]trace.Fault{4: {trace.BrokenConstraint}, 5: nil} {
		s, service := pair(), netfile.Service{Name: "web", Prefix: served, From: "w", To: "e"}
		lay(s, rule.Match{Prefix: served})
		service.MaxCost = most
		if got, _ := auditPair(&netfile.Network{Services: []netfile.Service{service}}, s); !slices.Equal(got, want) {
			t.Errorf("at a cost of at most %d, audit finds %v", most, got)
		}
	}
}

func TestABypassOverACutLinkIsOnlyNotReady(t *testing.T) {
	s := pair()
	s.AddLink(&pb.LinkInfo{A: "w", APort: "round", B: "e", BPort: "round"})
	lay(s, rule.Match{Prefix: served})
	s.Table("w").Add(rule.Protection{Port: "e", Via: "round", Ring: 77, Hops: 1}.Flow())
	s.Table("e").Add(rule.BypassEnd())
	s.Table("e").Add(rule.PortTrait{Port: "round", Trait: rule.Dark}.Flow())
	faults, coverage := auditPair(&netfile.Network{Services: []netfile.Service{{Name: "web", Prefix: served, From: "w", To: "e"}}}, s)
	if slices.Contains(faults, trace.BrokenProtection) || coverage.Unready != 1 {
		t.Errorf("audit finds %v, with %+v", faults, coverage)
	}
}

func TestTheBypassOfATaggedFirstRuleIsFollowed(t *testing.T) {
	s := pair()
	s.AddLink(&pb.LinkInfo{A: "w", APort: "round", B: "e", BPort: "round", Up: true})
	lay(s, rule.Match{Prefix: served, From: rule.Attachment{Port: "in", VLAN: 100}})
	s.Table("w").Add(rule.Protection{Port: "e", Via: "round", Ring: 77, Hops: 1}.Flow())
	s.Table("e").Add(rule.BypassEnd())
	p := trace.Packet{End: trace.End{Switch: "w", Port: "in"}, Dst: served.Addr(), Tag: trace.Tag{VLAN: 100, Known: true}}
	if got := trace.Standbys(s, p, trace.Follow(s, p)[0])[0].Ways[0].Fate; got != trace.Rejoined {
		t.Errorf("it ends as %q", got)
	}
}

func TestAuditTriesANeighboursAddressAnywhereInItsSubnet(t *testing.T) {
	s := pair()
	for sw, own := range map[string]string{"w": "10.0.0.1/32", "e": "10.0.0.254/32"} {
		addRoutes(s, fmt.Sprintf("%s %s lo,%[1]s 10.0.0.0/24 on_link %[3]s", sw, own, strings.Trim("we", sw)))
	}
	got, _ := auditPair(&netfile.Network{Policies: []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}}}, s)
	if !slices.Equal(got, []trace.Fault{trace.Bypass}) {
		t.Errorf("audit finds %v", got)
	}
}

func TestAuditDoubtsATenantWithNoSentry(t *testing.T) {
	s := pair()
	s.Table("w").Add(rule.Admission(1, rule.Attachment{Port: "in"}, served, 7).Flow())
	if _, coverage := auditPair(new(netfile.Network), s); coverage.Unfollowed != 1 {
		t.Errorf("the coverage is %+v", coverage)
	}
}
