package sim

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// All seven go back to snapshots, and the operators recover from those and keep them all. One of them
// still has the votes that the others had cast since, whose counters are above their disks'.
func TestVotesThatARecoveryGaveUpCostNobodyItsMemory(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	var backups []*memfs.FS
	each(s.Nodes, func(n *Node) { backups = append(backups, n.Disk.Clone()) })
	liar, hoard := s.Nodes[6], map[ident.Member]*pb.Vote{}
	s.Network.Filter = func(from, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if v := m.GetVote(); to == liar && v.GetStamp() != nil {
			hoard[from.Signer.ID] = v
		}
		return m
	}
	s.run(10 * time.Second)
	for i, n := range s.Nodes {
		n.Faulty = true
		n.RollBack(backups[i])
	}
	s.run(2 * time.Second)

	s.Network.Filter = func(from, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if r := m.GetProbeReply(); from == liar && r != nil {
			reply := &pb.ProbeReply{Nonce: r.Nonce, Epoch: r.Epoch, Remembers: true, Yours: hoard[to.Signer.ID]}
			return &pb.PeerMessage{Kind: &pb.PeerMessage_ProbeReply{ProbeReply: reply}}
		}
		return m
	}
	files := map[string]snapshot.Snapshot{}
	each(s.Nodes, func(n *Node) { files[n.String()] = must.Get(n.folder().Seal(recovery)) })
	order, start, _, err := s.Operators.order(files, s.Nodes, true)
	must.Pass(t, err)
	each(s.Nodes, func(n *Node) { must.Pass(t, n.enter(order, start, true)) })
	each(s.Nodes, (*Node).Start)
	if s.run(2 * replica.CanvassTime); slices.ContainsFunc(s.Nodes, inPhase(replica.Rejoining)) || !every(s.Nodes, (*Node).Fresh) {
		t.Error(s.Summary())
	}
}

// A testimony is judged by a job, and may be an honest peer's though it proves nothing, so no fine can limit it.
func TestAPeerCannotFloodARecoveredClusterWithTestimonies(t *testing.T) {
	t.Parallel()
	s, lostAt := recovered(t, false)
	s.save(2 * replica.CanvassTime)
	n, liar := s.Members()[0], s.Members()[1]
	shown := lostAt(0)
	say := func(c *pb.Certificate) {
		n.Deliver(replica.Received{From: liar.Signer.ID, Message: &pb.PeerMessage{Kind: &pb.PeerMessage_Fork{Fork: &pb.Fork{Voids: &pb.Testimony{Newest: c}}}}})
	}
	forged, jobs := proto.CloneOf(shown), 0
	forged.Header = lostAt(1).Header
	s.settle()
	liar.Faulty, n.Watch = true, func(e *replica.Effects) { jobs += len(e.Jobs) }
	s.run(time.Second)
	idle := jobs
	for range 1000 {
		say(forged)
		s.run(time.Millisecond)
	}
	if extra := jobs - 2*idle; extra > 30 {
		t.Errorf("a second of forgeries costs %d jobs", extra)
	}
	s.run(promise)
	s.Oracle.voided = s.Oracle.Roster().Epoch
	say(lostAt(1))
	s.await("a true one still halts it", promise, func() bool { return n.Status.Phase == replica.Halted })
}

// Peers keep a controller's newest vote unverified, so an honest one may hand back what a fault once garbled.
func TestAFalseVoteInEveryAnswerKeepsNobodyFromVoting(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	n := s.Nodes[0]
	s.Network.Filter = func(_, _ *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if m.GetProbeReply().GetYours() != nil {
			m = proto.CloneOf(m)
			m.GetProbeReply().Yours.Stamp.Counter += 1000
		}
		return m
	}
	n.Kill()
	n.Start()
	s.await("it votes", promise, n.Voting)
}
