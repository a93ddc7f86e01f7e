package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/workload"
)

// Their clocks leave out most of each stall, so the same stalls must not lengthen the deadline too.
func TestVotersThatSeldomRunStillDeposeASlowLeader(t *testing.T) {
	t.Parallel()
	s := besiege(t, 0)
	s.starve(s.Nodes[1:], 100*time.Millisecond)
	s.run(time.Second)
	s.gang.Lie(s.Nodes[0], lieOf(workload.Rush))
	s.await("the term ends", 2*promise, func() bool { return s.Nodes[1].Status.Term > 1 })
}
