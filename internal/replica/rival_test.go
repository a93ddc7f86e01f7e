package replica

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	history "github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The cluster removes c5. Three of the rest then start from an older backup, on an order that supersedes that history. c4 runs on in it.
func TestAControllerCrossesFromARivalHistoryToAnOrderThatNamesIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 2)
	backup, roster := c.member(1).head, c.Plan.NextRoster()
	roster.Members = roster.Members[:4]
	c.submit(2, c.Change(&pb.PlanEdit{Roster: must.Get(roster.MarshalVT())}))
	rival := c.member(4)
	c.await("c4 is in epoch 2", func() bool { return rival.head.Header.Epoch == 2 && rival.head.Certificate != nil })
	c.member(5).Replica = nil

	roster.Members[0].ApiAddress, roster.Terms = "c1.example:1", &pb.RecoveryTerms{LossUntil: c.clock().Add(CanvassTime).UnixMicro()}
	signers := history.Of(c.Cluster)
	order, _ := signers.Order(backup.View, roster, rival.lineage)
	lineage := must.Get(signers.Lineage.Follow(order))
	for _, m := range c.members[:3] {
		m.stored, m.log, m.durable = durable.State{Head: backup.Enter(lineage), Lineage: lineage, Memory: m.memory()}, nil, 0
		c.start(m.id)
	}
	c.run(CanvassTime)
	c.await("c4 has a block of the order's epoch", func() bool { return rival.head.Header.Epoch == 3 && rival.head.Certificate != nil })
	if _, err := c.member(1).lineage.VerifyCommit(rival.head.Certificate); err != nil || c.member(1).lineage.At(2) != nil || rival.lineage.At(2) == nil {
		t.Errorf("they do not end in one epoch, each by its own way: %v", err)
	}
}

func TestARivalsNewcomerStopsThoughTheOrderGivesItsNumberToAnother(t *testing.T) {
	t.Parallel()
	admitting := func(c *history.Chain, seed byte) (*pb.Roster, cert.Signer) {
		key, roster := keys.FromSeed[keys.Controller]([32]byte{seed}), c.Plan.NextRoster()
		roster.Members = append(roster.Members, bootstrap.Member{Controller: bootstrap.Local(8)[7], Key: key.Public(), Incarnation: 1}.Wire(8))
		return roster, cert.Signer{Cluster: c.Plan.Cluster(), ID: 8, Key: key}
	}
	rival, recovered := history.New(2, 1), history.New(2, 1)
	roster, newcomer := admitting(rival, 1)
	rival.Commit(must.Get(rival.Sign(rival.Plan, &pb.PlanEdit{Roster: must.Get(roster.MarshalVT())})).Entry())
	rival.NextEpoch()
	roster, _ = admitting(recovered, 2)
	roster.Terms = &pb.RecoveryTerms{LossUntil: 1}
	order, _ := recovered.Order(recovered.Head.View, roster, rival.Lineage)

	head := rival.Commit().Head
	now := time.UnixMicro(head.Header.Time)
	r := New(now, Config{Signer: newcomer, Workers: 1}, durable.State{Head: head, Lineage: rival.Lineage, Memory: &pb.Memory{Incarnation: 1}})
	r.Step(now, Introduced{Change: order})
	if s := r.Flush(now).Status; s.Phase != Outside || s.Lineage.Roster().Epoch != 3 {
		t.Errorf("it is %s in epoch %d", s.Phase, s.Lineage.Roster().Epoch)
	}
}
