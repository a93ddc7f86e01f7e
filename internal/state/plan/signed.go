package plan

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	format        = 1
	signatureSize = keys.PublicSize + keys.SignatureSize
)

// Signed is a founding plan or a change, with the signatures that it has so far, all unverified.
type Signed struct {
	Body       []byte
	Signatures []*pb.OperatorSignature
	// Judged, unless it is zero, is the Hash of the only plan on which this copy of a change may commit. Its sender
	// sets it, so that no drain can come between its last look at the change and the commit.
	Judged ident.Hash
	// Submission is the signature of the reader that handed in this copy, or nil. It covers Judged.
	Submission *pb.PlanSubmission
}

// ParseSigned decodes the envelope of a founding plan or a change. The result refers to raw.
func ParseSigned(raw []byte) (*Signed, error) {
	var wire pb.SignedPlan
	if err := wire.UnmarshalVTUnsafe(raw); err != nil || wire.Format == 0 {
		return nil, errors.New("not a plan or a change of one, or damaged")
	}
	if err := checkFormat(wire.Format); err != nil {
		return nil, err
	}
	if n := len(wire.Signatures); n%signatureSize != 0 || n > cert.MaxOperators*signatureSize {
		return nil, errors.New("the list of signatures is malformed")
	}
	s := &Signed{Body: wire.Body}
	copy(s.Judged[:], wire.Judged)
	if by := wire.Submission; by != nil { // Unknown fields are dropped, and so count as padding.
		s.Submission = &pb.PlanSubmission{Reader: by.Reader, Until: by.Until, Signature: by.Signature}
	}
	for b := range slices.Chunk(wire.Signatures, signatureSize) {
		s.Signatures = append(s.Signatures, &pb.OperatorSignature{Key: b[:keys.PublicSize], Signature: b[keys.PublicSize:]})
	}
	return s, nil
}

// Bytes encodes s with its signatures.
func (s *Signed) Bytes() []byte {
	wire := &pb.SignedPlan{Format: format, Body: s.Body, Submission: s.Submission}
	if !s.Judged.IsZero() {
		wire.Judged = s.Judged[:]
	}
	for _, sig := range s.Signatures {
		wire.Signatures = slices.Concat(wire.Signatures, sig.Key, sig.Signature)
	}
	return encode(wire)
}

// Digest returns what the signers sign. It does not depend on who has signed.
func (s *Signed) Digest() ident.Hash { return ident.Sum(s.Body) }

// Add adds a signature, in place of any by the same key.
func (s *Signed) Add(sig *pb.OperatorSignature) {
	others := slices.DeleteFunc(slices.Clone(s.Signatures), func(x *pb.OperatorSignature) bool { return bytes.Equal(x.Key, sig.Key) })
	s.Signatures = append(others, sig) //nolint:gocritic // others is a fresh copy.
}

func sign[R keys.Role](s *Signed, key keys.Private[R], purpose keys.Purpose[R], cluster ident.Cluster) {
	s.Add(&pb.OperatorSignature{Key: key.Public().Bytes(), Signature: key.Sign(purpose, cluster, s.Digest())})
}

// CheckOperator checks that a key may sign p's next change.
func (p *Plan) CheckOperator(key keys.Public[keys.Operator]) error {
	if !slices.Contains(p.Roster().Operators, key) {
		return fmt.Errorf("%s is not one of this cluster's operators", key)
	}
	return nil
}

// verifySoFar checks that every signature is good, however few they are.
func (s *Signed) verifySoFar(roster cert.Roster, purpose keys.Purpose[keys.Operator]) error {
	roster.Threshold = 0
	return roster.VerifyOperators(purpose, s.Digest(), s.Signatures)
}

func checkFormat(got uint32) error {
	if got != format {
		return fmt.Errorf("the plan has format %d; this release reads format %d", got, format)
	}
	return nil
}

func encode(m interface{ MarshalVT() ([]byte, error) }) []byte {
	b, _ := m.MarshalVT() // It never fails.
	return b
}

// about says what an error is about. Nil stays nil.
func about(what string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}
