package reporter

import (
	"errors"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// showEvery paces what one controller can ask a switch to show.
const showEvery = 200 * time.Millisecond

// ErrLostReceipt says that a later version lacks a report that the switch has a receipt for. No holder of the
// switch's key can bring that about: the log has forked.
var ErrLostReceipt = errors.New("the cluster has lost a report that it had saved")

// witness is the certificate that the switch names in each probe, and shows to a controller that asks. It is the newest, until the
// log has forked. The last one from before that is the proof, and is kept for the rest of its epoch.
type witness struct {
	certificate []byte
	of          stamp
	lost        bool
}

// see takes a version newer than any before, with the switch's stream in that one and the last. In one log a stream only grows.
func (w *witness) see(proof Receipt, before, seen fact.Stream) {
	order := seen.Compare(before.Position)
	if proof.Epoch != w.of.epoch {
		w.lost = false
	}
	if w.lost = w.lost || order < 0 || order == 0 && seen.Hash != before.Hash; !w.lost {
		w.certificate, w.of = proof.Certificate, stamp{proof.Epoch, proof.Version}
	}
}

// header returns that of the certificate, or nil if there is none.
func (w *witness) header() []byte {
	c, err := receipt.Peek(w.certificate)
	if err != nil {
		return nil
	}
	return c.Header.Bytes()
}

// show encodes the certificate afresh. A lying home could have padded it until no message would hold it.
func (w *witness) show() []byte {
	var c pb.Certificate
	_ = c.UnmarshalVTUnsafe(w.certificate) // It has been verified.
	raw, _ := c.MarshalVT()
	return raw
}

// blame explains a stream that is not the one which the switch has signed. Once the log has forked, that shows nothing about its key.
func (w *witness) blame(seen fact.Stream) error {
	if w.lost {
		return fmt.Errorf("%w: the switch holds a certificate of version %d", ErrLostReceipt, w.of.version)
	}
	return fmt.Errorf("%w: report %d of boot %d", ErrStolenKey, seen.Seq, seen.Boot)
}

// bearWitness shows the certificate, or the changes of membership, that a controller has asked for. If they are lost, it asks
// again at the next probe.
func (u *uplink) bearWitness(to ident.Member, asks *pb.HomeMessage) {
	if !asks.ShowNewest && asks.TestifySince == nil {
		return
	}
	if k := u.courier.find(to); k == nil || !u.atMostEvery(showEvery, &k.shownAt) {
		return
	}
	shown := u.stream.witness.show()
	if asks.ShowNewest {
		u.outbox.to(to, false, len(shown)).Newest = shown
	}
	if asks.TestifySince == nil || u.lineage.At(*asks.TestifySince) == nil {
		return
	}
	var newest *pb.Certificate
	if len(shown) > 0 {
		newest = new(pb.Certificate)
		_ = newest.UnmarshalVT(shown) // It was just encoded.
	}
	if t := u.lineage.Testify(*asks.TestifySince, newest, evidence.MaxReportSize); len(t.Changes) > 0 {
		u.outbox.to(to, true, t.SizeVT()).Testimony = t
	}
}
