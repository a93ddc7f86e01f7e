package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// None of these is false, and each is simply of no use. Reading them could take all of a voter's time.
func TestUselessTrafficIsDroppedAndRecorded(t *testing.T) {
	t.Parallel()
	passed := slices.Repeat([]lanes.ID{{Owner: 1, From: lanes.Position{End: 1}, Length: lanes.MinLength}}, 12000)
	for name, junk := range map[string]func(*Node) *pb.PeerMessage{
		"acks":    func(*Node) *pb.PeerMessage { return lanes.AcksMessage(1, 1, passed, nil, false) },
		"fetches": func(*Node) *pb.PeerMessage { return lanes.FetchMessage(1, 1, passed) },
		"old certificates": func(n *Node) *pb.PeerMessage {
			c := &pb.Certificate{Header: n.Head.Header.Bytes(), Votes: []*pb.Endorsement{{Signature: make([]byte, 64<<10)}}}
			return &pb.PeerMessage{Kind: &pb.PeerMessage_Certificate{Certificate: c}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stage(t, Config{Seed: 1}).boot()
			liar, victim := s.Nodes[6], s.Nodes[1]
			liar.Faulty = true
			count, m := offences(victim), junk(victim)
			for sent := range 40 {
				if *count > 0 && sent < 30 {
					t.Fatal("a backlog is an offence")
				}
				victim.Deliver(replica.Received{From: liar.Signer.ID, Message: m})
				s.run(time.Millisecond)
			}
			if *count == 0 {
				t.Error("it may go on for ever")
			}
			s.save(100 * time.Millisecond)
		})
	}
}

// The oracle fails the run if an honest peer is blamed.
func TestALongBacklogAfterAPauseIsNoOffence(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	peer, sleeper := s.Nodes[6], s.Nodes[1]
	sleeper.Pause()
	s.run(time.Second)
	m := lanes.AcksMessage(1, 1, slices.Repeat([]lanes.ID{{Owner: 1, From: lanes.Position{End: 1}, Length: lanes.MinLength}}, 2000), nil, false)
	for range 400 {
		sleeper.Deliver(replica.Received{From: peer.Signer.ID, Message: m})
	}
	sleeper.Resume()
	s.awaitVote(sleeper, time.Second)
	s.run(time.Second)
}
