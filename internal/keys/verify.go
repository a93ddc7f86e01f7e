package keys

import (
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/keys/ifma"
)

// Verify reports whether sig is p's signature of the message whose hash is digest. It keeps no
// tables, and asks only the library.
func (p Public[R]) Verify(purpose Purpose[R], cluster ident.Cluster, digest ident.Hash, sig []byte) bool {
	return !p.IsZero() && libraryAccepts(p.b, signedBytes(purpose, cluster, digest), sig)
}

// Verifier is a public key that is used often. On first use it builds tables that make verification faster:
// 1.5 KiB, or for a controller's key up to 384 KiB that all its Verifiers share. It is safe for concurrent
// use, and a nil Verifier verifies nothing.
type Verifier[R Role] struct {
	fast        ifma.Key
	library     libraryKey
	libraryOnly bool
}

// NewVerifier returns a Verifier for key.
func NewVerifier[R Role](key Public[R]) *Verifier[R] {
	v := new(Verifier[R])
	_, busy := any(key).(Public[Controller])
	v.fast.Init(key.b, busy)
	return v
}

// Public returns the key.
func (v *Verifier[R]) Public() Public[R] { return Public[R]{v.fast.Encoded()} }

// LibraryOnly returns a Verifier of the same key that never uses package ifma. Proofs of lies are
// checked so, so that a fault in our own arithmetic could convict nobody.
func (v *Verifier[R]) LibraryOnly() *Verifier[R] {
	if v == nil {
		return nil
	}
	only := NewVerifier(v.Public())
	only.libraryOnly = true
	return only
}

// Verify gives the same verdict as Public.Verify.
func (v *Verifier[R]) Verify(purpose Purpose[R], cluster ident.Cluster, digest ident.Hash, sig []byte) bool {
	var b Batch[R]
	var verdict [1]bool
	b.Add(v, purpose, cluster, digest, sig)
	return b.AppendVerdicts(verdict[:0])[0]
}

// Batch verifies many signatures for less than they cost one by one. With IFMA, a bad signature costs as
// much as twenty good ones. Without, it makes the whole batch about 3.5 times dearer, so keep different
// senders' signatures apart. The zero value is an empty batch.
type Batch[R Role] struct{ room *room }

// room is a batch's memory, which is used again.
type room struct {
	claims []ifma.Claim
	// libraryKeys has the same keys as claims.
	libraryKeys []*libraryKey
	libraryOnly bool
	messages    []byte
}

var rooms = sync.Pool{New: func() any { return new(room) }}

// Add queues a signature.
func (b *Batch[R]) Add(v *Verifier[R], purpose Purpose[R], cluster ident.Cluster, digest ident.Hash, sig []byte) {
	if b.room == nil {
		b.room = rooms.Get().(*room)
	}
	r, start := b.room, len(b.room.messages)
	if v == nil || v.Public().IsZero() {
		r.claims, r.libraryKeys = append(r.claims, ifma.Claim{}), append(r.libraryKeys, nil)
		return
	}
	r.messages = appendSigned(r.messages, purpose, cluster, digest)
	r.claims = append(r.claims, ifma.Claim{Key: &v.fast, Message: r.messages[start:], Signature: sig})
	r.libraryKeys, r.libraryOnly = append(r.libraryKeys, &v.library), r.libraryOnly || v.libraryOnly
}

// Verify returns each signature's verdict, in the order added, and empties the batch.
func (b *Batch[R]) Verify() []bool { return b.AppendVerdicts(nil) }

// AppendVerdicts is Verify for a caller that has room for the verdicts.
func (b *Batch[R]) AppendVerdicts(verdicts []bool) []bool {
	r, start := b.room, len(verdicts)
	if r == nil {
		return verdicts
	}
	verdicts = slices.Grow(verdicts, len(r.claims))[:start+len(r.claims)]
	if r.libraryOnly || ifma.Available() != nil {
		libraryVerify(r.claims, r.libraryKeys, verdicts[start:])
	} else {
		fastVerify(r.claims, verdicts[start:])
	}
	clear(r.claims)
	clear(r.libraryKeys)
	*r, b.room = room{claims: r.claims[:0], libraryKeys: r.libraryKeys[:0], messages: r.messages[:0]}, nil
	rooms.Put(r)
	return verdicts
}

// fastVerify leaves the last word on every refusal to the library, since a refusal blames somebody.
func fastVerify(claims []ifma.Claim, verdicts []bool) {
	ifma.Verify(claims, verdicts)
	for i, c := range claims {
		if !verdicts[i] && c.Key != nil {
			verdicts[i] = libraryAccepts(c.Key.Encoded(), c.Message, c.Signature)
		}
	}
}
