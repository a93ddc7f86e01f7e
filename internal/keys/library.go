package keys

import (
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/cairn-sdn/cairn/internal/keys/ifma"
)

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

func libraryAccepts(key [PublicSize]byte, message, sig []byte) bool {
	return ed25519.VerifyWithOptions(key[:], message, sig, zip215)
}

// libraryKey holds the library's tables for a key, from their first use.
type libraryKey struct {
	expanded atomic.Pointer[ed25519.ExpandedPublicKey]
}

func (k *libraryKey) expand(key *ifma.Key) *ed25519.ExpandedPublicKey {
	if e := k.expanded.Load(); e != nil {
		return e
	}
	encoded := key.Encoded()
	e, err := ed25519.NewExpandedPublicKey(encoded[:])
	if err != nil {
		panic("keys: a checked key does not expand: " + err.Error())
	}
	k.expanded.Store(e)
	return e
}

// Using a batch verifier again saves 600 bytes of garbage for each signature.
var libraryBatches = sync.Pool{New: func() any { return ed25519.NewBatchVerifier() }}

func libraryVerify(claims []ifma.Claim, keys []*libraryKey, verdicts []bool) {
	if c := claims[0]; len(claims) == 1 {
		verdicts[0] = c.Key != nil && ed25519.VerifyExpandedWithOptions(keys[0].expand(c.Key), c.Message, c.Signature, zip215)
		return
	}
	batch := libraryBatches.Get().(*ed25519.BatchVerifier).Reset()
	defer libraryBatches.Put(batch)
	for i, c := range claims {
		if c.Key != nil {
			batch.AddExpandedWithOptions(keys[i].expand(c.Key), c.Message, c.Signature, zip215)
		}
	}
	_, valid := batch.Verify(nil)
	for i, c := range claims {
		if verdicts[i] = false; c.Key != nil {
			verdicts[i], valid = valid[0], valid[1:]
		}
	}
}
