package receipt

import (
	"math/rand/v2"
	"slices"

	"golang.org/x/crypto/nacl/box"
	"golang.org/x/crypto/nacl/secretbox"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const boxKeySize, nonceSize = 32, 24

// Sealer keeps what a switch says, and is told, from the neighbours that relay it. They choose the controller, so every
// one can open a poll. Only a new roster costs the switch any work on the curve.
type Sealer struct {
	sender         keys.Public[keys.Switch]
	public, secret *[boxKeySize]byte
	// content is the key of all the polls, and boxed has it for each controller of roster.
	content [boxKeySize]byte
	roster  ident.Hash
	boxed   []*pb.SealedKey
}

// NewSealer returns a switch's Sealer. All that it does follows from the seed, which must be secret.
func NewSealer(sender keys.Public[keys.Switch], seed [32]byte) *Sealer {
	s, entropy := &Sealer{sender: sender}, rand.NewChaCha8(ident.Sum(append([]byte("cairn answers"), seed[:]...)))
	s.public, s.secret, _ = box.GenerateKey(entropy) // Only the entropy could fail.
	_, _ = entropy.Read(s.content[:])                // It never fails.
	return s
}

// Seal gives a poll the key for its answer, and replaces its reports and queries with a sealed part. A query may name an entry by its tag.
func (s *Sealer) Seal(poll *pb.SwitchMessage, roster *cert.Roster) {
	poll.AnswerKey = s.public[:]
	plain, _ := (&pb.SwitchMessage{Reports: poll.Reports, Queries: poll.Queries}).MarshalVT() // It never fails.
	if len(plain) == 0 {
		return
	}
	if s.roster != roster.Hash {
		s.roster, s.boxed = roster.Hash, nil
		for _, m := range roster.Members {
			sealed := box.Seal(nil, s.content[:], nonceOf(s.sender.Array()), m.Key.Public().X25519(), s.secret)
			s.boxed = append(s.boxed, &pb.SealedKey{Member: uint32(m.ID), Box: sealed})
		}
	}
	nonce := nonceOf(ident.Sum(slices.Concat(s.content[:], plain))) // So no two contents share one.
	poll.Reports, poll.Queries = nil, nil
	poll.Sealed = &pb.SealedPart{Keys: s.boxed, Content: secretbox.Seal(slices.Clone(nonce[:]), plain, nonce, &s.content)}
}

// OpenAnswer returns what a controller has sealed to a poll's answer key.
func (s *Sealer) OpenAnswer(sealed []byte) ([]byte, bool) {
	return box.OpenAnonymous(nil, sealed, s.public, s.secret)
}

// Unseal puts back the reports and queries of a poll that sender has signed. It leaves the poll as it is unless that switch sealed them
// for this controller.
func Unseal(poll *pb.SwitchMessage, sender keys.Public[keys.Switch], self ident.Member, own keys.Private[keys.Controller]) {
	content, boxed := poll.Sealed.GetContent(), poll.Sealed.GetKeys()
	i := slices.IndexFunc(boxed, func(k *pb.SealedKey) bool { return ident.Member(k.Member) == self })
	if i < 0 || len(content) < nonceSize || len(poll.AnswerKey) != boxKeySize {
		return
	}
	key, ok := box.Open(nil, boxed[i].Box, nonceOf(sender.Array()), (*[boxKeySize]byte)(poll.AnswerKey), own.X25519())
	if !ok || len(key) != boxKeySize {
		return
	}
	plain, ok := secretbox.Open(nil, content[nonceSize:], (*[nonceSize]byte)(content), (*[boxKeySize]byte)(key))
	if part := new(pb.SwitchMessage); ok && part.UnmarshalVT(plain) == nil {
		poll.Reports, poll.Queries = part.Reports, part.Queries
	}
}

func nonceOf(b [32]byte) *[nonceSize]byte { return (*[nonceSize]byte)(b[:]) }
