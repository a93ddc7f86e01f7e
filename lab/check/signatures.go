package check

import (
	"runtime"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const signatureBatch = 1024

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// key is a public key. Nil verifies nothing.
type key = *ed25519.ExpandedPublicKey

func parseKey(raw []byte) key {
	k, _ := ed25519.NewExpandedPublicKey(raw) // A malformed key is nil.
	return k
}

// message returns the bytes that a signature covers.
func (c *checker) message(purpose string, digest hash) []byte {
	return slices.Concat([]byte("cairn/1 "+purpose+"\x00"), c.cluster[:], digest[:])
}

// signedBy checks one signature at once.
func (c *checker) signedBy(k key, purpose string, digest hash, signature []byte) bool {
	return k != nil && ed25519.VerifyExpandedWithOptions(k, c.message(purpose, digest), signature, zip215)
}

// expectSigned calls forged, later and on any goroutine, unless the signature is good.
func (c *checker) expectSigned(k key, purpose string, digest hash, signature []byte, forged func()) {
	if k == nil {
		forged()
		return
	}
	c.signatures.add(signed{k, c.message(purpose, digest), signature, forged})
}

type signed struct {
	key                key
	message, signature []byte
	forged             func()
}

// signatures verifies in batches, on all cores.
type signatures struct {
	mu      sync.Mutex
	pending []signed
	batches chan []signed
	workers sync.WaitGroup
}

func startSignatures(f *findings) *signatures {
	s := &signatures{batches: make(chan []signed, 256)}
	for range runtime.GOMAXPROCS(0) {
		s.workers.Go(func() {
			for batch := range s.batches {
				verifyBatch(batch)
				f.count("signatures", len(batch))
			}
		})
	}
	return s
}

func (s *signatures) add(one signed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pending = append(s.pending, one); len(s.pending) == signatureBatch {
		s.batches <- s.pending
		s.pending = make([]signed, 0, signatureBatch)
	}
}

func (s *signatures) finish() {
	s.batches <- s.pending
	close(s.batches)
	s.workers.Wait()
}

func verifyBatch(batch []signed) {
	verifier := ed25519.NewBatchVerifierWithCapacity(len(batch))
	for _, s := range batch {
		verifier.AddExpandedWithOptions(s.key, s.message, s.signature, zip215)
	}
	_, valid := verifier.Verify(nil)
	for i, ok := range valid {
		if !ok {
			batch[i].forged()
		}
	}
}
