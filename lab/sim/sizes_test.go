package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The leader and its successors lose power, as many as the cluster tolerates.
func TestClustersOfOtherSizesKeepThePromiseThroughCrashes(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 13, 31} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			s := stage(t, Config{Seed: 1, Controllers: size, Switches: 30, Agents: true, RoundTrips: Reference})
			s.await("the agents settle", 3*time.Second, s.settled)
			s.Waits = nil
			stop := s.Load(100)
			s.run(200 * ms)
			each(s.Nodes[:(size-1)/3], (*Node).CutPower)
			s.run(promise)
			stop()
			s.converge(10 * time.Second)
			if longest := slices.Max(s.Waits); longest > promise {
				t.Errorf("one of %d changes waited for %v", len(s.Waits), longest)
			}
		})
	}
}
