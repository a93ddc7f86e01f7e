package comb

import (
	"math/big"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// The formulas are polynomials, so they can be checked on numbers that are no points, and at limbs that no point would give.

func extremePoint(random *rand.Rand) point {
	return point{extreme(random), extreme(random), extreme(random), extreme(random)}
}

func (p *point) extended(lane int) (x, y, z, t *big.Int) {
	e, f, g, h := p.e.big(lane), p.f.big(lane), p.g.big(lane), p.h.big(lane)
	return times(e, f), times(g, h), times(f, g), times(e, h)
}

func expectPoint(t *testing.T, what string, p *point, lane int, e, f, g, h *big.Int) {
	t.Helper()
	expect(t, what+": E", &p.e, lane, e)
	expect(t, what+": F", &p.f, lane, f)
	expect(t, what+": G", &p.g, lane, g)
	expect(t, what+": H", &p.h, lane, h)
}

func TestPointFormulasAreExactAtTheLimbsBounds(t *testing.T) {
	needVectors(t)
	random := rand.New(rand.NewPCG(3, 3))
	table, rows := new(largeTable), make([]row, 1+rowsAhead)

	t.Cleanup(func() { runtime.KeepAlive(table) })
	for range 2000 {
		p, q := extremePoint(random), extremePoint(random)
		var numbers [3]packed
		for n := range numbers {
			e := extreme(random)
			fieldPack(&numbers[n], &e)
		}
		for i := range lanes {
			table[i] = entry{numbers[0].lane(i), numbers[1].lane(i), numbers[2].lane(i)}
			rows[0][i] = uintptr(unsafe.Pointer(&table[i])) + uintptr(random.IntN(2))
		}
		doubled, sum, withEntry := p, p, p
		pointDouble(&doubled, 1)
		new(adder).add(&sum, &sum, &q)
		pointAddEntries(&withEntry, &rows[0], 1)
		for i := range lanes {
			x, y, z, xy := p.extended(i)
			a, b, c := times(x, x), times(y, y), times(plus(z, z), z)
			expectPoint(t, "double", &doubled, i, minus(plus(a, b), times(plus(x, y), plus(x, y))), plus(c, minus(a, b)), minus(a, b), plus(a, b))

			expectSum := func(what string, got *point, sum, difference, product, d *big.Int) {
				a, b, c := times(minus(y, x), difference), times(plus(y, x), sum), times(xy, product)
				expectPoint(t, what, got, i, minus(b, a), minus(d, c), plus(d, c), plus(b, a))
			}
			x2, y2, z2, xy2 := q.extended(i)
			expectSum("sum", &sum, plus(y2, x2), minus(y2, x2), times(xy2, twoD.big(0)), times(plus(z, z), z2))
			s, d, m := numbers[0].big(i), numbers[1].big(i), numbers[2].big(i)
			if rows[0][i]&1 != 0 {
				s, d, m = d, s, minus(bigP, m)
			}
			expectSum("sum with an entry", &withEntry, s, d, m, z)
		}
	}
}

// oddEncodings returns, with either sign, every y that is not below p, the small ones that they stand for,
// and the points of small order.
func oddEncodings() (all [][]byte) {
	for i := range 20 {
		large := slices.Repeat([]byte{0xff}, 32)
		large[0], large[31] = 0xff-byte(i), 0x7f
		all = append(all, large, append([]byte{byte(i)}, make([]byte, 31)...))
	}
	for _, torsion := range curve.EIGHT_TORSION {
		all = append(all, encode(torsion))
	}
	for _, e := range all {
		other := slices.Clone(e)
		other[31] ^= 0x80
		all = append(all, other)
	}
	return all
}

func encode(p *curve.EdwardsPoint) []byte { return curve.NewCompressedEdwardsY().SetEdwardsPoint(p)[:] }

func libraryDecode(encoded []byte) *curve.EdwardsPoint {
	p, _ := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(encoded))
	return p
}

func TestDecodingAgreesWithTheLibrary(t *testing.T) {
	needVectors(t)
	encodings, source := oddEncodings(), newSource(4)
	for range 2000 {
		encodings = append(encodings, source.bytes(32))
	}
	for group := range slices.Chunk(encodings, lanes) {
		var in, out packed
		for i, e := range group {
			n := uint256Of(e)
			in.setLane(i, &n)
		}
		var p point
		valid := p.decode(&in)
		p.encode(&out, one)
		smallOrder := p.smallOrder()
		for i, e := range group {
			want := libraryDecode(e)
			if valid.has(i) != (want != nil) || want != nil && (out.lane(i) != uint256Of(encode(want)) || smallOrder.has(i) != want.IsSmallOrder()) {
				t.Errorf("%x: valid %v, small order %v, encodes to %x", e, valid.has(i), smallOrder.has(i), out.lane(i))
			}
		}
	}
}
