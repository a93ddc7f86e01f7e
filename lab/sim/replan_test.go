package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// rewire gives every controller a large change at once, as a client does, and returns how many lanes carried it.
func (s scene) rewire(limit time.Duration) int {
	s.t.Helper()
	edit, before := new(pb.PlanEdit), s.Operators.plan()
	for i := range uint32(10_000) {
		port := fmt.Sprint("new", i)
		edit.Wire = append(edit.Wire, &pb.PlanLink{A: i % 20, APort: port, B: 20 + i%20, BPort: port, Floor: 10})
	}
	entry := must.Get(evidence.Parse(must.Get(s.Cluster.Sign(before, edit)).Entry()))
	carriers := map[uint32]bool{}
	s.sent(Batches, func(m *pb.PeerMessage) bool {
		if b := m.GetLane().GetBatch().GetBatch(); b.SizeVT() > len(entry.Raw) {
			carriers[b.Member] = true
		}
		return false
	})
	for _, n := range s.Nodes {
		n.Deliver(replica.Submitted{Entry: entry})
	}
	s.await("the change commits", limit, func() bool { return s.Operators.plan() != before })
	s.run(promise)
	return len(carriers)
}

func TestALargePlanChangeTravelsInOneLane(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Switches: 40}).boot()
	if lanes := s.rewire(promise / 2); lanes != 1 {
		t.Errorf("%d lanes carried the change", lanes)
	}
}

func TestALargePlanChangeCommitsWithoutTheHomesThatGoFirst(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Switches: 40}).boot()
	s.Nodes[1].Kill()
	s.Nodes[2].Kill()
	s.rewire(promise)
}
