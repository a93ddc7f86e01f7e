package main

import (
	"fmt"
	"math/bits"

	. "github.com/mmcloughlin/avo/build"   //nolint:revive // So that instructions read as assembly.
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // So that instructions read as assembly.
)

// A number modulo p = 2^255 - 19 is a row of limbs, and a vector holds one limb of a number in each lane.
//
// There are two ways to go wrong without notice: a factor with more bits than the multiplier reads, and
// a sum that leaves 64 bits. Every limb here carries the largest value that it can have, and each operation
// stops the generator unless its inputs rule both out. A limb of an argument or a result of a kernel may have
// one bit more than its width. ifma.go and avx2.go list the bounds that follow.
const elementSize = 320

// arithmetic is what depends on the multiplier.
type arithmetic interface {
	// mul and square return a product that is not yet carried.
	mul(a, b element) element
	square(a element) element
	// carry brings every limb near its width.
	carry(e element) element
	// plusWrapped adds a carry out of the top limb to l, the bottom one: 2^255 is 19 modulo p. It may overwrite l.
	plusWrapped(l, carry limb) limb
}

func mul(a, b element) element { return target.mul(a, b) }
func square(a element) element { return target.square(a) }

// carry leaves a number below 2p, on which canonical relies.
func carry(e element) element {
	e = target.carry(e)
	for i, l := range e {
		require(l.max < limbMask(i)+limbMask(i)>>6, "%#x is left after a carry", l.max)
	}
	return e
}

// A limb is in a register or in memory. Only the code that made it may overwrite it.
type limb struct {
	at  Op
	max uint64
}

type element []limb

func limbMask(i int) uint64 { return 1<<target.widths[i] - 1 }

// maxLimb bounds the arguments and results of kernels.
func maxLimb(i int) uint64 { return 2*limbMask(i) + 1 }

// position returns the weight of a limb, in bits.
func position(i int) (bit int) {
	for _, width := range target.widths[:i] {
		bit += width
	}
	return bit
}

func require(ok bool, format string, values ...any) {
	if !ok {
		panic("a bound does not hold: " + fmt.Sprintf(format, values...))
	}
}

func boundOfSum(a, b uint64) uint64 {
	sum, overflow := bits.Add64(a, b, 0)
	require(overflow == 0, "%#x + %#x leaves 64 bits", a, b)
	return sum
}

func boundOfProduct(a, b uint64) uint64 {
	overflow, product := bits.Mul64(a, b)
	require(overflow == 0, "%#x * %#x leaves 64 bits", a, b)
	return product
}

func (l limb) requireBits(n int) { require(l.max>>n == 0, "%#x leaves %d bits", l.max, n) }

func (l limb) loaded() limb { return limb{loaded(l.at), l.max} }

func (l limb) parked() limb { return limb{parked(l.at), l.max} }

func (l limb) plus(m limb) limb {
	return limb{result(VPADDQ, m.at, loaded(l.at)), boundOfSum(l.max, m.max)}
}

// excess returns the bits past the width of limb i.
func (l limb) excess(i int) limb {
	return limb{result(VPSRLQ, U8(target.widths[i]), loaded(l.at)), l.max >> target.widths[i]}
}

// split divides limb i at its width.
func (l limb) split(i int) (low, high limb) {
	l = l.loaded()
	high = l.excess(i)
	return limb{result(target.andWord, word(limbMask(i)), l.at), min(l.max, limbMask(i))}, high
}

func each(f func(i int) limb) element {
	e := make(element, len(target.widths))
	for i := range e {
		e[i] = f(i)
	}
	return e
}

// elementAt is an argument of a kernel.
func elementAt(m Mem) element {
	return each(func(i int) limb { return limb{m.Offset(i * vectorSize()), maxLimb(i)} })
}

func (e element) loaded() element { return each(func(i int) limb { return e[i].loaded() }) }

// park moves e from registers to the stack if they are few.
func park(e element) element { return each(func(i int) limb { return e[i].parked() }) }

// spill moves e from registers to the stack.
func spill(e element) element {
	if IsMem(e[0].at) {
		return e
	}
	return each(func(i int) limb { return limb{toStack(e[i].at), e[i].max} })
}

// assign overwrites an argument or a result of a kernel, or a copy of one.
func (e element) assign(value element) {
	for i, l := range value {
		require(l.max <= e[i].max, "%#x is too large for limb %d of a result", l.max, i)
		target.move(loaded(l.at), e[i].at)
	}
}

func add(a, b element) element { return each(func(i int) limb { return a[i].plus(b[i]) }) }

// multipleOfP returns the limbs of the least 2^n * p from which b can be taken limb by limb.
func multipleOfP(b element) (m []uint64) {
	for i := range b {
		m = append(m, limbMask(i))
	}
	m[0] -= 18
	for i, l := range b {
		for m[i] < l.max {
			for j := range m {
				m[j] = boundOfSum(m[j], m[j])
			}
		}
	}
	return m
}

func sub(a, b element) element {
	bias := multipleOfP(b)
	return each(func(i int) limb {
		raised := result(target.addWord, word(bias[i]), loaded(a[i].at))
		return limb{result(VPSUBQ, b[i].at, raised), boundOfSum(a[i].max, bias[i])}
	})
}

// negateWhere negates the lanes of e that k names. It may overwrite e.
func negateWhere(k mask, e element) element {
	bias := multipleOfP(e)
	return each(func(i int) limb { return limb{parked(target.takeFrom(k, bias[i], e[i].at)), bias[i]} })
}

// canonical returns the limbs of the least non-negative number that e stands for.
func canonical(e element) element {
	e = carry(e)
	// The number is at least p exactly if adding 19 carries out of bit 254.
	over := limb{result(target.loadWord, word(19)), 19}
	for i, l := range e {
		over = l.plus(over).excess(i)
	}
	// If so, add 19 and drop bit 255.
	e[0] = target.plusWrapped(e[0], over)
	for i := range e {
		if e[i], over = e[i].split(i); i+1 < len(e) {
			e[i+1] = e[i+1].plus(over)
		}
	}
	return e
}

// words are a 256-bit number in each lane, least significant word first.
type words [4]Op

func eachWord(f func(i int) Op) (w words) {
	for i := range w {
		w[i] = f(i)
	}
	return w
}

func wordsAt(m Mem) words { return eachWord(func(i int) Op { return m.Offset(i * rowSize) }) }

func (w words) loaded() words { return eachWord(func(i int) Op { return loaded(w[i]) }) }

func (w words) parked() words { return eachWord(func(i int) Op { return parked(w[i]) }) }

// shiftRight works in place, on registers.
func (w words) shiftRight(n U8) {
	for i := range len(w) - 1 {
		target.window(n, w[i+1], w[i], w[i])
	}
	VPSRLQ(n, w[3], w[3])
}

// unpack returns the low 255 bits of w, which is in registers.
func unpack(w words) element {
	return each(func(i int) limb {
		first, shift := position(i)/64, position(i)%64
		window := w[first]
		if shift+target.widths[i] > 64 {
			window = result(target.window, U8(shift), w[first+1], window)
		} else if shift > 0 {
			window = result(VPSRLQ, U8(shift), window)
		}
		return limb{parked(result(target.andWord, word(limbMask(i)), window)), limbMask(i)}
	})
}

func pack(e element) words {
	e = canonical(e)
	return eachWord(func(n int) (w Op) {
		for i, l := range e {
			switch shift := position(i) - 64*n; {
			case shift >= 64 || shift+target.widths[i] <= 0:
			case shift <= 0:
				w = result(VPSRLQ, U8(-shift), l.at)
			default:
				w = result(target.or, w, result(VPSLLQ, U8(shift), l.at))
			}
		}
		return w
	})
}

func fieldKernels() {
	at := func(name string) element { return elementAt(pointee(name)) }
	binary := func(name string, operation func(a, b element) element) {
		kernel(name, "r, a, b *byte", func() {
			value := carry(operation(at("a"), at("b")))
			at("r").assign(value)
		})
	}
	binary("fieldAdd", add)
	binary("fieldSub", sub)
	binary("fieldMul", mul)
	kernel("fieldSquare", "r, a *byte, n int", func() {
		a := park(at("a").loaded())
		repeat(func() { a.assign(carry(square(a))) })
		at("r").assign(a)
	})
	kernel("fieldPack", "r, a *byte", func() {
		to := wordsAt(pointee("r"))
		for i, w := range pack(at("a")) {
			target.move(w, to[i])
		}
	})
	kernel("fieldUnpack", "r, a *byte", func() {
		value := unpack(wordsAt(pointee("a")).loaded())
		at("r").assign(value)
	})
}
