package rescue

import (
	"bytes"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/storage/blocklog"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestARecoveryKeepsItsLastBlocksForMirrors(t *testing.T) {
	s := newSite(t)
	final := s.Head.Header
	saved := s.Next(2, 2)
	s.reach(saved, locked, 4, 5)
	order, view := s.signed(s.gather(survivors...))
	f := s.folders[4]
	must.Pass(t, f.Recover(order, view, false))
	if last, named := must.Get(order.Signed()).RecoveredFrom(final.Epoch); !named || last != saved.Head.Header {
		t.Errorf("the order names block %d", last.Height)
	}
	log := must.Get(blocklog.Open(f.Disk, f.Dir, f.Owner.Cluster, 1<<20))
	for height, header := range [][]byte{final.Bytes(), saved.Block.Header} {
		run := must.Get(log.After(durable.Place{Epoch: final.Epoch, Height: uint64(height)}, saved.Head.Place()))
		if len(run) != 1 || !bytes.Contains(run[0].Block, header) {
			t.Errorf("block %d is not kept", height+1)
		}
	}
}
