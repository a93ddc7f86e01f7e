// Package comb makes Ed25519 signatures, and verifies them under the ZIP-215 rule, in the vector registers of x86-64.
//
// A vector has eight lanes with AVX-512 IFMA, and four with AVX2. Each lane computes Q = [s]B - [k]A for a signature (R, s)
// of its own, from combs: tables of multiples of the base point B and of the key A. When signatures fill half of the lanes
// or less, each is spread over several. No randomness is involved, and each signature gets its own verdict.
//
// If Q encodes to the very bytes of R, the signature is good, and R is never decoded. That settles all that
// honest signers make. Any other is good if R decodes and [8](Q - R) is the identity, which is the rule itself.
//
// Nothing here may be used unless Available says so.
package comb

import (
	"math/bits"
	"runtime"
	"sync"
	"unsafe"
)

// Claim says that Key signed Message.
type Claim struct {
	// Key may be nil, which verifies nothing.
	Key                *Key
	Message, Signature []byte
}

// groups is how many vectors of signatures share one inversion.
const groups = 16

// arithmetic holds no pointers, and is large enough to get pages of its own, which aligns its vectors.
type arithmetic struct {
	sums        [groups]point
	z, products [groups]element
	room        point
	adder       adder
	rows        [64 + 32 + rowsAhead]row
}

type verifier struct {
	*arithmetic
	hasher hasher
	// chosen holds the positions of the claims in work.
	chosen []int
}

var verifiers = sync.Pool{New: func() any { return &verifier{arithmetic: new(arithmetic)} }}

// Verify sets verdicts[i] to whether claims[i] is true.
func Verify(claims []Claim, verdicts []bool) {
	clear(verdicts[:len(claims)])
	MakeTables(claims)
	v := verifiers.Get().(*verifier)
	for _, isLarge := range [...]bool{false, true} {
		for i := range claims {
			if c := &claims[i]; c.plausible() && c.Key.hasLargeTable() == isLarge {
				if v.chosen = append(v.chosen, i); len(v.chosen) == groups*lanes {
					v.decide(claims, verdicts)
				}
			}
		}
		if len(v.chosen) > 0 {
			v.decide(claims, verdicts)
		}
	}
	verifiers.Put(v)
}

func (c *Claim) plausible() bool {
	if c.Key == nil || !c.Key.hasTable() || len(c.Signature) != 64 {
		return false
	}
	s := uint256Of(c.Signature[32:])
	return s.subtract(&s, &order) == 1
}

// decide gives the chosen claims their verdicts. Their keys have tables of one shape.
func (v *verifier) decide(claims []Claim, verdicts []bool) {
	n := (len(v.chosen) + lanes - 1) / lanes
	group := func(i int) []int { return v.chosen[min(i*lanes, len(v.chosen)):min((i+1)*lanes, len(v.chosen))] }
	for i := range n {
		next := smallTablesOf(claims, group(i+1))
		v.multiply(&v.sums[i], claims, group(i), &next)
		v.sums[i].denominator(&v.z[i])
	}
	invertAll(v.z[:n], v.products[:])
	for i := range n {
		var q, r packed
		v.sums[i].encode(&q, &v.z[i])
		settled := true
		for lane, at := range group(i) {
			encoded := uint256Of(claims[at].Signature)
			r.setLane(lane, &encoded)
			// A damaged table is likelier to give zeros than anything else, so they settle nothing.
			verdicts[at] = q.lane(lane) == encoded && encoded != uint256{}
			settled = settled && verdicts[at]
		}
		if !settled {
			good := v.differByTorsion(&v.sums[i], &r)
			for lane, at := range group(i) {
				verdicts[at] = good.has(lane)
			}
		}
	}
	v.chosen = v.chosen[:0]
}

func (v *verifier) differByTorsion(q *point, r *packed) laneSet {
	valid := v.room.decode(r)
	v.room.negate()
	v.adder.add(&v.room, &v.room, q)
	return valid & v.room.smallOrder()
}

// multiply leaves [s]B - [k]A of a group's claims in the first lanes of q.
func (v *verifier) multiply(q *point, claims []Claim, group []int, next *upcoming) {
	isLarge := claims[group[0]].Key.hasLargeTable()
	for i, at := range group {
		v.hasher.set(i, &claims[at])
	}
	v.hasher.run(len(group))

	// Each part of the lanes does a share of the additions, for all the claims.
	width := 1 << bits.Len(uint(len(group)-1))
	parts := lanes / width
	columns, combs := small.spacing/parts, large.combs/parts
	var key, base multiples
	for i := range width {
		source := min(i, len(group)-1) // Spare lanes repeat the last claim.
		c := &claims[group[source]]
		k, s := signsOf(v.hasher.challenges[source]).negated(), signsOf(uint256Of(c.Signature[32:]))
		for part := range parts {
			lane := part*width + i
			base.setLarge(lane, baseTable(), &s, part*combs)
			if isLarge {
				key.setLarge(lane, c.Key.large.Load(), &k, part*combs)
			} else {
				key.set(lane, unsafe.Pointer(c.Key.small.Load()), &k, part*columns)
			}
		}
	}

	keyRows, rows := combs, &v.rows
	if isLarge {
		chooseLarge(&rows[0], &key.signs, &key.tables, combs)
	} else {
		chooseSmall(&rows[0], &key.signs, &key.tables, columns)
		keyRows = small.combs * columns
	}
	prefetchEntries(&rows[0])
	chooseLarge(&rows[keyRows], &base.signs, &base.tables, combs)
	*q = *identity
	if isLarge {
		pointAddEntries(q, &rows[0], keyRows)
	} else {
		for i := range columns {
			if i > 0 {
				pointDouble(q, 1)
			}
			pointAddEntries(q, &rows[i*small.combs], small.combs)
			next.fetchMore()
		}
		q.stagger(width, columns, &v.room)
	}
	pointAddEntries(q, &rows[keyRows], combs)
	q.sumParts(width, &v.room, &v.adder)
	runtime.KeepAlive(claims)
}

// upcoming are the small tables of a group. They are seldom in any cache, so they are fetched
// during the work on the group before, a little at a time so that the processor never waits.
type upcoming struct {
	tables  row
	missing int
}

func smallTablesOf(claims []Claim, group []int) (u upcoming) {
	if len(group) == 0 || claims[group[0]].Key.hasLargeTable() {
		return u
	}
	for lane := range lanes {
		u.tables[lane] = uintptr(unsafe.Pointer(claims[group[min(lane, len(group)-1)]].Key.small.Load()))
	}
	u.missing = int(unsafe.Sizeof(smallTable{}))
	return u
}

// fetchMore asks for one more cache line of each table.
func (u *upcoming) fetchMore() {
	const cacheLine = 64
	if u.missing > 0 {
		u.missing -= cacheLine
		prefetchLine(&u.tables, u.missing)
	}
}

// multiples says, for each lane, where its share of a table begins, and its share of a scalar.
type multiples struct {
	signs  packed
	tables row
}

func (m *multiples) set(lane int, first unsafe.Pointer, s *signs, lowestBit int) {
	share := s.from(lowestBit)
	m.signs.setLane(lane, &share)
	m.tables[lane] = uintptr(first)
}

func (m *multiples) setLarge(lane int, t *largeTable, s *signs, firstComb int) {
	m.set(lane, unsafe.Pointer(&t[firstComb*largeComb]), s, firstComb*large.teeth)
}
