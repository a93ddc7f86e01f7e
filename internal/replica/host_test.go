package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	history "github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func hostNamed(machine, boot string) *pb.Host {
	return &pb.Host{Machine: []byte(machine), Boot: []byte(boot), Watermark: boot}
}

// hosted returns seven controllers that have voted on their first machines.
func hosted(t *testing.T) *cluster {
	t.Parallel()
	c := foundCluster(t, 7, 2, false)
	c.startOn(hostNamed("first", "1"), 1, 2, 3, 4, 5, 6, 7)
	c.wantAll(Voting)
	return c
}

func (c *cluster) startOn(host *pb.Host, ids ...ident.Member) {
	for _, id := range ids {
		c.member(id).host = host
		c.start(id)
	}
}

func TestAMovedFolderVotesOnlyAsANewIncarnation(t *testing.T) {
	c := hosted(t)
	m := c.member(1)
	old := m.restart.incarnation
	m.mark = durable.Watermark{}
	c.startOn(hostNamed("standby", "2"), 1)
	c.wantAll(Voting)
	renewed := m.restart.incarnation
	c.start(1)
	if c.wantAll(Voting); renewed == old || m.restart.incarnation != renewed {
		t.Errorf("its incarnations are %d, %d after the move, and %d after a restart", old, renewed, m.restart.incarnation)
	}
}

func TestFoldersThatNobodyCanReadmitWaitThoughVouchedForAndCanGoBack(t *testing.T) {
	c := hosted(t)
	c.startOn(hostNamed("standby", "2"), 1, 2, 3)
	for _, m := range c.members[:3] {
		c.step(m, Vouched{})
	}
	c.run(2 * time.Second)
	for _, m := range c.members[:3] {
		if m.last.Phase != Rejoining {
			t.Fatalf("controller %d is %s", m.id, m.last.Phase)
		}
	}
	c.startOn(hostNamed("first", "1"), 1, 2, 3)
	c.wantAll(Voting)
}

func TestNeitherARebootNorANewNameIsAMove(t *testing.T) {
	c := hosted(t)
	for _, host := range []*pb.Host{hostNamed("first", "2"), hostNamed("renamed", "2"), hostNamed("renamed", "3")} {
		c.startOn(host, 1, 2, 3, 4, 5, 6, 7)
		c.wantAll(Voting)
	}
}

func TestACounterThatACommandHasRaisedNeedsNoMorePeers(t *testing.T) {
	c := hosted(t)
	m := c.member(1)
	c.member(6).Replica, c.member(7).Replica = nil, nil
	m.log = append(m.log, &pb.Record{Kind: &pb.Record_Memory{Memory: &pb.Memory{Incarnation: m.restart.incarnation, Counter: m.core.Counter() + 1}}})
	m.durable = len(m.log)
	c.start(1)
	c.await("c1 votes", func() bool { return m.last.Phase == Voting })
}

func TestNewContainersVoteOnFiveAnswersAndOnNoVoucher(t *testing.T) {
	t.Parallel()
	c := foundCluster(t, 7, 2, false)
	c.startOn(&pb.Host{Boot: []byte("1")}, 1, 2, 3, 4, 5, 6, 7)
	c.wantAll(Voting)
	c.member(6).Replica, c.member(7).Replica = nil, nil
	for _, m := range c.members[:3] {
		m.mark = durable.Watermark{}
		c.startOn(&pb.Host{Boot: []byte("2")}, m.id)
		c.step(m, Vouched{})
	}
	if c.run(time.Second); c.member(1).last.Phase != Probing {
		t.Fatalf("c1 is %s", c.member(1).last.Phase)
	}
	c.start(6)
	c.await("c1 votes", func() bool { return c.member(1).last.Phase == Voting })
}

func TestARecoveryAdmitsMovedFoldersOnceThoseLeftBehindHaveNoQuorum(t *testing.T) {
	t.Run("machines", func(t *testing.T) { moveAndRecover(t, hostNamed("first", "1"), hostNamed("standby", "2")) })
	t.Run("containers", func(t *testing.T) {
		moveAndRecover(t, &pb.Host{Boot: []byte("1")}, &pb.Host{Boot: []byte("2")})
	})
}

func TestCopiedFoldersWaitThoughNoIdTellsTheMachinesApart(t *testing.T) {
	t.Parallel()
	for _, id := range [][]byte{nil, []byte("cloned")} {
		c := foundCluster(t, 7, 2, false)
		c.startOn(&pb.Host{Machine: id, Boot: []byte("1"), Born: 1}, 1, 2, 3, 4, 5, 6, 7)
		c.wantAll(Voting)
		c.startOn(&pb.Host{Machine: id, Boot: []byte("2"), Born: 2}, 1, 2, 3)
		if c.run(time.Second); c.member(1).last.Phase != Rejoining {
			t.Fatalf("with the id %q, c1 is %s", id, c.member(1).last.Phase)
		}
	}
}

func TestRebootedContainersVoteAfterARecoveryOnceFivePeersHaveEnteredIt(t *testing.T) {
	c := recovered(t)
	for _, m := range c.members {
		m.stored.Memory.Host = &pb.Host{Boot: []byte("1"), Born: 1}
	}
	again := &pb.Host{Boot: []byte("2"), Born: 1}
	c.startOn(again, 1, 2, 3, 4, 5)
	if c.run(time.Second); c.member(1).last.Phase == Voting {
		t.Fatal("c1 votes on four answers")
	}
	c.startOn(again, 6)
	c.await("c1 votes", func() bool { return c.member(1).last.Phase == Voting })
}

// recovered returns seven stopped controllers whose folders have entered a lossless order.
func recovered(t *testing.T) *cluster {
	t.Parallel()
	h := branch(3, 1)
	h.Lineage = h.Abandoned(h.Head.View)
	h.Head = h.Head.Enter(h.Lineage)
	h.Commit()
	return onDisks(t, slices.Repeat([]*history.Chain{h}, 7)...)
}

func moveAndRecover(t *testing.T, first, standby *pb.Host) {
	c := recovered(t)
	for _, m := range c.members[:3] {
		m.stored.Memory.Host = first
	}
	c.startOn(standby, 1, 2, 3, 4, 5)
	if c.run(time.Second); c.member(1).last.Phase != Rejoining {
		t.Fatalf("c1 is %s", c.member(1).last.Phase)
	}
	c.start(6)
	c.await("c1 votes", func() bool { return c.member(1).last.Phase == Voting })
}
