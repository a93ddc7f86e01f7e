package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAControllerThatHasLostItsMemorySaysSoWhileItCannotCatchUp(t *testing.T) {
	t.Parallel()
	s, saved := allOnOldDisks(t)
	each(s.Nodes, func(n *Node) { n.Deliver(replica.Witnessed{Certificate: saved}) })
	if s.run(time.Second); len(where(s.Nodes, inPhase(replica.Rejoining))) < len(saved.Votes) {
		t.Error(s.Summary())
	}
}

// Each new term makes the survivors sign a handover, and an order is void for one that has signed anything since its evidence.
func TestControllersThatCannotRejoinLeaveTheSurvivorsEvidenceGood(t *testing.T) {
	t.Parallel()
	for first := range 7 {
		s := stage(t, Config{Seed: uint64(first)}).boot()
		var lost, survivors []*Node
		for i, n := range s.Nodes {
			if (i+first)%7 < 3 {
				lost = append(lost, n)
			} else {
				survivors = append(survivors, n)
			}
		}
		s.forget(lost, (*Node).SwapDisk)
		each(lost, (*Node).Start)
		if s.run(2 * time.Second); !every(lost, inPhase(replica.Rejoining)) {
			t.Fatal(s.Summary())
		}
		evidence := must.Get(s.Operators.collect(survivors))
		s.run(10 * time.Second) // The operators sign.
		order, start, joiners, err := s.Operators.order(evidence, survivors, false)
		must.Pass(t, err)
		must.Pass(t, s.Operators.apply(order, start, survivors, joiners))
		s.save(2 * replica.CanvassTime)
	}
}
