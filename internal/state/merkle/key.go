package merkle

import (
	"bytes"
	"math/bits"
)

// Keys are read as nine bits a byte: one that says that the byte is there, then
// its eight. So a key sorts before its extensions, as in bytes.Compare.
const bitsPerByte = 9

// bitAt returns the bit of key at pos.
func bitAt(key []byte, pos int) int {
	i, j := uint(pos)/bitsPerByte, uint(pos)%bitsPerByte
	if i >= uint(len(key)) {
		return 0
	}
	return (0x100 | int(key[i])) >> (8 - j) & 1
}

// firstDiff returns the position of the first bit in which a and b differ, or
// the position just past them if they are equal.
func firstDiff(a, b []byte) int {
	n := min(len(a), len(b))
	for i := range n {
		if x := a[i] ^ b[i]; x != 0 {
			return i*bitsPerByte + 1 + bits.LeadingZeros8(x)
		}
	}
	return n * bitsPerByte
}

// appendPivot appends the least key that agrees with key before pos and has a
// one at pos. The key must have at least pos bits.
func appendPivot(dst, key []byte, pos int) []byte {
	i, j := pos/bitsPerByte, pos%bitsPerByte
	dst = append(dst, key[:i]...)
	if j == 0 {
		return append(dst, 0)
	}
	return append(dst, (key[i]>>(8-j)|1)<<(8-j))
}

// pivotBit returns the position at which a pivot splits.
func pivotBit(pivot []byte) int {
	i := len(pivot) - 1
	return i*bitsPerByte + 8 - bits.TrailingZeros8(pivot[i])
}

// Range is the keys from From up to, but not including, To. An empty To means
// no upper bound, so the zero Range is every key.
type Range struct{ From, To []byte }

// Prefix returns the range of the keys that start with prefix.
func Prefix(prefix []byte) Range {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			to := bytes.Clone(prefix[:i+1])
			to[i]++
			return Range{From: prefix, To: to}
		}
	}
	return Range{From: prefix}
}

func (r Range) endsAfter(key []byte) bool {
	return len(r.To) == 0 || bytes.Compare(key, r.To) < 0
}

// enters reports whether the range may hold keys on that side of a branch.
func (r Range) enters(n *node, side int) bool {
	if side == 0 {
		return bytes.Compare(r.From, n.pivot()) < 0
	}
	return r.endsAfter(n.pivot())
}
