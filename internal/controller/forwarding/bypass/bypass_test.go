package bypass_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding/bypass"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// protecting returns a settled world in which the link from a to b carries services.
func protecting(t *testing.T, links string) *world {
	w := wired(t, links)
	w.carried[w.at("a b")] = true
	w.settle()
	return w
}

func (w *world) drain(p port) {
	until := w.View.Time() + time.Minute.Microseconds()
	w.Commit(w.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: uint32(p.sw), Port: p.name}, Until: until}}}))
}

func TestABypassSharesNoRiskWithItsLink(t *testing.T) {
	for links, want := range map[string]string{
		"a-b a-b a-c c-b":                     "c b",
		"a-b:x a-b a-c c-b":                   "c b",
		"a-b:x a-b:y a-c c-b":                 "b'",
		"a-b:x;y a-c c-b:w;y a-d d-e:z e-b:w": "d e b",
		"a-b a-b":                             "",
		"a-b:x a-c:x c-b":                     "",
	} {
		w := protecting(t, links)
		w.want(want)
		if link := w.link(w.at("a b")); w.planner.Spur(link) != (want == "") || w.planner.Protected(0, link) != (want != "") {
			t.Errorf("%s: spur %v, protected %v", links, w.planner.Spur(link), w.planner.Protected(0, link))
		}
	}
}

func TestTheLinksOfARingShareItsRulesWheneverTheyCome(t *testing.T) {
	const n = 9
	for _, apart := range []time.Duration{0, time.Second} {
		w := newWorld(t, viewtest.Ring(n, 2))
		for _, p := range w.ports() {
			w.carried[p] = true
			w.run(apart)
		}
		w.settle()
		w.wantRules(4*n, 2*n)
	}
}

func TestABypassHasAtMostMaxHops(t *testing.T) {
	for size, hops := range map[int]int{rule.MaxHops + 1: rule.MaxHops, rule.MaxHops + 2: 0} {
		w := newWorld(t, viewtest.Ring(size, 1))
		w.carried[w.at("s0 e0")] = true
		if w.run(tick); len(w.tunnel(w.at("s0 e0"))) != hops || w.planner.Spur(0) != (hops == 0) {
			t.Errorf("a ring of %d has a bypass of %d links", size, len(w.tunnel(w.at("s0 e0"))))
		}
	}
}

func TestABypassIsTheCheapestUnlessLargeRegionsHideIt(t *testing.T) {
	for size, want := range map[int]string{1: "d e b", 5000: "c b"} {
		n := new(netfile.Network)
		for _, name := range strings.Fields("a b c d e x y") {
			n.Switches = append(n.Switches, netfile.Switch{Name: name, Region: "r", Role: netfile.Core})
		}
		for ends, cost := range map[string]uint32{"ab": 100, "ac": 500, "cb": 500, "ad": 100, "de": 100, "eb": 100} {
			n.Links = append(n.Links, netfile.Link{A: ends[:1], APort: ends[1:], B: ends[1:], BPort: ends[:1], Cost: cost})
		}
		for i := range size {
			n.Links = append(n.Links, netfile.Link{A: "ab"[i%2:][:1], APort: fmt.Sprint(i), B: "xy"[i%2:][:1], BPort: fmt.Sprint(i), Cost: 1})
		}
		w := newWorld(t, n)
		w.carried[w.at("a b")] = true
		w.run(tick)
		w.want(want)
	}
}

func TestACutAndItsRepairChangeNoRule(t *testing.T) {
	w := protecting(t, "a-b a-c c-b")
	w.Commit(w.down(w.at("a b")))
	changes := w.run(4 * time.Second)
	if w.state(w.at("a b")) != bypass.Delivers {
		t.Error("the bypass is not said to deliver")
	}
	clear(w.carried) // The services move off, and back.
	changes += w.run(4 * time.Second)
	w.Commit(w.up(w.at("a b")))
	w.carried[w.at("a b")] = true
	if changes += w.run(4 * time.Second); changes > 0 {
		t.Errorf("%d rules changed", changes)
	}
}

func TestABypassInUseIsMendedInTwoRoundsOfAStormAndThenRisksGiveWay(t *testing.T) {
	w := protecting(t, "a-b a-b a-c c-b a-d d-e e-b")
	w.storm = true
	w.Commit(w.down(w.at("a b")), w.down(w.at("c b")))
	if w.run(2 * tick); w.state(w.at("a b")) != bypass.Mendable {
		t.Error("the services were not told to wait")
	}
	w.want("d e b")
	w.Commit(w.down(w.at("d e")))
	w.run(tick)
	w.want("b'")
	w.Commit(w.up(w.at("a b")))
	w.Pass(time.Minute)
	w.storm = false
	w.settle()
	w.wantRules(0, 0)
	w.Commit(w.down(w.at("a b")), w.down(w.at("a b'")))
	if w.run(tick); w.state(w.at("a b")) != bypass.None {
		t.Error("the services wait for a bypass that cannot be")
	}
}

func (w *world) flap(p port) {
	for range 4 {
		w.Commit(w.down(p))
		w.Pass(time.Second)
		w.Commit(w.up(p))
		w.Pass(time.Second)
	}
}

func TestOnceItsLinkIsBackABypassLeavesItsDuctEvenForUnsteadyLinks(t *testing.T) {
	w := protecting(t, "a-b a-b a-c c-b")
	w.Commit(w.down(w.at("a b")), w.down(w.at("a c")))
	w.run(tick)
	w.want("b'")
	for range 4 {
		w.Commit(w.down(w.at("a c")), w.down(w.at("c b")))
		w.Pass(time.Second)
		w.Commit(w.up(w.at("a c")), w.up(w.at("c b")))
		w.Pass(time.Second)
	}
	w.Commit(w.up(w.at("a b")))
	w.run(4 * time.Second)
	if w.want("c b"); len(w.View.Unsteady()) != 2 {
		t.Errorf("the unsteady links are %v", w.View.Unsteady())
	}
}

func TestControllersThatSkipRoundsReachEveryLinkInAStorm(t *testing.T) {
	w := newWorld(t, viewtest.Ring(16, 1))
	for _, p := range w.ports() {
		w.carried[p] = true
	}
	w.storm = true
	for range 21 {
		w.run(tick)
		w.Pass(7 * tick)
	}
	w.wantRules(32, 32)
}

func TestABypassLeavesADrainedLinkAndAnUnsteadyOneIfItCan(t *testing.T) {
	for only, spoil := range map[string]func(*world, port){"": (*world).drain, "c b": (*world).flap} {
		for links, want := range map[string]string{"a-b a-c c-b a-d d-e e-b": "d e b", "a-b a-c c-b": only} {
			w := protecting(t, links)
			spoil(w, w.at("c b"))
			w.settle()
			w.want(want)
			w.wantRules(min(1, len(want)), len(want)/2)
		}
	}
}

func TestANewBypassPassesNoSwitchThatTakesNoPart(t *testing.T) {
	w := wired(t, "a-b a-c c-b a-d d-b a-e e-f f-b")
	w.devices[w.at("c").sw].deaf = true
	w.devices[w.at("d").sw].install(&pb.RuleChange{Remove: []*pb.Flow{rule.BypassEnd()}})
	w.reportAll()
	w.carried[w.at("a b")], w.carried[w.at("a d")], w.carried[w.at("d b")] = true, true, true
	w.settle()
	w.want("e f b")
	w.wantRules(1, 2)
}

func TestOldRulesStayUntilTheirHeadAcknowledges(t *testing.T) {
	w := protecting(t, "a-b a-c c-b a-d d-e e-b")
	w.devices[0].stuck = true
	w.Commit(w.down(w.at("c b")))
	w.run(2 * tick)
	w.Commit(w.up(w.at("c b")))
	w.run(10 * time.Second)
	w.wantRules(1, 3)
	w.devices[0].stuck = false
	w.settle()
	w.wantRules(1, 1)
}

func TestAnUnneededBypassGoes(t *testing.T) {
	w := protecting(t, "a-b a-c c-b")
	clear(w.carried)
	w.Pass(time.Minute)
	w.settle()
	w.wantRules(0, 0)
}

func TestAStormSweepsSlowlyOnlyWhileFewRulesAreSpare(t *testing.T) {
	p := wired(t, "a-b").View.Plan()
	calm := bypass.MaySweep(p, false, 10, 1000)
	if few, many := bypass.MaySweep(p, true, 250, 1000), bypass.MaySweep(p, true, 251, 1000); few == 0 || few > calm/100 || many != calm {
		t.Errorf("a round may sweep %d of a few, %d of many, and %d in a calm", few, many, calm)
	}
}
