package paths_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestADeadSwitchIsPassedWithNoDecision(t *testing.T) {
	w := laid(t, "a-b b-z a-c c-d d-z", "")
	w.expectStatus(fabric.Protected, fabric.None, "", "")
	if rules := w.device("b").table.Rules; len(rules) > 0 {
		t.Errorf("a transit switch has %v", rules)
	}
	w.device("b").dead = true
	w.expect("a c d z")
	w.expectStatus(fabric.Carrying, fabric.OnBackup, "a", "b")
}

func TestABrokenBackupInUseIsMendedAndItsServiceLeftAlone(t *testing.T) {
	w := laid(t, "a-b b-z a-c:20 c-z a-d d-e e-z", "")
	w.device("b").dead, w.device("c").dead = true, true
	w.expect("")
	if kinds := w.decided(); len(kinds) != 1 || !slices.Equal(kinds["a"], []segment.Kind{segment.KindBackup}) {
		t.Fatal(kinds)
	}
	w.deliver()
	w.expect("a d e z")
}

func TestAServiceGoesRoundASwitchThatMendsNothing(t *testing.T) {
	w := laid(t, "a-b b-c c-z b-d:20 d-z b-e e-g g-z a-h:50 h-z", "")
	w.device("b").deaf, w.device("c").dead, w.device("d").dead = true, true, true
	for range 55 {
		w.step(paths.Tick)
	}
	w.expect("a b e g z")
}

func TestADeadFirewallIsReplacedInTwoRounds(t *testing.T) {
	w := laid(t, twoFirewalls, "firewall")
	w.device("f1").dead = true
	w.expect("")
	w.step(paths.Tick)
	w.step(paths.Tick)
	w.expect("a f2 z")
}

func TestAWorkingPathTurnsToANewFirewallOnlyOnceThatIsReported(t *testing.T) {
	w := laid(t, twoFirewalls, "firewall")
	w.dear[wireOf(w.linkTo("f1"))], w.device("z").deaf = 100, true
	for range 40 {
		w.step(longest)
		w.expect("a f1 z")
	}
	w.device("z").deaf = false
	w.settle()
	w.expect("a f2 z")
	if len(w.device("f1").table.Rules) > 0 || len(w.device("z").table.Rules) != 1 {
		t.Error("the old chain stays")
	}
}

func TestEitherEndAloneStopsADemotedFirewall(t *testing.T) {
	for _, hears := range []string{"a", "z"} {
		w := laid(t, "a-f1 f1-z f1-f2:90", "firewall")
		for _, d := range w.devices {
			d.deaf = d.id != w.id(hears)
		}
		w.change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "f1", Region: "north", Role: "core"}}})
		if s := fabric.New(w.View).Status(w.pay()); s.Breach != lawful.Evades || s.Path == nil {
			t.Errorf("the status is %+v", s)
		}
		w.step(paths.Tick)
		w.expect("")
	}
}

func TestARevokedFirewallKnowsNoTagThatIsStillTaken(t *testing.T) {
	w := laid(t, twoFirewalls, "firewall")
	stolen := w.device("f1").table.Rules[0]
	w.Revoke(w.S[w.id("f1")])
	w.device("f1").dead = true
	w.settle()
	w.expect("a f2 z")
	for _, name := range []string{"f2", "z"} {
		for _, r := range w.device(name).table.Rules {
			if r.Arrival.Tag == stolen.Arrival.Tag || r.Arrival.Tag == stolen.Send.Leg.Tag {
				t.Errorf("%s takes a tag that the thief knows", name)
			}
		}
	}
}

func TestASwitchIsToldNoTagForRulesThatItMakesUp(t *testing.T) {
	w := laid(t, "a-f1 f1-z a-f2:20 f2-z", "firewall")
	forged, liar := w.device("f1").table.Rules[0], w.device("f2")
	forged.Chain.Stops = slices.Clone(forged.Chain.Stops)
	forged.Chain.Stops[1].Switch, forged.Chain.Serial = liar.id, 7
	liar.decided[forged.Entry().Key], liar.decided["\x06junk"] = forged.Entry().Value, "junk"
	w.report(paths.Tick, 1)
	changes := w.decide(nil)
	if change := changes[liar.id]; len(changes) != 1 || len(change.Set) > 0 || len(change.Remove) != 2 {
		t.Fatal(changes)
	}
}

func TestAPathLeavesAFirewallThatLosesItsPackets(t *testing.T) {
	w := laid(t, twoFirewalls, "firewall")
	fault := segment.Condition{Kind: segment.ApplianceCutOff, Port: "box"}
	w.device("f1").faults[fault] = true
	w.expectStatus(fabric.Stopped, fabric.ApplianceDown, "f1", "box")
	w.step(paths.Tick)
	w.step(paths.Tick)
	w.expect("a f2 z")
	w.device("f1").faults[fault] = false
	w.settle()
	w.expect("a f1 z")
}

func TestAPathIsFilteredElsewhereThoughItMustCrossTheFirewallThatFails(t *testing.T) {
	for _, c := range []struct{ links, from, way string }{
		{"a-f1 f1-f2 f2-z", "a", "a f1 f2 z"}, {"a-f1 f1-f2 f2-z", "f1", "f1 f2 z"}, {"a-f1 f1-z f1-b b-f2", "a", "a f1 b f2 b f1 z"},
	} {
		w := laid(t, c.links, "firewall")
		w.edit(&pb.PlanEdit{Services: []*pb.PlanService{w.service("pay", "10.0.0.0/8", c.from, "z", nil)}})
		w.settle()
		for _, filter := range []string{"f2", "f1"} {
			w.device("f1").faults[segment.Condition{Kind: segment.FilterLost}] = filter == "f2"
			if !w.settle() {
				t.Errorf("%+v: it never settles", c)
			}
			if trip := w.plane().send(probeOf(*w.pay())); !slices.Equal(trip.filtered, []ident.Switch{w.id(filter)}) || filter == "f2" && w.way(*w.pay()) != c.way {
				t.Errorf("%+v: it goes by %v, and is filtered at %v, not at %s", c, trip.switches, trip.filtered, filter)
			}
		}
	}
}

func TestAPathLeavesAFirewallThatInstallsNothing(t *testing.T) {
	w := laid(t, twoFirewalls, "firewall")
	w.device("f1").restart(true)
	w.device("f1").deaf = true
	w.expectStatus(fabric.Stopped, fabric.MissingRule, "f1", "")
	for range 35 {
		w.step(paths.Tick)
	}
	for range 60 {
		w.expect("a f2 z")
		w.step(longest)
	}
}

func TestALinkThatLosesHeadersCarriesNoService(t *testing.T) {
	for kind, why := range map[segment.ConditionKind]fabric.Reason{segment.NoRoom: fabric.NoRoom, segment.GateShut: fabric.GateShut} {
		w := laid(t, "a-b b-z a-c:20 c-z", "")
		w.device("z").faults[segment.Condition{Kind: kind, Port: "b"}] = true
		w.expectStatus(fabric.Stopped, why, "z", "b")
		w.step(paths.Tick)
		w.expect("a c z")
		w.settle()
		w.expectStatus(fabric.Carrying, fabric.NoBackup, "a", "c")
	}
}

func TestAPortsFaultIsNamed(t *testing.T) {
	for kind, why := range map[segment.ConditionKind]fabric.Reason{segment.PortMissing: fabric.NoHandOver, segment.PortDark: fabric.PortDown} {
		w := laid(t, "a-z", "")
		w.device("z").faults[segment.Condition{Kind: kind}] = true
		w.expectStatus(fabric.Stopped, why, "z", "")
	}
}

func TestAPathWithNoRouteStaysUnlessItIsDrained(t *testing.T) {
	w := laid(t, "a-b b-z", "")
	w.cut[wireOf(w.linkTo("b"))] = true
	w.settle()
	w.expectStatus(fabric.Stopped, fabric.LinkDown, "a", "b")
	clear(w.cut)
	w.expect("a b z")
	w.change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: uint32(w.id("b"))}, Until: w.View.Time() + 1e9, Reason: "work"}}})
	w.step(paths.Tick)
	w.expect("")
}

func TestPathsKeepOffAnUnsteadyLinkAndASilentSwitch(t *testing.T) {
	w := laid(t, "a-b b-z a-c:20 c-z", "")
	for range 4 {
		w.cut[wireOf(w.linkTo("b"))] = !w.cut[wireOf(w.linkTo("b"))]
		w.report(paths.Tick, 1)
	}
	w.settle()
	w.expect("a c z")
	w.report(20*time.Second, 1)
	w.settle()
	w.expect("a b z")
	w.device("b").mute = true
	for range 30 {
		w.report(11*time.Second, 1)
	}
	w.settle()
	w.expect("a c z")
}

func TestAPathTooLongForAHeaderIsCutIntoLegs(t *testing.T) {
	links, want := "a-n1 n199-z", "a"
	for i := 1; i < 199; i++ {
		links, want = links+fmt.Sprintf(" n%d-n%d", i, i+1), want+fmt.Sprint(" n", i)
	}
	w := laid(t, links, "")
	w.expect(want + " n199 z")
	if legs := w.plane().send(probeOf(*w.pay())).legs; len(legs) != 3 {
		t.Errorf("it has %d legs", len(legs))
	}
}

func TestAfterARecoveryPathsAreLeftAloneWhileSwitchesComeBack(t *testing.T) {
	w := laid(t, twoFirewalls+" a-z", "firewall")
	w.recover("a", "f1", "f2", "z")
	w.expectStatus(fabric.Stopped, fabric.NotBack, "a", "")
	for _, name := range []string{"f2", "a", "z", "f1"} {
		w.device(name).mute = false
		w.device(name).restart(false)
		for range 20 {
			w.report(longest, 1)
			if difference := w.differs(w.decide(nil)); difference != "" {
				t.Fatal(difference)
			}
			w.deliver()
			w.expect("a f1 z")
		}
	}
	w.settle()
	w.expectStatus(fabric.Protected, fabric.None, "", "")
}

func TestANewConstraintBindsThoughTheIngressHearsNothing(t *testing.T) {
	for _, deaf := range []bool{false, true} {
		w := laid(t, "a-b b-z a-c:20 c-z", "")
		w.device("a").deaf = deaf
		s := &pb.PlanService{Name: "pay", Prefix: evidence.PrefixBytes(w.pay().Prefix), To: uint32(w.id("z")), Constraints: &pb.ServiceConstraints{AvoidSwitches: []string{"c"}}}
		w.change(&pb.PlanEdit{Services: []*pb.PlanService{s}})
		for range 8 {
			w.step(longest)
			w.expect("a b z")
		}
		w.settle()
		w.device("b").dead = true
		w.expect("")
	}
}

func TestAnApplicationNeedsLeaveForAHandOverThatCouldEvadeAPolicy(t *testing.T) {
	for terms, may := range map[string]bool{
		"anywhere": false, "anywhere,hand-over": true, "switch=z,hand-over": true, "switch=z:hand-over": true, "switch=z,switch=a:hand-over": false,
	} {
		w := laid(t, twoFirewalls, "firewall")
		app := w.Grant(must(plan.ParseTerms("app", strings.Split(terms, ","))))
		w.commit(time.Millisecond, app.Sign(viewtest.Put("local", "10.9.0.0/16", "z", "z")))
		w.settle()
		s, _ := w.View.Service(app.ID, "local")
		if delivered := w.plane().send(probeOf(s)).out != nil; delivered != may || (fabric.New(w.View).Status(&s).Breach == lawful.None) != delivered {
			t.Errorf("with %s it is delivered: %v", terms, delivered)
		}
	}
}

func TestOneOwnersBacklogDoesNotHoldUpAnothers(t *testing.T) {
	w := laid(t, "a-b b-z", "")
	big, small := w.Grant(&pb.PlanGrant{Name: "big", ServicesPerSwitch: 9000, Rate: 9000}), w.Grant(&pb.PlanGrant{Name: "small"})
	for i := range 30 {
		var operations []*pb.Operation
		for k := range 100 {
			operations = append(operations, viewtest.Put(fmt.Sprint("n", i, "-", k), fmt.Sprintf("11.%d.%d.0/24", i, k), "a", "z"))
		}
		w.commit(time.Millisecond, big.Sign(operations...))
	}
	w.commit(time.Millisecond, small.Sign(viewtest.Put("one", "12.0.0.0/8", "a", "z")))
	w.step(paths.Tick)
	s, _ := w.View.Service(small.ID, "one")
	if rules := len(w.device("a").table.Rules); w.plane().send(probeOf(s)).out == nil || rules > 1100 || w.View.NumServices() != 3002 {
		t.Fatalf("the first round lays %d of %d, and not the small owner's", rules, w.View.NumServices())
	}
	w.settle()
	if rules := len(w.device("a").table.Rules); rules != 3002 {
		t.Errorf("%d are laid in the end", rules)
	}
}

func TestAWideClaimWaitsForAllThatLieWithinIt(t *testing.T) {
	n := network("a-z a-b")
	for i := range 1500 { // They have no route.
		n.Services = append(n.Services, netfile.Service{Name: fmt.Sprint("q", i), Prefix: netip.MustParsePrefix(fmt.Sprintf("10.%d.%d.0/24", 1+i/250, i%250)), From: "a", To: "b"})
	}
	n.Services = append(n.Services, netfile.Service{Name: "pay", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: "a", To: "z"})
	w := newWorld(t, n, 1)
	w.device("b").dead = true
	for range 4 {
		w.step(paths.Tick)
		for _, s := range w.View.Plan().Services()[1:] {
			if w.plane().send(probeOf(s)).out != nil {
				t.Fatalf("pay takes the packets of %s", s.Name)
			}
		}
	}
	w.expect("a z")
}

func TestNothingIsDecidedBeforeTheUpgradeIsFinal(t *testing.T) {
	n := network("a-z")
	n.Services = []netfile.Service{{Name: "pay", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: "a", To: "z"}}
	net := viewtest.Of(t, must(bootstrap.New(n, bootstrap.Options{Seed: 1, Rules: evidence.Rules3}))).Boot().Connect()
	for _, s := range net.S {
		net.Commit(s.Report(viewtest.Set(segment.Condition{Kind: segment.Forwards}.Entry().Flow())))
	}
	r, _ := paths.RoundAt(net.View, 0)
	if changes := new(paths.Deriver).Derive(r, nil); changes != nil {
		t.Error(changes)
	}
}

// The property test's networks are too small to have a storm, or to meet a round's bounds.
func TestAFreshDeriverAgreesInAStorm(t *testing.T) {
	made := must(gen.Generate("national-grid", 1, gen.Overrides{Switches: new(2400), Services: new(4000), Rate: new(3000), Seconds: new(8)}))
	s, events := newStorm(t, made.Network, 3000), made.Events
	for i := -80; len(events) > 0; i++ {
		for ; len(events) > 0 && events[0].At < time.Duration(i)*paths.Tick; events = events[1:] {
			s.play(events[0])
		}
		before := s.View.Time()
		if s.tick(); i%13 != 0 {
			continue
		}
		r, _ := paths.RoundAt(s.View, before)
		decided, again := s.decisions[deliveryTicks-1], new(paths.Deriver).Derive(r, s.routers.At(s.View))
		for sw := range s.S {
			if id := s.S[sw].ID; !proto.Equal(decided[id], again[id]) {
				t.Fatalf("at tick %d switch %d gets %s, or else %s", i, sw, show(decided[id]), show(again[id]))
			}
		}
	}
	if sum, _ := s.account("in all", 80); sum.rules == 0 || sum.backups == 0 {
		t.Error("the storm needed no repair")
	}
}

func TestNoBackupIsPricedByAPartOfItsPath(t *testing.T) {
	w := laid(t, "a-f1 f1-z:30 a-b:15 b-f1:15", "firewall")
	s := &pb.PlanService{Name: "pay", Prefix: evidence.PrefixBytes(w.pay().Prefix), To: uint32(w.id("z")), Constraints: &pb.ServiceConstraints{MaxCost: 45}}
	w.change(&pb.PlanEdit{Services: []*pb.PlanService{s}})
	w.settle()
	w.device("f1").restart(true)
	w.device("f1").deaf = true
	w.settle()
	w.device("a").deaf, w.device("f1").deaf = true, false
	w.settle()
	w.expect("a f1 z")
	w.cut[wireOf(w.linkTo("f1"))] = true
	w.expect("")
}

func TestASwitchGetsNoRuleWhileItHasMoreToRemoveThanFitsInAChange(t *testing.T) {
	w := laid(t, "a-z", "")
	z := w.device("z")
	z.restart(true)
	for i := range 5000 {
		z.decided[fmt.Sprint("\x06junk", i)] = "junk"
	}
	w.step(paths.Tick)
	w.expect("")
	w.step(paths.Tick)
	w.expect("a z")
}

func TestABundleIsNotWidenedUnderPacketsThatGoRoundItsNeighbour(t *testing.T) {
	n := network("a-b b-z a-c:30 c-z:30")
	n.Links = append(n.Links, netfile.Link{A: "a", APort: "b2", B: "b", BPort: "a2", Cost: 10})
	n.Services = []netfile.Service{{Name: "pay", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: "a", To: "z"}}
	w := newWorld(t, n, 1)
	w.dear[wireOf(w.linkTo("b2"))] = 5
	w.settle()
	onward, _ := w.View.Plan().LinkAt(w.id("b"), "z")
	w.device("b").restart(true)
	w.device("b").deaf, w.cut[wireOf(w.linkTo("b"))], w.cut[wireOf(w.View.Plan().Link(onward))] = true, true, true
	for range 20 {
		w.expect("a c z")
		w.step(longest)
	}
}

func TestNoTwoOwnersShareAClass(t *testing.T) {
	w := laid(t, "a-b b-z", "")
	f, s, owners := fabric.New(w.View), *w.pay(), map[segment.Class]bool{}
	s.Constraints = plan.ConstraintsOf(&pb.ServiceConstraints{AvoidSwitches: []string{"b"}})
	for s.Owner = 0; s.Owner <= plan.MaxGrants; s.Owner++ {
		class := f.Terms(&s).Class(&fabric.Chain{Number: s.ID})
		if owners[class>>19] || class <= segment.Unprotected {
			t.Fatalf("owner %d has the class %x", s.Owner, class)
		}
		owners[class>>19] = true
	}
}

func TestAFirewallThatComesBackKeepsItsPathUntilTheNextIsReady(t *testing.T) {
	w := laid(t, twoFirewalls, "firewall")
	for _, id := range w.View.Plan().LinksOf(w.id("f1")) {
		w.cut[wireOf(w.View.Plan().Link(id))] = true
	}
	w.device("z").deaf = true
	w.report(paths.Tick, 1)
	w.decide(nil)
	clear(w.cut)
	w.deliver()
	w.expect("a f1 z")
}

func TestAPathThatAwaitsItsSuccessorTakesNoForbiddenBackup(t *testing.T) {
	w := laid(t, "a-b b-z a-c:20 c-z", "")
	w.device("z").deaf = true
	w.putPay("z", &pb.ServiceConstraints{AvoidSwitches: []string{"c"}})
	w.step(paths.Tick)
	w.expect("a b z")
	w.device("b").dead = true
	w.expect("")
}

func TestANewConstraintStopsAPathWhoseBackupInUseBreaksIt(t *testing.T) {
	w := laid(t, "a-b b-z a-c:20 c-z", "")
	w.cut[wireOf(w.linkTo("b"))] = true
	s := &pb.PlanService{Name: "pay", Prefix: evidence.PrefixBytes(w.pay().Prefix), To: uint32(w.id("z")), Constraints: &pb.ServiceConstraints{AvoidSwitches: []string{"c"}}}
	w.change(&pb.PlanEdit{Services: []*pb.PlanService{s}})
	w.expect("a c z")
	w.step(paths.Tick)
	w.expect("")
}
