package replica

import (
	"archive/zip"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The archive holds the four data folders of a cluster of release eb3a524, whose leaders signed whole blocks. It was
// killed under load in its second term: the heads differ, and each folder has four or five blocks above its own.
func TestFoldersFromBeforeLanesOpenWholeAndGoOn(t *testing.T) {
	const savedHeight = 38
	saved := []evidence.Position{{Boot: 1, Seq: 43}, {Boot: 1, Seq: 33}}
	archive, dir := must.Get(zip.OpenReader("testdata/before-lanes.zip")), t.TempDir()
	defer archive.Close()
	must.Pass(t, os.CopyFS(dir, archive))

	c := foundCluster(t, 4, 2, true)
	c.now = 2 * time.Hour
	for _, m := range c.members {
		genesis := func() (durable.Head, *cert.Lineage, error) { return m.stored.Head, m.stored.Lineage, nil }
		disk, state, err := store.Open(vfs.OS{}, filepath.Join(dir, fmt.Sprint("c", m.id)), store.Owner{Cluster: c.Plan.Cluster(), Member: m.id}, genesis)
		must.Pass(t, err)
		must.Pass(t, disk.Close())
		if state.Memory.Lost != "" || len(state.Blocks) < 4 {
			t.Fatalf("c%d opens with %d blocks in flight, and has lost %q", m.id, len(state.Blocks), state.Memory.Lost)
		}
		m.stored = state
	}
	last := c.member(1).stored.Head.Header
	if last.Height != savedHeight || last.Root.String() != "61eb092b2dc99629eafa59b92d527cda325c4e8732ac0c9b5945a8deda492639" {
		t.Fatalf("c1 opens at block %d with root %v", last.Height, last.Root)
	}
	for _, m := range c.members {
		c.start(m.id)
	}
	c.run(500 * ms)

	for i, s := range c.S {
		if s.At = c.member(1).head.View.Position(s.ID); s.At.Compare(saved[i]) < 0 {
			t.Errorf("switch %d is back at %v from %v", i, s.At, saved[i])
		}
		c.submit(4, s.Report())
	}
	c.finish()
	for _, m := range c.members {
		if m.last.Phase != Voting || len(m.offences) > 0 {
			t.Errorf("c%d is %s, and holds %v against its peers", m.id, m.last.Phase, m.offences)
		}
	}
}

// The upgrade came between a block's lock and its certificate. This release would admit neither its pardon nor its header.
func TestABlockThatAnEarlierReleaseLockedIsCommitted(t *testing.T) {
	c := foundCluster(t, 4, 2, false)
	var wire pb.PlanChange
	must.Pass(t, wire.UnmarshalVT(must.Get(c.Plan.NewChange(&pb.PlanEdit{Promise: plan.WirePromise(plan.DefaultLatency, 1)}, "")).Body))
	wire.Edit = must.Get((&pb.PlanEdit{Pardons: []uint32{2}}).MarshalVT())
	pardon := c.Entry(evidence.Wrap(evidence.KindChange, (&plan.Signed{Body: must.Get(wire.MarshalVT())}).Bytes()))
	anchor, roster := c.member(1).stored.Head, c.Plan.Roster()
	ed, at := anchor.View.Edit(), anchor.Header.Time+1
	must.Pass(t, ed.Apply(pardon, at))
	h := cert.Header{
		Epoch: 1, Term: 1, Height: 1, Time: at, Proposer: 1, Incarnation: roster.Member(1).FirstIncarnation, Pardon: 7,
		Parent: anchor.Header.Hash(), ParentRoot: anchor.Header.Root, Entries: cert.ListHash([]ident.Hash{pardon.ID}), Root: ed.Finish(1, at).Root(),
	}
	hash := h.Hash()
	var votes []*pb.Vote
	for _, m := range c.members {
		votes = append(votes, c.Signer(m.id).SignVote(&pb.Vote{Kind: cert.Prepare, Epoch: 1, Roster: roster.Hash[:], Term: 1, Height: 1, Block: hash[:], Stamp: &pb.Stamp{}}))
	}
	for _, m := range c.members {
		if m.id < 4 { // c3 has only prepared it, and c4 has not seen it.
			m.stored.Blocks = []*pb.Block{{Header: h.Bytes(), Entries: [][]byte{pardon.Raw}}}
		}
		if m.id < 3 {
			m.stored.Lock = cert.Certify(h.Bytes(), votes[:3])
		}
		c.start(m.id)
	}
	c.run(3 * time.Second)
	for _, m := range c.members {
		if v := m.head.View; v.Plan().Pardon(2) == 0 || v.Rules() != evidence.CurrentRules || len(m.offences) > 0 {
			t.Errorf("c%d is under rules %d, has the nonce %d, and holds %v against its peers", m.id, v.Rules(), v.Plan().Pardon(2), m.offences)
		}
	}
}
