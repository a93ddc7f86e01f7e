package comb

import (
	"flag"
	"log"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"
)

func needVectors(t testing.TB) {
	t.Helper()
	if !supported {
		t.Skip(ErrUnsupported)
	}
}

// TestMain runs the tests a second time with AVX2, if the first was with IFMA.
func TestMain(m *testing.M) {
	if m.Run() != 0 {
		os.Exit(1)
	}
	if hasIFMA && flag.Lookup("test.fuzz").Value.String() == "" && flag.Lookup("test.list").Value.String() == "" {
		again := exec.Command(os.Args[0], os.Args[1:]...)
		again.Env, again.Stdout, again.Stderr = append(os.Environ(), "GODEBUG=cpu.avx512f=off"), os.Stdout, os.Stderr
		if again.Run() != nil {
			log.Fatal("those tests were with AVX2")
		}
	}
}

// widths has the number of bits between each limb of an element and the next.
var widths = map[bool][]uint{true: slices.Repeat([]uint{51}, 5), false: slices.Repeat([]uint{26, 25}, 5)}[hasIFMA]

func maxLimb(i int) uint64 { return 2<<widths[i] - 1 }

var bigP = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func mod(n *big.Int) *big.Int      { return n.Mod(n, bigP) }
func plus(a, b *big.Int) *big.Int  { return mod(new(big.Int).Add(a, b)) }
func minus(a, b *big.Int) *big.Int { return mod(new(big.Int).Sub(a, b)) }
func times(a, b *big.Int) *big.Int { return mod(new(big.Int).Mul(a, b)) }
func reciprocal(a *big.Int) *big.Int {
	return new(big.Int).Exp(a, new(big.Int).Sub(bigP, big.NewInt(2)), bigP)
}

func (p *packed) big(lane int) *big.Int {
	n := p.lane(lane)
	return bigOf(n[:])
}

func (e *element) big(lane int) *big.Int {
	n := new(big.Int)
	for i, width := range slices.Backward(widths) {
		n.Lsh(n, width).Add(n, new(big.Int).SetUint64(e[i*lanes+lane]))
	}
	return mod(n)
}

// extreme returns legal elements. Its lanes have only the largest limbs, only the least, mixtures
// of those, numbers near multiples of p, other edges, and random limbs.
func extreme(random *rand.Rand) (e element) {
	for lane := range lanes {
		kind, multiple := random.IntN(7), random.Uint64N(3)
		for i, width := range widths {
			// The edges are the limbs at which a carry, a bound or a reduction changes.
			full, most := uint64(1)<<width-1, maxLimb(i)
			edges := []uint64{0, 1, 18, 19, 20, full - 19, full - 18, full - 17, full, full + 1, most - 38, most - 37, most - 1, most}
			edge, nearMultiple := edges[random.IntN(len(edges))], multiple*full
			if i == 0 {
				nearMultiple = edge
			}
			e[i*lanes+lane] = []uint64{most, 0, most * random.Uint64N(2), nearMultiple, edge, most - random.Uint64N(1<<(width/2)), random.Uint64N(most)}[kind]
		}
	}
	return e
}

func expect(t *testing.T, what string, e *element, lane int, want *big.Int) {
	t.Helper()
	for i := range widths {
		if limb := e[i*lanes+lane]; limb > maxLimb(i) {
			t.Fatalf("%s: limb %d is %#x", what, i, limb)
		}
	}
	if got := e.big(lane); got.Cmp(want) != 0 {
		t.Fatalf("%s: %#x; want %#x", what, got, want)
	}
}

func TestFieldArithmeticIsExactAtTheLimbsBounds(t *testing.T) {
	needVectors(t)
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
			if got := p.big(i); got.Cmp(x) != 0 {
				t.Fatalf("%#x packs to %#x", x, got)
			}
		}
	}
}

func TestInversionIsExact(t *testing.T) {
	needVectors(t)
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
			var secret, fromGCD element
			for lane := range lanes {
				var n packed
				fieldPack(&n, &z[i])
				fromGCD.setInverse(n.lane(lane))
				secret.setSecretInverse(n.lane(lane))
				want := reciprocal(z[i].big(lane))
				expect(t, "inverse among others", &inverses[i], lane, want)
				expect(t, "inverse in constant time", &secret, lane, want)
				expect(t, "inverse by GCD", &fromGCD, lane, want)
			}
		}
	}
}

// The bound on the number of rounds is proved for the plain steps, so the quick ones must be the very same.
func TestBothFormsOfTheDivisionStepsAgree(t *testing.T) {
	random := rand.New(rand.NewPCG(12, 12))
	for range 100_000 {
		delta, f, g := random.IntN(200)-100, random.Int64N(limbMask)|1, random.Int64N(limbMask)<<random.IntN(52)&limbMask
		quick, after := divisionSteps(delta, f, g)
		if plain, plainAfter := secretDivisionSteps(int64(delta), f, g); plain != quick || plainAfter != int64(after) {
			t.Fatalf("from %d, %#x and %#x: %v and %v", delta, f, g, quick, plain)
		}
	}
}
