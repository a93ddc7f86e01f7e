package keys

import (
	"crypto"
	stded25519 "crypto/ed25519"
	"crypto/rand"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys/comb"
)

// Private is a private key. It cannot be compared, and prints as its public half.
type Private[R Role] struct {
	key  ed25519.PrivateKey
	fast *comb.Signer
}

// Generate makes a new key.
func Generate[R Role]() Private[R] {
	var seed [ed25519.SeedSize]byte
	_, _ = rand.Read(seed[:]) // It never fails.
	return FromSeed[R](seed)
}

// FromSeed makes the key that a seed determines.
func FromSeed[R Role](seed [ed25519.SeedSize]byte) Private[R] {
	key := ed25519.NewKeyFromSeed(seed[:])
	return Private[R]{key, comb.NewSigner([ed25519.PrivateKeySize]byte(key))}
}

// ParsePrivate reads the text that Secret returns.
func ParsePrivate[R Role](text string) (Private[R], error) {
	b, err := decode(text, secretPrefix[R]())
	if err != nil {
		return Private[R]{}, err
	}
	if len(b) != ed25519.SeedSize {
		return Private[R]{}, fmt.Errorf("a private key has %d bytes, not %d", ed25519.SeedSize, len(b))
	}
	return FromSeed[R]([ed25519.SeedSize]byte(b)), nil
}

func secretPrefix[R Role]() string { return "secret-" + prefixOf[R]() }

// Secret returns the text to keep in a key file.
func (p Private[R]) Secret() string { return encode(secretPrefix[R](), p.key.Seed()) }

// Public returns the public half.
func (p Private[R]) Public() Public[R] {
	return Public[R]{[PublicSize]byte(p.key[ed25519.SeedSize:])}
}

// String keeps the secret out of logs.
func (p Private[R]) String() string { return "private half of " + p.Public().String() }

// Signer returns the key in the form that crypto/tls needs.
func (p Private[R]) Signer() crypto.Signer { return stded25519.PrivateKey(p.key) }

// X25519 returns the same secret in the form that opens a NaCl box.
func (p Private[R]) X25519() *[x25519.ScalarSize]byte {
	return (*[x25519.ScalarSize]byte)(x25519.EdPrivateKeyToX25519(p.key))
}

// Sign signs the message whose hash is digest.
func (p Private[R]) Sign(purpose Purpose[R], cluster ident.Cluster, digest ident.Hash) []byte {
	if Accelerated() != nil {
		return ed25519.Sign(p.key, signedBytes(purpose, cluster, digest))
	}
	sig := p.fast.Sign(appendSigned(make([]byte, 0, 96), purpose, cluster, digest))
	return sig[:]
}

func signedBytes[R Role](purpose Purpose[R], cluster ident.Cluster, digest ident.Hash) []byte {
	return appendSigned(make([]byte, 0, len(purpose)+1+len(cluster)+len(digest)), purpose, cluster, digest)
}

func appendSigned[R Role](b []byte, purpose Purpose[R], cluster ident.Cluster, digest ident.Hash) []byte {
	b = append(append(b, purpose...), 0)
	return append(append(b, cluster[:]...), digest[:]...)
}
