package keys

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys/comb"
)

// Verify reports whether sig is p's signature of the message whose hash is digest. It keeps no
// tables, and asks only the library.
func (p Public[R]) Verify(purpose Purpose[R], cluster ident.Cluster, digest ident.Hash, sig []byte) bool {
	return libraryAccepts(p.b, signedBytes(purpose, cluster, digest), sig)
}

// Verifier is a public key that is used often. On first use it builds tables that make verification faster:
// 1.5 KiB, or for a controller's key up to 384 KiB. It is safe for concurrent use, and a nil Verifier
// verifies nothing.
type Verifier[R Role] struct{ verifier }

type verifier struct {
	fast    comb.Key
	voi     libraryTables
	voiOnly bool
}

// NewVerifier returns a Verifier for key.
func NewVerifier[R Role](key Public[R]) *Verifier[R] { return NewEnrolled[R](key.b) }

// NewEnrolled is NewVerifier for a key that NewPublic accepted when it enrolled. It spares the
// 5 µs of checking that again. A key that NewPublic would refuse verifies nothing.
func NewEnrolled[R Role](key [PublicSize]byte) *Verifier[R] {
	v := new(Verifier[R])
	_, busy := any(v).(*Verifier[Controller])
	v.fast.Init(key, busy)
	return v
}

// Public returns the key.
func (v *Verifier[R]) Public() Public[R] { return Public[R]{v.fast.Encoded()} }

// LibraryOnly returns a Verifier of the same key that works as Public.Verify does. Proofs of lies are
// checked with it, so that a fault in our own arithmetic could convict nobody.
func (v *Verifier[R]) LibraryOnly() *Verifier[R] {
	if v == nil {
		return nil
	}
	only := NewVerifier(v.Public())
	only.voiOnly = true
	return only
}

// Verify gives the same verdict as Public.Verify.
func (v *Verifier[R]) Verify(purpose Purpose[R], cluster ident.Cluster, digest ident.Hash, sig []byte) bool {
	var b Batch[R]
	var verdict [1]bool
	b.Add(v, purpose, cluster, digest, sig)
	b.decide(verdict[:])
	return verdict[0]
}

// Warm builds the tables that the keys' first uses would.
func Warm[R Role](all []*Verifier[R]) {
	if Accelerated() != nil {
		for _, v := range all {
			v.expanded()
		}
		return
	}
	claims := make([]comb.Claim, len(all))
	for i, v := range all {
		claims[i].Key = &v.fast
	}
	comb.MakeTables(claims)
}

// Batch verifies many signatures for less than they cost one by one. With package comb, a bad signature
// costs up to twenty times what a good one does, and leaves the cost of the others almost as it was. Without, it makes the
// whole batch about three times dearer, so keep different senders' signatures apart.
// The zero value is an empty batch.
type Batch[R Role] struct{ room *room }

// room is a batch's memory, which is used again.
type room struct {
	claims []comb.Claim
	// verifiers has the key of each claim.
	verifiers []*verifier
	messages  []byte
}

var rooms = sync.Pool{New: func() any { return new(room) }}

// Add queues a signature.
func (b *Batch[R]) Add(v *Verifier[R], purpose Purpose[R], cluster ident.Cluster, digest ident.Hash, sig []byte) {
	if b.room == nil {
		b.room = rooms.Get().(*room)
	}
	r, start := b.room, len(b.room.messages)
	if v == nil {
		r.claims, r.verifiers = append(r.claims, comb.Claim{}), append(r.verifiers, nil)
		return
	}
	r.messages = appendSigned(r.messages, purpose, cluster, digest)
	r.claims = append(r.claims, comb.Claim{Key: &v.fast, Message: r.messages[start:], Signature: sig})
	r.verifiers = append(r.verifiers, &v.verifier)
}

// Verify returns each signature's verdict, in the order added, and empties the batch.
func (b *Batch[R]) Verify() []bool {
	if b.room == nil {
		return nil
	}
	verdicts := make([]bool, len(b.room.claims))
	b.decide(verdicts)
	return verdicts
}

// decide takes verdicts that are all false.
func (b *Batch[R]) decide(verdicts []bool) {
	r := b.room
	switch {
	// This short loop is the first to read the keys, so their cache misses overlap.
	case slices.ContainsFunc(r.verifiers, func(v *verifier) bool { return v != nil && v.voiOnly }):
		judge(r.claims, verdicts)
	case Accelerated() != nil:
		libraryVerify(r.claims, r.verifiers, verdicts)
	default:
		if comb.Verify(r.claims, verdicts); judge(r.claims, verdicts) {
			overruled.Store(true)
		}
	}
	clear(r.claims)
	clear(r.verifiers)
	*r, b.room = room{claims: r.claims[:0], verifiers: r.verifiers[:0], messages: r.messages[:0]}, nil
	rooms.Put(r)
}

// judge gives the library the last word on each claim that has not been accepted, since a refusal
// blames somebody. It reports whether any verdict changed.
func judge(claims []comb.Claim, verdicts []bool) (changed bool) {
	for i, c := range claims {
		if !verdicts[i] && c.Key != nil && libraryAccepts(c.Key.Encoded(), c.Message, c.Signature) {
			verdicts[i], changed = true, true
		}
	}
	return changed
}

// overruled is set for good once package comb has refused a signature that the library accepts. The
// two follow one rule, so that shows a fault in the code or the machine, which might also accept too much.
var overruled atomic.Bool

var errOverruled = errors.New("the vector arithmetic refused a good signature")

// Accelerated returns nil if package comb makes and verifies signatures, and otherwise why the library does.
func Accelerated() error {
	if overruled.Load() {
		return errOverruled
	}
	return comb.Available()
}
