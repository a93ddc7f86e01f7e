package bypass

import (
	"iter"
	"math"
	"math/bits"
)

// bitset is a set of small numbers, which it yields in order.
type bitset []uint64

func (b *bitset) add(n uint32) {
	if more := int(n/64) + 1 - len(*b); more > 0 {
		*b = append(*b, make([]uint64, more)...)
	}
	(*b)[n/64] |= 1 << (n % 64)
}

func (b *bitset) remove(n uint32) {
	if int(n/64) < len(*b) {
		(*b)[n/64] &^= 1 << (n % 64)
	}
}

// between yields the members from one number up to another. The caller may remove each as it comes.
func (b *bitset) between(from, to uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for n := from; n < to && int(n/64) < len(*b); n++ {
			if rest := (*b)[n/64] >> (n % 64); rest == 0 {
				n |= 63
			} else if n += uint32(bits.TrailingZeros64(rest)); n >= to || !yield(n) {
				return
			}
		}
	}
}

// drain yields all members, and removes them.
func (b *bitset) drain() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for n := range b.between(0, math.MaxUint32) {
			if b.remove(n); !yield(n) {
				return
			}
		}
	}
}
