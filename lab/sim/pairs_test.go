package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/lab/workload"
)

var pairsEvery = flag.Int("pairs.every", 200, "play one in so many of the pairs of lies")

// The leader and its successor both tell both lies, and have a stolen key, as in the drill all-pairs.
func TestPairsOfLiesKeepThePromise(t *testing.T) {
	t.Parallel()
	count := 0
	for i, first := range workload.LieKinds {
		for _, second := range workload.LieKinds[i+1:] {
			if count++; count%*pairsEvery != 0 {
				continue
			}
			t.Run(fmt.Sprint(first, "+", second), func(t *testing.T) {
				t.Parallel()
				s := besiege(t, 0, 1)
				s.gang.Steal(s.Switches[0])
				s.gang.Lie(s.Nodes[1], lieOf(workload.Jam))
				for _, n := range s.Nodes[:2] {
					s.gang.Lie(n, lieOf(first))
				}
				if s.endure(second); slices.Max(s.waits) > promise {
					t.Errorf("a report waited for %v", slices.Max(s.waits))
				}
			})
		}
	}
}
