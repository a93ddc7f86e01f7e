package decision

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ErrUnsealed reports a decision that too few controllers have signed.
var ErrUnsealed = errors.New("the decision lacks the signatures of f+1 controllers")

// Sign returns a seal that holds one controller's signature.
func Sign(signer cert.Signer, epoch, version uint64, root ident.Hash) *pb.DecisionSeal {
	seal := &pb.DecisionSeal{Epoch: epoch, Version: version, Root: root[:]}
	signature := signer.Key.Sign(keys.Decision, signer.Cluster, digest(seal))
	seal.Signatures = []*pb.DecisionSignature{{Member: uint32(signer.ID), Signature: signature}}
	return seal
}

func digest(seal *pb.DecisionSeal) ident.Hash {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 48), seal.Epoch)
	return ident.Sum(append(binary.BigEndian.AppendUint64(b, seal.Version), seal.Root...))
}

// Signed reports whether s is a member's signature of the seal's epoch, version and root.
func Signed(roster *cert.Roster, seal *pb.DecisionSeal, s *pb.DecisionSignature) bool {
	return roster.Key(ident.Member(s.GetMember())).Verify(keys.Decision, roster.Cluster, digest(seal), s.GetSignature())
}

// Checker checks that f+1 members of a roster have signed a seal.
type Checker interface {
	Check(roster *cert.Roster, seal *pb.DecisionSeal) error
}

// Cache is the Checker. It remembers recent good seals, so that the agents of one process check each
// once. It is safe for concurrent use, and its zero value is empty.
type Cache struct {
	mu   sync.Mutex
	good [61]sealed // by version; a prime, since versions may come in strides
}

type sealed struct {
	cluster ident.Cluster
	digest  ident.Hash
}

// Check implements Checker.
func (c *Cache) Check(roster *cert.Roster, seal *pb.DecisionSeal) error {
	if seal.Epoch != roster.Epoch {
		return fmt.Errorf("the seal is of epoch %d, not %d", seal.Epoch, roster.Epoch)
	}
	// The lock is held while checking, as a seal reaches many agents at the same moment.
	c.mu.Lock()
	defer c.mu.Unlock()
	slot, name := &c.good[seal.Version%uint64(len(c.good))], sealed{roster.Cluster, digest(seal)}
	if *slot == name {
		return nil
	}
	if len(seal.Signatures) != roster.F()+1 {
		return ErrUnsealed
	}
	var last uint32
	for _, s := range seal.Signatures {
		if s.GetMember() <= last || !Signed(roster, seal, s) {
			return ErrUnsealed
		}
		last = s.Member
	}
	*slot = name
	return nil
}
