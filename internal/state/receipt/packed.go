package receipt

import (
	"errors"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A receipt is a record with no scope, packed to fit one datagram: the packed certificate after its length, the switch's
// number, and the packed proof of its stream. Any version from the report's own on will do, so a home keeps nothing for it.

// Prover makes receipts at one version. It is immutable.
type Prover struct {
	certificate []byte
	tree        merkle.Tree
}

// NewProver returns the Prover for a view's tree, and the commit certificate of its root.
func NewProver(c *pb.Certificate, tree merkle.Tree) *Prover {
	return &Prover{protowire.AppendBytes(nil, cert.Pack(c)), tree}
}

// Append appends a switch's receipt.
func (p *Prover) Append(dst []byte, sw ident.Switch) []byte {
	const usualProof = 800
	dst = append(slices.Grow(dst, len(p.certificate)+usualProof), p.certificate...)
	return p.tree.AppendPackedProof(protowire.AppendVarint(dst, uint64(sw)), fact.AppendStreamKey(make([]byte, 0, 8), sw))
}

// Unpack returns the record that a receipt stands for, which has yet to be verified.
func Unpack(l *cert.Lineage, receipt []byte) (*pb.SwitchRecord, error) {
	packed, start := protowire.ConsumeBytes(receipt)
	sw, size := protowire.ConsumeVarint(receipt[max(start, 0):])
	if start < 0 || size < 0 || sw > math.MaxUint32 {
		return nil, errors.New("the receipt is malformed")
	}
	proof, root, err := fact.UnpackStreamProof(ident.Switch(sw), receipt[start+size:])
	if err != nil {
		return nil, err
	}
	c, err := l.Unpack(packed, root)
	if err != nil {
		return nil, err
	}
	certificate, err := c.MarshalVT()
	return &pb.SwitchRecord{Certificate: certificate, Switch: uint32(sw), Proof: proof}, err
}
