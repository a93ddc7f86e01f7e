package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
)

// The operators have signed two orders with the same epoch and members. A liar shows one with the other's first certificate.
func TestTheVotesForOneOrderDoNotBeginItsRival(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ ownVotes, ownLabel bool }{
		"the rival's certificate":           {},
		"the rival's votes under its label": {ownLabel: true},
		"its own certificate":               {ownVotes: true, ownLabel: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stage(t, Config{Seed: 1}).boot()
			each(s.Nodes, func(n *Node) { n.Faulty = true }) // The oracle knows of neither order.
			top, victim := s.Oracle.Top, s.Nodes[6]
			lossUntil := top.Header.Time + time.Minute.Microseconds()
			shown, voted := chain.Of(s.Cluster).Drafted(top.View, lossUntil), chain.Of(s.Cluster).Drafted(top.View, lossUntil+1)
			if c.ownVotes {
				voted = shown
			}
			anchor, _ := shown.Anchor()
			first := chain.Certify(s.Cluster, voted.Roster(), cert.Commit, &cert.Header{Epoch: anchor.Epoch, Term: 1, Height: anchor.Height + 1})
			if c.ownLabel {
				first.Roster = shown.Roster().Hash[:]
			}
			order := shown.Since(1)[0]
			order.GetRecovery().First = first
			victim.Deliver(replica.Received{From: 1, Message: epochMessage(order)})
			s.run(promise)
			if follows := victim.Status.Lineage.Roster().Epoch == anchor.Epoch; follows != c.ownVotes {
				t.Errorf("it follows the order: %v%s", follows, s.Summary())
			}
		})
	}
}
