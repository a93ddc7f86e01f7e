package ifma

import (
	"math/bits"
	"unsafe"
)

// order is L, the order of the base point.
var order = uint256{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

func (n *uint256) less(m *uint256) bool {
	var borrow uint64
	for i := range n {
		_, borrow = bits.Sub64(n[i], m[i], borrow)
	}
	return borrow == 1
}

// signs writes a number as the sum of +2^i for every bit i that is set, and -2^i for every other.
type signs uint256

// signsOf returns n, which is below 2^255, or n+L if n is even. It takes constant time.
func signsOf(n uint256) signs {
	even := n[0]&1 - 1
	var carry uint64
	for i := range n {
		n[i], carry = bits.Add64(n[i], order[i]&even, carry)
	}
	// The sum that s stands for is 2s - (2^256 - 1).
	return signs{n[0]>>1 | n[1]<<63, n[1]>>1 | n[2]<<63, n[2]>>1 | n[3]<<63, n[3]>>1 | 1<<63}
}

func (s signs) negated() signs { return signs{^s[0], ^s[1], ^s[2], ^s[3]} }

// row has the address of an entry for each lane, plus 1 if the entry is to be subtracted.
// Tables are on the heap, where nothing moves, and whoever makes a row keeps them alive.
type row [lanes]uintptr

const rowsAhead = 4

// offsets gives, for the signs of a comb's teeth in one column, what to add to the comb's address.
func offsets(teeth int) (o [256]uint16) {
	half := 1 << (teeth - 1)
	for i := range half {
		o[half+i] = uint16(uintptr(i) * entrySize)
		o[half-1-i] = o[half+i] + 1
	}
	return o
}

var smallOffsets, largeOffsets = offsets(small.teeth), offsets(large.teeth)

// choose fills in a lane of rows, with two rows for each column. The first column is the highest.
func (t *smallTable) choose(rows []row, lane int, s *signs, lowestColumn int) {
	lane %= lanes
	for comb := range small.combs {
		at, low, high := uintptr(unsafe.Pointer(&t[comb*smallComb])), s[2*comb]>>lowestColumn, s[2*comb+1]>>lowestColumn
		for i := len(rows) - 1 - comb; i >= 0; i -= 2 {
			const teeth = 1<<32 | 1
			column := low&teeth | high&teeth<<2
			rows[i][lane] = at + uintptr(smallOffsets[uint8(column|column>>31)])
			low, high = low>>1, high>>1
		}
	}
}

// choose fills in a lane of rows, with one row for each comb.
func (t *largeTable) choose(rows []row, lane int, s *signs, firstComb int) {
	lane %= lanes
	at := uintptr(unsafe.Pointer(&t[firstComb*largeComb]))
	for i := range rows {
		comb := uint(firstComb + i)
		rows[i][lane] = at + uintptr(largeOffsets[uint8(s[comb/8%4]>>(comb%8*8))])
		at += largeComb * entrySize
	}
}
