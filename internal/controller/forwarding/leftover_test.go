package forwarding_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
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

func TestRulesFromAnotherClusterBringARound(t *testing.T) {
	w := newWorld(t, diamond())
	left := rule.Rule{Service: 1, Match: rule.Match{Prefix: prefix}, Action: rule.Action{Port: "e", Next: rule.NewLabel(1, false, rule.Cleared, 1, 0)}}
	w.Commit(w.S[w.id("w")].Report(viewtest.Set(left.Flow())))
	var symptom error
	if _, is := forwarding.RoundAt(w.View, w.View.Time()-forwarding.Tick.Microseconds()); !is {
		symptom = errors.New("a switch holds a rule that the plan does not ask for, and no round will remove it")
	}
	known.Bug(t, "rules-outlive-their-cluster", symptom)
}

func TestAMendGoesRoundASwitchThatInstallsNothing(t *testing.T) {
	w := newWorld(t, diamond(netfile.Service{Name: "v", Prefix: prefix, From: "w", To: "e"}))
	w.settle()
	w.checkSettled()
	w.cut(w.linkAt("w", "e"))
	for range 4 * 64 {
		w.decide()
		for sw, d := range w.devices {
			if sw != int(w.id("x")) {
				for _, change := range d.inbox {
					d.install(change)
				}
			}
			d.inbox = nil
			w.report(sw)
		}
	}
	var symptom error
	if way, _ := w.send(w.View.Plan().Services()[0]); !slices.Equal(way.Switches(), []string{"w", "y", "e"}) {
		symptom = fmt.Errorf("ten seconds after the cut, packets are sent by %v", way.Switches())
	}
	known.Bug(t, "mend-waits-for-deaf-switch", symptom)
}
