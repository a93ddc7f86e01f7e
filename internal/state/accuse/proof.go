// Package accuse builds and checks proofs that a controller lied.
//
// A proof is a log entry of kind evidence.KindProof. It holds messages that the
// accused signed and, where the lie is about a switch's report, Merkle proofs
// under the root that those messages name. So checking it takes the accused's key
// and nothing else: no view, no history and no clock.
//
// Only what an honest controller can never do is a lie, however late, lagging or
// restarted it is:
//
//   - two prepare votes or two commit votes, for different blocks at one epoch, term and
//     height, from one incarnation;
//   - two proposals at one epoch, term and height, from any incarnations. A leader's rejoin
//     can commit only in a later term than any that it has opened;
//   - a block or batch that holds a malformed entry;
//   - a block or batch that holds a report which, under the root that it names,
//     was not signed by its switches or had already committed.
package accuse

import (
	"errors"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// MaxProofSize bounds a proof entry, which the view keeps. It has room for the
// ids of the fullest block, the largest report, and their Merkle proofs.
const MaxProofSize = 120 << 10

// Lie is a kind of provable lie.
type Lie string

// The lies.
const (
	VotedTwice    Lie = "double vote"
	ProposedTwice Lie = "double proposal"
	Malformed     Lie = "malformed entry"
	Forged        Lie = "forged report"
	Replayed      Lie = "replayed report"
)

// Verdict is what a checked proof shows.
type Verdict struct {
	Member ident.Member
	Lie    Lie
	// Detail says what was sent, in words.
	Detail string
}

// String describes the lie in one line.
func (v Verdict) String() string { return string(v.Lie) + ": " + v.Detail }

// Keys gives the keys of a cluster's controllers, former ones too. A *plan.Plan does.
type Keys interface {
	Cluster() ident.Cluster
	ControllerKey(ident.Member) *keys.Verifier[keys.Controller]
}

// LineageKeys returns the keys of everyone in a lineage's rosters.
func LineageKeys(l *cert.Lineage) Keys { return lineageKeys{l} }

type lineageKeys struct{ *cert.Lineage }

func (l lineageKeys) ControllerKey(m ident.Member) *keys.Verifier[keys.Controller] {
	for r := range l.Rosters() {
		if key := r.Key(m); key != nil {
			return key
		}
	}
	return nil
}

// A proof is a decoded entry that is well-formed, and whose signatures are still to be checked.
type proof interface {
	accused() ident.Member
	verify(forms, ident.Cluster, *keys.Verifier[keys.Controller]) (Lie, string, error)
}

// ErrMalformed is for a proof that no view can take.
var ErrMalformed = errors.New("malformed proof")

// ErrStranger is for a proof against a controller whose key is not known. Any other verdict of Verify holds for every plan.
var ErrStranger = errors.New("the accused is unknown")

func parse(e *evidence.Entry) (proof, error) {
	p, err := decode(e)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return p, nil
}

func decode(e *evidence.Entry) (proof, error) {
	if e.Kind != evidence.KindProof {
		return nil, errors.New("the entry is not a proof")
	}
	if len(e.Raw) > MaxProofSize {
		return nil, fmt.Errorf("the proof has %d bytes; the limit is %d", len(e.Raw), MaxProofSize)
	}
	var wire pb.LieProof
	if err := wire.UnmarshalVTUnsafe(e.Body); err != nil {
		return nil, err
	}
	switch kind := wire.Kind.(type) {
	case *pb.LieProof_DoubleVote:
		return parseDoubleVote(kind.DoubleVote)
	case *pb.LieProof_DoubleProposal:
		return parseDoubleProposal(kind.DoubleProposal)
	case *pb.LieProof_BadEntry:
		return parseBadEntry(kind.BadEntry)
	}
	return nil, errors.New("unknown kind of proof")
}

func entryOf(p *pb.LieProof) (*evidence.Entry, error) {
	body, _ := p.MarshalVT() // It never fails.
	return evidence.Parse(evidence.Wrap(evidence.KindProof, body))
}

// Accused checks a proof's form, and returns the member that it accuses. It checks no signature.
func Accused(e *evidence.Entry) (ident.Member, error) {
	p, err := parse(e)
	if err != nil {
		return 0, err
	}
	return p.accused(), nil
}

// Verify checks in full a proof that may have been stored by any release. Whether it still convicts is for the view to say.
func Verify(k Keys, e *evidence.Entry) (Verdict, error) {
	v, err := present.verify(k, e)
	if errors.Is(err, cert.ErrSignature) {
		return earlier.verify(k, e)
	}
	return v, err
}

// VerifyNew checks a proof that is to be committed. It must be in the present forms, and hold nothing else.
func VerifyNew(k Keys, e *evidence.Entry) error {
	if _, err := present.verify(k, e); err != nil {
		return err
	}
	wire := new(pb.LieProof)
	if wire.UnmarshalVTUnsafe(e.Body) != nil || cert.Bare(wire).SizeVT() != len(e.Body) {
		return errors.New("the proof is padded with bytes that nobody signed")
	}
	return nil
}

func (f forms) verify(k Keys, e *evidence.Entry) (Verdict, error) {
	p, err := parse(e)
	if err != nil {
		return Verdict{}, err
	}
	member := p.accused()
	key := k.ControllerKey(member)
	if key == nil {
		return Verdict{}, fmt.Errorf("proof against controller %d: %w", member, ErrStranger)
	}
	lie, detail, err := p.verify(f, k.Cluster(), key.LibraryOnly())
	if err != nil {
		return Verdict{}, fmt.Errorf("the proof against controller %d is false: %w", member, err)
	}
	return Verdict{member, lie, detail}, nil
}

// ExhibitFormat is the format of the pb.Exhibit files in which proofs are exported.
const ExhibitFormat = 1
