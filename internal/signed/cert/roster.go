package cert

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Limits of a roster.
const (
	MinMembers    = 4
	MaxMembers    = 31
	MaxOperators  = 64
	maxRosterSize = 64 << 10
)

// RosterFormat is the format of the rosters that this release makes.
const RosterFormat = 1

// Member is one controller of a roster.
type Member struct {
	ID                                     ident.Member
	Name, Site                             string
	Key                                    *keys.Verifier[keys.Controller]
	PeerAddress, SwitchAddress, APIAddress string
	FirstIncarnation                       uint64
}

// Roster is the controllers and operators of one epoch. It is immutable.
type Roster struct {
	Cluster ident.Cluster
	Epoch   uint64
	// Format is 0 in a roster of an earlier release.
	Format uint32
	// Members is in rising order of ID.
	Members   []Member
	Operators []keys.Public[keys.Operator]
	Threshold int
	// LastRecovery is the epoch that the newest recovery began, or 0. What earlier epochs certified may be lost.
	LastRecovery uint64
	// recoveredFrom is for Lineage.RecoveredFrom.
	recoveredFrom []byte
	// Terms are those of the recovery that began the epoch, or nil. Earlier releases copied them to later rosters.
	Terms *pb.RecoveryTerms
	// Raw is the encoded roster, and Hash its hash.
	Raw  []byte
	Hash ident.Hash
}

// ParseRoster decodes and checks an encoded pb.Roster.
func ParseRoster(cluster ident.Cluster, raw []byte) (*Roster, error) {
	if len(raw) > maxRosterSize {
		return nil, fmt.Errorf("the roster has %d bytes; the limit is %d", len(raw), maxRosterSize)
	}
	var wire pb.Roster
	if err := wire.UnmarshalVT(raw); err != nil {
		return nil, fmt.Errorf("malformed roster: %w", err)
	}
	if wire.Format > RosterFormat {
		return nil, fmt.Errorf("the roster has format %d; this release reads format %d", wire.Format, RosterFormat)
	}
	if n := len(wire.Members); n < MinMembers || n > MaxMembers {
		return nil, fmt.Errorf("a cluster has %d to %d controllers, not %d", MinMembers, MaxMembers, n)
	}
	if m := len(wire.Operators); wire.Threshold < 1 || int(wire.Threshold) > m || m > MaxOperators {
		return nil, fmt.Errorf("%d of %d operators: need 1 ≤ k ≤ m ≤ %d", wire.Threshold, m, MaxOperators)
	}
	if wire.LastRecovery > wire.Epoch {
		return nil, fmt.Errorf("the roster of epoch %d names a recovery in epoch %d", wire.Epoch, wire.LastRecovery)
	}
	r := &Roster{
		Cluster: cluster, Epoch: wire.Epoch, Format: wire.Format, Threshold: int(wire.Threshold), Raw: raw, Hash: ident.Sum(raw),
		LastRecovery: wire.LastRecovery, recoveredFrom: wire.RecoveredFrom, Terms: wire.Terms,
	}
	for _, m := range wire.Members {
		if err := r.addMember(m); err != nil {
			return nil, fmt.Errorf("controller %q: %w", m.Name, err)
		}
	}
	for _, b := range wire.Operators {
		key, err := keys.NewPublic[keys.Operator](b)
		if err != nil {
			return nil, fmt.Errorf("operator key: %w", err)
		}
		if slices.Contains(r.Operators, key) {
			return nil, fmt.Errorf("%s is listed twice", key)
		}
		r.Operators = append(r.Operators, key)
	}
	return r, nil
}

func (r *Roster) addMember(m *pb.Member) error {
	key, err := keys.NewPublic[keys.Controller](m.Key)
	if err != nil {
		return err
	}
	id := ident.Member(m.Id)
	if id == 0 {
		return errors.New("ids start at 1")
	}
	for _, other := range r.Members {
		switch {
		case other.ID >= id:
			return errors.New("ids must rise")
		case other.Name == m.Name:
			return errors.New("the name is used twice")
		case other.Key.Public() == key:
			return fmt.Errorf("it has the same key as %q", other.Name)
		}
	}
	r.Members = append(r.Members, Member{
		ID: id, Name: m.Name, Site: m.Site, Key: keys.NewVerifier(key), FirstIncarnation: m.FirstIncarnation,
		PeerAddress: m.PeerAddress, SwitchAddress: m.SwitchAddress, APIAddress: m.ApiAddress,
	})
	return nil
}

// Follows checks that the roster may come right after another. Only an order may skip epochs, and it follows only the rosters that it names.
func (r *Roster) Follows(old *Roster) error {
	named := predecessor(r.Terms, old) >= 0
	if !named && r.Terms.GetFollows() != nil {
		return fmt.Errorf("epoch %d does not follow epoch %d: %w", r.Epoch, old.Epoch, ErrUnknownEpoch)
	}
	if r.Epoch <= old.Epoch || !named && r.Epoch != old.Epoch+1 {
		return fmt.Errorf("epoch %d does not follow epoch %d", r.Epoch, old.Epoch)
	}
	if r.Format < old.Format {
		return fmt.Errorf("epoch %d was drafted by an earlier release than epoch %d", r.Epoch, old.Epoch)
	}
	return nil
}

// N returns the number of controllers.
func (r *Roster) N() int { return len(r.Members) }

// F returns how many controllers may fail or lie.
func (r *Roster) F() int { return (r.N() - 1) / 3 }

// Quorum returns the number of votes in a certificate. Any two quorums share f+1 members.
func (r *Roster) Quorum() int { return (r.N() + r.F() + 2) / 2 }

// Leader returns who leads a term: the first member leads term 1. Term 0 has no leader.
func (r *Roster) Leader(term uint64) ident.Member {
	if term == 0 {
		return 0
	}
	return r.Members[(term-1)%uint64(r.N())].ID
}

// Member returns the member with that id, or nil.
func (r *Roster) Member(id ident.Member) *Member {
	return r.find(func(m *Member) bool { return m.ID == id })
}

// Named returns the member with that name, or nil.
func (r *Roster) Named(name string) *Member {
	return r.find(func(m *Member) bool { return m.Name == name })
}

// WithKey returns the member with that public key, or nil.
func (r *Roster) WithKey(key [keys.PublicSize]byte) *Member {
	return r.find(func(m *Member) bool { return m.Key.Public().Array() == key })
}

func (r *Roster) find(match func(*Member) bool) *Member {
	for i := range r.Members {
		if match(&r.Members[i]) {
			return &r.Members[i]
		}
	}
	return nil
}

// Key returns a member's key, or nil, which verifies nothing.
func (r *Roster) Key(id ident.Member) *keys.Verifier[keys.Controller] {
	if m := r.Member(id); m != nil {
		return m.Key
	}
	return nil
}

func (r *Roster) operator(key []byte) int {
	return slices.IndexFunc(r.Operators, func(k keys.Public[keys.Operator]) bool { return slices.Equal(k.Bytes(), key) })
}

// VerifyOperators checks that enough distinct operators signed the message whose hash is digest.
func (r *Roster) VerifyOperators(purpose keys.Purpose[keys.Operator], digest ident.Hash, sigs []*pb.OperatorSignature) error {
	if len(sigs) > len(r.Operators) {
		return fmt.Errorf("%d signatures, but there are only %d operators", len(sigs), len(r.Operators))
	}
	signed := map[int]bool{}
	for _, s := range sigs {
		i := r.operator(s.GetKey())
		if i < 0 {
			return errors.New("signed by a key that is not an operator's")
		}
		if !r.Operators[i].Verify(purpose, r.Cluster, digest, s.Signature) {
			return fmt.Errorf("the signature of %s is wrong", r.Operators[i])
		}
		signed[i] = true
	}
	if len(signed) < r.Threshold {
		return fmt.Errorf("signed by %d of the %d operators needed", len(signed), r.Threshold)
	}
	return nil
}
