package main

import (
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // So that instructions read as assembly.
)

// The formulas, and the letters A to H, are those of RFC 8032, section 5.1.4. They are complete: they hold
// for all points of the curve, equal, opposite and of small order too. A point is kept as the E, F, G and
// H that a formula ends with, and the next formula begins by multiplying out those of X = EF, Y = GH,
// Z = FG and T = EH that it needs. A doubling needs no T.
type point struct{ e, f, g, h element }

func pointAt(m Mem) point {
	at := func(i int) element { return elementAt(m.Offset(i * elementSize)) }
	return point{at(0), at(1), at(2), at(3)}
}

func (p point) x() element { return mul(p.e, p.f) }
func (p point) y() element { return mul(p.g, p.h) }
func (p point) z() element { return mul(p.f, p.g) }
func (p point) t() element { return mul(p.e, p.h) }

// set carries a value and stores it in a coordinate.
func set(coordinate, value element) { coordinate.assign(carry(value)) }

// In these formulas a value is made well before its use, so that the processor has other work meanwhile.

func double(p point) {
	x := spill(carry(p.x()))
	y := park(p.y())
	sum, y := spill(carry(add(y, x))), spill(carry(y))
	z := spill(carry(p.z()))
	a, b, s := spill(square(x)), spill(square(y)), spill(square(sum))
	zz := park(square(z))
	g := park(sub(a, b))
	set(p.f, add(add(zz, zz), g))
	set(p.g, g)
	h := park(add(a, b))
	set(p.e, sub(h, s))
	set(p.h, h)
}

// niels is a table's entry. Its coordinates are (y+x)/2, (y-x)/2 and dxy, and their halving saves doubling Z.
type niels struct{ sum, difference, t element }

// addNiels adds q to p.
func addNiels(p point, q niels) {
	x := spill(p.x())
	y := park(p.y())
	sum, difference := spill(carry(add(y, x))), spill(carry(sub(y, x)))
	t := spill(carry(p.t()))
	d := spill(p.z())
	a, b := spill(mul(difference, q.difference)), spill(mul(sum, q.sum))
	set(p.e, sub(b, a))
	set(p.h, add(b, a))
	c := park(mul(t, q.t))
	set(p.f, sub(d, c))
	set(p.g, add(d, c))
}

func pointKernels() {
	kernel("pointDouble", "p *byte, n int", func() {
		p := pointAt(pointee("p"))
		repeat(func() { double(p) })
	})
}
