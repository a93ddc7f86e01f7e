package comb

import "golang.org/x/sys/cpu"

//go:generate go run -C gen . -for ifma -out ../ifma_amd64.s
//go:generate go run -C gen . -for avx2 -out ../avx2_amd64.s

// These heed GODEBUG=cpu.avx2=off and GODEBUG=cpu.avx512f=off.
var (
	supported = cpu.X86.HasAVX2
	hasIFMA   = supported && cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512VBMI2 &&
		cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL
)

// Each function here calls its kernel for this processor by name, since a function value would move the arguments to the heap.
// In all kernels a result may be one of the arguments, and a count n must be at least 1.

func fieldAdd(r, a, b *element) {
	if hasIFMA {
		fieldAddIFMA(r, a, b)
	} else {
		fieldAddAVX2(r, a, b)
	}
}

func fieldSub(r, a, b *element) {
	if hasIFMA {
		fieldSubIFMA(r, a, b)
	} else {
		fieldSubAVX2(r, a, b)
	}
}

func fieldMul(r, a, b *element) {
	if hasIFMA {
		fieldMulIFMA(r, a, b)
	} else {
		fieldMulAVX2(r, a, b)
	}
}

// fieldSquare squares n times.
func fieldSquare(r, a *element, n int) {
	if hasIFMA {
		fieldSquareIFMA(r, a, n)
	} else {
		fieldSquareAVX2(r, a, n)
	}
}

// fieldPack gives the least non-negative numbers that a stands for.
func fieldPack(r *packed, a *element) {
	if hasIFMA {
		fieldPackIFMA(r, a)
	} else {
		fieldPackAVX2(r, a)
	}
}

// fieldUnpack ignores bit 255.
func fieldUnpack(r *element, a *packed) {
	if hasIFMA {
		fieldUnpackIFMA(r, a)
	} else {
		fieldUnpackAVX2(r, a)
	}
}

// pointDouble doubles n times.
func pointDouble(p *point, n int) {
	if hasIFMA {
		pointDoubleIFMA(p, n)
	} else {
		pointDoubleAVX2(p, n)
	}
}

// pointAddEntries adds n rows of entries. It prefetches from the rowsAhead rows that follow, which may hold anything.
func pointAddEntries(p *point, rows *row, n int) {
	if hasIFMA {
		pointAddEntriesIFMA(p, rows, n)
	} else {
		pointAddEntriesAVX2(p, rows, n)
	}
}

// chooseSmall writes two rows for each of the n lowest columns of signs, the highest of them first.
func chooseSmall(rows *row, signs *packed, tables *row, n int) {
	if hasIFMA {
		chooseSmallIFMA(rows, signs, tables, n)
	} else {
		chooseSmallAVX2(rows, signs, tables, n)
	}
}

// chooseLarge writes a row for each of the n lowest bytes of signs, from as many adjacent combs.
func chooseLarge(rows *row, signs *packed, tables *row, n int) {
	if hasIFMA {
		chooseLargeIFMA(rows, signs, tables, n)
	} else {
		chooseLargeAVX2(rows, signs, tables, n)
	}
}

// chooseSecret sets q to the entry of each lane's comb that the four lowest signs choose. It takes constant time.
func chooseSecret(q *addend, comb *uint64, signs *vector) {
	if hasIFMA {
		chooseSecretIFMA(q, comb, signs)
	} else {
		chooseSecretAVX2(q, comb, signs)
	}
}

// prefetchLine prefetches the cache line at an offset in each lane's table.
func prefetchLine(tables *row, offset int) {
	if hasIFMA {
		prefetchLineIFMA(tables, offset)
	} else {
		prefetchLineAVX2(tables, offset)
	}
}

// prefetchEntries prefetches the entries of rowsAhead rows.
func prefetchEntries(rows *row) {
	if hasIFMA {
		prefetchEntriesIFMA(rows)
	} else {
		prefetchEntriesAVX2(rows)
	}
}

// copyLanes copies the named lanes, and leaves the others.
func copyLanes(r, a *element, lanes laneSet) {
	if hasIFMA {
		copyLanesIFMA(r, a, lanes)
	} else {
		copyLanesAVX2(r, a, lanes)
	}
}

// swapLanes gives lane i the value of lane i XOR distance.
func swapLanes(r, a *element, distance int) {
	if hasIFMA {
		swapLanesIFMA(r, a, distance)
	} else {
		swapLanesAVX2(r, a, distance)
	}
}

// hashBlocksIFMA is SHA-512's compression function. It reads a block for every lane, and updates the named lanes.
//
//go:noescape
func hashBlocksIFMA(state *[8]vector, blocks *[maxLanes]*[blockSize]byte, lanes laneSet)
