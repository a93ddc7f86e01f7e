package paths_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// rareStep is a step of controllers that decide only one round in eight.
func (w *world) rareStep() {
	for w.report(paths.Tick, 1); w.View.Time()/paths.Tick.Microseconds()%8 != 0; {
		w.report(paths.Tick, 1)
	}
	w.decide(nil)
	w.deliver()
}

// untilWhole steps until the deriver finds no service broken, and returns the block time that this took. It suits more services than outage.
func (w *world) untilWhole(step func()) time.Duration {
	began := w.View.Time()
	for step(); w.deriver.Summary().Broken > 0; step() {
		if w.View.Time()-began > time.Minute.Microseconds() {
			w.tb.Fatalf("after a minute: %+v", w.deriver.Summary())
		}
	}
	return time.Duration(w.View.Time()-began) * time.Microsecond
}

func (w *world) tick() { w.step(paths.Tick) }

// So many ports change in 2 s of a normal day, and of a storm.
const normalPorts, stormPorts = 1500, 4000

// churn lasts for 2 s.
func (w *world) churn(ports int) {
	var downs []*pb.Observation
	far := w.S[w.id("far")]
	for port := range ports {
		downs = append(downs, far.Down(fmt.Sprint(port)))
	}
	w.commit(time.Millisecond, far.Reports(downs)...)
}

// endure goes on for some seconds, in which so many ports keep changing.
func (w *world) endure(seconds, ports int) {
	for range seconds {
		w.churn(ports)
		for range time.Second / paths.Tick {
			w.tick()
		}
	}
}

func TestLayingManyServicesDelaysNoRepair(t *testing.T) {
	t.Parallel()
	w := laid(t, twoFirewalls, "firewall")
	w.crowd(10_000, nil)
	w.tick()
	w.device("f1").dead = true
	w.tick()
	w.tick()
	if w.expect("a f2 z"); w.deriver.Summary().Broken < 5000 {
		t.Fatalf("few were still to be laid: %+v", w.deriver.Summary())
	}
	if took := w.untilWhole(w.tick); took > 1500*time.Millisecond {
		t.Errorf("the rest take %v", took)
	}
}

func TestNewServicesCarryWithinASecondWhileCommitsAreSlow(t *testing.T) {
	w := laid(t, "a-m m-z", "")
	w.crowd(250, nil)
	for range 3 {
		w.rareStep()
	}
	if w.down() > 0 {
		t.Errorf("%d are down", w.down())
	}
}

func TestOneBackupMendsAnyNumberOfServices(t *testing.T) {
	t.Parallel()
	w := laid(t, "a-m m-z a-x:20 x-z:20 a-y:30 y-z:30", "")
	w.crowd(8000, nil)
	w.untilWhole(w.tick)
	w.settle()
	w.device("m").dead, w.device("x").dead = true, true
	w.rareStep()
	if w.rareStep(); w.deriver.Summary().Broken > 0 {
		t.Errorf("%+v", w.deriver.Summary())
	}
}

// No backup skips a waypoint, so each service needs a new chain.
func TestTheServicesOfALostFirewallAreBackWithin400Milliseconds(t *testing.T) {
	t.Parallel()
	w := laid(t, twoFirewalls, "firewall")
	w.crowd(9300, nil)
	w.untilWhole(w.tick)
	w.device("f1").dead = true
	if took := w.untilWhole(w.tick); took > 400*time.Millisecond {
		t.Errorf("they take %v", took)
	}
}

// leftByARareRound returns how many of some services that no backup helps wait for a later one.
func leftByARareRound(t *testing.T, services int) int {
	w := laid(t, "a-m m-z a-x:20 x-z:20", "")
	w.crowd(services-1, nil)
	w.untilWhole(w.tick)
	w.device("z").faults[segment.Condition{Kind: segment.GateShut, Port: "m"}] = true
	w.rareStep()
	w.rareStep()
	return w.deriver.Summary().Broken
}

func TestARareRoundRepairsForThoseThatWereSkipped(t *testing.T) {
	t.Parallel()
	if left := leftByARareRound(t, 8000); left > 0 {
		t.Errorf("%d wait for a later round", left)
	}
}

func TestOneRoundRepairsTenThousandServices(t *testing.T) {
	t.Parallel()
	known.Bug(t, "repairs-lag-in-disaster", "services that wait for a later round", leftByARareRound(t, 10_000), 1808)
}

func TestRemovalsGiveWayToReports(t *testing.T) {
	w := laid(t, "a-m m-z", "")
	app := w.crowd(250, nil)
	w.settle()
	var removals []*pb.Operation
	for i := range 250 {
		removals = append(removals, viewtest.Remove(fmt.Sprint(i)))
	}
	w.writeAll(app, removals)
	changed := 0
	for _, kinds := range w.decided() {
		changed += len(kinds)
	}
	known.Bug(t, "removals-outrank-reports", "rules that one round changes, past 100", changed-100, 400)
}

func TestManyConstrainedPathsReturnToTheirRoutesWithinTenSeconds(t *testing.T) {
	t.Parallel()
	w := laid(t, "a-z:1 a-x:2 x-z:2", "")
	w.dear[w.link("a", "z")] = 10
	w.crowd(2048, &pb.ServiceConstraints{MaxCost: 100})
	w.untilWhole(w.tick)
	clear(w.dear)
	for range 10 * time.Second / paths.Tick {
		w.tick()
	}
	if late := w.count(func(s fabric.Status) bool { return len(s.Path) != 2 }); late > 0 {
		t.Errorf("%d are still on the dearer way", late)
	}
}

func (w *world) count(holds func(fabric.Status) bool) (n int) {
	f := fabric.New(w.View)
	for s := range w.View.Services() {
		if holds(f.Status(&s)) {
			n++
		}
	}
	return n
}

func TestANormalDayLeavesNoServiceOnABackupAndStopsNoMove(t *testing.T) {
	t.Parallel()
	w := laid(t, "a-z a-x:20 x-z:20 z-far far-y:30 z-y", "")
	w.crowd(200, nil)
	w.edit(&pb.PlanEdit{Services: []*pb.PlanService{w.service("quiet", "12.0.0.0/8", "z", "far", nil)}})
	w.settle()
	w.cut[w.link("a", "z")], w.dear[w.link("z", "far")] = true, 100
	riding := func() int { return w.count(func(s fabric.Status) bool { return s.Why == fabric.OnBackup }) }
	if w.endure(9, normalPorts); riding() != 201 {
		t.Errorf("only %d wait for the link to return", riding())
	}
	if w.endure(5, normalPorts); riding() > 0 {
		t.Errorf("%d are still on their backup", riding())
	}
	if during := w.way(w.View.Plan().Services()[1]); during != "z y far" {
		t.Errorf("a path that got dearer goes %q", during)
	}
}

func TestAStormSlowsMoves(t *testing.T) {
	t.Parallel()
	w := laid(t, "a-z a-x:20 x-z:20 z-far", "")
	w.crowd(2000, nil)
	w.settle()
	w.dear[w.link("a", "z")] = 100
	w.endure(5, stormPorts)
	if moved := w.count(func(s fabric.Status) bool { return len(s.Path) == 3 }); moved < 250 || moved > 550 {
		t.Errorf("%d have moved in 5 s", moved)
	}
}

func TestRoomIsGivenOutAndTakenBackWhateverTheLoad(t *testing.T) {
	t.Parallel()
	for _, ports := range []int{normalPorts, stormPorts} {
		s := newShop(t, "a-z a-b b-z c-z c-d d-z z-far")
		for _, name := range []string{"p", "q", "waits"} {
			s.put(name, "10.0.0.0/8 80M", "a")
		}
		s.put("squeezed", "10.0.0.0/8 80M", "c")
		s.settle()
		s.churn(ports)
		s.setCapacity("a", "b", 200)
		s.setCapacity("b", "z", 200)
		s.setCapacity("c", "z", 10)
		s.endure(2, ports)
		s.stands("p: a z 80M, q: a b z 80M, squeezed: c d z 80M, waits: a b z 80M")
	}
}

func TestOneRoundIn32DoesAPeriodsWorkInAPeriod(t *testing.T) {
	t.Parallel()
	w := laid(t, "a-z a-x:20 x-z:20", "")
	w.crowd(500, nil)
	w.settle()
	w.dear[w.link("a", "z")] = 100
	for rounds := 0; rounds < 4; { // Two to move them, and two to protect them.
		if w.report(paths.Tick, 1); w.View.Time()/paths.Tick.Microseconds()%32 == 0 {
			w.decide(nil)
			w.deliver()
			rounds++
		}
	}
	w.report(paths.Tick, 1)
	if done := w.count(func(s fabric.Status) bool { return len(s.Path) == 3 && s.State == fabric.Protected }); done != 501 {
		t.Errorf("only %d have moved, and are protected", done)
	}
}

func TestControllersThatSkipRoundsStillDoAllTheWork(t *testing.T) {
	t.Parallel()
	w := laid(t, twoFirewalls+" a-b b-f2 f2-c c-z", "firewall")
	w.crowd(100, nil)
	w.untilWhole(w.rareStep)
	w.dear[w.link("a", "f1")] = 100
	for range 4 * 63 {
		w.rareStep()
	}
	moved := func(s fabric.Status) bool { return s.State == fabric.Protected && slices.Contains(s.Path, w.id("f2")) }
	if left := len(w.device("f1").table.Rules); left > 0 || w.count(moved) != 101 {
		t.Errorf("%d are moved and protected, and %d old rules are left", w.count(moved), left)
	}
}

func TestServicesThatCanHaveNoPathHoldUpNoOther(t *testing.T) {
	t.Parallel()
	w := laid(t, twoFirewalls, "firewall")
	w.crowd(5000, &pb.ServiceConstraints{MaxCost: 1})
	w.tick()
	w.device("f1").dead = true
	w.edit(&pb.PlanEdit{Services: []*pb.PlanService{w.service("second", "12.0.0.0/8", "a", "z", nil)}})
	w.tick()
	w.tick()
	if w.expect("a f2 z"); w.way(w.View.Plan().Services()[1]) != "a f2 z" {
		t.Error("a new service waits")
	}
}

func TestWithdrawingManyPathsWaitsForNoReport(t *testing.T) {
	t.Parallel()
	for _, every := range []time.Duration{paths.Tick, 4 * paths.Tick} {
		w := laid(t, "a-z a-f1 f1-z", "")
		w.crowd(8000, nil)
		w.untilWhole(w.tick)
		w.edit(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "north", ToRegion: "south", ViaRole: "firewall"}}})
		w.device("a").deaf, w.device("z").mute = true, true
		for range 3 {
			w.step(every)
		}
		if left := len(w.device("z").table.Rules); left > 0 {
			t.Errorf("with a round every %v, %d rules are left after three", every, left)
		}
	}
}

// A stolen key can report as many false entries as the view has room for.
func TestFalseEntriesTakeLittleMemory(t *testing.T) {
	const count = 100_000
	w := laid(t, "a-z z-thief", "")
	thief, r := w.device("thief"), w.device("z").table.Rules[0]
	for i := range uint32(count) {
		r.Service, r.Arrival, r.Chain.From.Port = i+2, &segment.Leg{Service: i + 2}, fmt.Sprint(i)
		thief.decided[r.Entry().Key] = r.Entry().Value
	}
	w.report(paths.Tick, 1)
	round, _ := paths.RoundAt(w.View, w.before)
	before, fresh := liveHeap(), new(paths.Deriver)
	fresh.Derive(round, w.routers.At(w.View))
	grown := int(liveHeap()-before) >> 20
	if runtime.KeepAlive(fresh); !w.settle() || len(thief.decided) > 0 {
		t.Errorf("%d are left", len(thief.decided))
	}
	if t.Log(grown, "MiB"); grown > 8 {
		t.Error("the deriver holds too much")
	}
}
