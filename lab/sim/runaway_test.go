package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// runaway has the first leader give some nodes a chain of valid blocks, and returns the last. Chains of
// different variants are rivals. Each block has that many of the largest reports, from a stolen key.
func (s scene) runaway(to []*Node, variant int64, length, reports int) cert.Header {
	h, v, thief := s.Oracle.Top.Header, s.Oracle.Top.View, s.Switches[0]
	for at := v.Position(thief.ID); length > 0; length-- {
		h.Parent, h.ParentRoot, h.Height, h.Time = h.Hash(), h.Root, h.Height+1, h.Time+variant
		b, editor := new(pb.Block), v.Edit()
		for range reports {
			r := flowReport(0, 1)
			r.ProtoReflect().SetUnknown(padding(evidence.MaxReportSize - 256))
			at.Seq++
			e := thief.sign(r, at)
			s.Oracle.Signed(e)
			s.must(editor.Apply(e, h.Time))
			b.Entries = append(b.Entries, e.Raw)
		}
		v = editor.Finish(h.Height, h.Time)
		h.Root = v.Root()
		seal(s.Nodes[0].Signer, &h, b)
		for _, n := range to {
			n.Deliver(replica.Received{From: 1, Message: blockMessage(b)})
		}
		if h.Height%256 == 0 {
			s.run(400 * time.Microsecond)
		} else if reports > 0 {
			s.run(2 * time.Millisecond)
		}
	}
	return h
}

// A leader that ignores its window leaves blocks behind that no certificate clears. They must neither
// put later votes out of reach, nor leave no room for the next leader's block.
func TestRunawayLeaderCannotStallLaterTerms(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		length, reports int
		locked          bool
	}{
		"long":             {length: 600},
		"long and locked":  {length: 600, locked: true},
		"large and locked": {length: 30, reports: 64, locked: true},
		"many":             {length: 2100},
		"large":            {length: 35, reports: 64},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stage(t, Config{Seed: 1, Controllers: 4}).boot()
			liar := s.Nodes[0]
			s.await("nothing is in flight", time.Second, func() bool {
				return every(s.Nodes, func(n *Node) bool { return n.Head.Header.Height == uint64(len(s.Oracle.ballots.blocks)) })
			})
			liar.Faulty = true
			liar.Kill()
			// Until the liar has had its say, the others do not fetch each other's chains.
			s.Network.Impose(Rule{Kinds: Fetches, For: 20*time.Millisecond + time.Duration(min(c.reports, 1)*c.length)*4*time.Millisecond})
			s.runaway(s.Nodes[3:], 1, c.length, c.reports)
			tip := s.runaway(s.Nodes[1:3], 2, c.length, c.reports)
			if c.locked {
				s.Nodes[1].Deliver(replica.Received{From: 1, Message: s.lockWith(liar, &tip)})
			}
			s.save(2 * time.Second)
		})
	}
}

// lockWith waits for the honest votes for a block, and completes their lock with a liar's.
func (s scene) lockWith(liar *Node, h *cert.Header) *pb.PeerMessage {
	hash := h.Hash()
	votes := []*pb.Vote{liar.Signer.SignVote(&pb.Vote{Kind: cert.Prepare, Epoch: h.Epoch, Term: h.Term, Height: h.Height, Block: hash[:]})}
	s.Network.Filter = func(_, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if to == liar && KindOf(m) == Prepares && ident.Hash(m.GetVote().Block) == hash {
			votes = append(votes, m.GetVote())
		}
		return m
	}
	s.await("the chain is prepared", time.Second, func() bool { return len(votes) >= s.Oracle.Roster().Quorum() })
	lock := &pb.Certificate{Kind: cert.Prepare, Header: h.Bytes(), Votes: cert.Endorsements(votes[:s.Oracle.Roster().Quorum()])}
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Certificate{Certificate: lock}}
}
