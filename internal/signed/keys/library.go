package keys

import (
	"crypto/sha512"
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/cairn-sdn/cairn/internal/signed/keys/comb"
)

// rule is ZIP-215 for the keys that NewPublic accepts, and refuses all others.
var rule = &ed25519.Options{Verify: &ed25519.VerifyOptions{AllowSmallOrderR: true, AllowNonCanonicalR: true}}

func libraryAccepts(key [PublicSize]byte, message, sig []byte) bool {
	return ed25519.VerifyWithOptions(key[:], message, sig, rule)
}

// libraryTables are a key's tables, each made when it is first needed.
type libraryTables struct {
	expanded atomic.Pointer[ed25519.ExpandedPublicKey]
	// multiples takes 40 KiB, and is for a busy key that has had enough uses.
	multiples atomic.Pointer[curve.EdwardsBasepointTable]
	uses      atomic.Int32
}

// expanded returns nil for a key that is no point.
func (v *verifier) expanded() *ed25519.ExpandedPublicKey {
	e := v.voi.expanded.Load()
	if e == nil {
		key := v.fast.Encoded()
		e, _ = ed25519.NewExpandedPublicKey(key[:])
		v.voi.expanded.Store(e)
	}
	return e
}

// encodesToR reports whether [s]B - [k]A encodes to the signature's R, as it does for every honest signer.
// That implies the rule, and with tables for both points takes 60% of its time.
func (v *verifier) encodesToR(message, sig []byte) bool {
	key, table := v.fast.Encoded(), v.voi.multiples.Load()
	if table == nil {
		point, err := decodePoint(key[:])
		if err != nil {
			return false
		}
		table = curve.NewEdwardsBasepointTable(point)
		v.voi.multiples.Store(table)
	}
	var s, k scalar.Scalar
	if len(sig) != SignatureSize {
		return false
	}
	if _, err := s.SetCanonicalBytes(sig[32:]); err != nil {
		return false
	}
	hash := sha512.Sum512(append(append(append(make([]byte, 0, 192), sig[:32]...), key[:]...), message...))
	_, _ = k.SetBytesModOrderWide(hash[:])
	var sB, kA curve.EdwardsPoint
	var r curve.CompressedEdwardsY
	r.SetEdwardsPoint(sB.Sub(sB.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &s), kA.MulBasepoint(table, &k)))
	return r == curve.CompressedEdwardsY(sig)
}

// Using a batch verifier again saves 600 bytes of garbage for each signature.
var libraryBatches = sync.Pool{New: func() any { return ed25519.NewBatchVerifier() }}

const (
	// batchPays is the size from which a batch is cheaper than encodesToR.
	batchPays = 16
	// tablePays is the number of uses in which encodesToR saves as much as its table costs.
	tablePays = 10
)

// deservesTable counts a use of a busy key, and reports whether there have been enough for a table.
func (v *verifier) deservesTable() bool {
	return v.fast.Busy() && (v.voi.multiples.Load() != nil || v.voi.uses.Add(1) > tablePays)
}

// libraryVerify sets the verdicts of the claims that are true.
func libraryVerify(claims []comb.Claim, verifiers []*verifier, verdicts []bool) {
	batch := libraryBatches.Get().(*ed25519.BatchVerifier).Reset()
	defer libraryBatches.Put(batch)
	batched := make([]int, 0, 64)
	for i, c := range claims {
		switch v := verifiers[i]; {
		case v == nil:
		case len(claims) < batchPays && v.deservesTable():
			verdicts[i] = v.encodesToR(c.Message, c.Signature) || libraryAccepts(c.Key.Encoded(), c.Message, c.Signature)
		case v.expanded() == nil:
		case len(claims) == 1:
			verdicts[i] = ed25519.VerifyExpandedWithOptions(v.expanded(), c.Message, c.Signature, rule)
		default:
			batch.AddExpandedWithOptions(v.expanded(), c.Message, c.Signature, rule)
			batched = append(batched, i)
		}
	}
	_, valid := batch.Verify(nil)
	for i, at := range batched {
		verdicts[at] = valid[i]
	}
}
