package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// askedForQuiet returns a switch whose nearest homes have just asked for the longest quiet that an honest one does.
func askedForQuiet(t *testing.T, homes int) (*world, *node) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	nearestOf(n)
	for _, home := range n.homes[:homes] {
		n.do(func(m *reporter.Machine) {
			must.Pass(t, m.Receive(w.now, home.ID, &pb.HomeMessage{Credit: receipt.RestingCredit, RetryAfterMs: 3000}))
		})
	}
	n.signed = nil
	return w, n
}

func TestTwoLiarsThatAskForQuietCannotHoldASwitch(t *testing.T) {
	w, n := askedForQuiet(t, 2)
	w.lies[n.homes[0].ID], w.lies[n.homes[1].ID] = silence, silence
	n.setFlow(1, "east")
	second := n.setFlow(2, "east")
	if signed, took := len(n.signed), w.timeTo(second); signed != 2 || took > promise {
		t.Errorf("%d of two changes were signed at once, and they took %v", signed, took)
	}
}

// No standby's word that it is calm again arrives.
func TestACarrierThatDiesAfterAllAskedForQuietHoldsNoChange(t *testing.T) {
	w, n := askedForQuiet(t, 3)
	w.down[n.homes[0].ID] = true
	if took := w.timeTo(n.setFlow(1, "east")); took > promise {
		t.Errorf("the change took %v", took)
	}
}

func TestAStandbyThatTakesBackItsCallForQuietGetsWhatItMissed(t *testing.T) {
	w, n := askedForQuiet(t, 3)
	w.down[n.homes[0].ID] = true
	const noticed = 200 * time.Millisecond
	tag := n.setFlow(1, "east")
	w.run(noticed)
	n.do(func(m *reporter.Machine) {
		must.Pass(t, m.Receive(w.now, n.homes[2].ID, &pb.HomeMessage{Credit: receipt.RestingCredit}))
	})
	if took := noticed + w.timeTo(tag); took > promise {
		t.Errorf("the change took %v, though a standby took back its word", took)
	}
}

// The bound is that of a switch whose controllers answer, and are only slow.
func TestASwitchThatHearsNothingSendsEverLess(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	setOffline(true, n)
	n.setFlow(1, "east")
	w.run(time.Minute)
	n.sent, n.envelopes = 0, 0
	if w.run(time.Minute); n.sent == 0 || n.sent > 40 {
		t.Fatalf("the report is sent %d times in the second minute", n.sent)
	}
	known.Bug(t, "overload-may-feed-itself", "the messages of the second minute, beyond 40", n.envelopes-40, 450)
}

func TestASwitchThatHearsNothingStillSendsALinkDownAtOnce(t *testing.T) {
	w := started(t, 2, 1)
	n := w.nodes[0]
	setOffline(true, w.nodes...)
	n.setFlow(1, "east")
	w.run(10 * time.Second)
	n.sent = 0
	if w.fibres[0].setCut(true); n.sent == 0 {
		t.Error("it keeps the report, though only the way back may have failed")
	}
}

// The agent ends a stream 2 s after a probe that gets no answer, and the first probe goes with the second retry.
func TestAReportIsSentFewTimesWhileDeadConnectionsAreGivenUp(t *testing.T) {
	for seed := range uint64(10) {
		w := started(t, 1, seed)
		n := w.nodes[0]
		setOffline(true, n)
		n.sent = 0
		tag := n.setFlow(1, "east")
		w.run(2*time.Second + 550*time.Millisecond)
		setOffline(false, n)
		for _, home := range n.homes {
			n.do(func(m *reporter.Machine) { m.Lost(w.now, home.ID) })
		}
		if w.timeTo(tag); n.sent > 40 {
			t.Errorf("seed %d: the report was sent %d times", seed, n.sent)
		}
	}
}

// Its carrier dies with its place in line, and a standby's receipt brings no credit.
func TestASwitchAsksAQuietControllerThatWithholdsItsCredit(t *testing.T) {
	w, n := askedForQuiet(t, 3)
	carrier, standby := n.homes[0].ID, n.conn(n.homes[1].ID)
	w.down[carrier], w.down[n.homes[2].ID], standby.credit = true, true, new(uint32)
	n.setFlow(1, "east")
	n.tell(carrier, &pb.HomeMessage{RetryAfterMs: 3000})
	n.setFlow(2, "east")
	if w.run(reporter.RetryAfter); n.savedBy != standby.home || standby.backlog == 0 {
		t.Errorf("c%d gave the receipt, and c%d knows of %d bytes that wait", n.savedBy, standby.home, standby.backlog)
	}
}
