package reporter

import (
	"errors"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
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
	// askedBy is the last home that did not know the switch's roster, and askedSince the newest epoch that the two may share.
	askedBy    ident.Member
	askedSince uint64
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

// testify shows the changes of membership that a home has asked for. It does so again at the start of each connection
// to that home, since the home's next message may have ended the last before the answer was sent.
func (m *Machine) testify(to ident.Member) {
	w := &m.stream.witness
	if to != w.askedBy || m.lineage.At(w.askedSince) == nil {
		return
	}
	var newest *pb.Certificate
	if shown := w.show(); len(shown) > 0 {
		newest = new(pb.Certificate)
		_ = newest.UnmarshalVT(shown) // It was just encoded.
	}
	if t := m.lineage.Testify(w.askedSince, newest, evidence.MaxReportSize); len(t.Changes) > 0 {
		m.out.Send = append(m.out.Send, Envelope{to, &pb.SwitchMessage{Kind: &pb.SwitchMessage_Testimony{Testimony: t}}})
	}
}
