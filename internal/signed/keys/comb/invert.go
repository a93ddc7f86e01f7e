package comb

import "math/bits"

// invertAll inverts all of z for the price of one inversion, by Montgomery's trick. It needs room for
// as many. Its time depends on z, and one zero makes all the results zero.
func invertAll(z, room []element) {
	room[0] = z[0]
	for i := 1; i < len(z); i++ {
		fieldMul(&room[i], &room[i-1], &z[i])
	}
	last := len(z) - 1
	inverse := &room[last]
	inverse.invert(inverse)
	for i := last; i > 0; i-- {
		fieldMul(&room[i-1], &room[i-1], inverse)
		fieldMul(inverse, inverse, &z[i])
		z[i] = room[i-1]
	}
	z[0] = *inverse
}

// invert plays the same trick across the lanes.
func (e *element) invert(a *element) {
	var partner element
	all, others := *a, *one
	for distance := 1; distance < lanes; distance *= 2 {
		swapLanes(&partner, &all, distance)
		fieldMul(&all, &all, &partner)
		fieldMul(&others, &others, &partner)
	}
	var n packed
	fieldPack(&n, &all)
	e.setInverse(n.lane(0))
	fieldMul(e, e, &others)
}

const limbMask = 1<<51 - 1

// integer has limbs 51 bits apart. The last one has the sign, and the others are below 2^51.
type integer [5]int64

// gcd is Bernstein and Yang's form of the binary GCD of p and some n ("Fast constant-time gcd computation and
// modular inversion", 2019). Modulo p, f is always x*n and g is y*n. At the end g is 0 and f is 1 or -1.
type gcd struct{ f, g, x, y integer }

// A round is 51 steps. By the paper's theorem 11.2, 738 steps are enough for numbers of 255 bits.
const stepsInRound, mostRounds = 51, 15

// newGCD takes an n below p.
func newGCD(n uint256) gcd {
	c := gcd{f: integer{limbMask - 18, limbMask, limbMask, limbMask, limbMask}, y: integer{1}}
	for i, limb := range [...]uint64{n[0], n[0]>>51 | n[1]<<13, n[1]>>38 | n[2]<<26, n[2]>>25 | n[3]<<39, n[3] >> 12} {
		c.g[i] = int64(limb & limbMask)
	}
	return c
}

// round makes x and y grow by at most p.
func (c *gcd) round(m *matrix) {
	m.apply(&c.f, &c.g)
	m.apply(&c.x, &c.y)
}

// setInverse puts 1/n in every lane. Its time depends on n.
func (e *element) setInverse(n uint256) {
	c := newGCD(n)
	for delta := 1; c.g[0]|c.g[1]|c.g[2]|c.g[3]|c.g[4] != 0; {
		var m matrix
		m, delta = divisionSteps(delta, c.f[0], c.g[0])
		c.round(&m)
	}
	c.finish(e)
}

// setSecretInverse is setInverse in constant time.
func (e *element) setSecretInverse(n uint256) {
	c, delta := newGCD(n), int64(1)
	for range mostRounds {
		var m matrix
		m, delta = secretDivisionSteps(delta, c.f[0], c.g[0])
		c.round(&m)
	}
	c.finish(e)
}

// finish sets e to x/f, in constant time.
func (c *gcd) finish(e *element) {
	x := &c.x
	// Adding 32 * 2^255, which is 32 * 19, makes x positive.
	x[0], x[4] = x[0]+19*(x[4]>>51+32), x[4]&limbMask
	e.setAll(x)
	var negated element
	fieldSub(&negated, thirtyTwoWraps, e)
	fieldSub(e, e, thirtyTwoWraps)
	copyLanes(e, &negated, laneSet(c.f[4]>>63))
}

var thirtyTwoWraps = constant("608")

// matrix takes f and g to (uf + vg) / 2^51 and (qf + rg) / 2^51. Neither |u|+|v| nor |q|+|r| exceeds 2^51.
type matrix struct{ u, v, q, r int64 }

// divisionSteps takes a round's steps, which depend only on that many low bits of f and g. f is odd.
func divisionSteps(delta int, f, g int64) (matrix, int) {
	u, v, q, r := int64(1), int64(0), int64(0), int64(1)
	for left := stepsInRound; ; {
		zeros := bits.TrailingZeros64(uint64(g|1<<(left&63))) & 63
		g, u, v, delta, left = g>>zeros, u<<zeros, v<<zeros, delta+zeros, left-zeros
		if left == 0 {
			return matrix{u, v, q, r}, delta
		}
		if delta > 0 {
			delta, f, g, u, v, q, r = -delta, g, -f, q, r, -u, -v
		}
		// Until delta is positive again, steps only clear bits of g. f(f²-2) is -1/f modulo 64.
		w := g * f * (f*f - 2) & (1<<(min(1-delta, left, 6)&63) - 1)
		g, q, r = g+w*f, q+w*u, r+w*v
	}
}

// secretDivisionSteps is divisionSteps in constant time. Each condition is a word of ones or of zeros.
func secretDivisionSteps(delta, f, g int64) (matrix, int64) {
	u, v, q, r := int64(1), int64(0), int64(0), int64(1)
	for range stepsInRound {
		positive, odd := -delta>>63, -(g & 1)
		g, q, r = g+((f^positive)-positive)&odd, q+((u^positive)-positive)&odd, r+((v^positive)-positive)&odd
		swap := positive & odd
		delta, f, u, v = (delta^swap)-swap+1, f+g&swap, u+q&swap, v+r&swap
		g, u, v = g>>1, u<<1, v<<1
	}
	return matrix{u, v, q, r}, delta
}

// apply adds to each sum the least multiple of p that lets it be divided. For f and g that is 0.
func (m *matrix) apply(x, y *integer) {
	const inverseOf19 = 0x4a1af286bca1b // Modulo 2^51.
	timesX, timesY := (m.u*x[0]+m.v*y[0])*inverseOf19&limbMask, (m.q*x[0]+m.r*y[0])*inverseOf19&limbMask
	_, carryX := limbOfSum(-19*timesX, m.u, x[0], m.v, y[0])
	_, carryY := limbOfSum(-19*timesY, m.q, x[0], m.r, y[0])
	for i := 1; i < len(x); i++ {
		x[i-1], carryX = limbOfSum(carryX, m.u, x[i], m.v, y[i])
		y[i-1], carryY = limbOfSum(carryY, m.q, x[i], m.r, y[i])
	}
	x[4], y[4] = carryX+timesX, carryY+timesY
}

// limbOfSum splits carry + ax + by at bit 51.
func limbOfSum(carry, a, x, b, y int64) (limb, rest int64) {
	high1, low1 := signedProduct(a, x)
	high2, low2 := signedProduct(b, y)
	low, c := bits.Add64(low1, low2, 0)
	high, _ := bits.Add64(high1, high2, c)
	carry += int64(low & limbMask)
	return carry & limbMask, carry>>51 + int64(high<<13|low>>51)
}

func signedProduct(a, b int64) (high, low uint64) {
	high, low = bits.Mul64(uint64(a), uint64(b))
	return high - uint64(a>>63&b+b>>63&a), low
}
