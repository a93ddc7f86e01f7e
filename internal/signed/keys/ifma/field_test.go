package ifma

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

func needIFMA(t testing.TB) {
	t.Helper()
	if !supported {
		t.Skip(ErrUnsupported)
	}
}

const maxLimb = 1<<52 - 1

var bigP = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func mod(n *big.Int) *big.Int      { return n.Mod(n, bigP) }
func plus(a, b *big.Int) *big.Int  { return mod(new(big.Int).Add(a, b)) }
func minus(a, b *big.Int) *big.Int { return mod(new(big.Int).Sub(a, b)) }
func times(a, b *big.Int) *big.Int { return mod(new(big.Int).Mul(a, b)) }
func reciprocal(a *big.Int) *big.Int {
	return new(big.Int).Exp(a, new(big.Int).Sub(bigP, big.NewInt(2)), bigP)
}

func join(words []vector, lane int, shift uint) *big.Int {
	n := new(big.Int)
	for i := len(words) - 1; i >= 0; i-- {
		n.Lsh(n, shift).Add(n, new(big.Int).SetUint64(words[i][lane]))
	}
	return n
}

func (e *element) big(lane int) *big.Int { return mod(join(e[:], lane, 51)) }

// edges are the limbs at which a carry, a bound or a reduction changes.
var edges = []uint64{0, 1, 18, 19, 20, 1<<51 - 20, 1<<51 - 19, 1<<51 - 18, 1<<51 - 1, 1 << 51, 1<<52 - 39, 1<<52 - 38, 1<<52 - 2, maxLimb}

// extreme returns legal elements. Its lanes have only the largest limbs, only the least, mixtures
// of those, numbers near multiples of p, other edges, and random limbs.
func extreme(random *rand.Rand) (e element) {
	for lane := range lanes {
		kind, upper := random.IntN(7), []uint64{0, 1<<51 - 1, 1<<52 - 2}[random.IntN(3)]
		for i := range e {
			edge := edges[random.IntN(len(edges))]
			if i == 0 {
				upper, edge = edge, upper
			}
			e[i][lane] = []uint64{maxLimb, 0, maxLimb * random.Uint64N(2), upper, edge, maxLimb - random.Uint64N(1<<26), random.Uint64N(maxLimb)}[kind]
			if i == 0 {
				upper = edge
			}
		}
	}
	return e
}

func expect(t *testing.T, what string, e *element, lane int, want *big.Int) {
	t.Helper()
	for i := range e {
		if e[i][lane] > maxLimb {
			t.Fatalf("%s: limb %d is %#x", what, i, e[i][lane])
		}
	}
	if got := e.big(lane); got.Cmp(want) != 0 {
		t.Fatalf("%s: %#x; want %#x", what, got, want)
	}
}

func TestFieldArithmeticIsExactAtTheLimbsBounds(t *testing.T) {
	needIFMA(t)
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		a, b := extreme(random), extreme(random)
		var sum, difference, product, fourth, back element
		var p packed
		fieldAdd(&sum, &a, &b)
		fieldSub(&difference, &a, &b)
		fieldMul(&product, &a, &b)
		fieldSquare(&fourth, &a, 2)
		fieldPack(&p, &a)
		fieldUnpack(&back, &p)
		for i := range lanes {
			x, y := a.big(i), b.big(i)
			expect(t, "sum", &sum, i, plus(x, y))
			expect(t, "difference", &difference, i, minus(x, y))
			expect(t, "product", &product, i, times(x, y))
			expect(t, "fourth power", &fourth, i, times(times(x, x), times(x, x)))
			expect(t, "unpacked", &back, i, x)
			if got := join(p[:], i, 64); got.Cmp(x) != 0 {
				t.Fatalf("%#x packs to %#x", x, got)
			}
		}
	}
}

func TestInversionIsExact(t *testing.T) {
	needIFMA(t)
	random := rand.New(rand.NewPCG(2, 2))
	for round := range 300 {
		z := make([]element, 1+round%4)
		for i := range z {
			z[i] = extreme(random)
			copyLanes(&z[i], one, z[i].zeros())
		}
		inverses := append([]element(nil), z...)
		invertAll(inverses, make([]element, len(z)))
		for i := range z {
			var power, fromGCD element
			power.invertSecret(&z[i])
			for lane := range lanes {
				var n packed
				fieldPack(&n, &z[i])
				fromGCD.setInverse(n.lane(lane))
				want := reciprocal(z[i].big(lane))
				expect(t, "inverse among others", &inverses[i], lane, want)
				expect(t, "inverse by power", &power, lane, want)
				expect(t, "inverse by GCD", &fromGCD, lane, want)
			}
		}
	}
}
