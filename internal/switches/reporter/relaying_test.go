package reporter_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// relayingWorld is a row of switches that fence, whose controllers answer polls.
func relayingWorld(t *testing.T, switches int, seed uint64) *world {
	w := newWorld(t, switches, seed)
	w.keepAlive, w.fences = 100*time.Millisecond, true
	w.answersPolls = true
	for _, n := range w.nodes {
		n.installs = true
	}
	return w.start()
}

func setOffline(offline bool, nodes ...*node) {
	for _, n := range nodes {
		n.offline = offline
		n.connect()
	}
}

// within fails the test unless something comes to hold in time.
func (w *world) within(d time.Duration, what string, holds func() bool) {
	w.Helper()
	for limit := w.now.Add(d); !holds(); w.run(10 * time.Millisecond) {
		if w.now.After(limit) {
			w.Fatalf("not within %v: %s", d, what)
		}
	}
}

func (w *world) cutIsSavedWithin(d time.Duration, fibre int) {
	w.Helper()
	f := w.fibres[fibre]
	f.setCut(true)
	w.within(d, "the cut is in the view", func() bool { return f.costIn(w.View()) == 0 })
}

func isRelayFrame(data []byte) bool {
	var frame pb.LinkFrame
	return frame.UnmarshalVT(data) == nil && frame.GetRelay() != nil
}

func (w *world) relayFrames() (count int) {
	for _, n := range w.nodes {
		for _, frame := range n.frames {
			if isRelayFrame(frame) {
				count++
			}
		}
	}
	return count
}

func TestCutAmongSwitchesThatReachNoControllerIsSaved(t *testing.T) {
	for _, row := range []int{2, 40} {
		w := relayingWorld(t, row+2, 1)
		if w.run(20 * time.Second); w.relayFrames() > 0 {
			t.Fatal("a network that is well relays")
		}
		setOffline(true, w.nodes[1:row+1]...)
		w.cutIsSavedWithin(2*time.Second, row/2)
		w.fibres[row/2].setCut(false)
		w.settle()
		w.cutIsSavedWithin(300*time.Millisecond, row/2)

		w.keepUpBut(row / 2)
		w.run(3 * time.Minute)
		for _, n := range w.nodes {
			if last := time.UnixMicro(w.View().LastReport(n.id)); w.now.Sub(last) > 11*time.Second || count(n.problems, reporter.ErrRelayed) != len(n.problems) {
				t.Fatalf("switch %d: last heard at %v, problems %v", n.id, last, n.problems)
			}
		}
		setOffline(false, w.nodes...)
		w.run(5 * time.Second)
		polls := w.polls
		if w.run(time.Minute); w.polls != polls {
			t.Fatalf("%d polls after all switches were back", w.polls-polls)
		}
	}
}

func (w *world) keepUpBut(cut int) {
	w.after(time.Second, func() {
		for i, f := range w.fibres {
			if i != cut && f.costIn(w.View()) == 0 {
				w.Fatalf("fibre %d is down", i)
			}
		}
		w.keepUpBut(cut)
	})
}

func TestSwitchBootsAndIsSurveyedThroughItsNeighboursOverLossyLinks(t *testing.T) {
	for seed := range uint64(3) {
		w := relayingWorld(t, 4, seed)
		far := w.nodes[3]
		far.fill(0, 5000, "a")
		far.stop()
		far.start()
		w.settle()
		for _, f := range w.fibres {
			f.loss, f.copies = 0.01, 0.01
		}
		setOffline(true, w.nodes[1:]...)
		far.stop()
		far.fill(4000, 7000, "b")
		far.start()
		w.settle()
	}
}

func TestSwitchThatIsCutOffLearnsOfChangesToItsLinks(t *testing.T) {
	w := relayingWorld(t, 4, 1)
	setOffline(true, w.nodes[1:]...)
	w.run(3 * time.Second)
	must.Pass(t, w.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: 2, Port: "east"}}}))
	w.within(time.Second, "the gate shuts", func() bool { return slices.Equal(w.nodes[2].gates, []string{"west"}) })
}

func TestNeighbourThatOffersAWayAndCarriesNothingIsGoneRound(t *testing.T) {
	w := relayingWorld(t, 8, 1)
	w.nodes[0].withholds = func(f reporter.Frame) bool {
		var frame pb.LinkFrame
		return frame.UnmarshalVT(f.Data) == nil && frame.GetRelay() != nil && frame.GetRelay().Way == nil
	}
	for _, c := range w.conns {
		c.deafToPolls = c.node == w.nodes[0]
	}
	setOffline(true, w.nodes[1:7]...)
	w.run(30 * time.Second)
	for i := range 5 {
		if took := w.timeTo(w.nodes[1].setFlow(i, "a")); took > 500*time.Millisecond {
			t.Fatalf("a change took %v", took)
		}
	}
}

func TestPollsGetPastTwoHomesThatDropThem(t *testing.T) {
	w := relayingWorld(t, 3, 1)
	for _, home := range w.nodes[0].homes[:2] {
		w.lies[home.ID] = func(*conn, *pb.HomeMessage) []*pb.HomeMessage { return nil }
	}
	setOffline(true, w.nodes[1:]...)
	w.run(10 * time.Second)
	if took := w.timeTo(w.nodes[2].setFlow(1, "a")); took > 4*time.Second {
		t.Fatalf("a change took %v", took)
	}
}

func TestSwitchThatReachesOnlyALiarIsServedThroughItsNeighbour(t *testing.T) {
	w := relayingWorld(t, 2, 1)
	n, liar := w.nodes[1], w.nodes[1].homes[0].ID
	w.lies[liar] = func(*conn, *pb.HomeMessage) []*pb.HomeMessage { return nil }
	n.reachesOnly = liar
	n.connect()
	if took := w.timeTo(n.setFlow(1, "a")); took > 7*time.Second {
		t.Fatalf("the first change took %v", took)
	}
	if took := w.timeTo(n.setFlow(2, "a")); took > 2*time.Second {
		t.Fatalf("the next change took %v", took)
	}
}

func TestControllersThatDieStartNoStormOfRelaying(t *testing.T) {
	const switches = 30
	for _, dead := range []int{2, 5, 7} {
		w := relayingWorld(t, switches, 1)
		w.stale = dead > 2
		for _, m := range w.Plan.Roster().Members[:dead] {
			w.down[m.ID] = true
		}
		for i, n := range w.nodes {
			n.connect()
			n.setFlow(i, "a")
		}
		w.run(20 * time.Second)
		polls, frames := w.polls, w.relayFrames()
		w.run(160 * time.Second)
		t.Logf("%d dead: %d polls and %d frames in 20 s, and %d and %d in the next 160", dead, polls, frames, w.polls-polls, w.relayFrames()-frames)
		if dead == 2 && frames > 0 || frames > 2*switches*5 || polls > 3*switches || w.polls > polls || w.relayFrames()-frames > 2*switches*12 {
			t.Errorf("that is too many")
		}
	}
}

func TestSwitchesStopCarryingForControllersThatHaveNoQuorum(t *testing.T) {
	w := relayingWorld(t, 3, 1)
	setOffline(true, w.nodes[1:]...)
	w.run(5 * time.Second)
	w.stale = true
	w.run(15 * time.Second)
	polls := w.polls
	if w.run(time.Minute); w.polls > polls {
		t.Fatalf("%d more polls", w.polls-polls)
	}
	w.stale = false
	w.cutIsSavedWithin(3*time.Second, 1)
	if took := w.timeTo(w.nodes[1].setFlow(1, "a")); took > 3*time.Second {
		t.Fatalf("a change after the outage took %v", took)
	}
}

func TestHomesAreToldWhatAnotherHasProved(t *testing.T) {
	w := relayingWorld(t, 2, 1)
	n, before := w.nodes[0], w.View().Plan()
	for _, home := range n.homes[1:] {
		w.lies[home.ID] = func(*conn, *pb.HomeMessage) []*pb.HomeMessage { return nil }
	}
	silent := n.conn(n.homes[1].ID)
	if silent.wiring(before) != nil {
		t.Fatal("the switch does not say that it holds the plan's links")
	}
	must.Pass(t, w.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: 0, Port: "east"}}}))
	w.run(time.Second)
	if silent.wiring(w.View().Plan()) != nil || silent.wiring(before) == nil {
		t.Fatal("a home that told of no change does not know that the switch holds it")
	}
}
