package sim

import (
	"slices"
	"testing"
	"time"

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
	each(s.Nodes, func(n *Node) { must.Pass(t, n.folder().Recover(order, start, true)) })
	each(s.Nodes, (*Node).Start)
	if s.run(2 * replica.CanvassTime); slices.ContainsFunc(s.Nodes, inPhase(replica.Rejoining)) || !every(s.Nodes, (*Node).Fresh) {
		t.Error(s.Summary())
	}
}
