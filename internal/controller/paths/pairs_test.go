package paths_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// paired returns a world with a diverse pair, between the switches "FROM TO FROM TO". Their last ports are out0 and out1. Nothing is laid yet.
func paired(t *testing.T, n *netfile.Network, ends string) *world {
	at := strings.Fields(ends)
	for i := range 2 {
		s := netfile.Service{Name: fmt.Sprint("p", i), Prefix: netip.MustParsePrefix(fmt.Sprintf("1%d.0.0.0/8", i)), From: at[2*i], To: at[2*i+1]}
		s.DiverseFrom, s.ToPort, s.ToMAC = fmt.Sprint("p", 1-i), fmt.Sprint("out", i), "02:00:00:00:00:01"
		n.Services = append(n.Services, s)
	}
	return newWorld(t, n, 1)
}

// half returns the switches that the packets of one of the pair cross, or nothing if they are lost.
func (w *world) half(i int) string { return w.way(w.View.Plan().Services()[i]) }

// await decides each round twice, as by a running and a fresh deriver, until a half takes a way.
func (w *world) await(i int, want string, limit time.Duration) {
	w.tb.Helper()
	for took := time.Duration(0); w.half(i) != want; took += paths.Tick {
		if took >= limit {
			w.tb.Fatalf("after %v the halves go %q and %q", limit, w.half(0), w.half(1))
		}
		w.report(paths.Tick, 1)
		if difference := w.differs(w.decide(nil)); difference != "" {
			w.tb.Fatal(difference)
		}
		w.deliver()
	}
}

func TestOneOfAPairWhosePortIsDarkGivesUpTheOnlyWay(t *testing.T) {
	w := paired(t, network("a-m m-z"), "a z a z")
	w.settle()
	for holder := range 2 {
		w.await(holder, "a m z", 0)
		dark := segment.Condition{Kind: segment.PortDark, Port: fmt.Sprint("out", holder)}
		w.device("z").faults[dark] = true
		w.await(1-holder, "a m z", 4*paths.Tick)
		w.settle()
		if w.device("z").faults[dark] = false; !w.settle() || w.half(holder) != "" {
			t.Fatal("the pair does not rest, or shares its way")
		}
	}
}

func TestTheOnlyWayIsNotKeptForOneOfAPairThatCannotBeLaid(t *testing.T) {
	for name, hinder := range map[string]func(d *device, port string){
		"its port is missing":       func(d *device, port string) { d.lacks = port },
		"its last switch is silent": func(d *device, _ string) { d.deaf = true },
	} {
		for idle := range 2 {
			t.Run(fmt.Sprint(name, idle), func(t *testing.T) {
				w := paired(t, network("a-m m-y m-z"), "a y a z")
				lasts := [...]string{"y", "z"}
				hinder(w.device(lasts[idle]), fmt.Sprint("out", idle))
				w.await(1-idle, "a m "+lasts[1-idle], 4*time.Second)
				for range 100 {
					w.step(longest)
					w.await(1-idle, "a m "+lasts[1-idle], 0)
				}
			})
		}
	}
}

func TestOneOfAPairLeavesADeadApplianceForWhatItsPartnerCannotUse(t *testing.T) {
	for idle := range 2 {
		n := network("a-f1 f1-z a-f2:20 f2-z")
		n.Policies = []netfile.Policy{{FromRegion: "north", ToRegion: "south", Via: "firewall"}}
		w := paired(t, n, "a z a z")
		w.device("z").lacks = fmt.Sprint("out", idle)
		w.settle()
		dead := strings.Fields(w.half(1 - idle))[1]
		w.device(dead).faults[segment.Condition{Kind: segment.ApplianceCutOff, Port: "box"}] = true
		w.await(1-idle, map[string]string{"f1": "a f2 z", "f2": "a f1 z"}[dead], 4*paths.Tick)
		if !w.settle() {
			t.Error("the pair does not rest")
		}
	}
}

// The only ways of the two have no switch in common, but lie in one duct. Either first switch may turn, and report nothing.
func TestAPairStaysOutOfOneDuctWhileASwitchThatHasTurnedIsSilent(t *testing.T) {
	for silentFrom := range 6 {
		n := network("a-z c-y")
		n.Links[0].Ducts, n.Links[1].Ducts = "d", "d"
		w := paired(t, n, "a z c y")
		for round := range 300 {
			w.device("a").mute = round >= silentFrom
			if w.step(paths.Tick); w.half(0) != "" && w.half(1) != "" {
				t.Fatalf("silent from round %d, both use the duct in round %d", silentFrom, round)
			}
		}
	}
}

// Few of these links share no duct, and the short search finds no two.
func TestPairsThatNeedTheLongSearchGetItInTurn(t *testing.T) {
	n := network("a-z")
	n.Links = nil
	for i, ducts := range strings.Fields("abdfgijlms abcfhimpqst cdeghjknqt aiklmqt beghjklnopqr elnost fhilmpqr fgjmoq hikmnpr abeiqrt ajrt cdeklo") {
		port := fmt.Sprint(i)
		n.Links = append(n.Links, netfile.Link{A: "a", APort: port, B: "z", BPort: port, Cost: uint32(i + 1), Ducts: netfile.Ducts(strings.Join(strings.Split(ducts, ""), ";"))})
	}
	w := newWorld(t, n, 1)
	w.putPairs(6)
	if w.outage(5 * time.Second); w.down() > 0 {
		t.Errorf("%d are down", w.down())
	}
}

func (w *world) putPairs(count int) {
	var operations []*pb.Operation
	for i := range 2 * count {
		put := viewtest.Put(fmt.Sprint(i), fmt.Sprintf("11.%d.%d.0/24", i/256, i%256), "a", "z")
		put.Put.Constraints = &pb.ServiceConstraints{DiverseFrom: fmt.Sprint(i ^ 1)}
		operations = append(operations, put)
	}
	w.writeAll(w.Grant(&pb.PlanGrant{Name: "pairs", ServicesPerSwitch: 9000, Rate: 9000}), operations)
}

func TestFiveHundredPairsAreLaidInThreeSeconds(t *testing.T) {
	w := newWorld(t, network("a-m m-z a-n n-z"), 1)
	w.putPairs(500)
	if w.outage(3 * time.Second); w.down() > 0 || w.View.NumServices() != 1000 {
		t.Errorf("%d of %d are down", w.down(), w.View.NumServices())
	}
}

func TestOneOfAPairKeepsOffWhatTheOtherMayStillTurnTo(t *testing.T) {
	n := network("a-p p-z c-q q-y a-m:20 m-z:20 c-m:20 m-y:20")
	n.Services = []netfile.Service{
		{Name: "pay", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: "a", To: "z", Constraints: netfile.Constraints{DiverseFrom: "spare"}},
		{Name: "spare", Prefix: netip.MustParsePrefix("11.0.0.0/8"), From: "c", To: "y", Constraints: netfile.Constraints{DiverseFrom: "pay"}},
	}
	w := newWorld(t, n, 1)
	a, spare := w.device("a"), probeOf(w.View.Plan().Services()[1])
	toM, _ := w.View.Plan().LinkAt(w.id("c"), "m")
	w.cut[wireOf(w.View.Plan().Link(toM))], w.cut[wireOf(w.linkTo("m"))] = true, true // So that neither reserves a backup there.
	w.settle()
	w.expect("a p z")
	delete(w.cut, wireOf(w.linkTo("m")))
	w.dear[wireOf(w.linkTo("p"))], a.deaf = 100, true
	var turn *letter
	for i := 0; turn == nil && i < 100; i++ {
		w.report(longest, 1)
		if w.decide(nil); len(a.inbox) > 0 {
			turn = a.inbox[0]
		}
		w.deliver()
	}
	clear(w.cut)
	w.device("q").dead = true
	w.settle()
	a.deaf = false
	w.take(a, turn)
	w.expect("a m z")
	if trip := w.plane().send(spare); trip.out != nil {
		t.Fatalf("the spare goes %v", trip.switches)
	}
	w.settle()
	if w.expect("a p z"); w.plane().send(spare).out == nil {
		t.Error("no room was made for the spare")
	}
}

func TestOneOfAPairThatHealsWhileItMakesRoomKeepsItsPath(t *testing.T) {
	n := network("a-m m-z a-n n-z m-n")
	n.Services = []netfile.Service{
		{Name: "other", Prefix: netip.MustParsePrefix("11.0.0.0/8"), From: "a", To: "z", Constraints: netfile.Constraints{DiverseFrom: "pay"}},
		{Name: "pay", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: "a", To: "z", Constraints: netfile.Constraints{DiverseFrom: "other"}},
	}
	w := newWorld(t, n, 1)
	w.settle()
	onward, _ := w.View.Plan().LinkAt(w.id("m"), "z")
	w.cut[wireOf(w.linkTo("n"))], w.cut[wireOf(w.View.Plan().Link(onward))] = true, true
	w.report(paths.Tick, 1)
	w.decide(nil)
	if clear(w.cut); w.down() > 0 {
		t.Fatal("the paths have not healed")
	}
	w.deliver()
	known.Bug(t, "healed-half-is-stopped", "working paths stopped", w.down(), 1)
}

// The cheapest pair of routes that is left would cross the broken paths, and dearer ones do not.
func TestNeitherOfABrokenPairIsStoppedWhileThereAreOtherWays(t *testing.T) {
	w := paired(t, network("a-m m-z a-n n-z m-n a-p:50 p-z:50 a-q:50 q-z:50"), "a z a z")
	others := []wire{w.link("m", "n"), w.link("a", "p"), w.link("a", "q")}
	for _, l := range others { // So that neither reserves a backup.
		w.cut[l] = true
	}
	w.settle()
	clear(w.cut)
	w.cut[w.link("a", "n")], w.cut[w.link("m", "z")] = true, true
	w.report(paths.Tick, 1)
	w.decide(nil)
	cut := w.cut
	w.cut = nil
	if w.deliver(); w.down() > 0 {
		t.Error("a path that has healed is stopped")
	}
	if w.cut = cut; w.outage(time.Second) > 2*paths.Tick {
		t.Error("they are not both repaired at once")
	}
}

func TestOneOfAPairIsRenewedThoughItsPartnerInstallsNothing(t *testing.T) {
	n := network("a-z a-b b-z")
	n.Services = []netfile.Service{
		{Name: "pay", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: "a", To: "z", Constraints: netfile.Constraints{DiverseFrom: "spare"}},
		{Name: "spare", Prefix: netip.MustParsePrefix("11.0.0.0/8"), From: "b", To: "b", Constraints: netfile.Constraints{DiverseFrom: "pay"}},
	}
	w := newWorld(t, n, 1)
	w.device("b").deaf = true
	w.settle()
	was := w.device("a").table.Rules[0].Chain.Terms
	w.putPay("z", &pb.ServiceConstraints{DiverseFrom: "spare", MaxCost: 99})
	w.settle()
	if w.expect("a z"); w.device("a").table.Rules[0].Chain.Terms == was {
		t.Error("it keeps the chain of its former terms")
	}
}

func TestOneOfAPairGoesRoundAFirewallThatInstallsNothing(t *testing.T) {
	n := network("a-f1:1 f1-z:1 a-f2:2 f2-z:2 a-f3:5 f3-z:5 a-f4:9 f4-z:9")
	n.Policies = []netfile.Policy{{FromRegion: "north", ToRegion: "south", Via: "firewall"}}
	w := paired(t, n, "a z a z")
	w.settle()
	w.await(0, "a f1 z", 0)
	w.device("f3").deaf, w.device("f1").dead = true, true
	w.await(0, "a f4 z", 2*time.Second)
	w.await(1, "a f2 z", 0)
}

func TestOneOfAPairLeavesADrainedSwitchThoughItsPartnerDiesInMidMove(t *testing.T) {
	w := paired(t, network("a-m m-z b-n n-y a-p:50 p-z:50 b-p:30 p-y:30"), "a z b y")
	w.cut[w.link("a", "p")], w.cut[w.link("b", "p")] = true, true // So that neither reserves a backup.
	w.settle()
	clear(w.cut)
	w.device("b").deaf, w.cut[w.link("n", "y")] = true, true
	for range 4 {
		w.tick()
	}
	w.device("b").dead = true
	w.edit(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: uint32(w.id("m"))}, Until: w.View.Time() + 1e9, Reason: "work"}}})
	w.await(0, "a p z", time.Second)
}
