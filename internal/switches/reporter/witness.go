package reporter

import (
	"errors"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ErrLostReceipt says that a later version lacks a report that the switch has a receipt for. No holder of the
// switch's key can bring that about: the log has forked.
var ErrLostReceipt = errors.New("the cluster has lost a report that it had saved")

// witness is the certificate that the switch shows to each controller that it connects to. It is the newest, until the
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

// show encodes the certificate afresh. A lying home could have padded it until no hello would hold it.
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
