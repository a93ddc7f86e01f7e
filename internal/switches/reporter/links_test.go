package reporter_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// toReceipt is the most that a signed report takes: to the home, into a block, and back.
const toReceipt = 2*hop + 10*time.Millisecond

func TestNewCostTakesOneRoundTripFromEitherEnd(t *testing.T) {
	w := started(t, 2, 1)
	for end, n := range w.nodes {
		before := len(w.nodes[0].signed) + len(w.nodes[1].signed)
		if took := w.timeTo(w.fibres[0].tell(end, uint32(20+end))); took > 2*hop+toReceipt {
			t.Errorf("told to switch %d, it took %v", n.id, took)
		}
		w.settle()
		if reports := len(w.nodes[0].signed) + len(w.nodes[1].signed) - before; reports != 1 {
			t.Errorf("told to switch %d, it took %d reports", n.id, reports)
		}
	}
}

func TestRepairTakesOneRoundTripAndOneReport(t *testing.T) {
	w := started(t, 2, 1)
	f := w.fibres[0]
	for end := range 2 {
		low, high := f.setCut(true)
		if took := w.timeTo(low) + w.timeTo(high); took > toReceipt {
			t.Errorf("the cut took %v", took)
		}
		before := len(w.nodes[0].signed) + len(w.nodes[1].signed)
		f.cut = false
		other, told := f.tell(1-end, 0), f.tell(end, uint32(30+end))
		if took := w.timeTo(told); took > 2*hop+toReceipt {
			t.Errorf("the repair took %v", took)
		}
		w.timeTo(other)
		w.settle()
		if reports := len(w.nodes[0].signed) + len(w.nodes[1].signed) - before; reports != 1 {
			t.Errorf("the repair took %d reports", reports)
		}
	}
}

func TestLinkWithNoCostTakesThePlannedFloor(t *testing.T) {
	w := newWorld(t, 2, 1)
	for _, n := range w.nodes {
		clear(n.costs)
	}
	w.start()
}

func TestRecabledPortLeavesTheOldLinkAndItsCost(t *testing.T) {
	w := started(t, 3, 1)
	old := w.fibres[0]
	w.timeTo(old.tell(1, 500))
	w.nodes[1].stop()
	w.fibres[1].setCut(true)
	old.setCut(true)
	w.run(time.Second)
	moved := &fibre{ends: [2]*node{w.nodes[0], w.nodes[2]}, port: [2]string{"east", "west"}, cost: floor}
	w.fibres = []*fibre{moved}
	moved.setCut(false)
	if w.settle(); old.costIn(w.View()) != 0 {
		t.Error("the old link is still up")
	}
}

func TestSupersededLinkUpIsNotCertified(t *testing.T) {
	w := started(t, 2, 1)
	f := w.fibres[0]
	w.discard = func(r *evidence.Report) bool { return r.Switch == 0 }
	tag := f.tell(0, 50)
	w.run(50 * time.Millisecond)
	// The other end boots before the report commits, and is then not heard.
	f.deaf = [2]bool{true, true}
	w.nodes[1].stop()
	w.nodes[1].start()
	w.run(time.Second)
	w.discard = nil
	w.onCommit = func(v *view.View) {
		if f.costIn(v) == 50 {
			t.Fatalf("the superseded statement holds at version %d", v.Version())
		}
	}
	w.run(10 * time.Second)
	w.onCommit = nil
	// By now the other end has given up waiting for an answer.
	if status := w.nodes[0].machine.Status(); status.Unconfirmed > 0 || f.costIn(w.View()) != 0 {
		t.Fatalf("the report was to commit and be superseded: %+v, cost %d", status, f.costIn(w.View()))
	}
	if !w.certified[tag].IsZero() {
		t.Fatal("a superseded link-up counts as certified")
	}
	f.deaf = [2]bool{}
	w.timeTo(tag)
	w.settle()
}

func TestNoHealthyLinkDrops(t *testing.T) {
	for _, keepAlive := range []time.Duration{0, 100 * time.Millisecond} {
		t.Run(fmt.Sprint("keep-alive ", keepAlive), func(t *testing.T) {
			w := newWorld(t, 3, 1)
			w.keepAlive = keepAlive
			w.start().keepUp()
			n := w.nodes[1]
			restart := func() {
				n.send(n.machine.Leave(w.now))
				n.stop()
				w.run(3 * time.Second)
				n.start()
				w.run(time.Second)
				w.settle()
			}

			t.Log("a home is convicted, and the switch moves")
			convicted := n.homes[0].ID
			if err := w.Convict(convicted); err != nil {
				t.Fatal(err)
			}
			if w.run(time.Second); n.hasHome(convicted) || n.machine.Status().Connected != 3 {
				t.Fatalf("the switch has not moved: %+v", n.machine.Status())
			}

			t.Log("a home pauses")
			w.lies[n.homes[0].ID] = silence
			w.timeTo(w.fibres[1].tell(0, 15))

			t.Log("the agent restarts")
			restart()

			t.Log("the key is rotated")
			n.key = keys.FromSeed[keys.Switch]([32]byte{7})
			if err := w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s1", Region: "r", Role: "core", Key: n.key.Public().Bytes()}}}); err != nil {
				t.Fatal(err)
			}
			restart()
			if got := w.View().Port(1, "west").Counter; got.Generation != 2 || got.Boot != 3 {
				t.Errorf("the link's statement has counter %+v", got)
			}
			w.timeTo(w.fibres[0].tell(0, 25))
			w.run(time.Minute)
			w.settle()
		})
	}
}

func TestReplayedUpLeavesTheLinkDown(t *testing.T) {
	w := started(t, 2, 1)
	f, low, high := w.fibres[0], w.nodes[0], w.nodes[1]
	oldFrames := [2][][]byte{slices.Clone(high.frames), slices.Clone(low.frames)}
	oldReports := slices.Concat(low.signed, high.signed)
	f.setCut(true)
	w.settle()
	w.onCommit = func(v *view.View) {
		if f.costIn(v) != 0 {
			t.Fatalf("the link is up at version %d", v.Version())
		}
	}
	replay := func() {
		for _, e := range oldReports {
			if err := w.Submit(e.Raw); !errors.Is(err, view.ErrReplayed) {
				t.Fatalf("an old report gives %v", err)
			}
		}
		for end, frames := range oldFrames {
			for _, frame := range frames {
				f.ends[end].do(func(m *reporter.Machine) { m.Deliver(w.now, f.port[end], frame) })
			}
		}
		w.run(30 * time.Second)
	}
	replay()
	// Whoever plays the old frames into the cut ends also shines a light into them.
	f.deaf = [2]bool{true, true}
	f.setCut(false)
	replay()
	for _, n := range w.nodes {
		n.setDead(true)
		n.setDead(false)
		w.run(time.Second)
		replay()
	}
}

func TestOneWayFailureTakesTheLinkDown(t *testing.T) {
	for end := range 2 {
		w := newWorld(t, 2, 1)
		w.keepAlive = 50 * time.Millisecond
		f := w.start().fibres[0]
		f.deaf[end] = true
		if w.run(5*w.keepAlive + toReceipt); f.costIn(w.View()) != 0 {
			t.Fatalf("the link is up though end %d hears nothing", end)
		}
		tag := f.tell(1-end, 40)
		w.run(time.Second)
		w.nodes[end].stop()
		w.nodes[end].start()
		w.run(30 * time.Second)
		w.settle()
		if w.View().Costs().At(0) != 0 {
			t.Fatal("the link may carry routes")
		}
		f.deaf[end] = false
		w.timeTo(tag)
		w.run(time.Second)
		w.settle()
	}
}

func TestARestartHidesNoOneWayFailure(t *testing.T) {
	const keepAlive = 50 * time.Millisecond
	for _, restarted := range [][]int{{0}, {1}, {0, 1}} {
		for _, breaksAfter := range []time.Duration{0, 3 * keepAlive / 2, 5 * keepAlive / 2, 7 * keepAlive / 2} {
			w := newWorld(t, 2, 1)
			w.keepAlive = keepAlive
			f := w.start().fibres[0]
			w.after(breaksAfter, func() { f.deaf[0] = true })
			w.run(2 * keepAlive)
			for _, end := range restarted {
				w.nodes[end].leave()
				w.after(keepAlive, w.nodes[end].start)
			}
			if w.run(time.Second); f.costIn(w.View()) != 0 {
				t.Errorf("the link is up though end 0 hears nothing from %v on, after a restart of %v", breaksAfter, restarted)
			}
		}
	}
}

func TestRelayedHandshakeIsQuarantined(t *testing.T) {
	w := newWorld(t, 3, 1)
	w.fibres = []*fibre{{ends: [2]*node{w.nodes[0], w.nodes[2]}, port: [2]string{"east", "west"}, cost: floor}}
	links := slices.Collect(w.start().View().Quarantined())
	if len(links) != 1 || links[0].Status() != fact.Unplanned {
		t.Fatalf("quarantined: %+v", links)
	}
}

func TestFlappingLinkEndsInItsLastState(t *testing.T) {
	for seed := range uint64(30) {
		w := started(t, 2, seed)
		f := w.fibres[0]
		f.loss, f.copies, f.jitter = 0.2, 0.3, 80*time.Millisecond
		w.discard = func(*evidence.Report) bool { return w.random.IntN(2) == 0 }
		for range 20 + seed%2 {
			first := w.random.IntN(2)
			f.cut = !f.cut
			f.tell(first, floor+w.random.Uint32N(50))
			w.run(time.Duration(w.random.Int64N(int64(10 * time.Millisecond))))
			f.tell(1-first, 0)
			w.run(20 * time.Millisecond)
		}
		w.run(time.Second)
		w.settle()
		w.checkAllCertified()
	}
}

func TestSwitchRestartsTenMillisecondsAfterItDies(t *testing.T) {
	w := newWorld(t, 3, 1)
	n := w.nodes[1]
	n.fill(0, 3000, "east")
	w.start()
	w.timeTo(w.fibres[0].tell(0, 77))
	n.setFlow(5000, "west") // This report is on its way when the switch dies.
	n.setDead(true)
	w.run(10 * time.Millisecond)
	n.setDead(false)
	tag := w.tag()
	n.do(func(m *reporter.Machine) { m.Reconcile(w.now, tag) })
	if took := w.timeTo(tag); took > 4*toReceipt || w.View().Stream(n.id).Flows != 0 {
		t.Errorf("after %v the view holds %d flows", took, w.View().Stream(n.id).Flows)
	}
	w.run(2 * toReceipt)
	if low, high := w.fibres[0].costIn(w.View()), w.fibres[1].costIn(w.View()); low != 77 || high != floor {
		t.Errorf("the links have costs %d and %d", low, high)
	}
	w.settle()
}

func TestLinkCutWhileBothAgentsWereStoppedGoesDown(t *testing.T) {
	w := started(t, 2, 1)
	w.nodes[0].stop()
	w.nodes[1].stop()
	w.fibres[0].cut = true
	w.start()
}

func TestForgedFramesAreNeverSigned(t *testing.T) {
	w := started(t, 2, 1)
	f, low := w.fibres[0], w.nodes[0]
	f.deaf[0] = true
	tag := f.tell(0, 99)
	w.run(50 * time.Millisecond)
	accept := w.nodes[1].frames[len(w.nodes[1].frames)-1]
	for i := range accept {
		altered := slices.Clone(accept)
		altered[i] ^= 1
		low.do(func(m *reporter.Machine) { m.Deliver(w.now, "east", altered) })
	}
	if w.run(time.Second); !w.certified[tag].IsZero() || len(low.problems) == 0 {
		t.Fatalf("an altered acceptance passed, or went unnoticed: %v", low.problems)
	}
	f.deaf[0] = false
	w.settle()
}

// TestRandomHistories mixes every event and fault, and demands that the view end up true.
func TestRandomHistories(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newWorld(t, 3, seed)
			if seed%3 == 0 {
				w.keepAlive = 200 * time.Millisecond
			}
			for _, f := range w.fibres {
				f.loss, f.copies, f.jitter = 0.1, 0.2, time.Duration(seed%4)*20*time.Millisecond
			}
			w.start()
			lies := w.allLies()
			for range 2 {
				w.lies[1+ident.Member(w.random.IntN(7))] = lies[w.random.IntN(len(lies))].lie
			}
			for range 60 {
				w.randomEvent()
				w.run(time.Duration(w.random.ExpFloat64() * float64(20*time.Millisecond)))
			}
			for _, f := range w.fibres {
				f.loss = 0
			}
			w.stale, w.busy = false, false
			w.run(15 * time.Second)
			w.settle()
			for _, n := range w.nodes {
				if count(n.problems, reporter.ErrStolenKey) > 0 {
					t.Errorf("switch %d raised a false alarm: %v", n.id, n.problems)
				}
			}
		})
	}
}

var histories = flag.Int("histories", 40, "how many random histories to run")

func (w *world) randomEvent() {
	f, n := w.fibres[w.random.IntN(len(w.fibres))], w.nodes[w.random.IntN(len(w.nodes))]
	switch w.random.IntN(12) {
	case 0, 1:
		f.setCut(!f.cut)
	case 2, 3:
		f.tell(w.random.IntN(2), floor+w.random.Uint32N(5))
	case 4, 5:
		n.setFlow(w.random.IntN(4), fmt.Sprint(w.random.IntN(2)))
	case 6:
		n.deleteFlow(w.random.IntN(4))
	case 7:
		n.stop()
		n.start()
	case 8:
		n.setDead(true)
		w.run(10 * time.Millisecond)
		n.setDead(false)
	case 9:
		w.stale, w.busy = w.random.IntN(3) == 0, w.random.IntN(3) == 0
	case 10:
		n.do(func(m *reporter.Machine) { m.Reconcile(w.now, 0) })
	case 11:
		if len(w.conns) > 0 {
			c := w.conns[w.random.IntN(len(w.conns))]
			c.close()
			w.after(50*time.Millisecond, c.node.connect)
		}
	}
}

func (w *world) checkAllCertified() {
	w.Helper()
	if missing := int(w.lastTag) - len(w.certified); missing > 0 {
		w.Fatalf("%d of %d changes are not certified", missing, w.lastTag)
	}
}
