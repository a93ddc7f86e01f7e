package receipt

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// WiringDigest sums up a switch's planned links and its neighbours' enrolments, in any order. It tells
// certified plans apart, and proves nothing.
type WiringDigest ident.Hash

// Add takes in one link, with the key generation and the standing of its far end.
func (d *WiringDigest) Add(w plan.Wire, generation uint32, revoked bool) {
	b := make([]byte, 0, 160)
	for _, n := range []uint32{uint32(w.Peer), w.Floor, generation, uint32(len(w.Port)), uint32(len(w.PeerPort))} {
		b = binary.BigEndian.AppendUint32(b, n)
	}
	if b = append(append(b, w.Port...), w.PeerPort...); revoked {
		b = append(b, 1)
	}
	sum := ident.Sum(b)
	subtle.XORBytes(d[:], d[:], sum[:])
}

// AddNumbers takes in the record of the links' numbers, if there is one. A link that was unwired and wired again has another number,
// though the plan is as before.
func (d *WiringDigest) AddNumbers(record []byte) {
	if len(record) > 0 {
		sum := ident.Sum(record)
		subtle.XORBytes(d[:], d[:], sum[:])
	}
}

// CheckHoldings checks the form of what a switch says that it holds.
func CheckHoldings(h *pb.Holdings) error {
	if len(h.GetConvicted()) > cert.MaxMembers || len(h.GetWiring()) > len(WiringDigest{}) {
		return fmt.Errorf("the switch names %d convicted controllers, and a digest of %d bytes", len(h.Convicted), len(h.Wiring))
	}
	return nil
}
