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

func addressesAt(row Mem) []reg.Register {
	addresses := make([]reg.Register, target.lanes)
	for i := range addresses {
		addresses[i] = GP64()
		MOVQ(row.Offset(8*i), addresses[i])
	}
	return addresses
}

// signedEntry makes an entry's three numbers ready to add, and negates the point in the lanes that k names.
func signedEntry(k mask, read func(offset int) words) (q niels) {
	either := func(plain, negated words) words {
		return eachWord(func(i int) Op { return target.blend(k, negated[i], plain[i]) })
	}
	sum, difference := read(0).parked(), read(32).parked()
	q.sum, q.difference = spill(unpack(either(sum, difference))), spill(unpack(either(difference, sum)))
	q.t = spill(negateWhere(k, unpack(read(64))))
	return q
}

// entryAt reads the entries at a row of addresses. An odd address asks for the negation.
func entryAt(row Mem) niels {
	negative := target.having(1, fetch(row))
	addresses := addressesAt(row)
	for _, a := range addresses {
		ANDQ(I8(-2), a)
	}
	return signedEntry(negative, func(offset int) words { return target.gather(addresses, offset) })
}

func prefetchRow(row Mem) {
	for i := range target.lanes {
		a := GP64()
		MOVQ(row.Offset(8*i), a)
		PREFETCHT0(Mem{Base: a})
		PREFETCHT0(Mem{Base: a, Disp: entrySize - 2})
	}
}

// choice turns the signs of a comb's teeth, in the low bits of column, into the number of an entry
// and the lanes in which it is to be negated.
func choice(column Op, teeth int) (index Op, negative mask) {
	last := uint64(1) << (teeth - 1)
	index, negative = result(target.andWord, word(last-1), column), target.lacking(last, column)
	target.flip(negative, last-1, index)
	return index, negative
}

// writeRow stores the addresses of the entries that column chooses from the combs at an address.
func writeRow(row Mem, combs, column Op, teeth int) {
	index, negative := choice(column, teeth)
	addresses := result(VPADDQ, combs, result(target.mulWord, word(entrySize), index))
	target.increment(negative, addresses)
	target.move(addresses, row)
}

func combSize(teeth int) uint64 { return entrySize << (teeth - 1) }

func chooseSmall() {
	const teeth, twoTeeth = 4, 1<<32 | 1
	signs, first := wordsAt(pointee("signs")).loaded(), fetch(pointee("tables"))
	combs := []Op{first, result(target.addWord, word(combSize(teeth)), first)}
	// The lowest column is added last, so the rows are written from the end.
	row := pointee("rows")
	size := argument("n")
	IMULQ(constant("twoRows", 2*rowSize), size)
	ADDQ(size, row.Base)
	repeat(func() {
		SUBQ(U32(2*rowSize), row.Base)
		for i, comb := range combs {
			low, high := result(target.andWord, word(twoTeeth), signs[2*i]), result(target.andWord, word(twoTeeth), signs[2*i+1])
			column := result(target.or, low, result(VPSLLQ, U8(2), high))
			writeRow(row.Offset(i*rowSize), comb, result(target.or, column, result(VPSRLQ, U8(31), column)), teeth)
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
		target.addWord(word(combSize(teeth)), comb, comb)
		ADDQ(U8(rowSize), row.Base)
	})
}

// chooseSecret reads every entry of the comb, so no address and no branch depends on the signs.
func chooseSecret() {
	const teeth, entries = 4, 8
	to, comb := pointee("q"), pointee("comb")
	index, negative := choice(fetch(pointee("signs")), teeth)
	q := signedEntry(negative, func(offset int) words {
		at := func(entry, i int) Op { return comb.Offset((entry*entrySize + offset + 8*i) * target.lanes) }
		chosen := eachWord(func(i int) Op { return fetch(at(0, i)) })
		for entry := 1; entry < entries; entry++ {
			wanted := target.equal(uint64(entry), index)
			chosen = eachWord(func(i int) Op { return target.blend(wanted, at(entry, i), chosen[i]) })
		}
		return chosen
	})
	for i, e := range []element{q.sum, q.difference, q.t} {
		elementAt(to.Offset(i * elementSize)).assign(e)
	}
}

func tableKernels() {
	kernel("chooseSmall", "rows, signs, tables *byte, n int", chooseSmall)
	kernel("chooseLarge", "rows, signs, tables *byte, n int", chooseLarge)
	kernel("chooseSecret", "q, comb, signs *byte", chooseSecret)
	kernel("pointAddEntries", "p, rows *byte, n int", func() {
		p, row := pointAt(pointee("p")), pointee("rows")
		repeat(func() {
			prefetchRow(row.Offset(rowsAhead * rowSize))
			addNiels(p, entryAt(row))
			ADDQ(U8(rowSize), row.Base)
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
			prefetchRow(rows.Offset(i * rowSize))
		}
	})
}
