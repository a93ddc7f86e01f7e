package reporter_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (n *node) gateAt(port string) (g reporter.Gate) {
	if i := slices.Index(n.gates, port); i >= 0 {
		g = n.tokens[i]
	}
	return g
}

// firstLinksTokens returns the two of the link between switches 0 and 1, and fails unless each end sends what the other admits.
func (w *world) firstLinksTokens() [2]reporter.Token {
	w.Helper()
	a, b := w.nodes[0].gateAt("east"), w.nodes[1].gateAt("west")
	if a.In != b.Out || a.Out != b.In || a.In == a.Out {
		w.Fatalf("the gates are %v and %v", a, b)
	}
	return [2]reporter.Token{a.In, a.Out}
}

func TestEachFailureBringsNewTokensThatNoFrameOrReportShows(t *testing.T) {
	w := fenced(t)
	f, seen := w.fibres[0], map[reporter.Token]bool{}
	for _, fault := range []func(bool){
		func(on bool) { f.setCut(on) },
		func(on bool) { f.deaf[0] = on },
		func(on bool) { f.deaf[1] = on },
		func(on bool) { map[bool]func(){true: w.nodes[0].stop, false: w.nodes[0].start}[on]() },
	} {
		fault(true)
		w.run(2 * lapse)
		fault(false)
		w.run(time.Second)
		for _, token := range w.firstLinksTokens() {
			// An agent that was dead has seen no failure, and its neighbour has stopped sending its token.
			if seen[token] && token != w.nodes[0].gateAt("east").In || token[0]&3 != 2 {
				t.Errorf("the token is %x, after %v", token, seen)
			}
			seen[token] = true
		}
	}
	if len(seen) != 7 {
		t.Errorf("there were %d tokens", len(seen))
	}
	for _, n := range w.nodes {
		said := slices.Concat(n.frames...)
		for _, e := range n.signed {
			said = append(said, e.Raw...)
		}
		for token := range seen {
			if bytes.Contains(said, token[:]) {
				t.Errorf("switch %d has given away %x", n.id, token)
			}
		}
	}
}

func TestARestartWithNoQuorumBelievesOnlyItsOldNeighbour(t *testing.T) {
	w := fenced(t)
	n, spare := w.nodes[1], w.stranger()
	before := n.gateAt("west")
	w.loseQuorum(true, true)
	n.stop()
	w.nodes[0].stop()
	w.fibres[0].replug(0, spare)
	spare.tokens, spare.gates = w.nodes[0].tokens, w.nodes[0].gates // It knows all of the old neighbour but its key.
	spare.start()
	n.frames = nil
	n.start()
	w.run(grace - lapse)
	if g := n.gateAt("west"); g != before {
		t.Errorf("the gate went from %v to %v", before, g)
	}
	w.run(2 * lapse)
	w.wantGates(n, "east")
	if g := spare.gateAt("east"); g.Port != "" {
		t.Errorf("the stranger is still told a token: %v", g)
	}
}

func TestGatesReturnWithNoQuorum(t *testing.T) {
	w := fenced(t)
	w.loseQuorum(true, true)
	w.nodes[1].stop()
	w.run(time.Hour)
	w.wantGates(w.nodes[0])
	w.nodes[1].start()
	w.run(lapse)
	w.firstLinksTokens()
	w.fibres[0].setCut(true)
	w.run(time.Minute)
	w.fibres[0].setCut(false)
	w.run(lapse)
	w.firstLinksTokens()
}

func TestGatesWhoseTokensAreInDoubtReturnWithNewOnes(t *testing.T) {
	w := fencedRow(t, 2, 1).start()
	w.run(time.Second)
	before := w.firstLinksTokens()
	w.loseQuorum(true, true)
	for _, n := range w.nodes {
		n.stop()
		n.tokens = []reporter.Gate{{Port: n.tokens[0].Port, Neighbour: n.tokens[0].Neighbour}}
	}
	for _, n := range w.nodes {
		n.start()
		w.wantGates(n)
	}
	w.run(lapse)
	if after := w.firstLinksTokens(); after[0] == before[0] || after[1] == before[1] {
		t.Errorf("the tokens went from %x to %x", before, after)
	}
}

func TestAgentsThatNeverRunTogetherKeepTheirGates(t *testing.T) {
	w := fencedRow(t, 2, 1).start()
	w.run(time.Second)
	w.keepGates()
	w.nodes[0].leave()
	for i := range 20 {
		w.run(grace - lapse)
		w.nodes[1-i%2].leave()
		w.run(time.Minute)
		w.nodes[i%2].start()
	}
	w.nodes[0].start()
	w.run(2 * grace)
	w.firstLinksTokens()
}

func TestANewKeyForTheNeighbourShutsNothing(t *testing.T) {
	w := fenced(t)
	w.run(time.Second)
	before, far, key := w.firstLinksTokens(), w.nodes[0], keys.Generate[keys.Switch]()
	w.onGates = func(n *node, gates []reporter.Gate) {
		if len(gates) < len(n.gates) {
			t.Errorf("switch %d is left with %v", n.id, gates)
		}
	}
	must.Pass(t, w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s0", Region: "r", Role: "core", Key: key.Public().Bytes()}}}))
	w.run(grace)
	far.leave()
	far.key = key
	far.start()
	if w.run(2 * grace); w.firstLinksTokens() != before {
		t.Error("the tokens have changed")
	}
}

// A switch that sends no tokens would have all its packets dropped, and a gate that asked for none could not last.
func TestNoGateOpensBetweenFencesOfTwoKinds(t *testing.T) {
	w := fencedRow(t, 3, 1)
	w.nodes[0].portsOnly, w.nodes[1].portsOnly = true, true
	w.start().run(time.Second)
	w.wantGates(w.nodes[1], "west")
	w.wantGates(w.nodes[2])
}

func TestAGateShutsAsSoonAsItsAgentCanKnow(t *testing.T) {
	const keepAlive, news = 100 * time.Millisecond, 10 * hop
	revoke := &pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s0", Region: "r", Role: "core", Revoke: true}}}
	for name, c := range map[string]struct {
		cause  func(*world)
		within time.Duration
	}{
		"the light goes":          {func(w *world) { w.fibres[0].setCut(true) }, hop},
		"the neighbour dies":      {func(w *world) { w.nodes[0].stop() }, 4*keepAlive + hop},
		"it leaves for good":      {func(w *world) { w.nodes[0].leave() }, grace + hop},
		"the plan loses the link": {func(w *world) { must.Pass(t, w.Change(&pb.PlanEdit{Unwire: unwireWest})) }, news},
		"it is revoked":           {func(w *world) { must.Pass(t, w.Change(revoke)) }, news},
	} {
		w := fenced(t)
		w.run(time.Second)
		w.wantGates(w.nodes[1], "east", "west")
		c.cause(w)
		if w.run(c.within); slices.Contains(w.nodes[1].gates, "west") {
			t.Errorf("%s, and after %v the gate is still open", name, c.within)
		}
	}
}

func TestNoLateKeepAliveUndoesAFarewell(t *testing.T) {
	for _, fences := range []bool{false, true} {
		t.Run(fmt.Sprint("fences: ", fences), func(t *testing.T) {
			w := fencedRow(t, 2, 1)
			w.fences = fences
			w.start().run(time.Second)
			w.keepUp()
			w.keepGates()
			n := w.nodes[0]
			earlier := n.frames
			n.leave()
			w.run(2 * hop)
			for _, frame := range slices.Backward(earlier) {
				w.fibres[0].carry(1, frame)
			}
			w.run(grace - lapse)
			n.start()
			w.run(grace)
		})
	}
}

// The seeds are a true neighbour's frames, so what is made of them gets past the nonces.
func FuzzFrameAtAGate(f *testing.F) {
	start := func(t testing.TB) *world {
		w := newWorld(t, 2, 1)
		w.fences, w.keepAlive = true, 100*time.Millisecond
		w.start().run(time.Second)
		return w
	}
	for _, frame := range start(f).nodes[1].frames {
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		w := start(t)
		n := w.nodes[0]
		before := n.gateAt("east")
		n.do(func(m *reporter.Machine) { m.Deliver(w.now, "east", frame) })
		if after := n.gateAt("east"); after != before {
			t.Errorf("the gate went from %v to %v", before, after)
		}
		w.run(2 * grace)
		w.firstLinksTokens()
	})
}
