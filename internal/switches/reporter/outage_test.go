package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// This shows only the timer's part. The rest is CPU time, and needs real processes.
func TestABacklogIsSavedWithinASecondOfTheControllersRestart(t *testing.T) {
	const start = 550 * time.Millisecond
	var worst time.Duration
	for seed := range uint64(20) {
		w := started(t, 1, seed)
		n := w.nodes[0]
		setOffline(true, n)
		tag := n.setFlow(1, "east")
		w.run(10*time.Second + start)
		setOffline(false, n)
		worst = max(worst, start+w.timeTo(tag))
	}
	if worst > time.Second {
		t.Errorf("it takes %v", worst)
	}
}

func TestTheFirstSwitchToBeServedAfterAnOutageWaitsBeforeItCarries(t *testing.T) {
	w := relayingWorld(t, 3, 1)
	setOffline(true, w.nodes...)
	for i, n := range w.nodes {
		n.setFlow(i, "a")
	}
	w.run(10 * time.Second)
	setOffline(false, w.nodes[0])
	if w.run(2500 * time.Millisecond); w.polls > 0 {
		t.Errorf("%d polls while a backlog may be draining", w.polls)
	}
	w.within(2*time.Second, "those that stay cut off are carried", func() bool { return w.polls > 0 })
}

func TestAnIdleSwitchSoonHearsAllItsHomesAfterAnOutage(t *testing.T) {
	for seed := range uint64(10) {
		w := started(t, 1, seed)
		n := w.nodes[0]
		setOffline(true, n)
		w.run(20 * time.Second)
		setOffline(false, n)
		w.within(1200*time.Millisecond, "all answer", func() bool { return n.machine.Status().Connected == len(n.homes) })
	}
}

func TestAChangeDuringABootDoesNotWaitForTheOldTableToBeRead(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	n.fill(0, 20_000, "east")
	n.restart()
	n.stop()
	n.start()
	tag := n.setFlow(1, "west")
	whole := w.tag()
	n.do(func(m *reporter.Machine) { m.Reconcile(w.now, whole) })
	began := w.now
	w.timeTo(whole)
	if change, survey := w.certified[tag].Sub(began), w.certified[whole].Sub(began); change >= survey {
		t.Errorf("the change took %v, and the survey %v", change, survey)
	}
}

func TestAnOutageDrawsNoHeartbeatFromASwitchThatIsAskedForAWay(t *testing.T) {
	w := relayingWorld(t, 2, 1)
	idle := w.nodes[1]
	w.run(2 * time.Second)
	w.timeTo(idle.setFlow(1, "a"))
	w.stale, idle.signed = true, nil
	for _, home := range idle.homes {
		w.lies[home.ID] = func(_ *conn, honest *pb.HomeMessage) []*pb.HomeMessage {
			return []*pb.HomeMessage{{Echo: honest.Echo, Refusal: &pb.ReportRefusal{Reason: pb.RefusalReason_REFUSAL_REASON_STALE}}}
		}
	}
	setOffline(true, w.nodes[0])
	w.nodes[0].setFlow(1, "a")
	if w.run(5 * time.Second); len(idle.signed) > 0 {
		t.Errorf("it adds %d reports to the backlog", len(idle.signed))
	}
}
