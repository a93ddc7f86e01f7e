package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// named returns the incarnation of a node that the newest final block names.
func (s scene) named(n *Node) uint64 { return s.Oracle.Top.View.Standing(n.Signer.ID).Incarnation }

// lockRequest has an empty folder ask to rejoin, and the others lock that. Their votes to commit arrive only after a time.
func (s scene) lockRequest(n *Node, hold time.Duration) (remount func() bool) {
	s.t.Helper()
	remount = n.runBare()
	s.await("it asks", 3*time.Second, func() bool { return n.Status.Pending > 0 })
	s.Network.Impose(Rule{Kinds: Commits, For: hold, Hold: true})
	s.run(100 * time.Millisecond)
	return remount
}

// A request outlives its run and commits. The controller then rejoins on another machine, and comes back to an empty folder on the first.
// If the view named the request's incarnation again, the two requests would be valid in turn for ever.
func TestNoIncarnationIsNamedTwice(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	n := s.Nodes[2]
	s.lockRequest(n, 150*time.Millisecond)
	n.Kill()
	first := n.watermark
	s.await("the request commits", time.Second, func() bool { return s.named(n) == first.Asked })
	n.Wipe()
	n.Start()
	s.awaitVote(n, 3*time.Second)
	n.Wipe()
	n.watermark = first
	n.Start()
	s.run(10 * time.Millisecond)
	if s.awaitVote(n, 3*time.Second); s.named(n) == first.Asked {
		t.Error("an incarnation that was replaced is named again")
	}
}

// The true folder opens term 2 on a lock that it has not checked, which holds the request. That then becomes final in term 1,
// and an empty folder catches up with it before it hears of term 2. The first opening arrives last of all.
func TestAnEmptyFolderOpensNoTermThatTheTrueOneHasOpened(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	n := s.Nodes[1]
	var opening *pb.PeerMessage
	remount := s.lockRequest(n, 4*time.Second)
	asked, final := n.watermark.Asked, s.Oracle.Top.Header.Height
	s.Network.Filter = func(from, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
		h, _ := cert.ParseHeader(m.GetBlock().GetHeader()) // Most messages have none.
		switch kind := KindOf(m); {
		case from == n && kind == Cuts && m.GetLane().GetTerm() == 2:
			opening = cmp.Or(opening, m)
		case to == n && (kind == Cuts || h.Height > final), opening != nil && kind == Complaints:
		default:
			return m
		}
		return nil
	}
	remount()
	s.await("the true folder opens a term", 3*time.Second, func() bool { return opening != nil })
	n.Kill()
	s.Network.Filter = nil
	s.Network.Impose(Rule{Kinds: Complaints, For: time.Minute})
	s.await("the request commits", 5*time.Second, func() bool { return s.named(n) == asked })
	s.wantTerm(1)
	s.Network.Impose(Rule{Kinds: TermEnds, To: []*Node{n}, For: 2 * time.Second})
	n.runBare()
	s.run(2200 * time.Millisecond)
	each(s.Nodes[2:], func(peer *Node) { peer.Deliver(replica.Received{From: n.Signer.ID, Message: opening}) })
	s.run(time.Second)
	s.Network.Heal()
	s.awaitVote(n, 10*time.Second)
	s.wantConvicted()
}

// The folder is two incarnations behind a locked request, and is shown nothing final that is later than its own head.
// It lacks the promises of the incarnation between.
func TestOnlyTheFolderThatARequestReplacesTakesItUp(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	n := s.Nodes[2]
	remountOldest := n.runBare()
	s.awaitVote(n, 3*time.Second)
	s.lockRequest(n, time.Minute)
	asked := n.watermark.Asked
	s.Network.Impose(Rule{Kinds: Certificates | Transfers, To: []*Node{n}, For: time.Minute})
	s.Network.Impose(Rule{Kinds: Complaints, For: time.Minute})
	s.Network.Filter = func(_, _ *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if reply := m.GetProbeReply(); reply != nil {
			reply.Commit = nil
		}
		return m
	}
	remountOldest()
	n.Faulty = true // Only too many liars could hide so much.
	n.Watch = func(e *replica.Effects) {
		for _, r := range e.Store {
			if r.GetMemory().GetIncarnation() == asked {
				s.Fail("it takes up a request that replaces another incarnation than its own")
			}
		}
	}
	s.await("it passes its probe", time.Second, n.Voting)
	s.run(3 * time.Second)
}
