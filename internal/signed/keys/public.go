package keys

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
)

// Sizes in bytes.
const (
	PublicSize    = 32
	SignatureSize = 64
)

// Public is a public key. It is comparable, and its zero value verifies nothing.
type Public[R Role] struct{ b [PublicSize]byte }

// NewPublic checks that b is a key that may enrol. Keys of small order may not: under ZIP-215
// anyone can sign for them.
func NewPublic[R Role](b []byte) (Public[R], error) {
	if _, err := decodePoint(b); err != nil {
		return Public[R]{}, err
	}
	return Public[R]{[PublicSize]byte(b)}, nil
}

func decodePoint(b []byte) (*curve.EdwardsPoint, error) {
	var packed curve.CompressedEdwardsY
	if _, err := packed.SetBytes(b); err != nil {
		return nil, fmt.Errorf("a public key has %d bytes, not %d", PublicSize, len(b))
	}
	point, err := new(curve.EdwardsPoint).SetCompressedY(&packed)
	if err != nil || !packed.IsCanonicalVartime() {
		return nil, errors.New("not an Ed25519 public key")
	}
	if point.IsSmallOrder() {
		return nil, errors.New("the public key has small order, so anyone could sign for it")
	}
	return point, nil
}

// ParsePublic reads the text form of a key.
func ParsePublic[R Role](text string) (Public[R], error) {
	b, err := decode(text, prefixOf[R]())
	if err != nil {
		return Public[R]{}, err
	}
	return NewPublic[R](b)
}

// Bytes returns the key's 32 bytes.
func (p Public[R]) Bytes() []byte { return p.b[:] }

// Array returns the key's 32 bytes, for use as a map key.
func (p Public[R]) Array() [PublicSize]byte { return p.b }

// X25519 returns the same key in the form that a NaCl box is sealed to. The key must be set.
func (p Public[R]) X25519() *[x25519.PointSize]byte {
	point, _ := x25519.EdPublicKeyToX25519(p.b[:]) // NewPublic has checked it.
	return (*[x25519.PointSize]byte)(point)
}

// IsZero reports whether p is unset.
func (p Public[R]) IsZero() bool { return p == Public[R]{} }

// String returns the key's text form: its role, a colon, and base64.
func (p Public[R]) String() string { return encode(prefixOf[R](), p.b[:]) }

// MarshalText implements encoding.TextMarshaler.
func (p Public[R]) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Public[R]) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePublic[R](string(text))
	return err
}

func encode(prefix string, b []byte) string {
	return prefix + ":" + base64.RawURLEncoding.EncodeToString(b)
}

// decode never quotes the key itself, which may be a secret given in the wrong place.
func decode(text, prefix string) ([]byte, error) {
	got, body, found := strings.Cut(strings.TrimSpace(text), ":")
	if !found {
		return nil, fmt.Errorf("expected a key that starts with %q", prefix+":")
	}
	if got != prefix {
		return nil, fmt.Errorf("expected a key that starts with %q, found %.24q", prefix+":", got+":")
	}
	b, err := base64.RawURLEncoding.Strict().DecodeString(body)
	if err != nil {
		return nil, fmt.Errorf("the %s key is damaged: %w", prefix, err)
	}
	return b, nil
}
