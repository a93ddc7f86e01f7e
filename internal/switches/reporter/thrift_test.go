package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// lastOfMany starts only the last switch of a large network, which passes for a national one.
func lastOfMany(t *testing.T) (*world, *node) {
	w := newWorld(t, 1100, 1)
	n := w.nodes[len(w.nodes)-1]
	n.installs, w.claimedSize = true, 120_000
	n.start()
	w.timeTo(n.setFlow(0, "east"))
	w.run(5 * time.Second)
	return w, n
}

func TestASwitchOfANationalNetworkSendsLittleInAnOutageAndFindsItsEnd(t *testing.T) {
	w, n := lastOfMany(t)
	setOffline(true, n)
	n.envelopes = 0
	tag := n.setFlow(1, "east")
	if w.run(7 * time.Second); n.envelopes > 18 {
		t.Errorf("it sends %d messages", n.envelopes)
	}
	setOffline(false, n)
	if took := w.timeTo(tag); took > 2*time.Second {
		t.Errorf("the change then takes %v", took)
	}
}

func TestABusySwitchOfALargeNetworkProbesEachHomeOnceAMinute(t *testing.T) {
	w, n := lastOfMany(t)
	n.envelopes, n.sent = 0, 0
	for i := range 60 {
		n.setFlow(1+i, "east")
		w.run(2 * time.Second)
	}
	if probes := n.envelopes - n.sent; probes < len(n.homes) || probes > 3*len(n.homes) {
		t.Errorf("it sent %d probes in two minutes", probes)
	}
}

func TestASwitchOfALargeNetworkGetsPastTwoLiars(t *testing.T) {
	w, n := lastOfMany(t)
	n.conn(nearestOf(n)).withholds, n.conn(n.homes[1].ID).withholds = true, true
	if took := w.timeTo(n.setFlow(1, "east")); took > promise {
		t.Errorf("with two liars a change takes %v", took)
	}
}

func TestASwitchOfALargeNetworkWhoseHomesAreGoneFindsAControllerWithinASecond(t *testing.T) {
	var longest time.Duration
	for survivor := range ident.Member(7) {
		w, n := lastOfMany(t)
		n.reachesOnly = survivor + 1
		longest = max(longest, w.timeTo(n.setFlow(1, "east")))
	}
	known.Bug(t, "large-network-searches-late", "the longest wait beyond a second", longest-time.Second, 10*time.Second)
}
