package reporter_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// shown returns the certificate that the switch shows to a controller that asks.
func (n *node) shown() []byte {
	c := n.conn(n.homes[0].ID)
	c.send(&pb.HomeMessage{ShowNewest: true})
	n.world.run(2 * hop)
	return c.shown
}

func (n *node) versionShown() uint64 { return must.Get(receipt.Peek(n.shown())).Header.Height }

func TestASwitchShowsTheNewestReceiptsCertificate(t *testing.T) {
	w := started(t, 2, 1)
	n, before := w.nodes[0], w.View().Version()
	w.timeTo(n.setFlow(1, "east"))
	if shown := n.versionShown(); shown <= before {
		t.Errorf("it shows version %d, and has a receipt from after %d", shown, before)
	}
}

func TestALostReceiptIsKeptAsProofAndIsNoTheft(t *testing.T) {
	w := started(t, 2, 1)
	n, old := w.nodes[0], w.View()
	w.timeTo(n.setFlow(1, "east"))
	last := w.View().Version()
	w.Fork(w.now, old)
	n.setFlow(2, "east")
	w.run(2 * time.Minute)
	if count(n.problems, reporter.ErrLostReceipt) != 1 || count(n.problems, reporter.ErrStolenKey) != 0 {
		t.Errorf("problems: %v", n.problems)
	}
	if n.conn(n.homes[0].ID).shown == nil {
		t.Error("it waits to be asked for the proof")
	}
	if shown := n.versionShown(); shown <= old.Version() || shown > last {
		t.Errorf("it shows version %d, and versions %d to %d were lost", shown, old.Version()+1, last)
	}
}

func TestAHomeCannotSwellWhatASwitchShows(t *testing.T) {
	w := started(t, 2, 1)
	n := w.nodes[0]
	for _, m := range n.homes {
		w.lies[m.ID] = func(c *conn, honest *pb.HomeMessage) []*pb.HomeMessage {
			c.unpack(honest)
			for _, r := range honest.Records {
				kind := must.Get((&pb.Certificate{Kind: cert.Commit}).MarshalVT())
				r.Certificate = slices.Concat(r.Certificate, bytes.Repeat(kind, receipt.MaxSwitchMessage))
			}
			return []*pb.HomeMessage{honest}
		}
	}
	w.timeTo(n.setFlow(1, "east"))
	if size := len(n.shown()); size > receipt.MaxSwitchMessage {
		t.Errorf("it shows %d bytes", size)
	}
}
