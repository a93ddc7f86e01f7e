package accuse_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/accuse"
)

func TestAnUnsignedBatchIsNotSearchedForProof(t *testing.T) {
	const entries = 200
	n := network(t)
	b, suspects := batch(n, slices.Repeat([][]byte{{9}}, entries)...), make([]int, entries)
	b.Version++
	allocations := testing.AllocsPerRun(1, func() {
		if _, err := accuse.BadBatch(n.View, b, suspects...); !errors.Is(err, accuse.ErrNoLie) {
			t.Errorf("it gives %v", err)
		}
	})
	if allocations >= entries {
		t.Errorf("it makes %v allocations, so each suspect is made into a proof", allocations)
	}
}
