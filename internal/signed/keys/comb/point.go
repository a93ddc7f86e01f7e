package comb

// point is a point of the curve in each lane, with x = e/g and y = h/f. Neither g nor f is ever 0.
type point struct{ e, f, g, h element }

var identity = &point{*zero, *one, *one, *one}

// addend is a point as Y+X, Y-X and 2dT, divided by 2Z if it is a table's entry.
type addend struct{ sum, difference, product element }

// Sums that a caller needs only a few of are put together from the field's kernels, with the formula of gen/point.go. A kernel
// of their own would be faster in a loop, but it is so long that fetching it takes more time than running it.

// extend sets q to Y+X, Y-X and T, and z to Z.
func (p *point) extend(q *addend, z *element) {
	x, y := z, &q.product
	fieldMul(x, &p.e, &p.f)
	fieldMul(y, &p.g, &p.h)
	fieldAdd(&q.sum, y, x)
	fieldSub(&q.difference, y, x)
	fieldMul(&q.product, &p.e, &p.h)
	fieldMul(z, &p.f, &p.g)
}

// adder is the memory in which points are added. On the stack it would be cleared for each sum, and not be aligned.
type adder struct {
	first, second addend
	// d is the formula's D.
	d, z element
}

// finish sets p to the sum of the two addends.
func (m *adder) finish(p *point) {
	a, b := &m.first, &m.second
	fieldMul(&a.sum, &a.sum, &b.sum)
	fieldMul(&a.difference, &a.difference, &b.difference)
	fieldMul(&a.product, &a.product, &b.product)
	fieldSub(&p.e, &a.sum, &a.difference)
	fieldAdd(&p.h, &a.sum, &a.difference)
	fieldSub(&p.f, &m.d, &a.product)
	fieldAdd(&p.g, &m.d, &a.product)
}

// add sets p to a+b.
func (m *adder) add(p, a, b *point) {
	a.extend(&m.first, &m.d)
	b.extend(&m.second, &m.z)
	fieldMul(&m.second.product, &m.second.product, twoD)
	fieldMul(&m.d, &m.d, &m.z)
	fieldAdd(&m.d, &m.d, &m.d)
	m.finish(p)
}

// addSecret adds to p the entries that chooseSecret picks.
func (m *adder) addSecret(p *point, comb *uint64, signs *vector) {
	chooseSecret(&m.second, comb, signs)
	p.extend(&m.first, &m.d)
	m.finish(p)
}

func (p *point) negate() { fieldSub(&p.e, zero, &p.e) }

// decode sets p as ZIP-215 says: y need not be below p, and x = 0 may have either sign.
// It returns the lanes that hold a point. The others get the identity.
func (p *point) decode(encoded *packed) (valid laneSet) {
	var u, v, t element
	x, y := &p.e, &p.h
	p.f, p.g = *one, *one
	fieldUnpack(y, encoded)

	// x² = u/v, so x is u(uv)^((p-5)/8), or that times the root of -1.
	fieldSquare(&u, y, 1)
	fieldMul(&v, &u, curveD)
	fieldSub(&u, &u, one)
	fieldAdd(&v, &v, one)
	fieldMul(&t, &u, &v)
	x.powerP58(&t)
	fieldMul(x, x, &u)
	solves := func() laneSet {
		fieldSquare(&t, x, 1)
		fieldMul(&t, &t, &v)
		return t.equals(&u)
	}
	missed := ^solves()
	fieldMul(&t, x, sqrtM1)
	copyLanes(x, &t, missed)
	valid = solves()

	var root packed
	var wrongSign laneSet
	fieldPack(&root, x)
	for i := range lanes {
		wrongSign |= laneSet(root[0][i]&1^encoded[3][i]>>63) << i
	}
	fieldSub(&t, zero, x)
	copyLanes(x, &t, wrongSign)
	p.copyLanes(identity, ^valid)
	return valid
}

// denominator sets z to the number whose inverse affine and encode need.
func (p *point) denominator(z *element) { fieldMul(z, &p.f, &p.g) }

func (p *point) affine(x, y, inverse *element) {
	fieldMul(x, &p.e, &p.f)
	fieldMul(y, &p.g, &p.h)
	fieldMul(x, x, inverse)
	fieldMul(y, y, inverse)
}

// encode gives the canonical encodings.
func (p *point) encode(encoded *packed, inverse *element) {
	var x, y element
	var sign packed
	p.affine(&x, &y, inverse)
	fieldPack(&sign, &x)
	fieldPack(encoded, &y)
	for i := range lanes {
		encoded[3][i] |= sign[0][i] << 63
	}
}

// smallOrder returns the lanes in which 8p is the identity. It overwrites p.
func (p *point) smallOrder() laneSet {
	pointDouble(p, 3)
	// Zeros throughout are no point, but would pass the first two tests.
	return p.e.zeros() & p.h.equals(&p.f) &^ p.f.zeros()
}

func (p *point) copyLanes(q *point, s laneSet) {
	copyLanes(&p.e, &q.e, s)
	copyLanes(&p.f, &q.f, s)
	copyLanes(&p.g, &q.g, s)
	copyLanes(&p.h, &q.h, s)
}

// lanesWithBit holds, at 1, 2 and 4, the lanes whose numbers have that bit set.
var lanesWithBit = [...]laneSet{1: 0b10101010, 2: 0b11001100, 4: 0b11110000}

// The lanes can be divided into parts of 1, 2, 4 or all adjacent lanes. That number is the parts' width.

// stagger doubles the lanes of part i, i*n times.
func (p *point) stagger(width, n int, room *point) {
	for ; width < lanes; width, n = 2*width, 2*n {
		*room = *p
		pointDouble(room, n)
		p.copyLanes(room, lanesWithBit[width])
	}
}

// sumParts leaves the sum of all parts in each of them.
func (p *point) sumParts(width int, room *point, m *adder) {
	for ; width < lanes; width *= 2 {
		swapLanes(&room.e, &p.e, width)
		swapLanes(&room.f, &p.f, width)
		swapLanes(&room.g, &p.g, width)
		swapLanes(&room.h, &p.h, width)
		m.add(p, p, room)
	}
}
