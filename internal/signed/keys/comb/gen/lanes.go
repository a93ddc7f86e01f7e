package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:revive // So that instructions read as assembly.
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // So that instructions read as assembly.
	"github.com/mmcloughlin/avo/reg"
)

// A mask names some lanes.
type mask = Op

// laneOperations are those that the instruction sets spell differently. Operands are in registers, unless said otherwise.
type laneOperations interface {
	// gather reads 32 bytes at an offset from each lane's address.
	gather(addresses []reg.Register, offset int) words
	// window takes a shift, a high word, a low word and a destination, which gets the low word of the pair shifted right.
	window(operands ...Op)
	// blend returns named in the lanes that k names, and others in the rest. Either may be in memory, and is read whole.
	blend(k mask, named, others Op) Op
	// takeFrom returns w-x in the lanes that k names, and x in the rest. It may overwrite x, which may be parked.
	takeFrom(k mask, w uint64, x Op) Op
	// increment adds 1 to the lanes of x that k names, and flip changes their bits that w has.
	increment(k mask, x Op)
	flip(k mask, w uint64, x Op)
	// These name the lanes of x that equal a word, have a bit, or lack it.
	equal(w uint64, x Op) mask
	having(bit uint64, x Op) mask
	lacking(bit uint64, x Op) mask
	// named names lane i if bit i of a general register is set.
	named(lanes reg.Register) mask
	// swapper returns a function that gives lane i the value of lane i XOR distance, from memory.
	swapper(distance reg.Register) func(Op) Op
}

// laneMask loads the argument "lanes".
func laneMask() mask { return target.named(Load(Param("lanes"), GP32())) }

func laneKernels() {
	eachLimb := func(f func(r, a Op) Op) {
		r, a := elementAt(pointee("r")), elementAt(pointee("a"))
		for i := range r {
			target.move(f(r[i].at, a[i].at), r[i].at)
		}
	}
	kernel("copyLanes", "r, a *byte, lanes uint8", func() {
		k := laneMask()
		eachLimb(func(r, a Op) Op { return target.blend(k, a, r) })
	})
	kernel("swapLanes", "r, a *byte, distance int", func() {
		swap := target.swapper(argument("distance"))
		eachLimb(func(_, a Op) Op { return swap(a) })
	})
}
