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

// ReadPacked returns the record that a receipt stands for. Its Proof, and its certificate's Raw and root, are set by Check.
func ReadPacked(receipt []byte) (Record, error) {
	packed, start := protowire.ConsumeBytes(receipt)
	sw, size := protowire.ConsumeVarint(receipt[max(start, 0):])
	if start < 0 || size < 0 || sw > math.MaxUint32 {
		return Record{}, errors.New("the receipt is malformed")
	}
	header, err := cert.UnpackHeader(packed)
	return Record{Certificate: Certificate{Header: header, packed: packed}, Switch: ident.Switch(sw), packed: receipt[start+size:]}, err
}

// unpack hashes a receipt's path. The stream is proved once the root that this leads to is certified.
func (r *Record) unpack() (f Facts, err error) {
	r.Proof, r.Header.Root, f.Stream, err = fact.UnpackStreamProof(r.Switch, r.packed)
	return f, err
}

// Unpack returns the encoded form of the record that a receipt stands for, which has yet to be verified.
func Unpack(l *cert.Lineage, receipt []byte) (*pb.SwitchRecord, error) {
	r, err := ReadPacked(receipt)
	if err == nil {
		_, err = r.unpack()
	}
	if err == nil {
		err = r.encode(l)
	}
	return &pb.SwitchRecord{Certificate: r.Raw, Switch: uint32(r.Switch), Proof: r.Proof}, err
}

// Record is what a home says that it proves.
type Record struct {
	Certificate
	Switch ident.Switch
	Scope  *pb.RecordScope
	Proof  []byte
	// packed is a receipt's proof.
	packed []byte
}

// Read finds the header of a record, and checks nothing else.
func Read(record *pb.SwitchRecord) (Record, error) {
	c, err := Peek(record.GetCertificate())
	return Record{Certificate: c, Switch: ident.Switch(record.GetSwitch()), Scope: record.GetScope(), Proof: record.GetProof()}, err
}

// Check verifies the record's proof and certificate, which it may replace as Cache.Verify does.
func (r *Record) Check(cache *Cache, l *cert.Lineage) (f Facts, err error) {
	packed := r.Raw == nil
	if packed {
		if f, err = r.unpack(); err != nil {
			return Facts{}, err
		}
	}
	if r.Certificate, err = cache.Verify(l, r.Certificate); err != nil {
		return Facts{}, err
	}
	if packed {
		return f, nil
	}
	return Verify(r.Header.Root, r.Switch, r.Scope, r.Proof)
}
