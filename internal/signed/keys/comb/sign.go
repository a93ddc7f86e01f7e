package comb

import (
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"sync"
)

// Signer makes the signatures of RFC 8032. No branch and no address depends on a secret.
type Signer struct {
	secret         uint256
	prefix, public [32]byte
}

// NewSigner takes a seed followed by its public key. It may be called on any processor.
func NewSigner(private [64]byte) *Signer {
	h := sha512.Sum512(private[:32])
	h[0] &= 0xf8
	h[31] = h[31]&0x7f | 0x40
	return &Signer{uint256Of(h[:]), [32]byte(h[32:]), [32]byte(private[32:])}
}

// Sign returns the signature of a message.
func (s *Signer) Sign(message []byte) (signature [64]byte) {
	text := make([]byte, 0, 2*blockSize)
	nonce := hashToScalar(append(append(text, s.prefix[:]...), message...))
	r := secretMultiple(nonce)
	r.put(signature[:])
	challenge := hashToScalar(append(append(append(text, signature[:32]...), s.public[:]...), message...))
	sum := uint512{nonce[0], nonce[1], nonce[2], nonce[3]}
	sum.addProduct(&challenge, &s.secret)
	response := sum.modOrder()
	response.put(signature[32:])
	return signature
}

func hashToScalar(text []byte) uint256 {
	var n uint512
	h := sha512.Sum512(text)
	for i := range n {
		n[i] = binary.LittleEndian.Uint64(h[8*i:])
	}
	return n.modOrder()
}

var secretShape = shape{spacing: 1, teeth: 4, combs: 64}

// secretTable has 48 KiB of multiples of the base point. Each lane has its own combs. The lanes take turns word by word,
// so that all entries can be read as vectors.
var secretTable = sync.OnceValue(func() (table []uint64) {
	b := builders.Get().(*builder)
	defer builders.Put(b)
	b.startShares(&basePoint)
	var entries [maxLanes][]entry
	for lane := range lanes {
		entries[lane] = make([]entry, smallComb)
	}
	for range secretShape.combs / lanes {
		b.comb(secretShape, b.points[:])
		b.store(smallComb, &entries)
		for i := range smallComb {
			for word := range 3 * len(uint256{}) {
				for _, comb := range entries[:lanes] {
					table = append(table, [...]uint256{comb[i].sum, comb[i].difference, comb[i].product}[word/4][word%4])
				}
			}
		}
		pointDouble(&b.tooth, secretShape.spacing)
	}
	return table
})

// secretMultiple returns the encoding of [n]B. Each lane takes an equal share of n.
func secretMultiple(n uint256) uint256 {
	var shares vector
	digits := signsOf(n)
	for lane := range lanes {
		shares[lane] = digits.from(256 / lanes * lane)[0]
	}
	v, table := verifiers.Get().(*verifier), secretTable()
	defer verifiers.Put(v)
	p, z := &v.sums[0], &v.z[0]
	*p = *identity
	for comb := range slices.Chunk(table, len(table)*lanes/secretShape.combs) {
		v.adder.addSecret(p, &comb[0], &shares)
		for lane := range shares {
			shares[lane] >>= secretShape.teeth
		}
	}
	p.sumParts(1, &v.room, &v.adder)
	p.denominator(z)
	var encoded packed
	fieldPack(&encoded, z)
	z.setSecretInverse(encoded.lane(0))
	p.encode(&encoded, z)
	return encoded.lane(0)
}
