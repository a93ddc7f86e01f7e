package paths_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAPathGetsAnotherFirewallThoughItsLastTableIsFull(t *testing.T) {
	w := laid(t, twoFirewalls, "firewall")
	w.device("z").room, w.dear[w.link("a", "f1")] = 1, 100
	for range 20 {
		w.step(longest)
		w.expect("a f1 z")
	}
	w.device("f1").dead = true
	w.outage(3 * paths.Tick)
	w.expect("a f2 z")
}

// In each case a sound way exists, on which every switch that needs a new rule would take it.
func TestARepairWaitsForNoSwitchThatItCanDoWithout(t *testing.T) {
	w := laid(t, "a-z:1 a-b:1 b-z:1 a-c:2 c-z:2 a-d:3 d-z:3", "")
	for _, sw := range []string{"b", "c", "d", "z"} {
		w.device(sw).deaf = true
	}
	w.cut[w.link("a", "z")], w.cut[w.link("a", "b")] = true, true
	w.tick()
	w.expect("a c z")

	w = laid(t, "a-m:1 m-z:1 a-x:5 x-z:5", "")
	w.device("m").restart(true)
	w.device("m").deaf = true
	w.tick()
	w.recover("m")
	w.cut[w.link("m", "z")] = true
	w.outage(time.Second)
	w.expect("a x z")
}

func TestAPathGetsAnotherFirewallThoughItsLastSwitchHasNoAgent(t *testing.T) {
	w := laid(t, twoFirewalls, "firewall")
	w.device("z").deaf, w.device("f1").dead = true, true
	w.outage(10 * time.Second)
	known.Bug(t, "mend-waits-for-deaf-switch", "repairs that are not made in 10 s", w.down(), 1)
}

// fence starts a new epoch from the newest version.
func (w *world) fence() {
	next := w.View.Plan().NextRoster()
	next.LastRecovery = next.Epoch
	w.View = must(w.View.Recover(must(next.MarshalVT())))
	for _, d := range w.devices {
		w.S[d.id].At = w.View.Position(d.id)
	}
}

// recover is fence, after which all switches come back but some.
func (w *world) recover(away ...string) {
	w.fence()
	for _, d := range w.devices {
		if d.mute = slices.Contains(away, w.View.Plan().Switch(d.id).Name); !d.mute {
			d.restart(false)
		}
	}
	w.report(time.Millisecond, 1)
}

func TestAnyOneStopThatIsBackFromARecoveryEnforcesANewPolicy(t *testing.T) {
	for _, away := range [][]string{{"f1", "z"}, {"a", "z"}, {"a", "f1"}} {
		w := laid(t, "a-f1 f1-z", "firewall")
		w.recover(away...)
		w.tick()
		w.expect("a f1 z")
		w.edit(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "north", ToRegion: "south", ViaRole: "firewall;core"}}})
		w.tick()
		w.expect("")
	}
}

func TestARecoveryKeepsAPathThatHasMovedSinceTheBackupAndStopsOneThroughALostFirewall(t *testing.T) {
	for waypoint, want := range map[string]string{"f2": "a f2 z", "x": ""} {
		w := laid(t, twoFirewalls+" a-x x-z", "firewall")
		backup := w.View
		w.edit(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "x", Region: "north", Role: map[string]string{"f2": "edge", "x": "firewall"}[waypoint]}}})
		w.dear[w.link("a", "f1")] = 100
		w.settle()
		w.expect("a " + waypoint + " z")
		w.View = backup.At(w.View.Version(), w.View.Time())
		w.recover("a", waypoint)
		w.tick()
		w.expect(want)
	}
}

func TestAPathOutlastsItsPolicyUntilAnotherIsReady(t *testing.T) {
	w := laid(t, "a-f1 f1-z a-z", "firewall")
	w.edit(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "north", ToRegion: "south"}}})
	for range 30 {
		if w.step(longest); w.down() > 0 {
			t.Fatal("packets are lost")
		}
	}
	w.expect("a z")
}

func TestOnlyFromItsNATOnMayAPacketBeForAnotherPrefix(t *testing.T) {
	n := network("a-f1 f1-n n-c c-z")
	n.Switches[2].Role = netfile.NAT
	n.Policies = []netfile.Policy{{FromRegion: "north", ToRegion: "south", Via: "firewall;nat;core"}}
	w := newWorld(t, n, 1)
	w.putPay("z", nil)
	w.settle()
	var translated []string
	for _, d := range w.devices {
		if slices.ContainsFunc(d.table.Rules, func(r segment.Rule) bool { return r.Filter != nil && r.Filter.Translated }) {
			translated = append(translated, w.View.Plan().Switch(d.id).Name)
		}
	}
	if w.expect("a f1 n c z"); len(translated) != 2 || translated[0] != "n" {
		t.Errorf("%v pass on other prefixes", translated)
	}
}

func TestEachTenantHasOneZoneForBothDirections(t *testing.T) {
	w := laid(t, "a-z", "")
	f := fabric.New(w.View)
	tenant := func(s plan.Service) [16]byte {
		return f.Terms(&s).Rule(&segment.Chain{Stops: []segment.Stop{{Switch: s.From}, {Switch: s.To}}}, 0, nil).Screen.Tenant
	}
	there := plan.Service{To: 1, In: plan.Attachment{Port: "p", VLAN: 5}, Out: plan.Attachment{Port: "q"}}
	back, otherVLAN, otherOwner := plan.Service{From: 1, In: there.Out, Out: there.In}, there, there
	otherVLAN.In.VLAN, otherOwner.Owner = 6, 1
	if tenant(there) != tenant(back) || tenant(there) == tenant(otherVLAN) || tenant(there) == tenant(otherOwner) {
		t.Error("the zones do not follow the tenants")
	}
}

func TestRulesOfRemovedServicesAndOfAnotherClusterLeaveNothingBehind(t *testing.T) {
	w, other := laid(t, twoFirewalls+" f1-f2", "firewall"), laid(t, twoFirewalls+" f1-f2 z-q", "firewall")
	w.edit(&pb.PlanEdit{Services: []*pb.PlanService{{Name: "pay"}}})
	for range 2 {
		w.tick()
		for _, d := range w.devices {
			if len(d.table.Rules) > 0 {
				t.Errorf("after a round switch %d has %v", d.id, d.table.Rules)
			}
		}
		for range 100 {
			w.step(longest)
		}
		for i, d := range w.devices {
			if len(d.decided) > 0 {
				t.Errorf("switch %d keeps %+v", d.id, d.table)
			}
			d.decided = other.devices[i].decided
		}
	}
}

func TestAServiceWhoseLastPortIsALinkIsStopped(t *testing.T) {
	w := laid(t, "a-z a-b", "")
	s := w.service("pay", "10.0.0.0/8", "a", "z", nil)
	s.ToPort, s.ToMac = "out", []byte{2, 0, 0, 0, 0, 1}
	w.edit(&pb.PlanEdit{Services: []*pb.PlanService{s}})
	w.settle()
	w.expect("a z")
	w.edit(&pb.PlanEdit{Wire: []*pb.PlanLink{{A: uint32(w.id("z")), APort: "out", B: uint32(w.id("b")), BPort: "in", Floor: 10}}})
	w.tick()
	w.expect("")
}

func TestTheOldChainStaysForASecondAfterTheTurnIsReported(t *testing.T) {
	for late := range 8 {
		w := laid(t, twoFirewalls, "firewall")
		for range 8 * late {
			w.tick()
		}
		for w.dear[w.link("a", "f1")] = 100; w.way(*w.pay()) != "a f2 z"; {
			w.tick()
		}
		for range time.Second / paths.Tick {
			if w.tick(); len(w.device("f1").table.Rules) == 0 {
				t.Fatal("it has gone")
			}
		}
	}
}

// A class is a hash, so two of one owner's lists of what to avoid can have the same. Of these, the first has d and the second c.
func twoOfOneClass(t *testing.T, links string) (w *world, first, second *pb.ServiceConstraints) {
	for i := range 16 {
		links += fmt.Sprintf(" z-q%02d", i)
	}
	w = laid(t, links, "")
	f, s, seen := fabric.New(w.View), *w.pay(), map[segment.Class]*pb.ServiceConstraints{}
	for bits := 0; first == nil; bits++ {
		second = &pb.ServiceConstraints{AvoidSwitches: []string{[]string{"d", "c"}[bits>>16]}}
		for i := range 16 {
			if bits>>i&1 == 1 {
				second.AvoidSwitches = append(second.AvoidSwitches, fmt.Sprintf("q%02d", i))
			}
		}
		s.Constraints = plan.ConstraintsOf(second)
		if class := f.Terms(&s).Class(&fabric.Chain{Number: s.ID}); bits>>16 == 0 {
			seen[class] = second
		} else {
			first = seen[class]
		}
	}
	return w, first, second
}

func TestAPathTakesNoLateBackupThatWasDecidedForAnotherOfItsClass(t *testing.T) {
	w, first, second := twoOfOneClass(t, "a-m m-z m-c c-z m-d:20 d-z:20")
	m := w.device("m")
	var late *letter
	for w.putPay("z", first); late == nil; w.deliver() {
		w.report(paths.Tick, 1)
		if w.decide(nil); len(m.inbox) > 0 && len(m.inbox[0].change.Set) > 0 {
			late, m.deaf = m.inbox[0], true
		}
	}
	w.edit(&pb.PlanEdit{Services: []*pb.PlanService{w.service("second", "11.0.0.0/8", "a", "z", second)}})
	w.tick()
	m.deaf, w.cut[w.link("m", "z")] = false, true
	w.take(m, late)
	known.Wrong(t, "shared-class-opens-backup", w.way(w.View.Plan().Services()[1]), "", "a m c z")
}

func TestAPathTakesNoBackupThatWasLaidForAnotherOfItsClass(t *testing.T) {
	w, first, second := twoOfOneClass(t, "a-z a-c c-z a-d:20 d-z:20")
	w.putPay("z", first)
	w.settle()
	w.edit(&pb.PlanEdit{Services: []*pb.PlanService{w.service("second", "11.0.0.0/8", "a", "z", second)}})
	var ways []string
	for range 200 {
		w.tick()
		w.cut[w.link("a", "z")] = true
		ways = slices.Compact(append(ways, w.way(w.View.Plan().Services()[1])))
		clear(w.cut)
	}
	if slices.Contains(ways, "a c z") || w.down() > 0 {
		t.Errorf("at a cut it would go %q, and %d are down", ways, w.down())
	}
}

func TestAGateThatThePlanForbidsIsCountedUntilItIsShut(t *testing.T) {
	for name, forbid := range map[string]func(*world){
		"revoked": func(w *world) { w.Revoke(w.S[w.id("c")]); w.device("c").mute = true },
		"unwired": func(w *world) {
			w.edit(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: uint32(w.id("z")), Port: "c"}}})
			w.device("c").faults[segment.Condition{Kind: segment.GateShut, Port: "z"}] = true
		},
	} {
		w := laid(t, "a-z z-c", "")
		counts := []int{w.deriver.Summary().WrongGates}
		forbid(w)
		for range 2 {
			w.tick()
			counts = append(counts, w.deriver.Summary().WrongGates)
			w.device("z").faults[segment.Condition{Kind: segment.GateShut, Port: "c"}] = true
		}
		if !slices.Equal(counts, []int{0, 1, 0}) {
			t.Errorf("%s: it counts %v", name, counts)
		}
	}
}

func TestADeriverFollowsARecoveryThatShrinksThePlan(t *testing.T) {
	w := laid(t, "a-b b-z a-c:20 c-z", "")
	backup := w.View
	key := keys.Generate[keys.Switch]()
	w.edit(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "new", Region: "north", Role: "core", Key: key.Public().Bytes()}}})
	w.tick()
	w.View = backup.At(w.View.Version(), w.View.Time())
	w.recover()
	w.report(paths.Tick, 1)
	if difference := w.differs(w.decide(nil)); difference != "" {
		t.Fatal(difference)
	}
	w.expectStatus(fabric.Protected, fabric.None, "", "")
}

func TestNoPathOrBackupCrossesASwitchThatTakesNoServicesOrIsRevoked(t *testing.T) {
	for name, bar := range map[string]func(*world){
		"it only reports": func(w *world) {
			s := w.S[w.id("b")]
			w.commit(time.Millisecond, s.Report(viewtest.Delete(segment.Condition{Kind: segment.Forwards}.Entry().Flow())))
		},
		"it is revoked": func(w *world) { w.Revoke(w.S[w.id("b")]) },
	} {
		t.Run(name, func(t *testing.T) {
			w := laid(t, "a-b b-z a-c:20 c-z", "")
			w.device("b").mute = true
			bar(w)
			w.tick()
			w.expect("a c z")
			w.settle()
			w.device("c").dead = true
			w.expect("")
		})
	}
}

func TestABackupKeepsOutOfItsLinksDuctAndOffADrainedLink(t *testing.T) {
	n := network("a-z a-b b-z a-c c-d d-z")
	n.Links[0].Ducts, n.Links[2].Ducts = "bridge", "bridge"
	w := newWorld(t, n, 1)
	w.putPay("z", nil)
	atACut := func(want string) {
		t.Helper()
		w.settle()
		w.cut[w.link("a", "z")] = true
		w.expect(want)
		clear(w.cut)
	}
	atACut("a c d z")
	drain := func(sw string, lasts time.Duration) {
		w.edit(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: uint32(w.id(sw))}, Until: w.View.Time() + lasts.Microseconds(), Reason: "work"}}})
	}
	drain("c", time.Minute)
	atACut("a b z")
	drain("b", time.Hour)
	atACut("")
	w.report(time.Minute, 1)
	atACut("a c d z")
}

func TestALegLeavesADrainedSwitchThoughThePathsEndsHearNothing(t *testing.T) {
	w := laid(t, "a-f1 f1-m m-z f1-n:20 n-z", "firewall")
	w.device("a").deaf, w.device("z").deaf = true, true
	w.edit(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: uint32(w.id("m"))}, Until: w.View.Time() + 1e9, Reason: "work"}}})
	w.tick()
	w.expect("a f1 n z")
}

// The view has the links of a switch whose agent is dead as down, though they carry packets.
func TestADrainStopsNoPathWhoseEndHasNoAgent(t *testing.T) {
	for _, end := range [][2]string{{"a", "x"}, {"z", "y"}} {
		w := laid(t, "a-x x-m m-y y-z x-n:20 n-y", "")
		w.device(end[0]).deaf, w.cut[w.link(end[0], end[1])] = true, true
		w.edit(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: uint32(w.id("m"))}, Until: w.View.Time() + 1e9, Reason: "work"}}})
		w.settle()
		clear(w.cut)
		w.expect("a x m y z")
		w.device("m").dead = true
		w.expect("a x n y z")
	}
}

func TestNothingWaitsForBlockTimeThatWasSetBack(t *testing.T) {
	w := laid(t, twoFirewalls, "firewall")
	w.device("f1").restart(true)
	w.device("f1").deaf = true
	w.tick()
	w.commit(-time.Hour)
	w.outage(2 * time.Second)
	w.expect("a f2 z")
}

func TestJustAfterAnOutagePathsAreRepairedAndNoneIsMovedByChoice(t *testing.T) {
	w := laid(t, "a-b b-z a-c:20 c-z", "")
	resumed := func(rounds int) {
		for range rounds {
			w.report(paths.Tick, 1)
			r, _ := paths.RoundAt(w.View, w.before)
			r.Resumed = true
			for sw, change := range w.deriver.Derive(r, w.routers.At(w.View)) {
				w.take(w.devices[sw], &letter{version: w.View.Version(), change: change})
			}
		}
	}
	w.dear[w.link("a", "b")] = 100
	resumed(75)
	w.expect("a b z")
	w.device("z").faults[segment.Condition{Kind: segment.GateShut, Port: "b"}] = true
	resumed(1)
	w.expect("a c z")
}

// The status says that such a path is stopped, and nothing can hold its backup to the drain.
func TestNoBackupGoesOnRoundALinkThatHasLeftThePlan(t *testing.T) {
	w := laid(t, "a-m m-z a-x:20 x-z", "")
	w.device("m").dead = true
	w.edit(&pb.PlanEdit{
		Unwire: []*pb.PlanPort{{Switch: uint32(w.id("m")), Port: "z"}},
		Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: uint32(w.id("x"))}, Until: w.View.Time() + 1e9, Reason: "work"}},
	})
	w.expect("a x z")
	w.settle()
	w.expect("")
	w.expectStatus(fabric.Stopped, fabric.Rewired, "a", "")
}

// A new to_mac gives a service a new number. Its old chain stands in, since the last switch takes no rule.
func TestAChainThatStandsInTakesNoBackupThroughADuctThatItMustAvoid(t *testing.T) {
	for _, c := range []*pb.ServiceConstraints{{AvoidDucts: []string{"d"}}, {AvoidDucts: []string{"d"}, MaxCost: 100}} {
		n := network("b-y a-z a-b b-z")
		n.Links[0].Ducts = "d"
		w := newWorld(t, n, 1)
		s := shop{w, w.Grant(&pb.PlanGrant{Name: "shop"})}
		spec := s.spec("p", "10.0.0.0/8", "a")
		spec.Constraints = c
		w.commit(time.Millisecond, s.app.Sign(&pb.Operation{Put: spec}))
		w.settle()
		w.device("z").deaf, spec.ToMac = true, "02:00:00:00:00:02"
		w.commit(time.Millisecond, s.app.Sign(&pb.Operation{Put: spec}))
		w.cut[w.link("a", "z")] = true
		w.tick()
		s.stands("p: a b z")
		l := w.link("b", "z")
		w.edit(&pb.PlanEdit{
			Unwire: []*pb.PlanPort{{Switch: uint32(l.a), Port: l.aPort}},
			Wire:   []*pb.PlanLink{{A: uint32(l.a), APort: l.aPort, B: uint32(l.b), BPort: l.bPort, Floor: 10, Ducts: "d"}},
		})
		w.tick()
		s.stands("p: ")
	}
}
