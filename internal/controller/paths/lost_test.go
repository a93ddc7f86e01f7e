package paths_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var northToSouth = []*pb.PlanPolicy{{FromRegion: "north", ToRegion: "south", ViaRole: "firewall"}}

func switchKey(seed byte) keys.Private[keys.Switch] {
	return keys.FromSeed[keys.Switch]([32]byte{seed})
}

// restore recovers from a backup, and no switch has heard of that yet.
func (w *world) restore(backup *view.View) {
	w.View = backup.At(w.View.Version(), w.View.Time())
	w.fence()
	for _, d := range w.devices {
		d.deaf, d.mute = true, true
	}
}

func (w *world) comeBack(name string) {
	d := w.device(name)
	d.deaf, d.mute = false, false
	d.restart(false)
}

func permutations(of []string) (all [][]string) {
	if len(of) == 0 {
		return [][]string{nil}
	}
	for i, last := range of {
		for _, rest := range permutations(slices.Delete(slices.Clone(of), i, i+1)) {
			all = append(all, append(rest, last))
		}
	}
	return all
}

// The view has the backup's entries for each switch that is not back, and they are of a path that has gone.
func TestARecoveryCostsNoPacketInWhateverOrderTheSwitchesComeBack(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(*world){
		"a cost": func(w *world) { w.dear[w.link("f1", "z")] = 100 },
		"a cut":  func(w *world) { w.cut[w.link("f1", "z")], w.dear[w.link("a", "f1")] = true, 100 },
		"a lost role": func(w *world) {
			w.edit(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "f1", Region: "north", Role: "core"}}})
		},
		"a lost number": func(w *world) {
			w.edit(&pb.PlanEdit{Services: []*pb.PlanService{{Name: "pay"}}})
			w.putPay("z", nil)
			w.dear[w.link("f1", "z")] = 100
		},
		"a lost constraint": func(w *world) { w.putPay("z", &pb.ServiceConstraints{AvoidSwitches: []string{"f1"}}) },
	} {
		for _, order := range permutations([]string{"a", "f1", "f2", "z"}) {
			t.Run(name+" "+strings.Join(order, " "), func(t *testing.T) {
				w := laid(t, twoFirewalls, "firewall")
				backup := w.View
				move(w)
				w.settle()
				w.expect("a f2 z")
				w.restore(backup)
				for _, sw := range order {
					w.comeBack(sw)
					for range 20 {
						if w.step(longest); w.down() > 0 {
							t.Fatalf("packets are lost once %s is back", sw)
						}
					}
				}
			})
		}
	}
}

// A lost change had a service take the prefix to z. Now z is under a policy and is not back, and the prefix is to go to x.
func TestANewServiceTakesUpNoPathThatARecoveryLost(t *testing.T) {
	w := newWorld(t, network("a-z a-x a-f1"), 1)
	backup := w.View
	w.putPay("z", nil)
	w.settle()
	w.restore(backup)
	w.edit(&pb.PlanEdit{Policies: northToSouth})
	w.putPay("x", nil)
	w.comeBack("a")
	for range 20 {
		w.step(longest)
		w.expect("")
	}
	w.comeBack("x")
	w.settle()
	w.expect("a x")
}

// enrol adds a switch with a device's table, and wires it to some neighbours.
func (w *world) enrol(name, role string, seed byte, d *device, neighbours ...string) {
	s := *w.S[0]
	s.ID, s.Key, s.At = ident.Switch(len(w.S)), switchKey(seed), evidence.Position{}
	edit := &pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: name, Region: "north", Role: role, Key: s.Key.Public().Bytes()}}}
	for _, peer := range neighbours {
		edit.Wire = append(edit.Wire, &pb.PlanLink{A: uint32(w.id(peer)), APort: name, B: uint32(s.ID), BPort: peer, Floor: 1})
	}
	w.edit(edit)
	d.id, d.booting, w.S, w.devices = s.ID, true, append(w.S, &s), append(w.devices, d)
	w.S[s.ID].At = w.View.Position(s.ID)
}

func emptyDevice() *device {
	return &device{decided: segment.Decided{}, faults: map[segment.Condition]bool{}}
}

// The enrolment of the firewall x is lost. The operators enrol a new firewall, which takes x's number, and then x as a core switch.
func TestALostFirewallIsNotTakenForTheNextToBeEnrolled(t *testing.T) {
	for _, back := range []string{"a", "a y", "x", "a f1 m x y z"} {
		if rounds := roundsThroughALostFirewall(t, back); rounds > 0 {
			t.Errorf("with %s back, x filters for %d rounds", back, rounds)
		}
	}
}

// A chain names its waypoints by their numbers, and only its tags tell the egress that this one is another's.
func TestTheLastSwitchAloneStopsAPathThroughALostFirewall(t *testing.T) {
	if rounds := roundsThroughALostFirewall(t, "y z"); rounds > 0 {
		t.Errorf("x filters for %d rounds", rounds)
	}
}

func roundsThroughALostFirewall(t *testing.T, back string) (rounds int) {
	w, x, y := laid(t, "a-f1 f1-z m-z:1", "firewall"), emptyDevice(), emptyDevice()
	backup, founders := w.View, len(w.S)
	w.enrol("x", "firewall", 7, x, "a", "m")
	w.settle()
	w.expect("a x m z")
	lost, tables := w.plane(), slices.Clone(w.devices)
	lost.table, lost.live = func(sw ident.Switch) *segment.Table { return &tables[sw].table }, func(plan.Link) bool { return true }
	w.S, w.devices = w.S[:founders], w.devices[:founders]
	w.restore(backup)
	x.deaf, x.mute, y.deaf, y.mute = true, true, true, true
	w.enrol("y", "firewall", 8, y)
	w.enrol("x", "core", 7, x, "a", "m")
	for name := range strings.FieldsSeq(back) {
		w.comeBack(name)
	}
	for range 30 {
		w.step(longest)
		p := w.plane()
		if w.device("a").mute { // It still has the links and numbers of the lost history.
			p = lost
		}
		if trip := p.send(probeOf(*w.pay())); trip.out != nil && !slices.Equal(trip.filtered, []ident.Switch{w.id("f1")}) {
			rounds++
		}
	}
	return rounds
}

// The operators found another cluster, whose service ends at x. It hears nothing of z, and x is slow to install its rule.
func TestANewClusterTakesUpNoPathOfTheOld(t *testing.T) {
	old, w := laid(t, "a-z a-x a-f1", ""), newWorld(t, network("a-z a-x a-f1 x-q"), 1)
	w.edit(&pb.PlanEdit{Policies: northToSouth})
	w.putPay("x", nil)
	for i, d := range old.devices {
		w.devices[i].decided = d.decided
		w.devices[i].install()
	}
	w.device("z").deaf, w.device("z").mute, w.device("x").deaf = true, true, true
	w.report(time.Millisecond, 1)
	w.expect("a z")
	for range 20 {
		w.step(longest)
		w.expect("")
	}
	w.device("x").deaf = false
	w.settle()
	w.expect("a x")
}

// The backup is older than the paths, which have followed the links' costs and their services' changes of address.
func TestARecoveryKeepsWhatWorks(t *testing.T) {
	t.Parallel()
	kept := 0
	for seed := *firstSeed; seed < *firstSeed+2**numSeeds; seed++ {
		trial := newTrial(t, seed)
		trial.settle()
		backup := trial.View
		for range 8 {
			trial.nudge()
		}
		trial.settle()
		working := slices.DeleteFunc(slices.Collect(trial.View.Services()), func(s plan.Service) bool { return s.Constraints != "" || trial.way(s) == "" })
		trial.restore(backup)
		for _, i := range trial.rng.Perm(len(trial.devices)) {
			trial.comeBack(backup.Plan().Switch(ident.Switch(i)).Name)
			for range 1 + trial.rng.IntN(16) {
				trial.step(longest)
				if lost := slices.IndexFunc(working, func(s plan.Service) bool { return trial.way(s) == "" }); lost >= 0 {
					t.Fatalf("-paths.seed %d: %+v stops at version %d", seed, working[lost], trial.View.Version())
				}
			}
		}
		kept += len(working)
	}
	if kept == 0 {
		t.Error("no service worked")
	}
}

// Nothing shows where the first of the pair goes, while neither of its ends is back.
func TestOneOfAPairTakesNoNewWayWhileTheOthersIsUnknown(t *testing.T) {
	w := paired(t, network("a-p:1 p-z:1 a-m:5 m-z:5 c-q:1 q-y:1 c-m:20 m-y:20"), "a z c y")
	w.settle()
	backup := w.View
	w.dear[w.link("a", "p")] = 100
	w.await(0, "a m z", time.Minute)
	w.restore(backup)
	for name := range strings.FieldsSeq("c y m q p") {
		w.comeBack(name)
	}
	w.cut[w.link("c", "q")] = true
	for range 30 {
		if w.step(longest); w.half(0) != "a m z" || w.half(1) != "" {
			t.Fatalf("the halves go %q and %q", w.half(0), w.half(1))
		}
	}
	w.comeBack("a")
	w.comeBack("z")
	w.await(1, "c m y", time.Minute)
}
