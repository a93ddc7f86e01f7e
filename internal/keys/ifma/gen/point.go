package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The formulas, and the letters A to H, are those of RFC 8032, section 5.1.4. They are complete: they hold
// for all points of the curve, equal, opposite and of small order too. A point is kept as the E, F, G and
// H that a formula ends with, and the next formula begins by multiplying out those of X = EF, Y = GH,
// Z = FG and T = EH that it needs. A doubling needs no T.
type point struct{ e, f, g, h element }

const (
	entrySize = 96
	// rowsAhead is how many additions pass between asking for an entry and using it.
	rowsAhead = 4
)

func pointAt(m Mem) point {
	at := func(i int) element { return elementAt(m.Offset(i * elementSize)) }
	return point{at(0), at(1), at(2), at(3)}
}

func (p point) x() element { return mul(p.e, p.f) }
func (p point) y() element { return mul(p.g, p.h) }
func (p point) z() element { return mul(p.f, p.g) }
func (p point) t() element { return mul(p.e, p.h) }

// set carries a value and stores it in a coordinate.
func set(coordinate, value element) { carry(value).output(coordinate[0].at.(Mem)) }

// spiller returns a function that moves up to n elements from registers to the stack, aligned for vectors.
func spiller(n int) func(element) element {
	room := GP64()
	LEAQ(AllocLocal(n*elementSize+vectorSize).Offset(vectorSize-1), room)
	ANDQ(I8(-vectorSize), room)
	used := 0
	return func(e element) element {
		used++
		require(used <= n, "the frame has room for %d elements", n)
		return e.copyTo(Mem{Base: room, Disp: (used - 1) * elementSize})
	}
}

// In these formulas a value is made well before its use, so that the processor has other work meanwhile.

func double(p point, spill func(element) element) {
	x := spill(carry(p.x()))
	y := p.y()
	sum, y := spill(carry(add(y, x))), spill(carry(y))
	z := spill(carry(p.z()))
	a, b, s := spill(square(x)), spill(square(y)), spill(square(sum))
	zz := square(z)
	g := sub(a, b)
	set(p.f, add(add(zz, zz), g))
	set(p.g, g)
	h := add(a, b)
	set(p.e, sub(h, s))
	set(p.h, h)
}

// niels is a point in the form in which it is added. With z unset, it is a table's entry: its
// coordinates are (y+x)/2, (y-x)/2 and dxy, and their halving saves doubling Z.
type niels struct{ sum, difference, t, z element }

// sumAndDifference returns Y+X and Y-X.
func (p point) sumAndDifference(spill func(element) element) (sum, difference element) {
	x := spill(p.x())
	y := p.y()
	return spill(carry(add(y, x))), spill(carry(sub(y, x)))
}

// addNiels sets r to p+q. r may be p.
func addNiels(r, p point, q niels, spill func(element) element) {
	sum, difference := p.sumAndDifference(spill)
	t := spill(carry(p.t()))
	d := p.z()
	if q.z[0].at != nil {
		d = mul(carry(d), q.z)
	}
	d = spill(d)
	a, b := spill(mul(difference, q.difference)), spill(mul(sum, q.sum))
	set(r.e, sub(b, a))
	set(r.h, add(b, a))
	c := mul(t, q.t)
	set(r.f, sub(d, c))
	set(r.g, add(d, c))
}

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

func pointKernels() {
	kernel("pointDouble", "p *byte, n int", func() {
		p, spill := pointAt(pointee("p")), spiller(7)
		repeat(func() { double(p, spill) })
	})
	kernel("pointAdd", "r, p, q, twoD *byte", func() {
		q, spill := pointAt(pointee("q")), spiller(13)
		var n niels
		t := spill(carry(q.t()))
		z := q.z()
		n.z = spill(carry(add(z, z)))
		n.sum, n.difference = q.sumAndDifference(spill)
		n.t = spill(carry(mul(t, elementAt(pointee("twoD")))))
		addNiels(pointAt(pointee("r")), pointAt(pointee("p")), n, spill)
	})
	kernel("pointAddEntries", "p, rows *byte, n int", func() {
		p, row, spill := pointAt(pointee("p")), pointee("rows"), spiller(10)
		repeat(func() {
			prefetchRow(row.Offset(rowsAhead * vectorSize))
			addNiels(p, p, entryAt(row, spill), spill)
			ADDQ(U8(vectorSize), row.Base)
		})
	})
	kernel("prefetchEntries", "rows *byte", func() {
		rows := pointee("rows")
		for i := range rowsAhead {
			prefetchRow(rows.Offset(i * vectorSize))
		}
	})
}
