package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// It makes blocks only a little faster than the others commit them, so its head stands still for long, until it reaches a certificate.
func TestARestartedControllerThatGainsSlowlyDoesNotCatchUpAgain(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 2, Switches: 60, RoundTrips: National})
	s.run(time.Second)
	s.Load(600)
	n := s.Nodes[4]
	n.Crash()
	s.run(time.Second)
	phase, relapses, locked, counted := replica.Probing, 0, uint64(0), false
	s.Network.Filter = func(from, _ *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if v := m.GetVote(); v.GetKind() == cert.Commit {
			locked = max(locked, v.Height)
		} else if v.GetKind() == cert.Prepare && from == n && v.Height > locked {
			counted = true
		}
		return m
	}
	s.Network.Impose(Rule{Kinds: Batches, To: []*Node{n}, For: 100 * ms})
	n.JobTime, n.EntryTime, n.Watch = 8*ms, ms/2, func(e *replica.Effects) {
		if phase == replica.Voting && e.Status.Phase == replica.CatchingUp {
			relapses++
		}
		phase = e.Status.Phase
	}
	n.Start()
	if s.await("its vote comes before a lock", 3*time.Second, func() bool { return counted }); relapses > 0 {
		t.Errorf("it fell back to catching up %d times", relapses)
	}
}
