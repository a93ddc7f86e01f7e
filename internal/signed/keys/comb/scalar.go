package comb

import "math/bits"

// Everything in this file takes constant time, since secrets pass through it.

var (
	// order is L, the order of the base point.
	order = uint256{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}
	// These are 2^256 and 2^512 modulo L, and -1/L modulo 2^256.
	wrapOnce     = uint256{0xd6ec31748d98951d, 0xc6ef5bf4737dcf70, 0xfffffffffffffffe, 0x0fffffffffffffff}
	wrapTwice    = uint256{0xa40611e3449c0f01, 0xd00e1ba768859347, 0xceec73d217f5be65, 0x0399411b7c309a3d}
	minusInverse = uint256{0xd2b51da312547e1b, 0xb1a206f2fdba84ff, 0x14e75438ffa36bea, 0x9db6c6f26fe91836}
)

// subtract sets r to n-m modulo 2^256, and returns 1 if n is less than m.
func (r *uint256) subtract(n, m *uint256) (borrow uint64) {
	r[0], borrow = bits.Sub64(n[0], m[0], 0)
	r[1], borrow = bits.Sub64(n[1], m[1], borrow)
	r[2], borrow = bits.Sub64(n[2], m[2], borrow)
	r[3], borrow = bits.Sub64(n[3], m[3], borrow)
	return borrow
}

// addOrder adds L if the condition is 1.
func (r *uint256) addOrder(condition uint64) {
	var carry uint64
	r[0], carry = bits.Add64(r[0], order[0]&-condition, 0)
	r[1], carry = bits.Add64(r[1], order[1]&-condition, carry)
	r[2], carry = bits.Add64(r[2], order[2]&-condition, carry)
	r[3], _ = bits.Add64(r[3], order[3]&-condition, carry)
}

// uint512 starts with its least significant word.
type uint512 [8]uint64

// addProduct adds a*b. The sum must fit, and b's top word must be below 2^64 - 1, which leaves h3 room for two carries.
func (n *uint512) addProduct(a, b *uint256) {
	var over uint64
	for i, x := range a {
		h0, l0 := bits.Mul64(x, b[0])
		h1, l1 := bits.Mul64(x, b[1])
		h2, l2 := bits.Mul64(x, b[2])
		h3, l3 := bits.Mul64(x, b[3])
		l1, carry := bits.Add64(l1, h0, 0)
		l2, carry = bits.Add64(l2, h1, carry)
		l3, carry = bits.Add64(l3, h2, carry)
		h3, _ = bits.Add64(h3, over, carry)
		n[i], carry = bits.Add64(n[i], l0, 0)
		n[i+1], carry = bits.Add64(n[i+1], l1, carry)
		n[i+2], carry = bits.Add64(n[i+2], l2, carry)
		n[i+3], carry = bits.Add64(n[i+3], l3, carry)
		n[i+4], over = bits.Add64(n[i+4], h3, carry)
	}
}

// modOrder returns n modulo L, by Montgomery's reduction of n * 2^256.
func (n *uint512) modOrder() uint256 {
	var t, m uint512
	t.addProduct((*uint256)(n[:4]), &wrapOnce)
	t.addProduct((*uint256)(n[4:]), &wrapTwice)
	m.addProduct((*uint256)(t[:4]), &minusInverse)
	t.addProduct((*uint256)(m[:4]), &order)
	// Each of the three products is below L * 2^256, and their sum is a multiple of 2^256.
	r := uint256(t[4:])
	for range 2 {
		r.addOrder(r.subtract(&r, &order))
	}
	return r
}

// signs writes a number as the sum of +2^i for every bit i that is set, and -2^i for every other.
type signs uint256

// signsOf returns n, which is below 2^255, or n+L if n is even.
func signsOf(n uint256) signs {
	n.addOrder(^n[0] & 1)
	// The sum that s stands for is 2s - (2^256 - 1).
	return signs{n[0]>>1 | n[1]<<63, n[1]>>1 | n[2]<<63, n[2]>>1 | n[3]<<63, n[3]>>1 | 1<<63}
}

func (s signs) negated() signs { return signs{^s[0], ^s[1], ^s[2], ^s[3]} }

// from drops the words below a bit, and shifts each of the others by itself. That suits
// all shares of a scalar: one that begins within a word, or within its half, also ends there.
func (s *signs) from(bit int) (share uint256) {
	for i, w := range s[bit/64:] {
		share[i] = w >> (bit & 63)
	}
	return share
}
