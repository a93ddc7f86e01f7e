package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// opening is a member whose folder opens slowly.
type opening struct {
	*HeadStart
	c  *cluster
	id ident.Member
	// lie, if set, changes what it receives.
	lie func(from ident.Member, m *pb.PeerMessage) *pb.PeerMessage
}

// beginOpening gives the last member, which is stopped, a head start from the end of its log.
func (c *cluster) beginOpening() *opening {
	const id = 7
	m := c.member(id)
	o := &opening{HeadStart: NewHeadStart(id, c.Plan.Roster(), [2]uint64{7, 1 << 40}), c: c, id: id}
	o.Logged(must.Get(durable.Fold(m.stored, m.log[:m.durable])).Head.Header)
	c.intercept = func(from, to ident.Member, message *pb.PeerMessage) *pb.PeerMessage {
		if to == id && m.Replica == nil {
			if o.lie != nil {
				message = o.lie(from, message)
			}
			o.Receive(c.clock(), from, message)
		}
		return message
	}
	return o
}

func (o *opening) run(d time.Duration) {
	for end := o.c.now + d; o.c.now < end; o.c.run(2 * ms) {
		for _, e := range o.Flush(o.c.clock()) {
			o.c.send(o.id, e)
		}
	}
}

func (o *opening) end() *member {
	c, m := o.c, o.c.member(o.id)
	m.log = m.log[:m.durable]
	m.Replica = New(c.clock(), Config{Signer: c.Signer(o.id), Workers: 4, Watermark: m.mark}, must.Get(durable.Fold(m.stored, m.log)))
	m.Step(c.clock(), o.End())
	c.flush(m)
	return m
}

// reboot stops the last member's machine, and has the others commit so many reports, each in its own block.
func (c *cluster) reboot(reports int) *member {
	m := c.member(7)
	m.Replica, m.mark = nil, durable.Watermark{}
	c.commit(reports)
	return m
}

func (c *cluster) commit(reports int) {
	for range reports {
		c.submit(1, c.S[0].Report())
		c.await("a commit", c.saved)
	}
}

func TestAStartVotesOnOldAnswersThoughTwoWhoGaveThemHaveCrashed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 2)
	c.reboot(3)
	o := c.beginOpening()
	o.run(300 * ms)
	c.member(5).Replica, c.member(6).Replica = nil, nil
	o.run(3 * time.Second)
	m := o.end()
	c.await("its vote", func() bool { return m.last.Phase == Voting })
	c.await("a quorum", func() bool { return c.clock().Before(c.member(1).last.WritableUntil) })
	c.commit(1)
}

func TestOldAnswersStillShowAnOldDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 2)
	copied := c.member(7).durable
	c.commit(3)
	c.reboot(0).durable = copied
	o := c.beginOpening()
	o.run(300 * ms)
	for _, peer := range c.members[:6] {
		peer.Replica = nil
	}
	o.run(3 * time.Second)
	m := o.end()
	if c.run(time.Second); !strings.Contains(m.restart.lost, "its disk is old") || m.last.Votes > 0 {
		t.Errorf("it is %s after %d votes: %s", m.last.Phase, m.last.Votes, m.last.Why)
	}
}

func TestAnswersToAnEarlierStartCountForNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 2)
	c.reboot(1)
	o := c.beginOpening()
	o.lie = func(_ ident.Member, m *pb.PeerMessage) *pb.PeerMessage {
		if reply := m.GetProbeReply(); reply != nil {
			reply.Nonce++
		}
		return m
	}
	o.run(300 * ms)
	if m := o.end(); len(m.restart.answered) > 0 {
		t.Errorf("it counts the answers of %v", m.restart.answered)
	}
}

func TestBlocksAreFetchedWhileTheFolderOpensThoughTwoPeersLie(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 2)
	c.reboot(100)
	o, lies := c.beginOpening(), 0
	o.lie = func(from ident.Member, m *pb.PeerMessage) *pb.PeerMessage {
		if run := m.GetCatchupReply().GetRun(); run != nil && (from == 6 || from == 1) { // It asks those first.
			run.Blocks[0].Entries, lies = [][]byte{{1}}, lies+1
		}
		return m
	}
	o.run(500 * ms)
	reached := c.member(3).head.Header.Height
	c.intercept = func(ident.Member, ident.Member, *pb.PeerMessage) *pb.PeerMessage { return nil }
	m := o.end()
	if c.run(hop); lies == 0 || m.head.Header.Height+10 < reached || len(m.offences) > 0 {
		t.Errorf("after %d lies it is at %d of %d, with the offences %v", lies, m.head.Header.Height, reached, m.offences)
	}
	if o.stock != nil {
		t.Error("the head start still holds the blocks")
	}
}

func TestFetchedBlocksThatDoNotFollowTheViewAreDropped(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 2)
	c.reboot(80)
	o := c.beginOpening()
	o.Logged(c.member(1).head.Header)
	c.commit(5)
	o.run(300 * ms)
	m := o.end()
	if c.await("its vote", func() bool { return m.last.Phase == Voting && c.saved() }); len(m.offences) > 0 {
		t.Errorf("it blames %v", m.offences)
	}
}

func TestAHeadStartAmongOtherMembersIsIgnored(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 2)
	c.reboot(1)
	o := c.beginOpening()
	o.run(300 * ms)
	o.roster = &cert.Roster{Epoch: o.roster.Epoch}
	if m := o.end(); len(m.restart.answered) > 0 {
		t.Errorf("it counts the answers of %v", m.restart.answered)
	}
}

func TestACheckpointWaitsForTheFirstCatchUpButNotForEver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 2)
	m := c.reboot(80)
	c.intercept = func(_, _ ident.Member, message *pb.PeerMessage) *pb.PeerMessage {
		if message.GetCatchupReply() != nil {
			return nil
		}
		return message
	}
	c.start(m.id)
	for _, want := range []bool{false, true} {
		c.run(2 * time.Second)
		if m.Step(c.clock(), CheckpointDue{Repeated: true}); !m.catchingUp.behind() || m.disk.checkpointDue != want {
			t.Errorf("after %v it is %s, and a checkpoint is due: %t", m.awake, m.last.Phase, !want)
		}
	}
}

func TestOnlyTheCheckpointOfAFetchedViewIsAwaited(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 2)
	m := c.reboot(80)
	c.intercept = func(_, _ ident.Member, message *pb.PeerMessage) *pb.PeerMessage {
		if reply := message.GetCatchupReply(); reply.GetRun() != nil {
			reply.Kind = &pb.CatchupReply_Lack{Lack: pb.CatchupLack_CATCHUP_LACK_GONE}
		}
		return message
	}
	c.start(m.id)
	if c.await("a checkpoint", func() bool { return m.checkpoint != nil }); !m.checkpoint.Awaited || m.last.Phase == Voting {
		t.Fatalf("it is %s, and its checkpoint is awaited: %t", m.last.Phase, m.checkpoint.Awaited)
	}
	c.step(m, Checkpointed{}, CheckpointDue{})
	if c.await("its vote", func() bool { return m.last.Phase == Voting }); m.checkpoint.Awaited {
		t.Error("the next checkpoint is awaited too")
	}
}

func TestAnEmptyDiskFetchesAViewWhileItsFolderOpens(t *testing.T) {
	t.Parallel()
	for _, opens := range []time.Duration{2 * ms, 8 * ms, 3 * time.Second} { // Nothing has come, a piece is on its way, and all is there.
		c := newCluster(t, 7, 2)
		m := c.reboot(20)
		m.durable = 0
		m.stored.Forget("the data folder was empty")
		o := c.beginOpening()
		o.Logged(cert.Header{})
		o.Logged(c.member(1).head.Header) // A log that is read beside a damaged view counts for nothing.
		o.lie = func(from ident.Member, m *pb.PeerMessage) *pb.PeerMessage {
			if piece := m.GetCatchupReply().GetPiece(); piece != nil && from <= 2 {
				piece[len(piece)-1]++
			}
			return m
		}
		o.run(opens)
		o.end()
		c.run(ms)
		if fetched := m.head.View.Root() == c.member(1).head.View.Root(); fetched != (opens > 100*ms) || m.last.Phase == Voting {
			t.Errorf("after %v it is %s, and has the view: %t", opens, m.last.Phase, fetched)
		}
		c.await("it has caught up", c.saved)
	}
}
