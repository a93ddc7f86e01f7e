package main

import (
	"math/bits"

	. "github.com/mmcloughlin/avo/build"   //nolint:revive // So that instructions read as assembly.
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // So that instructions read as assembly.
	"github.com/mmcloughlin/avo/reg"
)

// With AVX-512 IFMA a number has five limbs, of weights 2^0, 2^51 ... 2^204, and there are eight lanes.
//
// VPMADD52LUQ and VPMADD52HUQ add the low and the high 52 bits of a product to a 64-bit sum, and ignore
// all but the low 52 bits of its factors. The bounds of limbs are:
//
//	an argument or result of a kernel      below 2^52
//	a product                              below 267 * 2^52, which is under 2^60.1
//	any sum or difference of products      below 2^61.7
//	anything after carry                   below 2^51 + 2^15
type ifma struct{}

const ifmaLimbs, ifmaBits = 5, 52

var ifmaSet = instructionSet{
	name: "IFMA", lanes: 8, widths: []int{51, 51, 51, 51, 51}, vector: ZMM,
	move: VMOVDQU64, or: VPORQ,
	andWord: VPANDQ_BCST, addWord: VPADDQ_BCST, mulWord: VPMULUDQ_BCST, loadWord: VPBROADCASTQ, wordCopies: 1,
	arithmetic: ifma{}, laneOperations: ifma{},
}

// addLow adds the low 52 bits of a*b to l, which may be unset.
func (l *limb) addLow(a, b limb) {
	most := uint64(1<<ifmaBits - 1)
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

func (l *limb) accumulate(emit instruction, a, b limb, most uint64) {
	a.requireBits(ifmaBits)
	b.requireBits(ifmaBits)
	if l.at == nil {
		r := ZMM()
		l.at = described("VPXORQ", []Op{r, r}, nil, r)
	}
	emit(b.at, a.at, l.at)
	l.max = boundOfSum(l.max, most)
}

func (ifma) plusWrapped(l, carry limb) limb {
	wrapped := limb{max: boundOfProduct(carry.max, 19)}
	wrapped.requireBits(ifmaBits)
	VPMADD52LUQ_BCST(word(19), carry.at, l.at)
	return limb{l.at, boundOfSum(l.max, wrapped.max)}
}

// All five limbs carry at once, so none waits for another.
func (s ifma) carry(e element) element {
	var low, high [ifmaLimbs]limb
	for i := ifmaLimbs - 1; i >= 0; i-- {
		low[i], high[i] = e[i].split(i)
	}
	low[0] = s.plusWrapped(low[0], high[ifmaLimbs-1])
	for i := 1; i < ifmaLimbs; i++ {
		low[i] = low[i].plus(high[i-1])
	}
	return low[:]
}

// columns are sums of partial products, of weights 2^0, 2^51 ... 2^459. Some may be unset.
type columns [2 * ifmaLimbs]limb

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
		upper := c[ifmaLimbs+i]
		return c[i].plus(limb{result(VPMULLQ_BCST, word(19), upper.at), boundOfProduct(upper.max, 19)})
	})
}

func (ifma) mul(a, b element) element {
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

// In a square, products of two different limbs count twice.
func (ifma) square(a element) element {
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

func (ifma) gather(addresses []reg.Register, offset int) (w words) {
	pair := func(low, high int) Op {
		r := result(VBROADCASTI64X4, Mem{Base: addresses[low], Disp: offset})
		return result(VINSERTI64X4, U8(1), Mem{Base: addresses[high], Disp: offset}, r)
	}
	a, b, c, d := pair(0, 2), pair(1, 3), pair(4, 6), pair(5, 7)
	for i, interleave := range []instruction{VPUNPCKLQDQ, VPUNPCKHQDQ} {
		first, second := result(interleave, b, a), result(interleave, d, c)
		w[i], w[i+2] = result(VSHUFI64X2, U8(0x88), second, first), result(VSHUFI64X2, U8(0xdd), second, first)
	}
	return w
}

func (ifma) window(operands ...Op) { VPSHRDQ(operands...) }

func (ifma) blend(k mask, named, others Op) Op {
	operands := []Op{loaded(named), loaded(others), k}
	return described("VPBLENDMQ", operands, operands, ZMM())
}

func (ifma) takeFrom(k mask, w uint64, x Op) Op {
	VPSUBQ(x, result(VPBROADCASTQ, word(w)), k, x)
	return x
}

func (ifma) increment(k mask, x Op) { VPADDQ_BCST(word(1), x, k, x) }

func (ifma) flip(k mask, w uint64, x Op) { VPXORQ_BCST(word(w), x, k, x) }

func compare(emit instruction, w uint64, x Op) mask {
	k := K()
	emit(word(w), x, k)
	return k
}

func (ifma) equal(w uint64, x Op) mask     { return compare(VPCMPEQQ_BCST, w, x) }
func (ifma) having(bit uint64, x Op) mask  { return compare(VPTESTMQ_BCST, bit, x) }
func (ifma) lacking(bit uint64, x Op) mask { return compare(VPTESTNMQ_BCST, bit, x) }

func (ifma) named(lanes reg.Register) mask {
	k := K()
	KMOVB(lanes, k)
	return k
}

func (ifma) swapper(distance reg.Register) func(Op) Op {
	partners := result(VPXORQ, constant("laneNumbers", 0, 1, 2, 3, 4, 5, 6, 7), result(VPBROADCASTQ, distance))
	return func(x Op) Op { return result(VPERMQ, x, partners) }
}
