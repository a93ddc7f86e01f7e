package comb

// A table holds multiples of a point P, from which any multiple is a short sum.
//
// Every odd number below 2^256 is a sum of ±2^i, with one term for each i below 256: see signs. Lay these
// terms out in rows of a fixed length, the spacing. A comb is a few adjacent rows, its teeth, and the table
// has the sum of a comb's first column for every choice of signs. A later column gives the same sum, doubled.
// So a multiple of P costs one addition for each comb and column, and one doubling for each column but one.
// Half of the sums are the negations of the others, and are left out.
type shape struct{ spacing, teeth, combs int }

var (
	// A small table takes 1.5 KiB, and a multiple takes 64 additions and 31 doublings.
	small = shape{spacing: 32, teeth: 4, combs: 2}
	// A large table takes 384 KiB, and a multiple takes 32 additions.
	large = shape{spacing: 1, teeth: 8, combs: 32}
)

// row has the address of an entry for each lane, plus 1 if the entry is to be subtracted.
// Tables are on the heap, where nothing moves, and whoever makes a row keeps them alive.
type row [maxLanes]uintptr

const (
	rowsAhead            = 4
	smallComb, largeComb = 1 << (4 - 1), 1 << (8 - 1)
)

type (
	smallTable [2 * smallComb]entry
	largeTable [32 * largeComb]entry
)

// entry is a point as (y+x)/2, (y-x)/2 and dxy. Entry i of a comb has its last tooth positive,
// and each other tooth j positive if bit j of i is set.
type entry struct{ sum, difference, product uint256 }

// builder is the memory in which tables are made, one in each lane.
type builder struct {
	tooth, sum  point
	adder       adder
	twice       [8]point
	points      [largeComb]point
	z, products [largeComb]element
}

// comb sets points to the sums of a comb whose first tooth is b.tooth, and leaves its last tooth there.
func (b *builder) comb(s shape, points []point) {
	b.sum = *identity
	for j := range s.teeth - 1 {
		b.adder.add(&b.sum, &b.sum, &b.tooth)
		pointDouble(&b.tooth, 1)
		b.twice[j] = b.tooth
		if s.spacing > 1 {
			pointDouble(&b.tooth, s.spacing-1)
		}
	}
	b.sum.negate()
	b.adder.add(&points[0], &b.tooth, &b.sum)
	for j := range s.teeth - 1 {
		for i := range 1 << j {
			b.adder.add(&points[1<<j+i], &points[i], &b.twice[j])
		}
	}
}

// store writes the first n of b.points to each lane's entries. A lane with none is skipped.
func (b *builder) store(n int, entries *[maxLanes][]entry) {
	z := b.z[:n]
	for i := range z {
		b.points[i].denominator(&z[i])
		fieldAdd(&z[i], &z[i], &z[i])
	}
	invertAll(z, b.products[:])
	x, y, t, fourD := &b.sum.e, &b.sum.f, &b.sum.g, &b.sum.h
	fieldAdd(fourD, twoD, twoD)
	for i := range z {
		var sum, difference, product packed
		b.points[i].affine(x, y, &z[i]) // These are halves.
		fieldAdd(t, y, x)
		fieldPack(&sum, t)
		fieldSub(t, y, x)
		fieldPack(&difference, t)
		fieldMul(t, x, y)
		fieldMul(t, t, fourD)
		fieldPack(&product, t)
		for lane, e := range entries {
			if e != nil {
				e[i] = entry{sum.lane(lane), difference.lane(lane), product.lane(lane)}
			}
		}
	}
}

// start sets b.tooth to the points that are encoded, and returns the lanes whose keys can verify anything.
func (b *builder) start(encoded *packed) laneSet {
	var canonical packed
	b.tooth.decode(encoded)
	b.tooth.encode(&canonical, one)
	b.sum = b.tooth
	usable := ^b.sum.smallOrder()
	for i := range lanes {
		if canonical.lane(i) != encoded.lane(i) {
			usable &^= 1 << i
		}
	}
	return usable
}

// smallTables makes a table for each of the keys, of which there is at most one to a lane, or nil for a key that can verify nothing.
func (b *builder) smallTables(keys []*Key) (tables [maxLanes]*smallTable) {
	var encoded packed
	for i, k := range keys {
		n := uint256Of(k.encoded[:])
		encoded.setLane(i, &n)
	}
	usable := b.start(&encoded)
	var entries [maxLanes][]entry
	for i := range keys {
		if usable.has(i) {
			tables[i] = new(smallTable)
			entries[i] = tables[i][:]
		}
	}
	b.comb(small, b.points[:smallComb])
	pointDouble(&b.tooth, small.spacing)
	b.comb(small, b.points[smallComb:])
	b.store(len(smallTable{}), &entries)
	return tables
}

// startShares is start for one point, of whose table each lane makes an equal share.
func (b *builder) startShares(point *[32]byte) bool {
	var encoded packed
	n := uint256Of(point[:])
	for i := range lanes {
		encoded.setLane(i, &n)
	}
	usable := b.start(&encoded)
	b.tooth.stagger(1, 256/lanes, &b.sum)
	return usable.has(0)
}

// largeTable makes one point's table, or nil.
func (b *builder) largeTable(point *[32]byte) *largeTable {
	if !b.startShares(point) {
		return nil
	}
	table, each := new(largeTable), large.combs/lanes
	for comb := range each {
		var entries [maxLanes][]entry
		for i := range lanes {
			entries[i] = table[(i*each+comb)*largeComb:]
		}
		b.comb(large, b.points[:])
		pointDouble(&b.tooth, large.spacing)
		b.store(largeComb, &entries)
	}
	return table
}
