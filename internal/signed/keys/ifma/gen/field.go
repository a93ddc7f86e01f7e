package main

import (
	"fmt"
	"math/bits"

	. "github.com/mmcloughlin/avo/build"   //nolint:revive // So that instructions read as assembly.
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // So that instructions read as assembly.
	"github.com/mmcloughlin/avo/reg"
)

// A number modulo p = 2^255 - 19 has five limbs, of weights 2^0, 2^51 ... 2^204. A vector holds one
// limb of eight numbers.
//
// VPMADD52LUQ and VPMADD52HUQ add the low and the high 52 bits of a product to a 64-bit sum, and ignore
// all but the low 52 bits of its factors. So there are two ways to go wrong without notice: a factor of
// 2^52 or more, and a sum that leaves 64 bits. Every limb here carries the largest value that it can have,
// and each operation stops the generator unless its inputs rule both out. The bounds that result are:
//
//	an argument or result of a kernel      below 2^52
//	a product                              below 267 * 2^52, which is under 2^60.1
//	any sum or difference of products      below 2^61.7
//	anything after carry                   below 2^51 + 2^15
const (
	limbs       = 5
	radix       = 51
	limbMask    = 1<<radix - 1
	maxFactor   = 1<<52 - 1
	elementSize = limbs * vectorSize
)

// A limb is in a register or in memory. Only the code that made it may overwrite it.
type limb struct {
	at  Op
	max uint64
}

type element [limbs]limb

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

func (l limb) requireFactor() { require(l.max <= maxFactor, "%#x leaves 52 bits", l.max) }

func (l limb) loaded() limb {
	if IsMem(l.at) {
		l.at = fetch(l.at)
	}
	return l
}

func (l limb) plus(m limb) limb {
	return limb{result(VPADDQ, m.at, l.loaded().at), boundOfSum(l.max, m.max)}
}

func (l limb) split() (low, high limb) {
	l = l.loaded()
	high = limb{result(VPSRLQ, U8(radix), l.at), l.max >> radix}
	return limb{result(VPANDQ_BCST, word(limbMask), l.at), min(l.max, limbMask)}, high
}

// addLow adds the low 52 bits of a*b to l, which may be unset.
func (l *limb) addLow(a, b limb) {
	most := uint64(maxFactor)
	if high, low := bits.Mul64(a.max, b.max); high == 0 {
		most = min(most, low)
	}
	l.accumulate(VPMADD52LUQ, a, b, most)
}

// addHigh adds the other bits of a*b to l, which may be unset.
func (l *limb) addHigh(a, b limb) {
	high, low := bits.Mul64(a.max, b.max)
	l.accumulate(VPMADD52HUQ, a, b, high<<12|low>>52)
}

func (l *limb) accumulate(instruction func(...Op), a, b limb, most uint64) {
	a.requireFactor()
	b.requireFactor()
	if l.at == nil {
		l.at = zeros()
	}
	instruction(b.at, a.at, l.at)
	l.max = boundOfSum(l.max, most)
}

// addWrapped adds a carry out of the top limb to l, the bottom one: 2^255 is 19 modulo p.
func (l *limb) addWrapped(carry limb) {
	wrapped := limb{max: boundOfProduct(carry.max, 19)}
	wrapped.requireFactor()
	VPMADD52LUQ_BCST(word(19), carry.at, l.at)
	l.max = boundOfSum(l.max, wrapped.max)
}

func each(f func(i int) limb) (e element) {
	for i := range e {
		e[i] = f(i)
	}
	return e
}

// elementAt is an argument of a kernel.
func elementAt(m Mem) element {
	return each(func(i int) limb { return limb{m.Offset(i * vectorSize), maxFactor} })
}

func (e element) loaded() element { return each(func(i int) limb { return e[i].loaded() }) }

// copyTo stores e, and returns the copy.
func (e element) copyTo(m Mem) element {
	to := elementAt(m)
	for i, l := range e {
		VMOVDQU64(l.loaded().at, to[i].at)
		to[i].max = l.max
	}
	return to
}

// output stores a result of a kernel.
func (e element) output(m Mem) {
	for _, l := range e.copyTo(m) {
		l.requireFactor()
	}
}

func add(a, b element) element { return each(func(i int) limb { return a[i].plus(b[i]) }) }

// multipleOfP returns the limbs of the least 2^n * p from which b can be taken limb by limb.
func multipleOfP(b element) (m [limbs]uint64) {
	m = [limbs]uint64{limbMask - 18, limbMask, limbMask, limbMask, limbMask}
	for _, l := range b {
		for m[0] < l.max {
			for i := range m {
				m[i] = boundOfSum(m[i], m[i])
			}
		}
	}
	return m
}

func sub(a, b element) element {
	bias := multipleOfP(b)
	return each(func(i int) limb {
		raised := result(VPADDQ_BCST, word(bias[i]), a[i].loaded().at)
		return limb{result(VPSUBQ, b[i].at, raised), boundOfSum(a[i].max, bias[i])}
	})
}

// negateWhere negates, in place, the lanes of e that k names.
func negateWhere(k reg.Register, e element) element {
	bias := multipleOfP(e)
	return each(func(i int) limb {
		b := ZMM()
		VPBROADCASTQ(word(bias[i]), b)
		VPSUBQ(e[i].at, b, k, e[i].at)
		return limb{e[i].at, bias[i]}
	})
}

// carry brings every limb near 51 bits. All five carry at once, so none waits for another.
func carry(e element) (low element) {
	var high element
	for i := limbs - 1; i >= 0; i-- {
		low[i], high[i] = e[i].split()
	}
	low[0].addWrapped(high[limbs-1])
	for i := 1; i < limbs; i++ {
		low[i] = low[i].plus(high[i-1])
	}
	for _, l := range low {
		require(l.max < 1<<radix+1<<15, "%#x is left after a carry", l.max)
	}
	return low
}

// columns are sums of partial products, of weights 2^0, 2^51 ... 2^459. Some may be unset.
type columns [2 * limbs]limb

// addTwice adds 2*d to c. The high half of a product needs this, as it starts at bit 52 and not 51.
func (c *columns) addTwice(d *columns) {
	for i := len(c) - 1; i >= 0; i-- {
		if d[i].at == nil {
			continue
		}
		if twice := d[i].plus(d[i]); c[i].at == nil {
			c[i] = twice
		} else {
			c[i] = c[i].plus(twice)
		}
	}
}

// fold adds 19 times the upper five columns to the lower five.
func (c *columns) fold() element {
	return each(func(i int) limb {
		upper := c[limbs+i]
		return c[i].plus(limb{result(VPMULLQ_BCST, word(19), upper.at), boundOfProduct(upper.max, 19)})
	})
}

// mul returns a*b, not yet carried.
func mul(a, b element) element {
	var low, high columns
	a = a.loaded()
	for j := range b {
		factor := b[j].loaded()
		for i := range a {
			high[i+j+1].addHigh(a[i], factor)
			low[i+j].addLow(a[i], factor)
		}
	}
	low.addTwice(&high)
	return low.fold()
}

// square returns a*a, not yet carried. Products of two different limbs count twice.
func square(a element) element {
	var once, twice, fourTimes columns
	a = a.loaded()
	eachPair := func(f func(i, j int)) {
		for i := range a {
			for j := range i {
				f(i, j)
			}
		}
	}
	eachPair(func(i, j int) { fourTimes[i+j+1].addHigh(a[i], a[j]) })
	twice.addTwice(&fourTimes)
	eachPair(func(i, j int) { twice[i+j].addLow(a[i], a[j]) })
	for i := range a {
		twice[2*i+1].addHigh(a[i], a[i])
	}
	once.addTwice(&twice)
	for i := range a {
		once[2*i].addLow(a[i], a[i])
	}
	return once.fold()
}

// canonical returns the limbs of the least non-negative number that e stands for.
func canonical(e element) element {
	e = carry(e) // This leaves it below 2p.
	// The number is at least p exactly if adding 19 carries out of bit 254.
	over := limb{ZMM(), 19}
	VPBROADCASTQ(word(19), over.at)
	for _, l := range e {
		sum := l.plus(over)
		over = limb{result(VPSRLQ, U8(radix), sum.at), sum.max >> radix}
	}
	// If so, add 19 and drop bit 255.
	e[0].addWrapped(over)
	for i := range e {
		if e[i], over = e[i].split(); i+1 < limbs {
			e[i+1] = e[i+1].plus(over)
		}
	}
	return e
}

// words are eight 256-bit numbers, least significant word first.
type words [4]Op

func wordsAt(m Mem) (w words) {
	for i := range w {
		w[i] = m.Offset(i * vectorSize)
	}
	return w
}

func (w words) loaded() words {
	for i := range w {
		w[i] = fetch(w[i])
	}
	return w
}

// shiftRight works in place, on registers.
func (w words) shiftRight(n U8) {
	for i := range len(w) - 1 {
		VPSHRDQ(n, w[i+1], w[i], w[i])
	}
	VPSRLQ(n, w[3], w[3])
}

// unpack returns the low 255 bits of w.
func unpack(w words) element {
	return each(func(i int) limb {
		first, shift := radix*i/64, U8(radix*i%64)
		window := w[first]
		if first+1 == len(w) {
			window = result(VPSRLQ, shift, window)
		} else if shift > 0 {
			window = result(VPSHRDQ, shift, w[first+1], window)
		}
		return limb{result(VPANDQ_BCST, word(limbMask), window), limbMask}
	})
}

func pack(e element) (w words) {
	e = canonical(e)
	for i := range w {
		shift := 64*i - radix*i
		w[i] = result(VPORQ, result(VPSRLQ, U8(shift), e[i].at), result(VPSLLQ, U8(radix-shift), e[i+1].at))
	}
	return w
}

func fieldKernels() {
	binary := func(name string, operation func(a, b element) element) {
		kernel(name, "r, a, b *byte", func() {
			carry(operation(elementAt(pointee("a")), elementAt(pointee("b")))).output(pointee("r"))
		})
	}
	binary("fieldAdd", add)
	binary("fieldSub", sub)
	binary("fieldMul", mul)
	kernel("fieldSquare", "r, a *byte, n int", func() {
		a := elementAt(pointee("a")).loaded()
		repeat(func() {
			for i, l := range carry(square(a)) {
				l.requireFactor()
				VMOVDQA64(l.at, a[i].at)
			}
		})
		a.output(pointee("r"))
	})
	kernel("fieldPack", "r, a *byte", func() {
		to := wordsAt(pointee("r"))
		for i, w := range pack(elementAt(pointee("a"))) {
			VMOVDQU64(w, to[i])
		}
	})
	kernel("fieldUnpack", "r, a *byte", func() {
		unpack(wordsAt(pointee("a")).loaded()).output(pointee("r"))
	})
}
