package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func epochMessage(change *pb.EpochChange) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_EpochNews{EpochNews: &pb.EpochNews{Changes: []*pb.EpochChange{change}}}}
}

// Two liars alone see the block that evicts one of them certified, and only three honest controllers hold it.
// The liars tell the rest at the worst moment, and say no more. The three must not let go of the block.
func TestEvictionThatOnlyTheLiarsSeeCertifiedLosesNothing(t *testing.T) {
	t.Parallel()
	restart := func(n *Node) { n.Kill(); n.Start() }
	junk, _ := (&pb.Roster{Epoch: 1000}).MarshalVT()
	for name, c := range map[string]struct {
		before, after func(*Node)
		junk          bool
	}{
		"followed by a made-up epoch":                  {junk: true},
		"followed by a made-up epoch and a checkpoint": {junk: true, after: func(n *Node) { n.Deliver(replica.CheckpointDue{}) }},
		"to controllers that have just restarted, and are slow to check their blocks": {
			before: func(n *Node) { n.JobTime = 10 * time.Second; restart(n) },
			after:  func(n *Node) { n.JobTime = time.Millisecond; n.Deliver(replica.CheckpointDue{}) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stage(t, Config{Seed: 1}).boot()
			liars, honest := s.Nodes[:2], s.Nodes[2:7]
			liars[0].Faulty, liars[1].Faulty = true, true
			s.Network.Impose(Rule{Kinds: Commits | Certificates | Probes | EpochChanges, To: honest, For: time.Hour})
			s.Network.Impose(Rule{Kinds: Cuts | Blocks | Transfers, To: honest[3:], For: time.Hour})
			joiner := s.Operators.Reshuffle(liars[1:], 1)[0]
			s.await("a liar has the certificate", time.Second, func() bool { return liars[0].Status.Lineage.Roster().Epoch == 2 })
			change := liars[0].Status.Lineage.Since(1)[0]
			last, _ := cert.ParseHeader(change.GetCertificate().Header)
			for _, n := range liars {
				n.Kill()
			}
			for _, n := range honest {
				if c.before != nil {
					c.before(n)
				}
				n.Deliver(replica.Received{From: 1, Message: epochMessage(change)})
				if c.junk {
					n.Deliver(replica.Received{From: 1, Message: epochMessage(&pb.EpochChange{Roster: junk})})
				}
			}
			s.run(300 * time.Millisecond)
			if c.after != nil {
				for _, n := range honest {
					c.after(n)
					s.run(60 * time.Millisecond)
					restart(n)
				}
			}
			s.Network.Heal()
			joiner.Start()
			s.save(3 * time.Second)
			if top := s.Oracle.Top.Header; top.Epoch != 2 || top.Height <= last.Version() {
				t.Errorf("the newest block is %+v", top.Mark())
			}
		})
	}
}

// A made-up change is an offence however far ahead it claims to be, unless it cannot be checked yet.
// Then it is dropped, and changes nothing.
func TestUnverifiedEpochChangeChangesNothing(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 4}).boot()
	victim := s.Nodes[1]
	s.Nodes[0].Faulty = true
	blamed := offences(victim)
	for _, epoch := range []uint64{1000, 2} {
		roster := s.Cluster.Plan.NextRoster()
		roster.Epoch = epoch
		raw, _ := roster.MarshalVT()
		victim.Deliver(replica.Received{From: 1, Message: epochMessage(&pb.EpochChange{Roster: raw})})
	}
	if s.run(200 * time.Millisecond); *blamed == 0 || !victim.Voting() || victim.Status.Lineage.Roster().Epoch != 1 {
		t.Errorf("%d offences:%s", *blamed, s.Summary())
	}
}
