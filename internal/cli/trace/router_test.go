package trace_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/trace"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestRoutersSendPacketsBackAndDropThoseThatNoNeighbourOwns(t *testing.T) {
	s := trace.NewSnapshot()
	s.AddLink(&pb.LinkInfo{A: "a", APort: "eth0", B: "b", BPort: "eth0", Up: true})
	for sw, own := range map[string]string{"a": "10.0.0.1/32", "b": "10.0.0.2/32"} {
		add := func(prefix, port string, first ...*pb.Action) {
			p, output := netip.MustParsePrefix(prefix), &pb.Action{Kind: &pb.Action_Output{Output: port}}
			s.Table(sw).Add(&pb.Flow{Priority: uint32(p.Bits()), Match: &pb.Match{Prefix: evidence.PrefixBytes(p)}, Actions: append(first, output)})
		}
		s.Table(sw).Add(rule.Router())
		add(own, rule.OwnPort)
		add("10.0.0.0/24", "eth0", &pb.Action{Kind: &pb.Action_Other{Other: rule.OnLink}})
		add("0.0.0.0/0", "eth0")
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
