package forwarding_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

// The route that avoids the link from a to b still crosses a, which can no longer be told of it.
func TestAServiceLeavesAnUnvouchedLinkWithoutTheHelpOfItsEnds(t *testing.T) {
	t.Parallel()
	network := &netfile.Network{Services: []netfile.Service{{Name: "v", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: "x", To: "y"}}}
	for _, name := range []string{"a", "b", "c", "x", "y"} {
		network.Switches = append(network.Switches, netfile.Switch{Name: name, Region: "r", Role: netfile.Edge})
	}
	for ends, cost := range map[string]uint32{"xa": 1, "ab": 1, "by": 1, "ac": 2, "cy": 2, "xc": 9} {
		network.Links = append(network.Links, netfile.Link{A: ends[:1], APort: ends[1:], B: ends[1:], BPort: ends[:1], Cost: cost})
	}
	w := newWorld(t, network)
	w.settle()
	w.checkSettled()
	for range 6 {
		w.Pass(50 * time.Second)
		w.Commit(w.S[w.id("c")].Report(viewtest.Heartbeat()), w.S[w.id("x")].Report(), w.S[w.id("y")].Report())
	}
	for range 4 * 64 {
		w.checkPure(w.decide())
		for _, name := range []string{"c", "x", "y"} {
			d := w.devices[w.id(name)]
			for _, change := range d.inbox {
				d.install(change)
			}
			d.inbox = nil
			w.report(int(w.id(name)))
		}
	}
	if way, _ := w.send(w.View.Plan().Services()[0]); !slices.Equal(way.Switches(), []string{"x", "c", "y"}) {
		t.Errorf("packets go by %v", way.Switches())
	}
}
