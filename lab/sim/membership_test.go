package sim

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// If the block that ends an epoch gets no certificate, the next leader needs the member that it removes.
func TestRemovedMemberHelpsToCloseItsEpoch(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 4}).boot()
	s.Network.Impose(Rule{Kinds: Commits, For: time.Hour})
	joiner := s.Operators.Reshuffle(s.Nodes[3:], 1)[0]
	s.run(80 * time.Millisecond)
	s.Nodes[0].Kill()
	s.await("the term ends", time.Second, func() bool { return s.Leader() != s.Nodes[0] })
	s.Network.Heal()
	joiner.Start()
	s.await("the new member votes", time.Second, joiner.Voting)
	s.save(2 * time.Second)
}

// An epoch's closing cuts share their terms and heights with the next epoch's first.
func TestCutsOfTwoEpochsAreNoDoubleProposal(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 4}).boot()
	ended := s.Oracle.Top.Header.Epoch
	var next []*pb.PeerMessage
	s.Network.Filter = func(_, _ *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if KindOf(m) == Cuts && m.GetLane().Epoch > ended {
			next = append(next, m)
		}
		if KindOf(m) == Commits {
			if b := s.Oracle.ballots.blocks[ident.Hash(m.GetVote().Block)]; !b.NextRoster.IsZero() && b.Closing == 0 {
				return nil
			}
		}
		return m
	}
	s.Operators.Reshuffle(nil, 1)[0].Start()
	s.await("the next epoch commits", 2*time.Second, func() bool { return s.Oracle.Top.Header.Epoch > ended })
	s.wantTerm(1)
	s.run(100 * time.Millisecond)
	s.Nodes[1].Deliver(replica.Received{From: 1, Message: next[0]})
	s.save(time.Second)
}

func TestPaddedEpochChangeIsRefused(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 4}).boot()
	s.Operators.Reshuffle(nil, 1)
	s.await("the epoch ends", time.Second, func() bool { return s.Oracle.Roster().Epoch == 2 })
	change := proto.CloneOf(s.Oracle.lineage.Since(1)[0])
	change.ProtoReflect().SetUnknown(padding(1 << 20))
	if _, err := s.Cluster.Lineage().Follow(change); err == nil {
		t.Error("a peer can swell the trust file of everyone who follows it")
	}
}

// An operators' change outlives on-call changes, but may no longer apply after them.
func TestChangeThatNoLongerAppliesIsDropped(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 4, Switches: plan.MaxDrains/2 + 1}).boot()
	var drains []*pb.PlanDrain
	for _, sw := range s.Switches {
		for _, port := range []string{"", "e0"} {
			drains = append(drains, &pb.PlanDrain{Target: &pb.PlanPort{Switch: uint32(sw.ID), Port: port}, Until: math.MaxInt64})
		}
	}
	late, err := s.Cluster.Sign(s.Cluster.Plan, &pb.PlanEdit{Drains: drains[:1]})
	s.must(err)
	first, err := s.Cluster.Plan.NewOnCallChange(&pb.PlanEdit{Drains: drains[2:]}, "")
	s.must(err)
	first.SignOnCall(s.Cluster.OnCall)
	refused := 0
	s.Nodes[3].Watch = func(e *replica.Effects) { refused += len(e.Refusals) }
	for i, change := range []*plan.Change{first, late} {
		e, err := evidence.Parse(change.Entry())
		s.must(err)
		s.Nodes[3*i].Deliver(replica.Submitted{Entry: e})
		s.run(5 * time.Millisecond) // Sent together, the two would fall due together.
	}
	s.run(time.Second)
	if s.wantTerm(1); refused != 1 || s.Nodes[3].Status.Pending > 0 {
		t.Errorf("%d refusals: %s", refused, s.Summary())
	}
}

// The sleeper's only way to the new roster is through callers that it has never heard of, and the quorum needs it.
func TestMemberThatSleptThroughTheReplacementOfAllItsPeersVotesAgain(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 4}).boot()
	sleeper, old := s.Nodes[0], s.Nodes[1:4]
	sleeper.Kill()
	for _, n := range old {
		joiner := s.Operators.Reshuffle([]*Node{n}, 1)[0]
		s.await("the epoch ends", time.Second, func() bool { return s.Oracle.Roster().Member(n.Signer.ID) == nil })
		joiner.Start()
		s.awaitVote(joiner, 2*time.Second)
		s.save(2 * time.Second)
		n.Kill()
	}
	s.Nodes[4].Kill()
	sleeper.Start()
	s.awaitVote(sleeper, 2*time.Second)
	s.save(2 * time.Second)
}

// The newcomer never starts, so the new epoch has no block, and what the others hold is its anchor.
func TestAControllerThatRestartsAtAnAnchorShowsTheLastCertifiedVersion(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 4}).boot()
	s.Nodes[2].Kill()
	s.Operators.Reshuffle(s.Nodes[3:], 1)
	n := s.Nodes[0]
	s.await("the epoch ends", time.Second, func() bool { return n.Status.Lineage.Roster().Epoch == 2 })
	s.run(100 * time.Millisecond)
	n.Kill()
	var shown []replica.Commit
	n.Watch = func(e *replica.Effects) { shown = append(shown, e.Commits...) }
	n.Start()
	s.run(100 * time.Millisecond)
	if len(shown) != 1 {
		t.Fatalf("it shows %d versions", len(shown))
	}
	if h, err := n.Status.Lineage.VerifyCommit(shown[0].Head.Certificate); err != nil || h.Root != s.Oracle.Top.Header.Root {
		t.Errorf("it shows %+v: %v", h, err)
	}
}
