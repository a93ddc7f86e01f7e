package merkle

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// randomGroups makes the same edits for a group whenever it is asked.
type randomGroups struct {
	seed     uint64
	prefixes [][]byte
}

func (g randomGroups) Len() int            { return len(g.prefixes) }
func (g randomGroups) Prefix(i int) []byte { return g.prefixes[i] }

func (g randomGroups) Foresee(lo, hi int, hints *Hints) {
	for _, prefix := range g.prefixes[lo:hi] {
		hints.Add(prefix)
		hints.Add(append(bytes.Clone(prefix), 0, 0x20))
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
		case 1, 2, 3:
			b.Delete(key)
		default:
			b.Put(key, make([]byte, (len(old)+rng.IntN(200))%300))
		}
	}
}

func TestGroupsOnManyCoresEqualEditsInTurn(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		tree, _ := mutate(rng, Tree{}, nil, rng.IntN(3)*50)
		for range 12 {
			groups := randomGroups{seed: rng.Uint64()}
			for range rng.IntN([]int{40, 400}[seed%2]) {
				groups.prefixes = append(groups.prefixes, []byte{[]byte{0, 1, 0x80}[rng.IntN(3)], byte(rng.IntN(1 + int(seed)))})
			}
			slices.SortFunc(groups.prefixes, bytes.Compare)
			groups.prefixes = slices.CompactFunc(groups.prefixes, bytes.Equal)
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
