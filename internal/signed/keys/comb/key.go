package comb

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"weak"
)

// Key is a public key and its table, which is made on first use. It is safe for concurrent use.
// A key that is not the canonical encoding of a point, or has small order, verifies nothing.
type Key struct {
	encoded [32]byte
	busy    bool
	// Only one of these is ever set, and it never changes.
	small atomic.Pointer[smallTable]
	large atomic.Pointer[largeTable]
}

// Init sets a new Key. A busy key gets a table of 384 KiB in place of 1.5 KiB, which verifies two to three
// times as fast. All busy Keys with the same encoding share it.
func (k *Key) Init(encoded [32]byte, busy bool) { k.encoded, k.busy = encoded, busy }

// Encoded returns the key's bytes.
func (k *Key) Encoded() [32]byte { return k.encoded }

// Busy reports whether the key was set as busy.
func (k *Key) Busy() bool { return k.busy }

func (k *Key) hasTable() bool { return k.small.Load() != nil || k.hasLargeTable() }

func (k *Key) hasLargeTable() bool { return k.large.Load() != nil }

var builders = sync.Pool{New: func() any { return new(builder) }}

// MakeTables gives a table to each key that lacks one and can have one. Small ones for all the lanes cost as much as one.
func MakeTables(claims []Claim) {
	waiting := make([]*Key, 0, maxLanes)
	for i := range claims {
		switch k := claims[i].Key; {
		case k == nil || k.hasTable():
		case k.busy:
			k.shareTable()
		case !slices.Contains(waiting, k):
			if waiting = append(waiting, k); len(waiting) == lanes {
				makeSmallTables(waiting)
				waiting = waiting[:0]
			}
		}
	}
	if len(waiting) > 0 {
		makeSmallTables(waiting)
	}
}

func makeSmallTables(keys []*Key) {
	b := builders.Get().(*builder)
	defer builders.Put(b)
	tables := b.smallTables(keys)
	for i, k := range keys {
		k.small.CompareAndSwap(nil, tables[i]) // A table that is in use must not be replaced, and so freed.
	}
}

// maxLargeTables keeps a long history of controllers, true or made up, from taking over 48 MiB.
// Further busy keys get small tables.
const maxLargeTables = 128

// shared holds the large tables that some Key has.
var shared = struct {
	sync.Mutex
	tables map[[32]byte]weak.Pointer[largeTable]
}{tables: map[[32]byte]weak.Pointer[largeTable]{}}

func (k *Key) shareTable() {
	shared.Lock()
	defer shared.Unlock()
	switch table := shared.tables[k.encoded].Value(); {
	case k.hasTable():
	case table != nil:
		k.large.Store(table)
	case len(shared.tables) >= maxLargeTables:
		makeSmallTables([]*Key{k})
	default:
		if table = makeLargeTable(k.encoded); table != nil {
			shared.tables[k.encoded] = weak.Make(table)
			runtime.AddCleanup(table, forgetTable, k.encoded)
			k.large.Store(table)
		}
	}
}

func makeLargeTable(point [32]byte) *largeTable {
	b := builders.Get().(*builder)
	defer builders.Put(b)
	return b.largeTable(&point)
}

func forgetTable(point [32]byte) {
	shared.Lock()
	defer shared.Unlock()
	if shared.tables[point].Value() == nil {
		delete(shared.tables, point)
	}
}

var basePoint = [32]byte(append([]byte{0x58}, slices.Repeat([]byte{0x66}, 31)...))

var baseTable = sync.OnceValue(func() *largeTable { return makeLargeTable(basePoint) })
