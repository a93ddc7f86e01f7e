package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The oracle looks for the padding in all that honest controllers store and send. With 25 of them, padded
// stamps would make certificates that are too large to verify.
func TestPaddingIsNeitherStoredNorPassedOn(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 25} {
		s := stage(t, Config{Seed: 1, Controllers: size}).boot()
		liars, late := s.Nodes[:s.Oracle.Roster().F()], s.Nodes[size-1]
		for _, n := range liars {
			n.Faulty = true
		}
		s.Oracle.padded = true
		s.Network.Filter = func(from, _ *Node, m *pb.PeerMessage) *pb.PeerMessage {
			if from.Faulty {
				return padded(m, 24)
			}
			return m
		}
		late.Kill()
		s.save(time.Second)
		late.Start()
		s.Operators.Reshuffle(nil, 1)
		s.await("the next epoch commits", 2*time.Second, func() bool { return late.Head.Header.Epoch == 2 && late.Fresh() })
	}
}

func TestEntryWithUnsignedPaddingIsRefused(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 4}).boot()
	change, err := s.Cluster.Sign(s.Cluster.Plan, &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5002}})
	s.must(err)
	liar := s.Nodes[3]
	liar.Faulty = true
	vote := func(block byte) *pb.Vote {
		return liar.Signer.SignVote(&pb.Vote{Kind: cert.Prepare, Epoch: 1, Roster: s.Oracle.Roster().Hash[:], Term: 1, Height: 1, Block: append(make([]byte, 31), block)})
	}
	for name, raw := range map[string][]byte{"change": change.Entry(), "proof": accuse.DoubleVote(vote(0), vote(1)).Raw} {
		for _, extra := range [][]byte{padding(1000), nil} {
			root := s.Oracle.Top.Header.Root
			e, err := evidence.Parse(append(raw[:len(raw):len(raw)], extra...))
			s.must(err)
			s.Nodes[1].Deliver(replica.Submitted{Entry: e})
			s.run(200 * time.Millisecond)
			if committed := s.Oracle.Top.Header.Root != root; committed != (extra == nil) {
				t.Errorf("a %s with %d bytes of padding: committed is %t", name, len(extra), committed)
			}
		}
	}
}
