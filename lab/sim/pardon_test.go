package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// Two flooders mend their ways, and are pardoned while their junk is still on its way. Then two others fail.
func TestPardonedFloodersMakeUpAQuorumAtOnce(t *testing.T) {
	t.Parallel()
	const congestion, junk = 700 * time.Millisecond, 300 * time.Millisecond
	s := stage(t, Config{Seed: 1})
	flooders := s.Nodes[5:]
	gang := NewGang(flooders...)
	s.boot()
	for _, n := range flooders {
		gang.Lie(n, lieOf(workload.Flood))
	}
	s.run(time.Second)
	s.Network.Impose(Rule{Kinds: AllKinds, From: flooders, For: congestion, Hold: true})
	s.run(junk)
	mended := s.Now() + congestion - junk
	for _, n := range flooders {
		gang.Honest(n)
		s.Operators.Pardon(n)
		s.await("it is pardoned", promise, func() bool { return s.Oracle.Top.View.Plan().Pardon(n.Signer.ID) != 0 })
	}
	if s.Now() >= mended {
		t.Fatal("the junk arrived before the pardons")
	}
	s.run(mended - s.Now())
	s.Nodes[3].Kill()
	s.Nodes[4].Kill()
	s.save(promise)
}

func TestAPardonRenewsABudgetOnlyOnce(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	liar, witness := s.Nodes[6], s.Nodes[1]
	liar.Faulty = true
	s.Operators.Pardon(liar)
	s.run(promise)
	witness.Deliver(replica.Abused{From: liar.Signer.ID, Err: errors.New("junk")})
	if s.run(promise); witness.Head.View.Plan().Pardon(liar.Signer.ID) == 0 || len(witness.Status.Silent) != 1 {
		t.Error("its answers to pings still wipe out its fines")
	}
}
