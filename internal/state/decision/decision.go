// Package decision proves to a switch that f+1 controllers derived a change of its rules.
//
// Each controller puts all the switches' changes at a version in one Merkle tree, and signs the root.
// The controllers exchange those signatures, and f+1 that match are a certificate. So any one home can prove
// a switch's change, and a version costs a controller one signature however many switches it touches.
package decision

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Set is every switch's change at one version. It is immutable.
type Set struct {
	changes map[ident.Switch][]byte
	tree    merkle.Tree
}

// Salt keeps the tags in a version's changes from the other switches, whose proofs show each change's hash. A tag is short enough to search for.
func Salt(changes map[ident.Switch]*pb.RuleChange, seed ident.Hash, version uint64) {
	const size = 16
	for sw, change := range changes {
		salt := ident.Sum(binary.BigEndian.AppendUint64(slices.Concat([]byte("cairn salt\x00"), seed[:], keyOf(sw)), version))
		change.Salt = salt[:size]
	}
}

// NewSet encodes the changes and builds their tree.
func NewSet(changes map[ident.Switch]*pb.RuleChange) *Set {
	s, tree := &Set{changes: make(map[ident.Switch][]byte, len(changes))}, merkle.Tree{}.Edit()
	for sw, change := range changes {
		raw, _ := change.MarshalVT() // It never fails.
		hash := ident.Sum(raw)
		tree.Put(keyOf(sw), hash[:])
		s.changes[sw] = raw
	}
	s.tree = tree.Commit()
	return s
}

func keyOf(sw ident.Switch) []byte { return binary.BigEndian.AppendUint32(nil, uint32(sw)) }

// Root returns the hash that the controllers sign.
func (s *Set) Root() ident.Hash { return s.tree.Root() }

// Changes returns each switch's encoded change. The caller must not modify them.
func (s *Set) Changes() map[ident.Switch][]byte { return s.changes }

// Prove returns the decision for a switch that has a change.
func (s *Set) Prove(sw ident.Switch, certificate *pb.DecisionSeal) *pb.Decision {
	return &pb.Decision{Change: s.changes[sw], Proof: s.tree.AppendProof(nil, keyOf(sw)), Seal: certificate}
}

// ReplayGuard lets a switch's decisions through in order. Its zero value has let none through.
//
// It needs no disk. A change names the boot that its version shows, and an agent starts by committing
// a new boot, so whatever it admits is newer than all that any earlier agent installed.
type ReplayGuard struct{ epoch, version uint64 }

// Admit returns the change that a decision proves. It returns neither change nor error for one that
// is no newer than the last, or is of other rules, or another epoch or boot, as an honest home's may be.
func (g *ReplayGuard) Admit(checker Checker, roster *cert.Roster, sw ident.Switch, boot uint64, d *pb.Decision) (*pb.RuleChange, error) {
	certificate := d.GetSeal()
	if certificate.GetRules() != uint32(Rules) || certificate.Epoch != roster.Epoch || certificate.Epoch == g.epoch && certificate.Version <= g.version {
		return nil, nil
	}
	root, err := ident.HashOf(certificate.Root)
	if err != nil {
		return nil, fmt.Errorf("the decision's root: %w", err)
	}
	value, _, err := merkle.Verify(root, keyOf(sw), d.Proof)
	if hash := ident.Sum(d.Change); err != nil || !slices.Equal(value, hash[:]) {
		return nil, errors.New("the decision's proof does not show this change as this switch's")
	}
	if err := checker.Check(roster, certificate); err != nil {
		return nil, err
	}
	change := new(pb.RuleChange)
	if err := change.UnmarshalVT(d.Change); err != nil {
		return nil, fmt.Errorf("malformed change of rules: %w", err)
	}
	if change.Boot != boot {
		return nil, nil
	}
	for _, f := range slices.Concat(change.Set, change.Remove) {
		if err := evidence.CheckFlow(f); err != nil {
			return nil, fmt.Errorf("malformed rule: %w", err)
		}
	}
	g.epoch, g.version = certificate.Epoch, certificate.Version
	return change, nil
}
