package forwarding_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The operators' own flows bring an unlabelled packet from w to m, on its way to the firewall.
func TestAnApplicationTakesNoPassingPacketRoundItsFirewall(t *testing.T) {
	t.Parallel()
	net := wiring(t, "w-m:1 m-fw:5 fw-e:5 m-e:1")
	for i, s := range net.Switches {
		net.Switches[i].Region = s.Name
	}
	net.Switches[net.Index()["fw"]].Role = netfile.Firewall
	net.Policies = []netfile.Policy{{FromRegion: "w", ToRegion: "e", Via: netfile.Firewall}}
	w := newWorld(t, net)
	w.Grant(&pb.PlanGrant{Name: "shop"}).Write(viewtest.Put("short", "11.0.0.0/8", "m", "e"))
	w.settle()
	_, way := w.sendFrom("m", plan.Attachment{Port: "w"}, netip.MustParseAddr("11.0.0.1"))
	known.Wrong(t, "application-takes-transit", way.Fate == trace.Delivered && !slices.Contains(way.Switches(), "fw"), false, true)
}
