package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:revive // So that instructions read as assembly.
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // So that instructions read as assembly.
	"github.com/mmcloughlin/avo/reg"
)

// ../table.go explains the tables.
const (
	entrySize = 96
	// rowsAhead is how many additions pass between asking for an entry and using it.
	rowsAhead = 4
)

// gather reads 32 bytes at an offset from each lane's address.
func gather(addresses [lanes]reg.Register, offset int) (w words) {
	pair := func(low, high int) Op {
		r := result(VBROADCASTI64X4, Mem{Base: addresses[low], Disp: offset})
		return result(VINSERTI64X4, U8(1), Mem{Base: addresses[high], Disp: offset}, r)
	}
	a, b, c, d := pair(0, 2), pair(1, 3), pair(4, 6), pair(5, 7)
	for i, interleave := range []func(...Op){VPUNPCKLQDQ, VPUNPCKHQDQ} {
		first, second := result(interleave, b, a), result(interleave, d, c)
		w[i], w[i+2] = result(VSHUFI64X2, U8(0x88), second, first), result(VSHUFI64X2, U8(0xdd), second, first)
	}
	return w
}

func addressesAt(row Mem) (addresses [lanes]reg.Register) {
	for i := range addresses {
		addresses[i] = GP64()
		MOVQ(row.Offset(8*i), addresses[i])
	}
	return addresses
}

// signedEntry makes an entry's three numbers ready to add, and negates the point in the lanes that k names.
func signedEntry(k reg.Register, read func(offset int) words, spill func(element) element) (q niels) {
	either := func(plain, negated words) (w words) {
		for i := range w {
			w[i] = blend(k, negated[i], plain[i])
		}
		return w
	}
	sum, difference := read(0), read(32)
	q.sum, q.difference = spill(unpack(either(sum, difference))), spill(unpack(either(difference, sum)))
	q.t = spill(negateWhere(k, unpack(read(64))))
	return q
}

// entryAt reads the entries at a row of addresses. An odd address asks for the negation.
func entryAt(row Mem, spill func(element) element) niels {
	negative := K()
	VPTESTMQ_BCST(word(1), fetch(row), negative)
	addresses := addressesAt(row)
	for _, a := range addresses {
		ANDQ(I8(-2), a)
	}
	return signedEntry(negative, func(offset int) words { return gather(addresses, offset) }, spill)
}

func prefetchRow(row Mem) {
	for i := range lanes {
		a := GP64()
		MOVQ(row.Offset(8*i), a)
		PREFETCHT0(Mem{Base: a})
		PREFETCHT0(Mem{Base: a, Disp: entrySize - 2})
	}
}

// choice turns the signs of a comb's teeth, in the low bits of column, into the number of an entry
// and the lanes in which it is to be negated.
func choice(column Op, teeth int) (index Op, negative reg.OpmaskVirtual) {
	last := uint64(1) << (teeth - 1)
	negative, index = K(), result(VPANDQ_BCST, word(last-1), column)
	VPTESTNMQ_BCST(word(last), column, negative)
	VPXORQ_BCST(word(last-1), index, negative, index)
	return index, negative
}

// writeRow stores the addresses of the entries that column chooses from the combs at an address.
func writeRow(row Mem, combs, column Op, teeth int) {
	index, negative := choice(column, teeth)
	addresses := result(VPADDQ, combs, result(VPMULUDQ_BCST, word(entrySize), index))
	VPADDQ_BCST(word(1), addresses, negative, addresses)
	VMOVDQU64(addresses, row)
}

func combSize(teeth int) uint64 { return entrySize << (teeth - 1) }

func chooseSmall() {
	const teeth, twoTeeth = 4, 1<<32 | 1
	signs, first := wordsAt(pointee("signs")).loaded(), fetch(pointee("tables"))
	combs := []Op{first, result(VPADDQ_BCST, word(combSize(teeth)), first)}
	// The lowest column is added last, so the rows are written from the end.
	row := pointee("rows")
	size := argument("n")
	IMULQ(constant("twoRows", 2*vectorSize), size)
	ADDQ(size, row.Base)
	repeat(func() {
		SUBQ(U32(2*vectorSize), row.Base)
		for i, comb := range combs {
			low, high := result(VPANDQ_BCST, word(twoTeeth), signs[2*i]), result(VPANDQ_BCST, word(twoTeeth), signs[2*i+1])
			column := result(VPORQ, low, result(VPSLLQ, U8(2), high))
			writeRow(row.Offset(i*vectorSize), comb, result(VPORQ, column, result(VPSRLQ, U8(31), column)), teeth)
		}
		signs.shiftRight(1)
	})
}

func chooseLarge() {
	const teeth = 8
	row, signs, comb := pointee("rows"), wordsAt(pointee("signs")).loaded(), fetch(pointee("tables"))
	repeat(func() {
		writeRow(row, comb, signs[0], teeth)
		signs.shiftRight(teeth)
		VPADDQ_BCST(word(combSize(teeth)), comb, comb)
		ADDQ(U8(vectorSize), row.Base)
	})
}

// pointAddSecret reads every entry of every comb, so no address and no branch depends on the signs.
func pointAddSecret() {
	const teeth, entries = 4, 8
	p, comb, spill := pointAt(pointee("p")), pointee("combs"), spiller(10)
	signs := fetch(pointee("signs"))
	repeat(func() {
		index, negative := choice(signs, teeth)
		// The entries are loaded whole before they are masked, as a masked load may skip memory.
		scan := func(offset int) words {
			at := func(entry int) words { return wordsAt(comb.Offset((entry*entrySize + offset) * lanes)).loaded() }
			chosen := at(0)
			for entry := 1; entry < entries; entry++ {
				wanted := K()
				VPCMPEQQ_BCST(word(uint64(entry)), index, wanted)
				for i, w := range at(entry) {
					chosen[i] = blend(wanted, w, chosen[i])
				}
			}
			return chosen
		}
		addNiels(p, p, signedEntry(negative, scan, spill), spill)
		VPSRLQ(U8(teeth), signs, signs)
		ADDQ(U32(combSize(teeth)*lanes), comb.Base)
	})
}

func tableKernels() {
	kernel("chooseSmall", "rows, signs, tables *byte, n int", chooseSmall)
	kernel("chooseLarge", "rows, signs, tables *byte, n int", chooseLarge)
	kernel("pointAddSecret", "p, combs, signs *byte, n int", pointAddSecret)
	kernel("pointAddEntries", "p, rows *byte, n int", func() {
		p, row, spill := pointAt(pointee("p")), pointee("rows"), spiller(10)
		repeat(func() {
			prefetchRow(row.Offset(rowsAhead * vectorSize))
			addNiels(p, p, entryAt(row, spill), spill)
			ADDQ(U8(vectorSize), row.Base)
		})
	})
	kernel("prefetchLine", "tables *byte, offset int", func() {
		offset := argument("offset")
		for _, table := range addressesAt(pointee("tables")) {
			PREFETCHT1(Mem{Base: table, Index: offset, Scale: 1})
		}
	})
	kernel("prefetchEntries", "rows *byte", func() {
		rows := pointee("rows")
		for i := range rowsAhead {
			prefetchRow(rows.Offset(i * vectorSize))
		}
	})
}
