// Package ident holds the identifiers that every other package shares.
package ident

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Switch numbers a switch in the plan, densely from 0. Numbers are never used again.
type Switch uint32

// Member numbers a controller, from 1. Numbers are never used again; 0 means nobody.
type Member uint32

// Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// Cluster names a cluster: it is the hash of the founding plan.
type Cluster Hash

// Sum returns the hash of b.
func Sum(b []byte) Hash { return sha256.Sum256(b) }

// HashOf converts bytes from the wire to a Hash.
func HashOf(b []byte) (Hash, error) {
	if len(b) != sha256.Size {
		return Hash{}, fmt.Errorf("a hash has %d bytes, not %d", sha256.Size, len(b))
	}
	return Hash(b), nil
}

// IsZero reports whether h is unset.
func (h Hash) IsZero() bool { return h == Hash{} }

// String returns h in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// String returns c in hexadecimal.
func (c Cluster) String() string { return Hash(c).String() }
