package comb

import (
	"encoding/binary"
	"math/big"
)

const maxLanes = 8

// lanes is the number of lanes in use.
var lanes = func() int {
	if hasIFMA {
		return maxLanes
	}
	return maxLanes / 2
}()

// vector has a word for each lane.
type vector [maxLanes]uint64

// laneSet has bit i set for lane i.
type laneSet uint8

func (s laneSet) has(lane int) bool { return s>>lane&1 != 0 }

// element is a number modulo p = 2^255 - 19 in each lane: five limbs of 51 bits in eight lanes, or ten of 26 and 25
// bits in turn in four. A limb may have one bit more than that. gen/field.go shows that every kernel keeps it so.
type element [5 * maxLanes]uint64

// setAll gives every lane one number, whose limbs are 51 bits apart and below 2^52.
func (e *element) setAll(n *integer) {
	for i, limb := range n {
		low, high := uint64(limb), uint64(limb)
		if !hasIFMA {
			low, high = low&(1<<26-1), high>>26
		}
		*(*vector)(e[i*maxLanes:]) = vector{low, low, low, low, high, high, high, high}
	}
}

// uint256 starts with its least significant word.
type uint256 [4]uint64

func uint256Of(b []byte) uint256 {
	le := binary.LittleEndian
	return uint256{le.Uint64(b), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:])}
}

func (r *uint256) put(b []byte) {
	for i, w := range r {
		binary.LittleEndian.PutUint64(b[8*i:], w)
	}
}

// packed is a uint256 in each lane.
type packed [4]vector

func (p *packed) lane(i int) uint256 { return uint256{p[0][i], p[1][i], p[2][i], p[3][i]} }

func (p *packed) setLane(i int, n *uint256) {
	p[0][i], p[1][i], p[2][i], p[3][i] = n[0], n[1], n[2], n[3]
}

func constant(decimal string) *element {
	n, _ := new(big.Int).SetString(decimal, 10)
	var limbs integer
	for i := range limbs {
		limbs[i] = int64(n.Uint64() & limbMask)
		n.Rsh(n, 51)
	}
	var e element
	e.setAll(&limbs)
	return &e
}

var (
	zero   = constant("0")
	one    = constant("1")
	curveD = constant("37095705934669439343138083508754565189542113879843219016388785533085940283555")
	twoD   = constant("16295367250680780974490674513165176452449235426866156013048779062215315747161")
	sqrtM1 = constant("19681161376707505956807079304988542015446066515923890162744021073123829784752")
)

// zeros returns the lanes in which e is 0.
func (e *element) zeros() (s laneSet) {
	var p packed
	fieldPack(&p, e)
	for i := range lanes {
		if p.lane(i) == (uint256{}) {
			s |= 1 << i
		}
	}
	return s
}

// equals returns the lanes in which e is f.
func (e *element) equals(f *element) laneSet {
	var difference element
	fieldSub(&difference, e, f)
	return difference.zeros()
}

// powerP58 sets e to a^((p-5)/8), which is a^(2^252 - 3).
func (e *element) powerP58(a *element) {
	// onesN is a to the power whose binary form is N ones.
	var ones2, ones5, ones10, ones50, t element
	extend := func(r, high *element, n int, low *element) {
		var shifted element
		fieldSquare(&shifted, high, n)
		fieldMul(r, &shifted, low)
	}
	extend(&ones2, a, 1, a)
	extend(&t, &ones2, 2, &ones2)
	extend(&ones5, &t, 1, a)
	extend(&ones10, &ones5, 5, &ones5)
	extend(&t, &ones10, 10, &ones10)
	extend(&t, &t, 20, &t)
	extend(&ones50, &t, 10, &ones10)
	extend(&t, &ones50, 50, &ones50)
	extend(&t, &t, 100, &t)
	extend(&t, &t, 50, &ones50)
	extend(e, &t, 2, a)
}
