package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// toldToHold has all of a switch's homes ask it to hold its changes, just after a report. That many say that the cluster is crowded.
func toldToHold(t *testing.T, crowded int) (w *world, n *node, hold func(bool)) {
	w = started(t, 2, 1)
	n = w.nodes[0]
	w.timeTo(n.setFlow(1, "east"))
	for _, home := range n.homes[:crowded] {
		n.conn(home.ID).send(&pb.HomeMessage{Kind: &pb.HomeMessage_Crowded{Crowded: true}})
	}
	hold = func(on bool) {
		for _, home := range n.homes {
			n.conn(home.ID).send(&pb.HomeMessage{Kind: &pb.HomeMessage_Hold{Hold: on}})
		}
		w.run(2 * hop)
	}
	hold(true)
	n.signed = nil
	n.setFlow(2, "east")
	n.setFlow(3, "east")
	return w, n, hold
}

func TestHeldChangesWaitForACallALinkDownOrTwoSeconds(t *testing.T) {
	for name, test := range map[string]struct {
		end          func(w *world, hold func(bool))
		observations int
	}{
		"a call":      {func(_ *world, hold func(bool)) { hold(false) }, 2},
		"a link-down": {func(w *world, _ func(bool)) { w.fibres[0].setCut(true) }, 3},
		"two seconds": {func(w *world, _ func(bool)) { w.run(time.Second) }, 2},
	} {
		w, n, hold := toldToHold(t, 3)
		if w.run(time.Second); len(n.signed) != 0 {
			t.Fatal("a held switch reports")
		}
		if test.end(w, hold); len(n.signed) != 1 || len(n.signed[0].Report.Observations()) != test.observations {
			t.Errorf("%s brings %d reports, not one with all that waits", name, len(n.signed))
		}
		w.settle()
	}
}

func TestTwoLiarsCannotHoldASwitch(t *testing.T) {
	if _, n, _ := toldToHold(t, 2); len(n.signed) != 2 {
		t.Errorf("%d of two changes were signed at once", len(n.signed))
	}
}

func TestInACrowdedClusterASwitchGoesBackToItsNearestHomeWithoutACopy(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	nearest := nearestOf(n)
	w.lies[nearest.home] = silence
	w.timeTo(n.setFlow(1, "west"))
	delete(w.lies, nearest.home)
	for _, c := range w.conns {
		c.send(&pb.HomeMessage{Kind: &pb.HomeMessage_Crowded{Crowded: true}})
	}
	for _, back := range []bool{false, true} {
		w.run(2 * time.Second)
		n.sent = 0
		if w.timeTo(n.setFlow(1, "east")); n.sent != 1 || (n.savedBy == nearest.home) != back {
			t.Errorf("%d sends, and a receipt from %d; the nearest is %d", n.sent, n.savedBy, nearest.home)
		}
	}
}
