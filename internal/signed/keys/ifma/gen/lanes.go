package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:revive // So that instructions read as assembly.
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // So that instructions read as assembly.
)

func laneKernels() {
	eachLimb := func(f func(r, a Op)) {
		r, a := elementAt(pointee("r")), elementAt(pointee("a"))
		for i := range r {
			f(r[i].at, a[i].at)
		}
	}
	kernel("copyLanes", "r, a *byte, lanes uint8", func() {
		k := laneMask()
		eachLimb(func(r, a Op) { VMOVDQU64(blend(k, fetch(a), fetch(r)), r) })
	})
	kernel("swapLanes", "r, a *byte, distance int", func() {
		distance := ZMM()
		VPBROADCASTQ(argument("distance"), distance)
		partners := result(VPXORQ, constant("laneNumbers", 0, 1, 2, 3, 4, 5, 6, 7), distance)
		eachLimb(func(r, a Op) { VMOVDQU64(result(VPERMQ, a, partners), r) })
	})
}
