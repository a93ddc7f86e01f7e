package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// lastOfMany starts only the last switch of a large network.
func lastOfMany(t *testing.T) (*world, *node) {
	w := newWorld(t, 1100, 1)
	n := w.nodes[len(w.nodes)-1]
	n.installs = true
	n.start()
	w.timeTo(n.setFlow(0, "east"))
	w.run(5 * time.Second)
	return w, n
}

func TestASwitchOfANationalNetworkSendsLittleInAnOutageAndFindsItsEnd(t *testing.T) {
	w, n := lastOfMany(t)
	for _, home := range n.homes {
		n.tell(home.ID, &pb.HomeMessage{Echo: uint64(w.now.UnixMicro()) &^ 3, Switches: 120_000, Credit: 1 << 16})
	}
	setOffline(true, n)
	n.envelopes = 0
	tag := n.setFlow(1, "east")
	if w.run(7 * time.Second); n.envelopes > 16 {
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

func TestASwitchOfALargeNetworkGetsPastTwoLiarsAndFindsAnyController(t *testing.T) {
	w, n := lastOfMany(t)
	n.conn(nearestOf(n)).withholds, n.conn(n.homes[1].ID).withholds = true, true
	if took := w.timeTo(n.setFlow(1, "east")); took > promise {
		t.Errorf("with two liars a change takes %v", took)
	}
	n.conn(n.homes[0].ID).withholds, n.conn(n.homes[1].ID).withholds = false, false
	for survivor := range ident.Member(7) {
		n.reachesOnly = survivor + 1
		if took := w.timeTo(n.setFlow(2+int(survivor), "east")); took > 15*time.Second {
			t.Errorf("with only controller %d it takes %v", n.reachesOnly, took)
		}
	}
}
