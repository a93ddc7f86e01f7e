package trace_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestRoutersSendPacketsBackAndDropThoseThatNoNeighbourOwns(t *testing.T) {
	s := trace.NewSnapshot()
	s.AddLink(&pb.LinkInfo{A: "a", APort: "eth0", B: "b", BPort: "eth0", Up: true})
	for sw, own := range map[string]string{"a": "10.0.0.1/32", "b": "10.0.0.2/32"} {
		addRoutes(s, fmt.Sprintf("%s %s lo,%[1]s 10.0.0.0/24 on_link eth0,%[1]s 0.0.0.0/0 eth0", sw, own))
	}
	for dst, want := range map[string]string{
		"10.0.0.2": fmt.Sprint("[a b]", trace.Delivered), "10.0.0.3": fmt.Sprint("[a]", trace.Unclaimed), "10.9.0.1": fmt.Sprint("[a b a b]", trace.Looped),
	} {
		ways := trace.Follow(s, trace.Packet{End: trace.End{Switch: "a"}, Dst: netip.MustParseAddr(dst)})
		if got := fmt.Sprint(ways[0].Switches(), ways[0].Fate); len(ways) != 1 || got != want {
			t.Errorf("%s has %d ways, and the first is %s, want %s", dst, len(ways), got, want)
		}
	}
}

// The routers w and e are both on a LAN that passes no handshake, and have links to the firewall.
func TestAWayBetweenRoutersThatTheViewCannotSeeIsNotCalledSound(t *testing.T) {
	network := &netfile.Network{
		Switches: []netfile.Switch{
			{Name: "w", Region: "west", Role: netfile.Edge}, {Name: "fw", Region: "west", Role: netfile.Firewall}, {Name: "e", Region: "east", Role: netfile.Edge},
		},
		Links:    []netfile.Link{{A: "w", APort: "fw", B: "fw", BPort: "w", Cost: 1}, {A: "e", APort: "fw", B: "fw", BPort: "e", Cost: 1}},
		Policies: []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}},
	}
	plan := must.Get(bootstrap.New(network, bootstrap.Options{Seed: 1})).Plan
	for routes, sound := range map[string]bool{
		"w 10.3.0.0/16 fw":                   true,
		"w 10.3.0.0/16 lan":                  false,
		"w 10.3.7.0/24 lan,w 10.3.0.0/16 fw": false,
		"w 10.255.0.3/32 lan":                false,
		"w 0.0.0.0/0 lan":                    false,
		"w 0.0.0.0/0 lan,w 10.0.0.0/8 fw,fw 10.0.0.0/8 uplink":       true,
		"w 10.3.0.0/16 fw,fw 10.3.7.0/24 lan":                        true,
		"w 10.9.0.0/16 x,e 10.9.0.0/16 x":                            false,
		"w 10.0.0.0/29 on_link fw,e 10.0.0.3/32 lo":                  false,
		"w 10.9.0.0/16 x,e 0.0.0.0/0 uplink":                         true,
		"w 10.9.0.0/16 customer":                                     true,
		"e 192.0.2.3/32 lo,w 10.9.0.0/16 lan,e 10.9.0.0/16 customer": false,
		"e 10.1.0.0/16 lan":                                          true,
	} {
		s := trace.NewSnapshot()
		for _, l := range network.Links {
			s.AddLink(&pb.LinkInfo{A: l.A, APort: l.APort, B: l.B, BPort: l.BPort, Up: true})
		}
		addRoutes(s, "w 10.1.0.0/16 on_link hosts,w 192.0.2.0/24 on_link lan,fw 10.3.0.0/16 e")
		addRoutes(s, "e 10.3.0.0/16 on_link hosts,e 192.0.2.0/24 on_link lan,e 10.255.0.3/32 lo,"+routes)
		coverage := trace.Audit(plan, s, func(f trace.Finding) { t.Errorf("with %s, it finds %v", routes, f) })
		if (coverage.Unfollowed == 0) != sound {
			t.Errorf("with %s, %d are unfollowed", routes, coverage.Unfollowed)
		}
	}
}

// addRoutes takes a list of "ROUTER PREFIX [on_link] PORT".
func addRoutes(s *trace.Snapshot, routes string) {
	for route := range strings.SplitSeq(routes, ",") {
		words := strings.Fields(route)
		p := netip.MustParsePrefix(words[1])
		actions := []*pb.Action{{Kind: &pb.Action_Other{Other: foreign.OnLink}}, {Kind: &pb.Action_Output{Output: words[len(words)-1]}}}
		if words[2] != foreign.OnLink {
			actions = actions[1:]
		}
		s.AddFlow(words[0], foreign.Fact{Trait: foreign.IsRouter}.Flow())
		s.AddFlow(words[0], &pb.Flow{Priority: uint32(p.Bits()), Match: &pb.Match{Prefix: evidence.PrefixBytes(p)}, Actions: actions})
	}
}
