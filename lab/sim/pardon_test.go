package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// pardon has a member pardoned, and starts its successor as a gang of its own, honest so far.
func (s scene) pardon(n *Node) (*Node, *Gang) {
	s.t.Helper()
	next := s.Operators.Pardon(n)
	gang := NewGang(next)
	s.await("it is pardoned", 2*promise, func() bool { return s.Oracle.Roster().Member(next.Signer.ID) != nil })
	next.trusted = s.Oracle.lineage
	next.Start()
	return next, gang
}

// The old keys go on flooding, and two other controllers fail.
func TestPardonedFloodersMakeUpAQuorumAtOnce(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1})
	flooders := s.Nodes[5:7]
	gang := NewGang(flooders...)
	s.boot()
	for _, n := range flooders {
		gang.Lie(n, lieOf(workload.Flood))
	}
	s.run(time.Second)
	for _, n := range flooders {
		next, _ := s.pardon(n)
		s.awaitVote(next, 2*promise)
	}
	s.Nodes[3].Kill()
	s.Nodes[4].Kill()
	s.save(promise)
}

func TestAPardonedControllerIsConvictedOnlyIfItLiesAgain(t *testing.T) {
	t.Parallel()
	for _, kind := range []workload.LieKind{workload.Forge, workload.Replay} {
		s, _ := attack(t, 1, 400*time.Millisecond, lieOf(workload.Forge))
		s.wantConvicted(s.Nodes[1])
		next, gang := s.pardon(s.Nodes[1])
		s.awaitVote(next, 2*promise)
		s.run(time.Second)
		s.wantConvicted()
		gang.Lie(next, lieOf(kind))
		s.run(2 * promise)
		s.wantConvicted(next)
	}
}

func TestAShortGapThatEndsAnEpochIsClosedByBlocks(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.Load(200)
	away := s.Nodes[3]
	away.Kill()
	s.run(3 * time.Second)
	next, _ := s.pardon(s.Nodes[6])
	s.awaitVote(next, 2*promise)
	s.run(3 * time.Second)
	pieces := s.sent(Transfers, func(m *pb.PeerMessage) bool { return m.GetCatchupRequest().GetPiece() != nil })
	s.Network.Impose(Rule{Kinds: Transfers | Blocks, To: []*Node{away}, By: promise / 3, For: time.Hour}) // It enters the epoch before any block comes.
	away.Start()
	s.awaitVote(away, 4*promise)
	shown := away.Shown.Place()
	away.CutPower()
	away.Start()
	if s.run(time.Millisecond); *pieces > 0 || away.Head.Place().Compare(shown) < 0 {
		t.Errorf("it asked for %d pieces, and its disk leads to %v of %v", *pieces, away.Head.Place(), shown)
	}
}
