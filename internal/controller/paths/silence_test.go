package paths_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The main property test holds a switch only to the decisions that it has taken, so it would miss one that was never made.
// Here switches fall silent at any moment, even before they have reported their last change. One round after any change of the plan,
// no packet may miss a waypoint or reach another tenant if a switch that has a rule of its path still listens.
func TestOneRoundEnforcesAChangeAtAnyStopThatListens(t *testing.T) {
	t.Parallel()
	exposed := 0
	for seed := *firstSeed; seed < *firstSeed+*numSeeds; seed++ {
		trial := newTrial(t, seed)
		for range 400 {
			switch d := pick(trial.rng, trial.devices...); trial.rng.IntN(16) {
			case 0, 1:
				trial.replan()
			case 2:
				trial.write()
			case 3:
				trial.nudge()
			case 4, 5:
				d.deaf, d.mute = true, true
			case 6, 7:
				d.deaf, d.mute = false, false
			}
			trial.epochs = nil
			trial.note()
			trial.tick()
			for _, in := range trial.probes {
				trip := trial.plane().send(in)
				if trip.out == nil || trial.now().allows(in, &trip) {
					continue
				}
				if exposed++; slices.ContainsFunc(trip.stops, func(i int) bool { return !trial.devices[trip.switches[i]].deaf }) {
					t.Fatalf("seed %d, version %d: %v goes %v to %v, and is filtered at %v", seed, trial.View.Version(), in, trip.switches, trip.out, trip.filtered)
				}
			}
		}
	}
	if exposed == 0 {
		t.Error("no path was ever out of reach")
	}
}

// allows reports whether a delivered packet has left at the end of a service that takes it, past the waypoints that are due.
func (e *epoch) allows(in probe, t *trip) bool {
	return slices.ContainsFunc(e.services, func(s plan.Service) bool {
		screened := e.screened(s, t)
		if s.Out.Port == "" { // It may go on to a former last switch.
			s.To = t.at()
		}
		return takes(s, in) && endsAt(s, t) && screened && e.screened(s, t)
	})
}

func TestAForbiddenPathIsCountedUntilItsSwitchesHaveRemovedIt(t *testing.T) {
	w := laid(t, "a-z a-f1 f1-z", "")
	w.device("a").deaf, w.device("z").deaf = true, true
	w.edit(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "north", ToRegion: "south", ViaRole: "firewall"}}})
	for i, next := range []string{"z", "a", "a"} {
		for range 20 {
			w.step(longest)
		}
		if got := w.deriver.Summary().Exposed; got != 2-i {
			t.Errorf("with %d ends deaf it counts %d switches", 2-i, got)
		}
		w.device(next).deaf = false
	}
}

// The main property test looks for lost packets only while the plan stands still.
func TestAChangeOfThePlanThatSparesAPathLosesNoPacket(t *testing.T) {
	n := network("a-f1 f1-m m-z f1-x:500 x-y:500")
	n.Switches[2].Role = "nat"
	w := newWorld(t, n, 1)
	w.edit(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "north", ToRegion: "south", ViaRole: "firewall;nat"}}})
	w.putPay("z", &pb.ServiceConstraints{AvoidSwitches: []string{"y"}})
	w.settle()
	cast := func(role string) *pb.PlanEdit {
		return &pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "x", Region: "north", Role: role}}}
	}
	for _, edit := range []*pb.PlanEdit{
		cast("nat"), cast("firewall"), cast("edge"),
		{Policies: []*pb.PlanPolicy{{FromRegion: "south", ToRegion: "north", ViaRole: "firewall"}}},
		{Wire: []*pb.PlanLink{{A: uint32(w.id("a")), APort: "0", B: uint32(w.id("x")), BPort: "0", Floor: 500}}},
		{Unwire: []*pb.PlanPort{{Switch: uint32(w.id("f1")), Port: "x"}}},
		{Services: []*pb.PlanService{w.service("all", "0.0.0.0/0", "a", "m", nil)}},
		{Switches: []*pb.PlanSwitchEdit{{Name: "new", Region: "north", Role: "firewall", Key: switchKey(1).Public().Bytes()}}},
	} {
		w.edit(edit)
		for range 20 {
			w.report(longest, 1)
			for sw, change := range w.decide(nil) {
				for _, s := range must(segment.Steps(change)) {
					if item, _ := s.Item(); s.Remove && segment.KindOf(s.Key) != segment.KindBackup {
						t.Errorf("after %v, switch %d loses %+v", edit, sw, item)
					}
				}
			}
			w.deliver()
			pay, _ := w.View.Service(0, "pay")
			if way := w.way(pay); way != "a f1 m z" {
				t.Fatalf("after %v the path is %q", edit, way)
			}
		}
	}
}

// In turmoil the status may say too little, but never more than the reported entries do over the links that the view has up.
func TestAServiceThatCountsAsProtectedSurvivesAnyOneCut(t *testing.T) {
	t.Parallel()
	cuts := 0
	for seed := *firstSeed; seed < *firstSeed+*numSeeds; seed++ {
		trial := newTrial(t, seed)
		for range 200 {
			switch trial.rng.IntN(12) {
			case 0:
				trial.fail()
			case 1:
				pick(trial.rng, trial.replan, trial.write)()
			}
			trial.report(pick(trial.rng, paths.Tick, longest), 0.7)
			n, err := trial.checkStatuses()
			if cuts += n; err != nil {
				t.Fatalf("seed %d, version %d: %v", seed, trial.View.Version(), err)
			}
			trial.decide(nil)
			trial.deliver()
		}
	}
	if cuts == 0 {
		t.Error("no service was protected")
	}
}

func (w *world) checkStatuses() (cuts int, _ error) {
	f, p := fabric.New(w.View), w.shownPlane()
	up := p.live
	for s := range w.View.Services() {
		status := f.Status(&s)
		if status.State == fabric.Stopped {
			continue
		}
		p.live = up
		trip := p.send(probeOf(s))
		if trip.out == nil {
			return cuts, fmt.Errorf("the packets of %+v end at %v, and its status is %+v", s, trip.switches, status)
		}
		for i := 0; status.State == fabric.Protected && i < len(trip.links); i++ {
			p.live = func(l plan.Link) bool { return up(l) && wireOf(l) != wireOf(trip.links[i]) }
			if cuts++; p.send(probeOf(s)).out == nil {
				return cuts, fmt.Errorf("%+v counts as protected, and would not survive a cut of %v", s, trip.links[i])
			}
		}
	}
	return cuts, nil
}

// shownPlane is the data plane as the view has it.
func (w *world) shownPlane() *plane {
	p := w.plane()
	p.table = func(sw ident.Switch) *segment.Table { return &w.devices[sw].shown }
	p.live = func(l plan.Link) bool {
		a, b := w.View.Port(l.A, l.APort), w.View.Port(l.B, l.BPort)
		return fact.Joined(&a, &b)
	}
	return p
}

// These switches are worse than agents. They install any step that was ever sent to them, in any order, again and again, and whatever it expects.
func TestNoOrderOfStepsLoopsAPacketOrSparesItAWaypoint(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*numSeeds; seed++ {
		trial := newTrial(t, seed)
		trial.keepsKeys = true
		sent := make([][]segment.Step, len(trial.devices))
		found := trial.judged(func() {
			for range 300 {
				if trial.rng.IntN(8) == 0 {
					trial.fail()
				}
				trial.report(pick(trial.rng, paths.Tick, longest), 0.6)
				changes := trial.decide(nil)
				for _, d := range trial.devices {
					sent[d.id], d.inbox = append(sent[d.id], must(segment.Steps(changes[d.id]))...), nil
					trial.force(d, sent[d.id])
				}
				for _, in := range trial.probes {
					if trip := trial.plane().send(in); trip.looped || trip.out != nil && !trial.now().allows(in, &trip) {
						trial.violate("misled", "%v goes %v to %v, and is filtered at %v", in, trip.switches, trip.out, trip.filtered)
					} else if trip.out != nil {
						trial.tally["delivered"]++
					}
				}
			}
		})
		if found != "" || trial.tally["delivered"] == 0 {
			t.Errorf("-paths.seed %d: %d packets are delivered; %s", seed, trial.tally["delivered"], found)
		}
	}
}

// force has a switch take one of some steps, and a few of the newest.
func (w *world) force(d *device, steps []segment.Step) {
	if len(steps) == 0 {
		return
	}
	newest := steps[max(0, len(steps)-8):]
	for _, s := range []segment.Step{pick(w.rng, steps...), pick(w.rng, newest...), pick(w.rng, newest...)} {
		if d.decided[s.Key] = s.Value; s.Remove {
			delete(d.decided, s.Key)
		}
	}
	d.install()
}

func TestAFullTableTakesAWiderPrefixOrHalfOfASplitOne(t *testing.T) {
	for _, prefixes := range [][]string{{"10.0.0.0/7"}, {"10.0.0.0/9", "10.128.0.0/9"}} {
		w, edit := laid(t, "a-z", ""), new(pb.PlanEdit)
		w.device("a").room = 1
		for i, prefix := range prefixes {
			edit.Services = append(edit.Services, w.service([]string{"pay", "rest"}[i], prefix, "a", "z", nil))
		}
		w.edit(edit)
		for range time.Second / paths.Tick {
			w.tick()
		}
		if rules := w.device("a").table.Rules; w.down() != len(prefixes)-1 || rules[0].Payload.Prefix.Bits() == 8 {
			t.Errorf("of %v, %d are down, and the rules are %+v", prefixes, w.down(), rules)
		}
	}
}

func TestADrainThatHasRunOutStopsNoPath(t *testing.T) {
	w := laid(t, "a-m m-z", "")
	w.edit(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: uint32(w.id("m"))}, Until: w.View.Time() + 1e6, Reason: "work"}}})
	w.settle()
	w.cut[w.link("a", "m")] = true
	w.settle()
	clear(w.cut)
	w.expect("a m z")
}
