package merkle

import "encoding/binary"

// prefixes holds the groups' prefixes as big-endian numbers, padded with zeros.
type prefixes struct {
	numbers []uint64
	bytes   int
}

// of fills p in, and returns it.
func (p *prefixes) of(groups Groups) prefixes {
	p.numbers, p.bytes = p.numbers[:0], len(groups.Prefix(0))
	for i := range groups.Len() {
		var padded [8]byte
		copy(padded[:p.bytes], groups.Prefix(i))
		p.numbers = append(p.numbers, binary.BigEndian.Uint64(padded[:]))
	}
	return *p
}

// split returns the first of the groups from lo up to hi that lies to the right of n, or hi. It is ok if n is a
// branch and each of them lies wholly on one side.
func (p *prefixes) split(n *node, lo, hi int) (mid int, ok bool) {
	if !n.isBranch() || n.bit() >= p.bytes*bitsPerByte {
		return 0, false
	}
	whole, odd := uint(n.bit())/bitsPerByte, uint(n.bit())%bitsPerByte
	pivot := binary.BigEndian.Uint64(n.data[:]) &^ (1<<(56-8*whole) - 1)
	common := 8*whole + max(odd, 1) - 1 // The first bit of nine is no bit of the byte.
	if (p.numbers[lo]^pivot|(p.numbers[hi-1]^pivot))>>(64-common) != 0 {
		return 0, false
	}
	for size := hi - lo; size > 1; size -= size / 2 {
		lo += size / 2 * oneIf(p.numbers[lo+size/2-1] < pivot)
	}
	return lo + oneIf(p.numbers[lo] < pivot), true
}
