package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// surge starts a load of eight times the promised rate, and runs until all have noticed.
func (s scene) surge() (usual time.Duration, stop func()) {
	s.t.Helper()
	s.boot()
	usual, stop = s.Nodes[2].Status.Deadline, s.Load(40_000)
	s.await("all see the surge", 400*time.Millisecond, func() bool { return every(s.Nodes, func(n *Node) bool { return n.Status.Surge }) })
	return usual, stop
}

func TestASurgeGetsFewerBlocksOnlyWhileItLasts(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Switches: 1000})
	usual, stop := s.surge()
	before := s.Oracle.Top.Header.Height
	s.run(300 * time.Millisecond)
	if blocks := s.Oracle.Top.Header.Height - before; blocks > 30 || s.slowest() > 100*time.Millisecond {
		t.Errorf("0.3 s of the surge took %d blocks, and the slowest report %v", blocks, s.slowest())
	}
	stop()
	s.Load(500)
	s.run(1200 * time.Millisecond)
	if got := s.Nodes[2].Status.Deadline; got != usual {
		t.Errorf("after the surge the deadline is %v, not %v", got, usual)
	}
	s.wantTerm(1)
}

func TestASlowLeaderIsReplacedInASurge(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Switches: 1000})
	gang := NewGang(s.Nodes[0])
	s.surge()
	gang.Lie(s.Nodes[0], lieOf(workload.Slow))
	s.awaitTerm(2, 250*time.Millisecond)
}

// At a high rate, each run of blocks takes long to fetch and apply, and they go one at a time.
func TestAControllerThatCatchesUpInSlowStepsDoesNotChaseTheHeadForEver(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	late := s.Nodes[6]
	s.Load(100)
	late.Kill()
	s.run(3 * time.Second)
	underWay := false
	s.Network.Filter = func(from, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if m.GetCatchupReply() == nil {
			return m
		}
		if !underWay {
			underWay = true
			s.After(200*time.Millisecond, func() {
				underWay = false
				to.Deliver(replica.Received{From: from.Signer.ID, Message: m})
			})
		}
		return nil
	}
	late.Start()
	s.awaitVote(late, 2*time.Second)
}
