package forwarding_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func pairs(n int) (puts []*pb.Operation) {
	for i := range 2 * n {
		puts = append(puts, putWith(fmt.Sprint(i), fmt.Sprintf("11.%d.0.0/16", i), "w", "e", &pb.ServiceConstraints{DiverseFrom: fmt.Sprint(i ^ 1)}))
	}
	return puts
}

// The first loses a, and may take only b, which the second cannot leave since c takes no rules.
func TestOneOfAPairDoesNotTurnOntoItsPartnersPath(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-a:1 a-e:1 w-b:2 b-e:2 w-c:3 c-e:3")
	a, puts := w.Grant(&pb.PlanGrant{Name: "a"}), pairs(1)
	puts[0].Put.Constraints.AvoidSwitches = []string{"c"}
	a.Write(puts...)
	w.settle()
	w.wantWay(a, "0", "w a e")
	w.wantWay(a, "1", "w b e")
	w.devices[w.id("c")].full = true
	w.cut(w.linkAt("a", "e"))
	w.run(200)
	w.wantWay(a, "1", "w b e")
	first, _ := w.View.Service(a.ID, "0")
	if way, _ := w.send(first); slices.Contains(way.Switches(), "b") {
		t.Errorf("the first takes %v", way.Switches())
	}
}

func TestAConstrainedServiceThatGetsAnotherLastSwitchDropsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, viewtest.Ring(8, 1))
	a, avoid := w.Grant(&pb.PlanGrant{Name: "a"}), &pb.ServiceConstraints{AvoidSwitches: []string{"s6"}}
	a.Write(putWith("x", "10.0.0.0/8", "s0", "s2", avoid))
	w.settle()
	a.Write(putWith("x", "10.0.0.0/8", "s0", "s3", avoid))
	x, _ := w.View.Service(a.ID, "x")
	dropping := 0
	for range 16 {
		w.step()
		if way, _ := w.send(x); way.Fate != trace.Delivered {
			dropping++
		}
	}
	w.wantWay(a, "x", "s0 s1 s2 s3")
	if dropping > 0 {
		t.Errorf("it drops in %d rounds", dropping)
	}
}

func TestABypassGoesRoundThreeFullTables(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1 w-a:2 a-e:2 w-b:3 b-e:3 w-c:4 c-e:4 w-d:5 d-e:5").failOver()
	for _, sw := range []string{"a", "b", "c"} {
		w.devices[w.id(sw)].full = true
	}
	w.run(2000)
	w.want("w e", trace.Delivered)
	w.wantStatus(forwarding.Protected, forwarding.None)
}

func TestManyConstrainedPathsReturnToTheirRoutesWithinTenSeconds(t *testing.T) {
	t.Parallel()
	const services = 2048
	w := wired(t, "w-e:1 w-x:2 x-e:2")
	w.raise(w.linkAt("w", "e"), 10)
	a := w.Grant(&pb.PlanGrant{Name: "a", ServicesPerSwitch: services})
	var puts []*pb.Operation
	for i := range services {
		puts = append(puts, putWith(fmt.Sprint(i), fmt.Sprintf("11.%d.%d.0/24", i/256, i%256), "w", "e", &pb.ServiceConstraints{MaxCost: 100}))
	}
	for some := range slices.Chunk(puts, 256) {
		a.Write(some...)
		w.run(40)
	}
	if w.deriver.Summary().Down > 0 || w.deriver.Summary().Services <= services {
		t.Fatalf("they are not laid: %+v", w.deriver.Summary())
	}
	w.raise(w.linkAt("w", "e"), 0)
	w.run(int(10 * time.Second / forwarding.Tick))
	late := 0
	for i := range services {
		s, _ := w.View.Service(a.ID, fmt.Sprint(i))
		if path, _ := w.laid(s); len(path.Links) > 1 {
			late++
		}
	}
	known.Bug(t, "constrained-paths-return-late", "paths that are still on the dearer way", late, 1048)
}

func TestHardPairsKeepToARoundsBoundOnSearches(t *testing.T) {
	t.Parallel()
	net := wiring(t, "w-e:1")
	net.Links = nil
	for i, ducts := range strings.Fields("abdfgijlms abcfhimpqst cdeghjknqt aiklmqt beghjklnopqr elnost fhilmpqr fgjmoq hikmnpr abeiqrt ajrt cdeklo") {
		port := fmt.Sprint(i)
		net.Links = append(net.Links, netfile.Link{A: "w", APort: port, B: "e", BPort: port, Cost: uint32(i + 1), Ducts: netfile.Ducts(strings.Join(strings.Split(ducts, ""), ";"))})
	}
	w := newWorld(t, net)
	w.Grant(&pb.PlanGrant{Name: "a"}).Write(pairs(4)...)
	w.run(2)
	// One pair that begins within the bound may finish.
	if searches := w.deriver.PairSearches(); searches == 0 || searches > 2*diverse.MaxSearches {
		t.Errorf("one round makes %d searches", searches)
	}
}

func TestManyConstrainedHeirsKeepToARoundsBoundOnSearches(t *testing.T) {
	t.Parallel()
	const services = 1000
	w := wired(t, "w-m:1 m-e:1 m-x:5")
	a := w.Grant(&pb.PlanGrant{Name: "a"})
	putMany(a, services, "e")
	w.settle()
	var puts []*pb.Operation
	for i := range services {
		puts = append(puts, putWith(fmt.Sprint(i), fmt.Sprintf("12.%d.%d.0/24", i/256, i%256), "w", "x", &pb.ServiceConstraints{MaxCost: 2}))
	}
	for some := range slices.Chunk(puts, 200) {
		a.Write(some...)
	}
	for range 4 {
		before := w.deriver.Routed()
		if w.runPurely(1); w.deriver.Routed() > before+256 {
			t.Fatalf("one round searches for %d routes", w.deriver.Routed()-before)
		}
	}
	if w.deriver.Routed() == 0 {
		t.Error("none is searched for")
	}
}
