package paths_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// expectShut settles, and checks which switches have shut their links to which.
func (w *world) expectShut(want string) {
	w.tb.Helper()
	for range 4 {
		w.report(paths.Tick, 1)
		if difference := w.differs(w.decide(nil)); difference != "" {
			w.tb.Fatal(difference)
		}
		w.deliver()
	}
	var shut []string
	settled := w.settle()
	for _, d := range w.devices {
		for _, m := range d.table.Members {
			if len(m.Ports) == 0 {
				shut = append(shut, w.View.Plan().Switch(d.id).Name+":"+strings.Join(w.View.Adjacencies(d.id).Ports(m.Adjacency), ","))
			}
		}
	}
	if slices.Sort(shut); strings.Join(shut, " ") != want || !settled {
		w.tb.Fatalf("%q are shut, and not %q; settled: %v", shut, want, settled)
	}
}

func (w *world) revokeThief() {
	w.device("thief").dead = true
	w.Revoke(w.S[w.id("thief")])
}

func TestASwitchThatMayAdmitARevokedOneIsShutOutUntilItsAgentIsBack(t *testing.T) {
	for name, before := range map[string]func(*world){
		"their link is up": func(*world) {},
		// Its gate outlives the thief's agent.
		"their link is down": func(w *world) { w.device("thief").dead = true; w.settle() },
	} {
		t.Run(name, func(t *testing.T) {
			w := laid(t, "a-b b-z a-z:50 b-thief thief-z", "")
			before(w)
			w.device("b").dead = true
			w.expectShut("")
			w.revokeThief()
			w.expectShut("a:b z:b z:thief")
			w.device("b").restart(false)
			w.expectShut("b:thief z:thief")
			for range 3 { // The hold-downs end.
				w.report(60e9, 1)
			}
			w.settle()
			w.expect("a b z")
			// It has shown that it admits the thief no more.
			w.device("b").dead = true
			w.expectShut("b:thief z:thief")
		})
	}
}

func TestASecondDeadAgentOnTheWayIsShutOutToo(t *testing.T) {
	w := laid(t, "a-z a-c c-b b-thief", "")
	w.device("b").dead, w.device("c").dead = true, true
	w.expectShut("")
	w.revokeThief()
	w.expectShut("a:c")
	w.expect("a z")
}

func TestASwitchWithAGateThatThePlanLacksIsShutOut(t *testing.T) {
	w := laid(t, "a-z a-b b-c", "")
	w.device("b").dead, w.device("c").mute = true, true
	w.edit(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: uint32(w.id("b")), Port: "c"}}})
	w.expectShut("a:b")
}

func TestANeighbourThatKeepsItsLinksAndTakesNoDecisionIsShutOutAfter3s(t *testing.T) {
	w := laid(t, "a-b b-z a-z:50 b-thief thief-z b-c", "")
	w.device("b").deaf, w.cut[w.link("b", "c")] = true, true
	w.revokeThief()
	for tick := range 100 {
		if w.step(paths.Tick); tick < 70 {
			w.expect("a b z")
		} else if len(w.device("a").table.Members) > 1 {
			t.Fatal("z is shut out before it has had its own time")
		}
	}
	w.expectShut("a:b c:b z:b z:thief")
	w.expect("a z")
	w.device("b").deaf = false
	w.expectShut("b:thief z:thief")
	w.expect("a b z")
}

func TestAShutThatComesAfterTheAgentsReturnStopsNoPath(t *testing.T) {
	w := laid(t, "a-b b-z b-thief", "")
	z := w.device("z")
	w.device("b").dead = true
	w.revokeThief()
	w.report(paths.Tick, 1)
	w.decide(nil)
	late := z.inbox
	z.deaf = true
	w.device("b").restart(false)
	w.expectShut("b:thief")
	w.expect("a b z")
	z.deaf, z.inbox = false, late
	w.deliver()
	stopped := w.down()
	w.tick()
	w.expect("a b z")
	known.Bug(t, "late-shut-stops-healed-path", "working paths stopped", stopped, 1)
}

// Each of these once lost packets when a link was opened again, or had a running deriver miss that an ingress was back with no rule.
func TestHistoriesThatOnceFailed(t *testing.T) {
	for _, seed := range []uint64{83169, 83247, 83260} {
		if found := newTrial(t, seed).play(); found != "" {
			t.Errorf("-paths.seed %d: %s", seed, found)
		}
	}
}

// Each end would wait for the other, so as to spare a path that delivers nothing anyway.
func TestALinkThatBothEndsHaveShutOpensThoughBrokenPathsGoRoundIt(t *testing.T) {
	w := laid(t, "a-b b-z z-c b-y:20 y-z:20", "")
	w.edit(&pb.PlanEdit{Services: []*pb.PlanService{w.service("back", "12.0.0.0/8", "c", "b", nil)}})
	w.settle()
	w.cut[w.link("a", "b")], w.cut[w.link("z", "c")] = true, true
	for _, ends := range [][2]string{{"b", "z"}, {"z", "b"}} {
		w.shutLate(ends[0], ends[1])
	}
	w.expectShut("")
}

// shutLate has a switch take the decision of a quarantine that has ended.
func (w *world) shutLate(name, port string) {
	d := w.device(name)
	id, _ := w.View.Plan().LinkAt(d.id, port)
	e := segment.Members{Adjacency: fabric.New(w.View).Numbers(d.id, id).Own}.Entry()
	d.decided[e.Key] = e.Value
	d.install()
}

func TestARepairStopsNoHealedPathThoughALinkIsShutLate(t *testing.T) {
	w, fault := laid(t, "a-m m-z a-x:20 x-z:20", ""), segment.Condition{Kind: segment.GateShut, Port: "m"}
	w.device("z").faults[fault] = true
	w.report(paths.Tick, 1)
	w.decide(nil)
	w.device("z").faults[fault] = false
	w.shutLate("x", "z")
	w.expect("a m z")
	w.deliver()
	known.Bug(t, "late-shut-overtakes-repair", "services that are stopped", w.down(), 1)
}

func TestOpeningABundleAtOneEndStopsNoPathOnItsBackup(t *testing.T) {
	n := network("y-a a-z a-b b-z")
	n.Links = append(n.Links, netfile.Link{A: "a", APort: "z2", B: "z", BPort: "a2", Cost: 10})
	n.Services = []netfile.Service{{Name: "pay", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: "y", To: "z"}}
	w := newWorld(t, n, 1)
	w.settle()
	for _, end := range [][2]string{{"a", "z"}, {"a", "z2"}, {"z", "a"}, {"z", "a2"}} {
		w.shutLate(end[0], end[1])
	}
	w.expect("y a b z")
	w.device("y").deaf, w.device("z").deaf = true, true
	w.tick()
	w.expect("y a b z")
	w.device("y").deaf, w.device("z").deaf = false, false
	for range 100 {
		if w.tick(); w.down() > 0 {
			t.Fatal("packets are lost while the ends open")
		}
	}
	w.expectShut("")
	w.expect("y a z")
}
