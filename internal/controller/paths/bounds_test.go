package paths_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// allocations counts those of the next round. They stand for its work, since no search or reading goes without some.
// They are the whole process's, so its callers are not parallel.
func (w *world) allocations() uint64 { return w.cost().Mallocs }

// cost returns the Mallocs and TotalAlloc of the next round.
func (w *world) cost() runtime.MemStats {
	w.report(paths.Tick, 1)
	round, _ := paths.RoundAt(w.View, w.before)
	round.Resumed = true // No path is reviewed.
	router := w.routers.At(w.View)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	w.deriver.Derive(round, router)
	runtime.ReadMemStats(&after)
	return runtime.MemStats{Mallocs: after.Mallocs - before.Mallocs, TotalAlloc: after.TotalAlloc - before.TotalAlloc}
}

// dearestRound returns the most allocations of eight rounds that no switch hears, after one that has read the news.
func (w *world) dearestRound() (most uint64) {
	w.allocations()
	for range 8 {
		most = max(most, w.allocations())
	}
	return most
}

func wantBounded(t *testing.T, few, many int, cost func(count int) uint64) {
	t.Helper()
	small, large := cost(few), cost(many)
	if t.Logf("%d allocations with %d, and %d with %d", small, few, large, many); large > small*3/2 {
		t.Error("the work grows with them")
	}
}

func TestARoundsSearchesAreBoundedHoweverManyServicesHaveNoLawfulRoute(t *testing.T) {
	wantBounded(t, 1500, 12_000, func(count int) uint64 {
		w := laid(t, "a-m m-z", "")
		w.crowd(count, &pb.ServiceConstraints{AvoidSwitches: []string{"m"}})
		return w.dearestRound()
	})
}

// Few of these links share no duct, so every pair needs the long search.
func TestARoundMakesOneLongSearchHoweverManyPairsNeedIt(t *testing.T) {
	cost := func(count int) uint64 {
		n := network("a-z")
		n.Links = nil
		for i, ducts := range strings.Fields("abdfgijlms abcfhimpqst cdeghjknqt aiklmqt beghjklnopqr elnost fhilmpqr fgjmoq hikmnpr abeiqrt ajrt cdeklo") {
			l := netfile.Link{A: "a", APort: fmt.Sprint(i), B: "z", BPort: fmt.Sprint(i), Cost: uint32(i + 1)}
			l.Ducts = netfile.Ducts(strings.Join(strings.Split(ducts, ""), ";"))
			n.Links = append(n.Links, l)
		}
		w := newWorld(t, n, 1)
		w.putPairs(count)
		w.tick()
		return w.dearestRound()
	}
	// A round takes up to sixteen pairs, and the short search costs half as much.
	if one, four := cost(1), cost(4); four > 3*one {
		t.Errorf("%d allocations for one pair, and %d for four", one, four)
	}
	wantBounded(t, 16, 64, cost)
}

func TestAChangeOfThePlanCostsTheSameWithMoreServices(t *testing.T) {
	wantBounded(t, 1000, 8000, func(count int) uint64 {
		w := laid(t, "a-m m-z", "")
		w.crowd(count, nil)
		w.untilWhole(w.tick)
		w.settle()
		w.edit(&pb.PlanEdit{Services: []*pb.PlanService{w.service("back", "12.0.0.0/8", "z", "a", nil)}})
		return w.allocations()
	})
}

// The links of the duct that no path takes must cost the others' backups nothing.
func TestCheckingBackupsCostsTheSameInALargerDuct(t *testing.T) {
	wantBounded(t, 100, 3000, func(count int) uint64 {
		links := []string{"a-m m-z a-x:20 x-z:20"}
		for i := range count {
			links = append(links, fmt.Sprintf("s%d-s%d", i, i+1))
		}
		n := network(strings.Join(links, " "))
		for i := range n.Links {
			if i < 2 || i >= 4 {
				n.Links[i].Ducts = "leased"
			}
		}
		w := newWorld(t, n, 1)
		w.crowd(1, nil)
		w.settle()
		var bytes uint64
		for i := range uint32(128) {
			w.dear[w.link("s0", "s1")] = i % 2
			bytes += w.cost().TotalAlloc
		}
		return bytes
	})
}

// BenchmarkReplanAmongPolicies times the round after a change of the plan, with a policy between any two of 200 regions.
func BenchmarkReplanAmongPolicies(b *testing.B) {
	n := network("a-f f-z")
	for i := range 200 {
		n.Switches = append(n.Switches, netfile.Switch{Name: fmt.Sprint("s", i), Region: fmt.Sprint("r", i), Role: netfile.Edge})
		for k := range 200 {
			n.Policies = append(n.Policies, netfile.Policy{FromRegion: fmt.Sprint("r", i), ToRegion: fmt.Sprint("r", k), Via: netfile.Firewall})
		}
	}
	w := newWorld(b, n, 1)
	w.crowd(100, nil)
	w.settle()
	for capacity := uint64(1); b.Loop(); capacity++ {
		b.StopTimer()
		w.setCapacity("a", "f", capacity)
		w.report(paths.Tick, 1)
		b.StartTimer()
		w.decide(nil)
	}
}

func TestANetworkThatNeverHadAServiceHasOneRoundInSixteen(t *testing.T) {
	w, rounds := newWorld(t, network("a-z"), 1), 0
	for range 3 * 16 {
		w.commit(paths.Tick)
		if _, is := paths.RoundAt(w.View, w.before); is {
			rounds++
		}
	}
	if rounds != 3 {
		t.Errorf("there were %d rounds", rounds)
	}
}

// A retired chain lingers until its service has rested, and its owner can see to it that it never does.
func TestRestlessConstraintsPileUpNoRules(t *testing.T) {
	for name, c := range map[string]func(change int) *pb.ServiceConstraints{
		"that forbid the path": func(change int) *pb.ServiceConstraints {
			return &pb.ServiceConstraints{AvoidSwitches: []string{[]string{"b", "c"}[change%2]}}
		},
		"that allow it": func(change int) *pb.ServiceConstraints { return &pb.ServiceConstraints{MaxCost: uint64(100 + change)} },
	} {
		w, most := laid(t, "a-b b-z a-c c-z", ""), 0
		for change := range 60 {
			w.putPay("z", c(change))
			for range 20 {
				w.tick()
				most = max(most, len(w.device("z").table.Rules))
			}
			if w.down() > 0 {
				t.Fatalf("%s: it is down after change %d", name, change)
			}
		}
		if most > 8 { // The one in use, its successor, those that linger, and those retired between two sweeps.
			t.Errorf("%s: the last switch came to have %d rules", name, most)
		}
	}
}

// There is more to do than a round allows, and several owners want it, so the order of every queue shows in the decisions.
func TestRestartedAndSlowControllersAgreeUnderABacklog(t *testing.T) {
	t.Parallel()
	n := must(gen.Generate("small", 1, gen.Overrides{Switches: new(60), Services: new(2500), Seconds: new(1)})).Network
	w := newWorld(t, n, 1)
	var apps []*viewtest.Application
	for _, name := range []string{"a", "b", "c"} {
		apps = append(apps, w.Grant(&pb.PlanGrant{Name: name, Rate: 9000, Sites: []*pb.PlanSite{{}, {Port: segment.HandOver}}}))
	}
	var skipper paths.Deriver
	for round := range 40 {
		switch d := pick(w.rng, w.devices...); w.rng.IntN(10) {
		case 0, 1, 2, 3, 4:
			app := w.rng.IntN(len(apps))
			w.writeAll(apps[app], w.randomWrites(n, 200+app))
		case 5, 6:
			d.dead = true
		case 7:
			d.restart(true)
		case 8:
			w.report(time.Duration(w.rng.IntN(3000))*time.Millisecond, 1)
		}
		w.report(paths.Tick, 1)
		want := decision.NewSet(w.decide(nil)).Root()
		r, _ := paths.RoundAt(w.View, w.before)
		for i, other := range []*paths.Deriver{new(paths.Deriver), &skipper} {
			if w.rng.IntN(3) == 0 && (decision.NewSet(other.Derive(r, new(routers.Cache).At(w.View))).Root() != want || other.Summary() != w.deriver.Summary()) {
				t.Fatalf("in round %d, deriver %d differs, and counts %+v for %+v", round, i, other.Summary(), w.deriver.Summary())
			}
		}
		if w.rng.IntN(3) > 0 {
			w.deliver()
		}
	}
	if w.View.NumServices() < 4000 {
		t.Errorf("there are only %d services", w.View.NumServices())
	}
}

func (w *world) randomWrites(n *netfile.Network, block int) []*pb.Operation {
	var operations []*pb.Operation
	for _, i := range w.rng.Perm(1500)[:200] {
		o := viewtest.Put(fmt.Sprint(i), fmt.Sprintf("%d.%d.%d.0/24", block, i/256, i%256), pick(w.rng, n.Switches...).Name, pick(w.rng, n.Switches...).Name)
		if w.rng.IntN(5) == 0 {
			o = viewtest.Remove(fmt.Sprint(i))
		} else if w.rng.IntN(8) == 0 {
			o.Put.Constraints = &pb.ServiceConstraints{MaxCost: 1 + w.rng.Uint64N(3000)}
		}
		operations = append(operations, o)
	}
	return operations
}
