package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// All are locked on a block that none knows to be final. The next leader would undo it, by following the newest final one.
func TestNoOpeningGoesBackBehindALock(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(c *pb.Cut, final durable.Head){
		"a true opening":           nil,
		"it shows the true lock":   func(*pb.Cut, durable.Head) {},
		"it shows an earlier lock": func(c *pb.Cut, final durable.Head) { c.Lock = final.Certificate },
		"it alters the handovers to suit": func(c *pb.Cut, final durable.Head) {
			c.Lock = final.Certificate
			for _, v := range c.Handovers {
				v.LockTerm, v.Height, v.Block = final.Header.Term, final.Header.Height, c.Parent
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stage(t, Config{Seed: 1}).boot().settle()
			liar, prepares := s.Nodes[1], 0
			liar.Faulty = true
			s.Network.Impose(Rule{Kinds: Commits | Certificates, For: time.Hour})
			s.run(30 * time.Millisecond)
			s.Switches[0].Report()
			s.run(60 * time.Millisecond)
			s.Nodes[0].Crash()
			final := s.Oracle.Top
			hash := final.Header.Hash()
			s.Network.Filter = func(from, _ *Node, m *pb.PeerMessage) *pb.PeerMessage {
				if from != liar && KindOf(m) == Prepares && m.GetVote().Term == 2 {
					prepares++
				}
				if from != liar || spoil == nil || m.GetLane().GetTerm() != 2 || m.GetLane().GetCut() == nil {
					return m
				}
				c := new(pb.Cut)
				if must.Pass(t, c.UnmarshalVT(m.GetLane().GetCut().Cut)); len(c.Handovers) == 0 {
					return nil
				}
				c.Height, c.Parent = final.Header.Height+1, hash[:]
				spoil(c, final)
				return signedCut(liar.Signer, c)
			}
			blamed := offences(s.Nodes[2])
			if s.run(promise); (prepares > 0) != (spoil == nil) || (*blamed > 0) != (spoil != nil) {
				t.Errorf("%d votes to prepare in the liar's term, and %d offences:%s", prepares, *blamed, s.Summary())
			}
		})
	}
}
