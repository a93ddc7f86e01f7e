package main

import (
	"math/big"
	"slices"

	. "github.com/mmcloughlin/avo/build"   //nolint:revive // So that instructions read as assembly.
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // So that instructions read as assembly.
)

// Truth tables for VPTERNLOGQ, whose first input is its destination.
const (
	parity   = U8(0x96)
	choose   = U8(0xca)
	majority = U8(0xe8)
)

const rounds = 80

// roundConstants returns the first 64 bits of the fractions of the first primes' cube roots (FIPS 180-4, section 4.2.3).
func roundConstants() (k []uint64) {
	for n := big.NewInt(2); len(k) < rounds; n.Add(n, big.NewInt(1)) {
		if !n.ProbablyPrime(0) {
			continue
		}
		scaled, root := new(big.Int).Lsh(n, 3*64), new(big.Int)
		for bit := 67; bit >= 0; bit-- {
			if root.SetBit(root, bit, 1); new(big.Int).Exp(root, big.NewInt(3), nil).Cmp(scaled) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		k = append(k, uint64(root.Bits()[0]))
	}
	return k
}

func logic(table U8, overwritten, b, c Op) Op {
	VPTERNLOGQ(table, c, b, overwritten)
	return overwritten
}

// sigma is the XOR of two rotations of x and a third rotation or shift.
func sigma(x Op, a, b U8, third instruction, c U8) Op {
	return logic(parity, result(VPRORQ, a, x), result(VPRORQ, b, x), result(third, c, x))
}

func total(first Op, others ...Op) Op {
	for _, o := range others {
		first = result(VPADDQ, o, first)
	}
	return first
}

// hashKernel emits SHA-512's compression function for one block in each lane. It needs AVX-512.
func hashKernel() {
	k := constant("roundConstants", roundConstants()...)
	bigEndian := constant("bigEndian", slices.Repeat([]uint64{0x0001020304050607, 0x08090a0b0c0d0e0f}, target.lanes/2)...)
	kernel("hashBlocks", "state, blocks *byte, lanes uint8", func() {
		var w []Op
		blocks := addressesAt(pointee("blocks"))
		for offset := 0; offset < 128; offset += 32 {
			for _, x := range target.gather(blocks, offset) {
				w = append(w, result(VPSHUFB, bigEndian, x))
			}
		}
		state := pointee("state")
		at := func(i int) Mem { return state.Offset(i * rowSize) }
		var a, b, c, d, e, f, g, h Op = fetch(at(0)), fetch(at(1)), fetch(at(2)), fetch(at(3)), fetch(at(4)), fetch(at(5)), fetch(at(6)), fetch(at(7))
		for i := range rounds {
			if i >= 16 {
				w = append(w, total(w[i-16], w[i-7], sigma(w[i-15], 1, 8, VPSRLQ, 7), sigma(w[i-2], 19, 61, VPSRLQ, 6)))
			}
			t := total(result(VPADDQ_BCST, k.Offset(8*i), w[i]), h, logic(choose, fetch(e), f, g), sigma(e, 14, 18, VPRORQ, 41))
			e, f, g, h = total(d, t), e, f, g
			a, b, c, d = total(logic(majority, fetch(a), b, c), sigma(a, 28, 34, VPRORQ, 39), t), a, b, c
		}
		active := laneMask()
		for i, x := range []Op{a, b, c, d, e, f, g, h} {
			old := fetch(at(i))
			VPADDQ(x, old, active, old)
			VMOVDQU64(old, at(i))
		}
	})
}
