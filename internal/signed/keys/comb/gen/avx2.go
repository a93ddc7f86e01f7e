package main

import (
	"slices"

	. "github.com/mmcloughlin/avo/build"   //nolint:revive // So that instructions read as assembly.
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // So that instructions read as assembly.
	"github.com/mmcloughlin/avo/reg"
)

// With AVX2 a number has ten limbs, of weights 2^0, 2^26, 2^51, 2^77 ... 2^230, and there are four lanes.
//
// VPMULUDQ gives the whole product of the low 32 bits of its factors. A factor is a limb times 1, 2, 4 or 19.
// The bounds of limbs are:
//
//	an argument or result of a kernel      below 2^27 and 2^26 in turn
//	a factor                               below 19 * 2^27, which is under 2^31.3
//	a product                              below 249 * 2^53, which is under 2^61
//	any sum or difference of products      below 2^62.6
//	anything after carry                   below 2^26 + 2^13 and 2^25 + 2^16 in turn
//
// Avo would use registers and forms of instructions that only AVX-512 has. A test keeps them out.
type avx2 struct{}

const avx2Limbs, avx2Bits = 10, 32

var avx2Set = instructionSet{
	name: "AVX2", lanes: 4, widths: slices.Repeat([]int{26, 25}, avx2Limbs/2), vector: YMM, fewRegisters: true,
	move: moveAVX2, or: ofThree(VPOR),
	andWord: ofThree(VPAND), addWord: VPADDQ, mulWord: VPMULUDQ, loadWord: moveAVX2, wordCopies: 4,
	arithmetic: avx2{}, laneOperations: avx2{},
}

func moveAVX2(o ...Op) { VMOVDQU(o[0], o[1]) }

func ofThree(emit func(a, b, r Op)) instruction { return func(o ...Op) { emit(o[0], o[1], o[2]) } }

// times takes l from a register.
func (l limb) times(m limb) limb {
	l.requireBits(avx2Bits)
	m.requireBits(avx2Bits)
	return limb{result(VPMULUDQ, m.at, l.at), boundOfProduct(l.max, m.max)}
}

// wrapped returns the limbs from the first on, times 19, on the stack.
func (e element) wrapped(first int) (w [avx2Limbs]limb) {
	nineteen := limb{word(19), 19}.loaded()
	for i := first; i < avx2Limbs; i++ {
		w[i] = nineteen.times(e[i]).parked()
	}
	return w
}

// product sums the products of limbs i of a and j of b, each as often as count says. That is 0 for j below firstWrapped
// unless i+j is below 10.
func product(a, b element, firstWrapped int, count func(i, j int) int) element {
	a, b = park(a), park(b)
	wrapped, sums := b.wrapped(firstWrapped), make(element, avx2Limbs)
	for i := range a {
		// Two odd limbs' weights add up to one bit more than the weight of their column.
		weight := func(j int) int { return count(i, j) << (i & j & 1) }
		factor := a[i].loaded()
		for doubled := 1; doubled <= 4; doubled *= 2 {
			more := false
			for j, other := range b {
				if more = more || weight(j) > doubled; weight(j) != doubled {
					continue
				}
				if i+j >= avx2Limbs {
					other = wrapped[j]
				}
				sums[(i+j)%avx2Limbs].gain(factor.times(other))
			}
			if more {
				factor = factor.plus(factor)
			}
		}
	}
	return sums
}

// gain adds m to l, which may be unset, in place.
func (l *limb) gain(m limb) {
	if l.at == nil {
		*l = m
		return
	}
	VPADDQ(m.at, l.at, l.at)
	l.max = boundOfSum(l.max, m.max)
}

func (avx2) mul(a, b element) element { return product(a, b, 1, func(_, _ int) int { return 1 }) }

func (avx2) square(a element) element {
	a = park(a)
	return product(a, a, avx2Limbs/2, func(i, j int) int {
		if j < i {
			return 0
		}
		return min(j-i+1, 2)
	})
}

// A carry may have too many bits for the multiplier.
func (avx2) plusWrapped(l, carry limb) limb {
	sixteen := limb{result(VPSLLQ, U8(4), carry.at), boundOfProduct(carry.max, 16)}
	return l.plus(carry).plus(sixteen.plus(carry.plus(carry)))
}

// Two chains of carries run side by side, from limbs 0 and 5, and each ends with the first limb of the other.
func (s avx2) carry(e element) element {
	e = slices.Clone(e)
	for _, i := range []int{0, 5, 1, 6, 2, 7, 3, 8, 4, 9, 5, 0} {
		var high limb
		if e[i], high = e[i].split(i); i+1 < avx2Limbs {
			e[i+1] = high.plus(e[i+1])
		} else {
			e[0] = s.plusWrapped(e[0], high)
		}
	}
	return e
}

func (avx2) gather(addresses []reg.Register, offset int) (w words) {
	for i := 0; i < len(w); i += 2 {
		pair := func(low, high int) Op {
			r := YMM()
			VBROADCASTI128(Mem{Base: addresses[low], Disp: offset + 8*i}, r)
			VINSERTI128(U8(1), Mem{Base: addresses[high], Disp: offset + 8*i}, r, r)
			return r
		}
		a, b := pair(0, 2), pair(1, 3)
		w[i], w[i+1] = result(VPUNPCKLQDQ, b, a), result(VPUNPCKHQDQ, b, a)
	}
	return w
}

func (avx2) window(o ...Op) {
	shift, high, low, r := o[0].(U8), o[1], o[2], o[3]
	VPOR(result(VPSLLQ, 64-shift, high), result(VPSRLQ, shift, low), r)
}

// A mask is a vector whose lanes have all bits set, or none.

func (avx2) blend(k mask, named, others Op) Op {
	r := YMM()
	VPBLENDVB(k, named, loaded(others), r)
	return r
}

func (s avx2) takeFrom(k mask, w uint64, x Op) Op {
	x = loaded(x)
	return s.blend(k, result(VPSUBQ, x, fetch(word(w))), x)
}

func (avx2) increment(k mask, x Op) { VPSUBQ(k, x, x) }

func (avx2) flip(k mask, w uint64, x Op) { VPXOR(result(target.andWord, word(w), k), x, x) }

func (avx2) equal(w uint64, x Op) mask { return result(VPCMPEQQ, word(w), x) }

func (s avx2) having(bit uint64, x Op) mask {
	return s.equal(bit, result(target.andWord, word(bit), x))
}

func (s avx2) lacking(bit uint64, x Op) mask { return s.equal(0, result(target.andWord, word(bit), x)) }

// broadcast gives every lane a general register's value.
func broadcast(r reg.Register) Op {
	x := XMM()
	VMOVQ(r, x)
	return result(VPBROADCASTQ, x)
}

func (s avx2) named(lanes reg.Register) mask {
	return s.having(1, result(VPSRLVQ, constant("laneNumbers", 0, 1, 2, 3), broadcast(lanes.(reg.GP).As64())))
}

// VPERMD moves halves of lanes, so a lane's two have the numbers 2i and 2i+1.
func (avx2) swapper(distance reg.Register) func(Op) Op {
	both := broadcast(distance)
	both = result(target.or, result(VPSLLQ, U8(1), both), result(VPSLLQ, U8(33), both))
	partners := result(ofThree(VPXOR), constant("halfNumbers", 1<<32, 3<<32|2, 5<<32|4, 7<<32|6), both)
	return func(x Op) Op { return result(VPERMD, x, partners) }
}
