package decision

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Rules are the first under which this program decides. Its certificates name them under later ones too, since what a switch is told has not changed.
const Rules = evidence.Rules4

// ErrUncertified reports a decision that too few controllers have signed.
var ErrUncertified = errors.New("the decision lacks the signatures of f+1 controllers")

// Sign returns a certificate that holds one controller's signature.
func Sign(signer cert.Signer, epoch, version uint64, root ident.Hash) *pb.DecisionSeal {
	certificate := &pb.DecisionSeal{Epoch: epoch, Version: version, Root: root[:], Rules: uint32(Rules)}
	signature := signer.Key.Sign(keys.Decision, signer.Cluster, digest(certificate))
	certificate.Signatures = []*pb.DecisionSignature{{Member: uint32(signer.ID), Signature: signature}}
	return certificate
}

func digest(certificate *pb.DecisionSeal) ident.Hash {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(make([]byte, 0, 52), certificate.Rules), certificate.Epoch)
	return ident.Sum(append(binary.BigEndian.AppendUint64(b, certificate.Version), certificate.Root...))
}

// Signed reports whether s is a member's signature of the certificate's rules, epoch, version and root.
func Signed(roster *cert.Roster, certificate *pb.DecisionSeal, s *pb.DecisionSignature) bool {
	return roster.Key(ident.Member(s.GetMember())).Verify(keys.Decision, roster.Cluster, digest(certificate), s.GetSignature())
}

// Checker checks that f+1 members of a roster have signed a certificate.
type Checker interface {
	Check(roster *cert.Roster, certificate *pb.DecisionSeal) error
}

// Cache is the Checker. It remembers recent good certificates, so that the agents of one process check each
// once. It is safe for concurrent use, and its zero value is empty.
type Cache struct {
	mu   sync.Mutex
	good [61]certified // by version; a prime, since versions may come in strides
}

type certified struct {
	cluster ident.Cluster
	digest  ident.Hash
}

// Check implements Checker.
func (c *Cache) Check(roster *cert.Roster, certificate *pb.DecisionSeal) error {
	if certificate.Epoch != roster.Epoch {
		return fmt.Errorf("the certificate is of epoch %d, not %d", certificate.Epoch, roster.Epoch)
	}
	// The lock is held while checking, as a certificate reaches many agents at the same moment.
	c.mu.Lock()
	defer c.mu.Unlock()
	slot, name := &c.good[certificate.Version%uint64(len(c.good))], certified{roster.Cluster, digest(certificate)}
	if *slot == name {
		return nil
	}
	if len(certificate.Signatures) != roster.F()+1 {
		return ErrUncertified
	}
	var last uint32
	for _, s := range certificate.Signatures {
		if s.GetMember() <= last || !Signed(roster, certificate, s) {
			return ErrUncertified
		}
		last = s.Member
	}
	*slot = name
	return nil
}
