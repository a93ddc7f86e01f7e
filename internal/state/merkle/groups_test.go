package merkle

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
)

// randomGroups makes the same edits for a group whenever it is asked.
type randomGroups struct {
	seed     uint64
	prefixes [][]byte
}

func (g randomGroups) Len() int            { return len(g.prefixes) }
func (g randomGroups) Prefix(i int) []byte { return g.prefixes[i] }

func (g randomGroups) Prepare(run *Run) {
	for i := run.Lo; i < run.Hi; i++ {
		run.Hint(i, g.prefixes[i])
		run.Hint(i, append(bytes.Clone(g.prefixes[i]), 0, 0x20))
	}
}

func (g randomGroups) Edit(i int, b *Batch) {
	rng := rand.New(rand.NewPCG(g.seed, uint64(i)))
	for range rng.IntN(12) {
		key := append(bytes.Clone(g.prefixes[i]), make([]byte, rng.IntN(2))...)
		key = append(key, bytes.Repeat([]byte{byte(rng.IntN(8) << 5)}, rng.IntN(2))...)
		switch old, _ := b.Get(key); rng.IntN(12) {
		case 0:
			b.DeletePrefix(g.prefixes[i])
		case 4: // An edit need not be of the key that was read.
			b.Put(append(key, 1), old)
		case 1, 2, 3:
			b.Delete(key)
		default:
			b.Put(key, make([]byte, (len(old)+rng.IntN(200))%300))
		}
	}
}

// someGroups returns fewer than limit groups, whose prefixes have two to eight bytes. The last is under spread.
func someGroups(rng *rand.Rand, limit, spread int) randomGroups {
	groups, middle := randomGroups{seed: rng.Uint64()}, make([]byte, max(rng.IntN(12)-5, 0))
	for range rng.IntN(limit) {
		groups.prefixes = append(groups.prefixes, slices.Concat([]byte{[]byte{0, 1, 0x80}[rng.IntN(3)]}, middle, []byte{byte(rng.IntN(spread))}))
	}
	slices.SortFunc(groups.prefixes, bytes.Compare)
	groups.prefixes = slices.CompactFunc(groups.prefixes, bytes.Equal)
	return groups
}

func TestGroupsOnManyCoresEqualEditsInTurn(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		tree, _ := mutate(rng, Tree{}, nil, rng.IntN(3)*50)
		for range 12 {
			groups := someGroups(rng, []int{40, 400}[seed%2], 1+int(seed))
			together, inTurn := tree.Edit(), tree.Edit()
			together.EditGroups(groups, rng.IntN(6))
			for i := range groups.Len() {
				groups.Edit(i, inTurn)
			}
			got, want := together.Commit(), inTurn.Commit()
			if got.Root() != want.Root() || got.Len() != want.Len() {
				t.Fatalf("seed %d: %d entries under %x; want %d under %x", seed, got.Len(), got.Root(), want.Len(), want.Root())
			}
			tree = got
		}
	}
}

// listedGroups holds each group's edits. A nil value deletes.
type listedGroups [][]Entry

func (g listedGroups) Len() int            { return len(g) }
func (g listedGroups) Prefix(i int) []byte { return g[i][0].Key[:2] }

func (g listedGroups) Prepare(run *Run) {
	for i := run.Lo; i < run.Hi; i++ {
		for _, e := range g[i] {
			run.Hint(i, e.Key)
		}
	}
}

func (g listedGroups) Edit(i int, b *Batch) {
	for _, e := range g[i] {
		if e.Value == nil {
			b.Delete(e.Key)
		} else {
			b.Put(e.Key, e.Value)
		}
	}
}

// Collections free the dropped versions throughout.
func TestRunsEqualTheReferenceWhileOldVersionsAreRead(t *testing.T) {
	for seed := range uint64(6) {
		rng := rand.New(rand.NewPCG(seed, 0))
		tree, m := Tree{}, model{}
		for range 8 {
			var readers sync.WaitGroup
			old, oldModel := tree, maps.Clone(m)
			readers.Go(runtime.GC)
			readers.Go(func() { checkEqual(t, old, oldModel) })
			b := tree.Edit()
			if tree.Len()%2 == 1 {
				b.HashLast()
			}
			for range 1 + rng.IntN(3) { // The later calls meet both dirty and hashed nodes.
				var groups listedGroups
				deleting := rng.IntN(4)
				for prefix := rng.IntN(9); prefix < 400; prefix += 1 + rng.IntN(1<<rng.IntN(2+int(seed))) {
					var edits []Entry
					for range 1 + rng.IntN(6) {
						e := Entry{Key: append([]byte{byte(prefix >> 8), byte(prefix)}, make([]byte, 7*rng.IntN(7))...)}
						if delete(m, string(e.Key)); rng.IntN(3) >= deleting {
							e.Value = bytes.Repeat([]byte{byte(rng.Uint32())}, 1+rng.IntN(200))
							m[string(e.Key)] = string(e.Value)
						}
						edits = append(edits, e)
					}
					groups = append(groups, edits)
				}
				b.EditGroups(groups, rng.IntN(6))
			}
			tree = b.Commit()
			checkEqual(t, tree, m)
			if readers.Wait(); t.Failed() {
				t.Fatalf("seed %d", seed)
			}
		}
	}
}
