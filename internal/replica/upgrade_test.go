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
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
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
