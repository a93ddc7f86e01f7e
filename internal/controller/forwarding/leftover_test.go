package forwarding_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// diamond joins w to e directly, by way of x, and at a higher cost by way of y.
func diamond(services ...netfile.Service) *netfile.Network {
	network := &netfile.Network{Services: services}
	for _, name := range []string{"w", "e", "x", "y"} {
		network.Switches = append(network.Switches, netfile.Switch{Name: name, Region: "r", Role: netfile.Edge})
	}
	for i, ends := range []string{"we", "wx", "xe", "wy", "ye"} {
		network.Links = append(network.Links, netfile.Link{A: ends[:1], APort: ends[1:], B: ends[1:], BPort: ends[:1], Cost: uint32(1 + i)})
	}
	return network
}

func TestRulesFromAnotherClusterAreRemoved(t *testing.T) {
	t.Parallel()
	for _, labels := range []uint32{1, 20_000} {
		w, left := newWorld(t, diamond()), new(pb.RuleChange)
		for rank := range labels {
			left.Set = append(left.Set, rule.Rule{Service: 1, Match: rule.Match{Label: rule.NewLabel(1, false, rule.Cleared, rank, 0)}}.Flow())
		}
		door := rule.Rule{Service: 1, Match: rule.Match{Prefix: prefix}, Action: rule.Action{Port: "e", Next: rule.NewLabel(1, false, rule.Cleared, 1, 0)}}
		left.Set = append(left.Set, door.Flow())
		w.write("w", left)
		w.settle()
		w.checkSettled()
	}
}

func TestAMendGoesRoundASwitchThatInstallsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, diamond(netfile.Service{Name: "v", Prefix: prefix, From: "w", To: "e"}))
	w.settle()
	w.checkSettled()
	w.devices[w.id("x")].full = true
	w.cut(w.linkAt("w", "e"))
	w.run(64 + 7)
	w.want("w y e", trace.Delivered)
}
