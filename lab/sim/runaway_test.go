package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// runaway has the first leader give some nodes a chain of cuts after that one. It acks them too, and with a fellow's
// ack they are admitted as soon as one honest voter has. Each has that many of the largest reports, from a stolen key.
// Chains of different variants are rivals.
func (s scene) runaway(to []*Node, tip *lanes.Cut, variant int64, length, reports int) {
	leader, thief := s.Nodes[0], s.Switches[0]
	root, at := s.Oracle.Top.Header.Root, s.Oracle.Top.View.Position(thief.ID)
	tell := func(m *pb.PeerMessage) {
		for _, n := range to {
			n.Deliver(replica.Received{From: 1, Message: m})
			if m.GetLane().GetCut() != nil {
				n.Deliver(replica.Received{From: 6, Message: m})
				n.Deliver(replica.Received{From: 7, Message: m})
			}
		}
	}
	for range length {
		var named []*pb.CutBatch
		b := &pb.Batch{Version: s.Oracle.Top.View.Version(), Root: root[:]}
		for range reports {
			at.Seq++
			e := thief.sign(longestReport(), at)
			s.Oracle.Signed(e)
			b.Entries = append(b.Entries, e.Raw)
		}
		id := lanes.ID{Owner: 1, From: tip.To[0], Length: lanes.BlockLength}
		if reports > 0 {
			id.Digest = lanes.Digest(leader.Signer.SignBatch(b, cert.EntryIDs(b.Entries)), id.Length)
			named = []*pb.CutBatch{{Owner: 1, Length: uint32(lanes.BlockLength), Digest: id.Digest[:]}}
		}
		m := signedCut(leader.Signer, childOf(tip, tip.Wire.Time+variant, named...))
		tip, _ = lanes.ParseCut(s.Oracle.Roster(), m.GetLane().GetCut().Cut)
		if tell(m); reports > 0 {
			tell(lanes.BatchMessage(1, 1, id, b))
			s.run(time.Millisecond)
		}
	}
}

// A leader that ignores its window leaves blocks behind that no certificate clears. They must neither
// put later votes out of reach, nor leave no room for the next leader's block. To get that far it is given
// the acks of one more controller than may lie.
func TestRunawayLeaderCannotStallLaterTerms(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		length, reports int
		lost            Kinds
		rivals          bool
	}{
		"long":               {length: 600, lost: Prepares},
		"long and locked":    {length: 600, lost: Commits},
		"many":               {length: 2100, lost: Prepares},
		"many and locked":    {length: 2100, lost: Commits},
		"rivals":             {length: 600, lost: Prepares, rivals: true},
		"rivals, one locked": {length: 600, lost: Commits, rivals: true},
		"large rivals":       {length: 70, reports: 31, lost: Prepares, rivals: true},
		"large":              {length: 70, reports: 31, lost: Prepares},
		"large and locked":   {length: 70, reports: 31, lost: Commits},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stage(t, Config{Seed: 1}).boot()
			var tip *lanes.Cut
			s.sent(Cuts, func(m *pb.PeerMessage) bool {
				tip, _ = lanes.ParseCut(s.Oracle.Roster(), m.GetLane().GetCut().GetCut())
				return true
			})
			s.await("nothing is in flight", time.Second, func() bool {
				return tip != nil && every(s.Nodes, func(n *Node) bool { return n.Head.Header.Opening == tip.Hash })
			})
			s.Network.Filter = nil
			s.Nodes[0].Faulty = true
			s.Nodes[0].Kill()
			before := len(s.Oracle.ballots.blocks)
			s.Network.Impose(Rule{Kinds: c.lost, For: 400 * time.Millisecond})
			if c.rivals {
				// Until the liar has had its say, the others do not see each other's chains.
				s.Network.Impose(Rule{Kinds: Cuts, From: s.Nodes[1:2], For: 150 * time.Millisecond})
				s.Network.Impose(Rule{Kinds: Cuts, To: s.Nodes[1:2], For: 150 * time.Millisecond})
				s.runaway(s.Nodes[1:2], tip, 1, c.length, c.reports)
				s.runaway(s.Nodes[2:], tip, 0, c.length, c.reports)
			} else {
				s.runaway(s.Nodes[1:], tip, 0, c.length, c.reports)
			}
			s.save(2 * time.Second)
			if made := len(s.Oracle.ballots.blocks) - before; made < 30 {
				t.Errorf("only %d blocks were made", made)
			}
		})
	}
}
