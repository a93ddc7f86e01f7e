package replica

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	history "github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// overtaken returns four stopped controllers that have entered an order with a loss, and a version that the old epoch saved
// after that loss, and before the present time.
func overtaken(t *testing.T) (*cluster, *pb.Certificate) {
	t.Parallel()
	c := newCluster(t, 4, 2)
	backup, roster := c.member(1).head, c.Plan.NextRoster()
	roster.Terms = &pb.RecoveryTerms{LossUntil: c.clock().UnixMicro()}
	c.run(time.Second)
	saved, signers := c.member(1).head.Certificate, history.Of(c.Cluster)
	order, _ := signers.Order(backup.View, roster)
	lineage := must.Get(signers.Lineage.Follow(order))
	for _, m := range c.members {
		m.stored, m.log, m.durable = durable.State{Head: backup.Enter(lineage), Lineage: lineage, Memory: m.memory()}, nil, 0
		m.Replica = nil
	}
	c.run(time.Second)
	return c, saved
}

// begin starts controllers, and runs them until the epoch's first blocks are long past.
func (c *cluster) begin(ids ...ident.Member) {
	for _, id := range ids {
		c.start(id)
	}
	c.run(CanvassTime + 10*time.Second)
}

func (c *cluster) wantAll(phase Phase) {
	c.tb.Helper()
	c.run(time.Second)
	for _, m := range c.members {
		if m.last.Phase != phase {
			c.tb.Errorf("controller %d is %s, not %s: %s", m.id, m.last.Phase, phase, m.last.Why)
		}
	}
}

func TestAVersionFromBeforeTheFirstBlockVoidsAnOrderAfterARestartOfAll(t *testing.T) {
	c, saved := overtaken(t)
	c.begin(1, 2, 3, 4)
	c.begin(1, 2, 3, 4)
	c.wantAll(Voting)
	c.step(c.member(1), Witnessed{Certificate: saved})
	c.wantAll(Halted)
}

func TestAMemberThatMissedTheFirstBlockPassesAWitnessOn(t *testing.T) {
	c, saved := overtaken(t)
	c.begin(1, 2, 3)
	c.begin(4)
	c.member(4).recoveryOrder.beginning = cert.Header{} // As after a transfer of the view.
	c.step(c.member(4), Witnessed{Certificate: saved})
	c.run(time.Second)
	for _, m := range c.members[:3] {
		if m.last.Phase != Halted {
			t.Errorf("controller %d is %s", m.id, m.last.Phase)
		}
	}
}

func TestAMemberThatHaltedBeforeItReachedItsPeersPassesTheWitnessOn(t *testing.T) {
	c, saved := overtaken(t)
	c.begin(1, 2, 3)
	c.intercept = func(_, _ ident.Member, _ *pb.PeerMessage) *pb.PeerMessage { return nil }
	c.start(4)
	late := c.member(4)
	c.step(late, Witnessed{Certificate: saved})
	c.await("c4 halts", late.halted)
	c.step(late, Witnessed{Certificate: c.member(1).head.Certificate})
	c.await("c4 goes on", func() bool { return !late.halted() })
	c.intercept = nil
	c.await("c1 halts", c.member(1).halted)
}

func TestAVersionFromAfterTheFirstBlockHaltsNobodyAndAllTellOfIt(t *testing.T) {
	c, _ := overtaken(t)
	returned := newCluster(t, 4, 2)
	c.begin(1, 2, 3, 4)
	returned.run(c.now)
	c.step(c.member(1), Witnessed{Certificate: returned.member(1).head.Certificate})
	c.wantAll(Voting)
	for _, m := range c.members {
		if m.last.Outlived == 0 {
			t.Errorf("controller %d does not say that a version is lost", m.id)
		}
	}
}

func TestASealedControllerStaysHaltedWhenItsEpochTurnsOutToHaveBegun(t *testing.T) {
	c, saved := overtaken(t)
	c.start(4)
	sealed := c.member(4)
	c.step(sealed, Witnessed{Certificate: saved})
	c.await("c4 halts", sealed.halted)
	c.run(10 * ms)
	sealed.Replica = nil
	c.begin(1, 2, 3)

	c.intercept = func(_, _ ident.Member, _ *pb.PeerMessage) *pb.PeerMessage { return nil }
	sealed.Replica = New(c.clock(), Config{Signer: c.Signer(4), Workers: 1, Watermark: sealed.mark, Held: "sealed"}, must.Get(durable.Fold(sealed.stored, sealed.log)))
	c.flush(sealed)
	c.step(sealed, Witnessed{Certificate: c.member(1).head.Certificate})
	c.run(time.Second)
	if s := sealed.last; s.Phase != Halted || s.Why != "sealed" {
		t.Errorf("it has promised not to vote, and is %s: %s", s.Phase, s.Why)
	}
}
