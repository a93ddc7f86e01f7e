package blocklog

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestALogThatCannotKnowTheArchivesKeepsWhatItHasRoomFor(t *testing.T) {
	disk, upgrade := memfs.New(), time.Unix(1e9, 0)
	small(t, disk, 8)
	must.Pass(t, disk.Remove("data/"+indexName))
	must.Pass(t, small(t, disk, 0).Begin(upgrade, true))
	for _, c := range []struct {
		Retention
		want []uint64
	}{
		{Retention{Free: 1 << 40, Now: upgrade.Add(doubtFor - time.Hour)}, []uint64{1, 2, 3, 4, 5, 6, 7, 8}},
		{Retention{Free: blockSize, Now: upgrade, Lacks: byKey{{lacking(13000, backfill.Endless)}}}, []uint64{1, 2, 7, 8}},
		{Retention{Free: 1 << 40, Now: upgrade.Add(doubtFor)}, []uint64{8}},
	} {
		l := small(t, disk, 0)
		must.Pass(t, l.Begin(c.Now, true))
		must.Pass(t, l.blocks.surveyAll())
		must.Pass(t, l.Flush())
		l.Retain(c.Retention)
		if must.Pass(t, l.Flush()); !slices.Equal(ends(disk), c.want) || l.Retain(c.Retention).Dropped > 0 {
			t.Fatalf("it keeps %v, want %v and no alarm", ends(disk), c.want)
		}
	}
}

func TestTheNewestBlocksLeaveHalfOfASmallDisk(t *testing.T) {
	disk := memfs.New()
	small(t, disk, 8)
	l := openOn(t, disk)
	l.Retain(Retention{Free: blockSize})
	if must.Pass(t, l.Flush()); !slices.Equal(ends(disk), []uint64{6, 7, 8}) {
		t.Errorf("it keeps %v", ends(disk))
	}
}

func TestBlocksMakeWayForAWriteThatFindsNoRoom(t *testing.T) {
	disk, freed := memfs.New(), 0
	l, room := small(t, disk, 4), &Yielding{FS: disk, Dir: "data"}
	room.Tell(l)
	retention := Retention{Lacks: byKey{{history}}, Free: 1 << 40}
	l.Retain(retention)
	disk.SetFault(func(op memfs.Op, _ string) error {
		if op == memfs.OpRemove {
			freed++
		} else if op == memfs.OpWrite && freed < 2 {
			return syscall.ENOSPC
		}
		return nil
	})
	must.Pass(t, vfs.WriteBytes(room, "data/snapshot", []byte("a view")))
	if !slices.Equal(ends(disk), []uint64{1, 4}) || l.Retain(retention).Dropped < 2*blockSize {
		t.Errorf("it keeps %v; %+v", ends(disk), l.Retain(retention))
	}
	if freed = -9; !vfs.IsFull(vfs.WriteBytes(room, "data/snapshot", []byte("a larger one"))) {
		t.Error("a write with no room passed")
	}
}

// The disk fills at each of its operations in turn, also between two segments.
func TestBlocksWithNoRoomWaitForIt(t *testing.T) {
	for ops := range 30 {
		disk := memfs.New()
		l := openOn(t, disk)
		add(l, 1, 4)
		must.Pass(t, l.Flush())
		disk.SetFault(func(op memfs.Op, _ string) error {
			if ops--; ops < 0 && (op == memfs.OpWrite || op == memfs.OpCreate || op == memfs.OpSync) {
				return syscall.ENOSPC
			}
			return nil
		})
		add(l, 5, 8)
		must.Pass(t, l.Settle())
		disk.SetFault(nil)
		add(l, 9, 12)
		must.Pass(t, l.Close())
		must.Pass(t, Check(disk, "data", ident.Cluster{1}, at(12)))
		if l = openOn(t, disk); reach(t, l, 0) != 12 {
			t.Errorf("it reaches only block %d", reach(t, l, 0))
		}
	}
}

func TestBlocksThatCannotWaitForRoomAreCounted(t *testing.T) {
	disk, large := memfs.New(), make([]byte, maxQueued/2)
	l, retention := openOn(t, disk), Retention{Lacks: byKey{{history}}, Free: 1 << 40}
	l.Retain(retention)
	disk.SetFault(memfs.FailAfter(0, syscall.ENOSPC))
	for height := range uint64(3) {
		l.Add([]catchup.Kept{{Place: at(height + 1), Block: large}})
		must.Pass(t, l.Flush())
	}
	if dropped := l.Retain(retention).Dropped; dropped != int64(len(large)) {
		t.Errorf("it counts %d bytes", dropped)
	}
}

// cramped has room for only half of each write.
type cramped struct{ vfs.File }

func (f cramped) WriteAt(p []byte, offset int64) (int, error) {
	return must.Get(f.File.WriteAt(p[:len(p)/2], offset)), syscall.ENOSPC
}

func TestAWriteThatFoundNoRoomLeavesNoDamage(t *testing.T) {
	for name, goOn := range map[string]func(*Log){
		"a peer gives the block": func(l *Log) { must.Pass(t, l.blocks.fill(catchup.Keep([]durable.Final{block(3)}))) },
		"a shorter one follows":  func(l *Log) { l.Add([]catchup.Kept{{Place: at(4), Block: []byte("short")}}) },
	} {
		disk := memfs.New()
		l := openOn(t, disk)
		add(l, 1, 2)
		must.Pass(t, l.Flush())
		roomy := l.blocks.file
		l.blocks.file = cramped{roomy}
		add(l, 3, 3)
		must.Pass(t, l.Flush())
		l.blocks.file = roomy
		goOn(l)
		must.Pass(t, l.Flush())
		must.Pass(t, l.blocks.fill(catchup.Keep([]durable.Final{block(9)})))
		must.Pass(t, l.Close())
		if err := Check(disk, "data", ident.Cluster{1}, at(2)); err != nil {
			t.Errorf("after %s: %v", name, err)
		}
	}
}
