package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// echoing returns a row of three switches, each of which echoes for a neighbour that has its tokens, with or without an agent.
func echoing(t *testing.T) *world {
	w := fencedRow(t, 3, 1)
	w.echoes = true
	w.start()
	var beat func()
	beat = func() {
		for _, f := range w.fibres {
			for end, n := range f.ends {
				own, far := n.gateAt(f.port[end]), f.ends[1-end].gateAt(f.port[1-end])
				if f.lit() && f.deaf == [2]bool{} && own.Port != "" && own.In == far.Out && own.Out == far.In {
					n.do(func(m *reporter.Machine) { m.Echoed(w.now, own.Port) })
				}
			}
		}
		w.after(w.keepAlive, beat)
	}
	beat()
	w.run(time.Second)
	return w
}

func TestABridgeWhoseAgentIsKilledStillGetsItsTrafficThrough(t *testing.T) {
	w := echoing(t)
	before := w.firstLinksTokens()
	w.keepGates()
	w.nodes[1].stop()
	w.run(30 * time.Second)
	w.wantGates(w.nodes[0], "east")
	w.wantGates(w.nodes[2], "west")
	w.wantUnusable(0)
	w.nodes[0].stop()
	w.nodes[0].start()
	w.run(30 * time.Second)
	w.nodes[1].start()
	if w.run(2 * grace); w.firstLinksTokens() != before {
		t.Error("the tokens have changed")
	}
	w.settle()
}

func TestTheGateToADeadAgentsBridgeStillShuts(t *testing.T) {
	for name, cause := range map[string]func(*world){
		"at a silent cut": func(w *world) { w.fibres[0].deaf[0] = true },
		"at a flicker":    func(w *world) { w.fibres[0].setCut(true); w.run(w.keepAlive / 2); w.fibres[0].setCut(false) },
		"at a revocation": func(w *world) {
			must.Pass(t, w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s1", Region: "r", Role: "core", Revoke: true}}}))
		},
		"if the next run finds its key replaced": func(w *world) {
			w.nodes[0].stop()
			key := keys.Generate[keys.Switch]().Public().Bytes()
			must.Pass(t, w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s1", Region: "r", Role: "core", Key: key}}}))
			w.nodes[0].start()
			w.run(grace)
		},
	} {
		w := echoing(t)
		w.nodes[1].stop()
		w.run(time.Second)
		w.wantGates(w.nodes[0], "east")
		cause(w)
		if w.run(time.Second); len(w.nodes[0].gates) > 0 {
			t.Errorf("it does not shut %s", name)
		}
	}
}

func TestAnAgentThatWasPausedShutsNoGate(t *testing.T) {
	w := echoing(t)
	w.keepGates()
	n := w.nodes[1]
	paused := n.machine
	n.machine = nil
	w.run(5 * time.Second)
	n.machine = paused
	n.do(func(*reporter.Machine) {})
	w.run(time.Second)
	w.wantGates(n, "east", "west")
}

func TestASwitchThatStallsNoLongerThanItSaidLosesNoLink(t *testing.T) {
	w := fenced(t)
	w.nodes[1].do(func(m *reporter.Machine) { m.SetStall(2 * time.Second) })
	w.run(time.Second)
	signed := func() int { return len(w.nodes[0].signed) + len(w.nodes[1].signed) }
	before := signed()
	w.fibres[0].deaf = [2]bool{true, true}
	if w.run(1800 * time.Millisecond); signed() != before {
		t.Error("the link was reported down")
	}
	w.run(lapse)
	w.wantUnusable(0)
}

func TestARestingBridgeStandsInForOneLostFarewell(t *testing.T) {
	w := echoing(t)
	rests := func(d time.Duration) {
		for range d / w.keepAlive {
			w.run(w.keepAlive)
			w.nodes[0].do(func(m *reporter.Machine) { m.Resting(w.now, "east") })
			w.nodes[2].do(func(m *reporter.Machine) { m.Resting(w.now, "west") })
		}
	}
	w.keepUp()
	for range 2 {
		w.nodes[1].stop()
		rests(grace - 2*time.Second)
		w.nodes[1].start()
		w.settle()
	}
	w.onCommit = nil
	w.nodes[1].stop()
	rests(grace + time.Second)
	w.wantUnusable(0)
}

func TestARestartHidesNoLinkThatFailsUnderLight(t *testing.T) {
	for _, cutAfter := range []time.Duration{0, 3 * time.Second} {
		w := echoing(t)
		w.nodes[1].leave()
		w.run(cutAfter + time.Millisecond)
		w.fibres[0].deaf = [2]bool{true, true}
		w.run(3 * time.Second)
		w.wantUnusable(0)
		if w.fibres[1].costIn(w.View()) == 0 {
			t.Error("the link that still echoes is down")
		}
	}
}

func TestARestartOutlastsAStallOfTheBridge(t *testing.T) {
	w := echoing(t)
	w.nodes[1].do(func(m *reporter.Machine) { m.SetStall(5 * time.Second) })
	w.run(time.Second)
	w.keepUp()
	w.nodes[1].leave()
	w.run(time.Second)
	w.fibres[0].deaf = [2]bool{true, true}
	w.run(4 * time.Second)
	w.fibres[0].deaf = [2]bool{}
	w.run(3 * time.Second)
	w.nodes[1].start()
	w.settle()
}
