package keys

import (
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/cairn-sdn/cairn/internal/ident"
)

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Verify reports whether sig is p's signature of the message whose hash is digest.
func (p Public[R]) Verify(purpose Purpose[R], cluster ident.Cluster, digest ident.Hash, sig []byte) bool {
	return !p.IsZero() && ed25519.VerifyWithOptions(p.b[:], signedBytes(purpose, cluster, digest), sig, zip215)
}

// Verifier is a public key that is used often. On first use it builds tables of about 1.5 KiB that
// make verification faster. It is safe for concurrent use, and a nil Verifier verifies nothing.
type Verifier[R Role] struct {
	key      Public[R]
	expanded atomic.Pointer[ed25519.ExpandedPublicKey]
}

// NewVerifier returns a Verifier for key.
func NewVerifier[R Role](key Public[R]) *Verifier[R] { return &Verifier[R]{key: key} }

// Public returns the key.
func (v *Verifier[R]) Public() Public[R] { return v.key }

func (v *Verifier[R]) expand() *ed25519.ExpandedPublicKey {
	if v == nil || v.key.IsZero() {
		return nil
	}
	if e := v.expanded.Load(); e != nil {
		return e
	}
	e, err := ed25519.NewExpandedPublicKey(v.key.b[:])
	if err != nil {
		panic("keys: a checked key does not expand: " + err.Error())
	}
	v.expanded.Store(e)
	return e
}

// Verify gives the same verdict as Public.Verify.
func (v *Verifier[R]) Verify(purpose Purpose[R], cluster ident.Cluster, digest ident.Hash, sig []byte) bool {
	e := v.expand()
	return e != nil && ed25519.VerifyExpandedWithOptions(e, signedBytes(purpose, cluster, digest), sig, zip215)
}

// Batch verifies many signatures for less than they cost one by one. One bad signature makes the
// whole batch about 3.5 times dearer, so keep different senders' signatures apart.
// The zero value is an empty batch.
type Batch[R Role] struct{ room *room }

// room is a batch's memory. Using it again saves 600 bytes of garbage for each signature.
type room struct {
	claims   []claim
	messages []byte
	verifier *ed25519.BatchVerifier
}

var rooms = sync.Pool{New: func() any { return &room{verifier: ed25519.NewBatchVerifier()} }}

type claim struct {
	key          *ed25519.ExpandedPublicKey
	message, sig []byte
}

// Add queues a signature.
func (b *Batch[R]) Add(v *Verifier[R], purpose Purpose[R], cluster ident.Cluster, digest ident.Hash, sig []byte) {
	if b.room == nil {
		b.room = rooms.Get().(*room)
	}
	r, start := b.room, len(b.room.messages)
	r.messages = appendSigned(r.messages, purpose, cluster, digest)
	r.claims = append(r.claims, claim{v.expand(), r.messages[start:], sig})
}

// Verify returns each signature's verdict, in the order added, and empties the batch.
func (b *Batch[R]) Verify() []bool {
	r := b.room
	if r == nil {
		return nil
	}
	verdicts := r.verify()
	clear(r.claims)
	r.claims, r.messages, b.room = r.claims[:0], r.messages[:0], nil
	rooms.Put(r)
	return verdicts
}

func (r *room) verify() []bool {
	verdicts := make([]bool, len(r.claims))
	if len(r.claims) == 1 {
		c := r.claims[0]
		verdicts[0] = c.key != nil && ed25519.VerifyExpandedWithOptions(c.key, c.message, c.sig, zip215)
		return verdicts
	}
	batch := r.verifier.Reset()
	for _, c := range r.claims {
		if c.key != nil {
			batch.AddExpandedWithOptions(c.key, c.message, c.sig, zip215)
		}
	}
	_, valid := batch.Verify(nil)
	for i, c := range r.claims {
		if c.key != nil {
			verdicts[i], valid = valid[0], valid[1:]
		}
	}
	return verdicts
}
