package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// These liars aim at the switch's timer, and at its choice of a carrier.

// tell gives a switch a message that it has not asked for.
func (n *node) tell(from ident.Member, message *pb.HomeMessage) {
	n.do(func(m *reporter.Machine) { must.Pass(n.world, m.Receive(n.world.now, from, message)) })
}

// tableWithLiar has a switch begin a table, with a carrier that grants credit, drops every report, and is first with every receipt.
// It is honest until it has drawn out a deep window, none of which has reached it yet.
func tableWithLiar(t *testing.T) (*world, *node, ident.Member) {
	w := started(t, 2, 1)
	n := w.nodes[0]
	liar := nearestOf(n)
	n.fill(0, 50_000, "east")
	n.do(func(m *reporter.Machine) { m.Reconcile(w.now, 0) })
	for began := w.now; n.machine.Status().Unconfirmed <= 8; w.run(hop / 10) {
		if w.now.Sub(began) > time.Second {
			t.Fatal("no bulk is under way")
		}
	}
	w.lies[liar] = func(_ *conn, honest *pb.HomeMessage) []*pb.HomeMessage { return []*pb.HomeMessage{honest} }
	return w, n, liar
}

func TestGrantsOfCreditDoNotHoldBackTheTimer(t *testing.T) {
	w, n, liar := tableWithLiar(t)
	var grant func()
	grant = func() {
		n.tell(liar, &pb.HomeMessage{Credit: receipt.RestingCredit + 1})
		w.after(50*time.Millisecond, grant)
	}
	grant()
	low, _ := w.fibres[0].setCut(true)
	if took := w.timeTo(low); took > promise {
		t.Errorf("the link-down took %v", took)
	}
	w.within(5*time.Second, "the table is saved", func() bool { return n.machine.Status().Settled })
}

func TestATrickleOfReceiptsDoesNotHoldBackALinkDown(t *testing.T) {
	w, n, _ := tableWithLiar(t)
	for i, e := range n.signed[len(n.signed)-n.machine.Status().Unconfirmed:] {
		w.after(time.Duration(i)*200*time.Millisecond, func() {
			if e.Report.Compare(w.View().Position(n.id)) > 0 {
				must.Pass(t, w.Submit(e.Raw))
			}
		})
	}
	low, _ := w.fibres[0].setCut(true)
	if took := w.timeTo(low); took > promise {
		t.Errorf("the link-down took %v", took)
	}
}

// Commits are slow enough for the carrier to be in doubt, as they always are across a continent.
func TestAFalseWordOfADroppedReportCostsFewWaits(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	nearestOf(n)
	liar, waits := n.homes[1].ID, 0
	w.jitter, n.conn(liar).withholds = 100*time.Millisecond, true
	for i := range 300 {
		if w.timeTo(n.setFlow(i, "east")) > reporter.RetryAfter {
			waits++
		}
		n.tell(liar, &pb.HomeMessage{Dropped: true})
		w.run(100 * time.Millisecond)
	}
	if waits > 5 {
		t.Errorf("%d of 300 reports waited", waits)
	}
}

// The leader makes each commit as slow as it may. The carrier shows the reports in a lane that never commits, so no standby steps in,
// and it is first with the receipts.
func TestALyingLeaderAndALyingHomeTogetherKeepNoChangePastThePromise(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	liar := nearestOf(n)
	w.lies[liar] = func(_ *conn, honest *pb.HomeMessage) []*pb.HomeMessage { return []*pb.HomeMessage{honest} }
	w.slowness = 175*time.Millisecond - toReceipt
	told := map[reporter.Tag]time.Time{}
	for i := range 1000 {
		told[n.setFlow(i, "east")] = w.now
		w.run(10 * time.Millisecond)
	}
	w.settle()
	for tag, at := range told {
		if took := w.certified[tag].Sub(at); took > promise {
			t.Fatalf("a change waited for %v", took)
		}
	}
}

// The defences above must not take a slow cluster for a liar.
func TestASlowClusterGetsFewCopies(t *testing.T) {
	for slowness, sends := range map[time.Duration]float64{200 * time.Millisecond: 1, 400 * time.Millisecond: 2.1} {
		w := started(t, 1, 1)
		n := w.nodes[0]
		nearestOf(n)
		w.slowness, n.signed, n.sent = slowness, nil, 0
		for i := range 500 {
			n.setFlow(i, "east")
			w.run(30 * time.Millisecond)
		}
		if w.settle(); float64(n.sent) > sends*float64(len(n.homes)*len(n.signed)) {
			t.Errorf("with commits of %v, %d reports are sent %d times", slowness, len(n.signed), n.sent)
		}
	}
}
