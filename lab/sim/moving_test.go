package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// leaderNow returns the node that leads the newest term.
func (s scene) leaderNow() *Node {
	newest := s.Nodes[0]
	for _, n := range s.Nodes {
		if n.Status.Term > newest.Status.Term {
			newest = n
		}
	}
	return s.Nodes[newest.Status.Leader-1]
}

func TestAPauseThatMovesFromLeaderToLeaderStaysWithinThePromise(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond} {
		s := stage(t, Config{Seed: 1}).boot()
		s.Load(100)
		for range 15 {
			leader, term := s.leaderNow(), s.Oracle.Top.Header.Term
			leader.Pause()
			s.After(length, leader.Resume)
			if s.run(length + 50*time.Millisecond); s.Oracle.Top.Header.Term == term {
				t.Fatalf("a leader kept its term through a pause of %v", length)
			}
		}
		s.wantNoWaitOver(promise)
	}
}

// Four survivors and a controller that complains without its memory can end terms, but certify nothing.
func TestAnOutageLeavesTheDeadlineAsItWas(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	plain := s.Nodes[3].Status.Deadline
	s.Nodes[0].Wipe()
	s.Nodes[1].Kill()
	s.Nodes[2].Kill()
	s.Nodes[0].Start()
	for range 400 {
		roster := s.Oracle.Roster()
		v := s.Nodes[0].Signer.SignVote(&pb.Vote{Kind: cert.Complaint, Epoch: roster.Epoch, Roster: roster.Hash[:], Term: s.Nodes[3].Status.Term})
		each(s.Nodes[3:], func(n *Node) {
			n.Deliver(replica.Received{From: s.Nodes[0].Signer.ID, Message: &pb.PeerMessage{Kind: &pb.PeerMessage_Vote{Vote: v}}})
		})
		s.run(50 * time.Millisecond)
	}
	if s.Nodes[3].Status.Term < 10 || s.Nodes[3].Status.Deadline > plain {
		t.Fatalf("in term %d the deadline is %v", s.Nodes[3].Status.Term, s.Nodes[3].Status.Deadline)
	}
	s.Nodes[1].Start()
	s.Nodes[2].Start()
	s.awaitVote(s.Nodes[0], 2*time.Second)
	s.leaderNow().Pause()
	s.save(promise)
}

func TestOldPingsGetTheCertificateOnceInAHeartbeat(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.run(time.Second)
	shown := s.sent(AllKinds, func(m *pb.PeerMessage) bool { return m.GetCertificate() != nil })
	for nonce := range uint64(1000) {
		ping := &pb.Ping{Nonce: nonce, Term: 1, Committed: &pb.Mark{Epoch: 1, Term: 1, Height: 1}}
		s.Nodes[1].Deliver(replica.Received{From: 3, Message: &pb.PeerMessage{Kind: &pb.PeerMessage_Ping{Ping: ping}}})
	}
	if s.run(time.Millisecond); *shown != 1 {
		t.Errorf("%d certificates were sent", *shown)
	}
}

// The network holds back what one honest controller sends another, and then delivers it all at once. The oracle fails
// the run if that peer is blamed.
func TestABacklogOfAnHonestPeerIsNoOffence(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	witness, peer := s.Nodes[1], s.Nodes[2]
	old := []*pb.PeerMessage{
		{Kind: &pb.PeerMessage_Certificate{Certificate: witness.Head.Certificate}},
		lanes.AcksMessage(1, 0, make([]lanes.ID, 100), nil, false),
	}
	for i := range 20_000 {
		witness.Deliver(replica.Received{From: peer.Signer.ID, Message: old[i%len(old)]})
	}
	if s.run(100 * time.Millisecond); len(witness.Status.Unable) > 0 {
		t.Errorf("it calls %v silent", witness.Status.Unable)
	}
	s.Nodes[5].Kill()
	s.Nodes[6].Kill()
	s.save(promise)
}

// Of six, a quorum can spare one more than may lie. The one that returns has begun to fetch a view that is gone by now.
func TestAControllerGivesUpAnOldViewThatTheRestOfAQuorumLacks(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 6}).boot()
	s.Load(50)
	n := s.Nodes[5]
	s.Network.Isolate(n)
	s.run(promise)
	n.Deliver(replica.Witnessed{Certificate: s.Oracle.Top.Certificate})
	s.run(3 * time.Second)
	s.Nodes[3].Pause()
	s.Nodes[4].Pause()
	s.Network.Heal()
	s.awaitVote(n, promise)
}
