package reporter_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// grace is how long a neighbour waits for a restart, and lapse the most that four missed keep-alives take.
const grace, lapse = 10 * time.Second, 500 * time.Millisecond

// leave stops an agent in good order.
func (n *node) leave() {
	if n.machine != nil {
		n.send(n.machine.Leave(n.world.now))
	}
	n.stop()
}

// stranger returns a switch that is not enrolled. Until it is started it is a host.
func (w *world) stranger() *node {
	n := w.newNode(0)
	n.key, n.offline = keys.Generate[keys.Switch](), true
	clear(n.costs)
	return n
}

// replug moves one end of a fibre to another switch. The far end keeps its light.
func (f *fibre) replug(end int, to *node) {
	f.ends[end] = to
	f.tell(end, 0)
}

// exchange swaps the far ends of two fibres, and no port loses its light.
func exchange(f *fibre, i int, g *fibre, j int) {
	f.ends[i], f.port[i], g.ends[j], g.port[j] = g.ends[j], g.port[j], f.ends[i], f.port[i]
}

func (w *world) wantGates(n *node, ports ...string) {
	w.Helper()
	if !slices.Equal(n.gates, ports) {
		w.Fatalf("switch %d has gates at %q, not %q", n.id, n.gates, ports)
	}
}

func (w *world) wantUnusable(link uint32) {
	w.Helper()
	if w.View().Costs().At(link) != 0 {
		w.Fatalf("link %d is usable", link)
	}
}

// keepGates fails the test if any gate shuts from now on.
func (w *world) keepGates() {
	w.onGates = func(n *node, gates []reporter.Gate) {
		if !slices.Equal(gates, n.tokens) {
			w.Fatalf("the gates of switch %d go from %q to %q", n.id, n.tokens, gates)
		}
	}
}

// loseQuorum also puts every home out of reach, if asked.
func (w *world) loseQuorum(lost, outOfReach bool) {
	w.stale = lost
	for _, member := range w.Plan.Roster().Members {
		w.down[member.ID] = lost && outOfReach
	}
	for _, n := range w.nodes {
		n.connect()
	}
}

func TestCircuitsThatAreSwappedUnderLightAreSeen(t *testing.T) {
	w := fencedRow(t, 4, 1).start()
	exchange(w.fibres[0], 1, w.fibres[2], 1)
	w.run(lapse)
	w.wantUnusable(0)
	w.wantUnusable(2)
	w.wantGates(w.nodes[0])
	w.wantGates(w.nodes[1], "east")
	if w.run(time.Second); w.View().NumQuarantined() != 2 {
		t.Errorf("%d links are quarantined", w.View().NumQuarantined())
	}
}

func TestALinkDownOutlastsAnOfferThatNobodyAnswers(t *testing.T) {
	w := fenced(t)
	n, f, spare := w.nodes[1], w.fibres[0], w.stranger()
	n.offline = true
	n.connect()
	w.nodes[0].stop()
	f.setCut(true)
	f.ends[0] = spare
	spare.start()
	f.setCut(false)
	w.run(time.Second)
	n.offline = false
	n.connect()
	w.run(time.Second)
	w.wantUnusable(0)
}

func TestAnOldLinkEndsIfAStrangerAnswersAfterARestart(t *testing.T) {
	for _, startsToo := range []bool{false, true} {
		w := fenced(t)
		n, spare := w.nodes[1], w.stranger()
		n.leave()
		w.nodes[0].stop()
		if !startsToo {
			spare.start()
		}
		if w.fibres[0].replug(0, spare); startsToo {
			spare.start()
		}
		n.start()
		w.run(grace + lapse)
		w.wantUnusable(0)
		w.wantGates(n, "east")
	}
}

func TestWithLightAloneAnUnansweredOfferEndsAnOldLink(t *testing.T) {
	w := started(t, 2, 1)
	w.nodes[0].stop()
	w.nodes[1].stop()
	w.nodes[1].start()
	w.run(grace + lapse)
	w.wantUnusable(0)
	w.nodes[0].start()
	w.settle()
}

func TestNoGateOpensForANeighbourWithNoFence(t *testing.T) {
	// Either end may be the one that countersigns.
	for _, other := range []int{0, 2} {
		w := fencedRow(t, 3, 1)
		w.nodes[other].reportOnly = true
		w.start().run(time.Second)
		for _, told := range w.nodes[1].trusted {
			if slices.Contains(told, []string{"west", "", "east"}[other]) {
				t.Errorf("beside switch %d, which only reports, it trusted %q", other, told)
			}
		}
	}

	w := fenced(t)
	w.keepUp()
	w.nodes[0].leave()
	firstOfRun := len(w.nodes[0].frames)
	w.nodes[0].reportOnly = true
	w.nodes[0].start()
	w.run(3 * hop)
	w.wantGates(w.nodes[1], "east")
	w.trusts("east")

	// Once it fences again, a late frame of the run before counts for nothing.
	late := w.nodes[0].frames
	w.nodes[0].leave()
	w.nodes[0].reportOnly = false
	w.nodes[0].start()
	w.trusts("east", "west")
	for _, frame := range late[firstOfRun:] {
		w.fibres[0].carry(1, frame)
		w.trusts("east", "west")
	}
}

func TestAGateShutsWithTheKeepAlives(t *testing.T) {
	for _, quorum := range []bool{true, false} {
		w := fenced(t)
		w.loseQuorum(!quorum, true)
		w.nodes[0].stop()
		w.run(lapse)
		w.wantGates(w.nodes[1], "east")
		w.fibres[1].deaf[1] = true
		w.run(2 * lapse)
		w.wantGates(w.nodes[1])
	}
}

func TestAStartingAgentOpensNoGateWithoutAHandshake(t *testing.T) {
	w := fenced(t)
	n := w.nodes[1]
	n.setDead(true)
	w.fibres[0].ends[0], n.trusted = w.stranger(), nil
	n.setDead(false)
	w.run(2 * grace)
	if slices.ContainsFunc(n.trusted, func(ports []string) bool { return slices.Contains(ports, "west") }) {
		t.Errorf("with a host at that port it trusted %q in turn", n.trusted)
	}
	w.wantGates(n, "east")
}

func TestAnInheritedGateShutsWithNoQuorum(t *testing.T) {
	for name, fault := range map[string]func(*world, *fibre){
		"the light goes":       func(_ *world, f *fibre) { f.setCut(true); f.setCut(false); f.deaf[1] = true },
		"the keep-alives stop": func(w *world, _ *fibre) { w.nodes[0].stop() },
		"another switch comes": func(w *world, f *fibre) { exchange(f, 0, w.fibres[3], 0) },
	} {
		for _, outOfReach := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", homes out of reach: ", outOfReach), func(t *testing.T) {
				w := fencedRow(t, 5, 1).start()
				n := w.nodes[1]
				w.loseQuorum(true, outOfReach)
				n.leave()
				n.start()
				w.run(2 * grace)
				w.wantGates(n, "east", "west")
				fault(w, w.fibres[0])
				w.run(2 * lapse)
				w.wantGates(n, "east")
			})
		}
	}
}

func TestOrderlyRestartsShutNothingWithOrWithoutAQuorum(t *testing.T) {
	for seed := range uint64(12) {
		w := fencedRow(t, 3, seed).start()
		w.run(time.Second)
		w.keepUp()
		w.keepGates()
		w.loseQuorum(seed%3 > 0, seed%3 > 1)
		for range 4 {
			restarted := slices.DeleteFunc(slices.Clone(w.nodes), func(*node) bool { return w.random.IntN(3) == 0 })
			for _, n := range restarted {
				n.leave()
				w.after(time.Duration(w.random.Int64N(int64(grace-lapse))), n.start)
			}
			w.run(2 * grace)
		}
		w.loseQuorum(false, false)
		w.run(time.Minute)
		w.settle()
	}
}

func TestAReplayedOfferOpensNoGate(t *testing.T) {
	w := fenced(t)
	n, far, f := w.nodes[1], w.nodes[0], w.fibres[0]
	f.setCut(true)
	f.setCut(false)
	w.settle()
	recorded := far.frames
	f.setCut(true)
	f.ends[0] = w.stranger()
	f.ends[0].start()
	f.setCut(false)
	w.run(time.Second)
	n.trusted = nil
	for _, frame := range recorded {
		n.do(func(m *reporter.Machine) { m.Deliver(w.now, "west", frame) })
	}
	if w.run(time.Second); len(n.trusted) > 0 {
		t.Errorf("it trusted %q", n.trusted)
	}
}

func TestACostThatChangesFasterThanAHandshakeIsReported(t *testing.T) {
	for _, ends := range [][]int{{0}, {1}, {0, 1}} {
		w := started(t, 2, 1)
		f, costs := w.fibres[0], map[uint32]bool{}
		w.onCommit = func(v *view.View) { costs[f.costIn(v)] = true }
		for i := range 500 {
			f.tell(ends[i%len(ends)], uint32(100+i))
			w.run(hop / 2)
		}
		if len(costs) < 20 || costs[0] {
			t.Errorf("told to ends %v, the view had the costs %v", ends, costs)
		}
		w.run(time.Second)
		w.settle()
		w.checkAllCertified()
	}
}

func TestChangesThatAreToldDuringAListingOutrankIt(t *testing.T) {
	w := newWorld(t, 1, 1)
	n := w.nodes[0]
	n.fill(0, 10_000, "east")
	w.start()
	n.listingTakes = time.Second
	delete(n.flows, flowKey(flow(7, "east")))
	n.fill(8, 9, "west")
	tag := w.tag()
	n.do(func(m *reporter.Machine) { m.Reconcile(w.now, tag) })
	n.setFlow(1, "west")
	n.setFlow(20_000, "west")
	n.deleteFlow(2)
	if took := w.timeTo(tag); took < n.listingTakes {
		t.Errorf("the listing was certified after %v, before it had come", took)
	}
	w.settle()
}

func TestNoFlushTakesInAWholeLargeTable(t *testing.T) {
	w := newWorld(t, 1, 1)
	m := reporter.New(w.now, reporter.Config{Key: w.Switches[0], Lineage: w.Lineage()})
	m.Flush(w.now)
	m.ListPorts(w.now, nil)
	m.ListFlows(reporter.NewListing(func(yield func(reporter.Flow) bool) {
		for i := range 50_000 {
			yield(must.Get(reporter.NewFlow(flow(i, "east"))))
		}
	}))
	flushes := 0
	for m.Flush(w.now).Wake.Equal(w.now) {
		flushes++
	}
	if flushes < 20 {
		t.Errorf("it took %d flushes", flushes)
	}
}
