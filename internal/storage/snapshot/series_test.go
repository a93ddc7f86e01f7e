package snapshot

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/wal"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const path = "snapshot"

// history returns snapshots of a network that has its flows, a few reports apart. The Segment of each is its index.
func history(switches, count int) (all []*Snapshot) {
	c := chain.New(switches, 1)
	c.Next(switches, 30)
	for i := range count {
		state := durable.State{Head: c.Next(3, 1).Head, Lineage: c.Lineage, Memory: &pb.Memory{Incarnation: 1}}
		all = append(all, &Snapshot{State: state, Segment: wal.Segment(i), Member: 1})
	}
	return all
}

func encoded(s *Snapshot) []byte {
	var b bytes.Buffer
	return must.Get(&b, s.Write(&b)).Bytes()
}

func resume(disk vfs.FS) (*Series, Snapshot, error) {
	series := NewSeries(disk, path)
	snap, err := series.Load(func(wal.Segment) {})
	return series, snap, err
}

func TestSeriesWritesChangesUntilItsFileIsTooLong(t *testing.T) {
	disk, all := memfs.New(), history(100, 150)
	series, wholes := NewSeries(disk, path), 0
	for i, snap := range all {
		before, size := series.saved, snap.Head.View.Tree().Size()
		must.Pass(t, series.Save(snap))
		if series.saved.side != before.side {
			wholes++
		} else if added := series.saved.end - before.end; added > size/20 {
			t.Errorf("three reports added %d bytes to a view of %d", added, size)
		}
		resumed, got, err := resume(disk)
		if err != nil || !bytes.Equal(encoded(&got), encoded(snap)) || series.saved.end > 2*size {
			t.Fatalf("snapshot %d, in %d bytes: %v", i, series.saved.end, err)
		}
		if i%7 == 0 {
			series = resumed
		}
	}
	if wholes < 3 || wholes > len(all)/10 {
		t.Errorf("%d of %d snapshots were written whole", wholes, len(all))
	}
}

func TestAQuorumIsLeftWhileOthersFirstWriteTheirViewsAgain(t *testing.T) {
	all, together := history(100, 150), map[int]int{}
	for member := ident.Member(1); member <= 7; member++ {
		series := NewSeries(memfs.New(), path)
		at := slices.IndexFunc(all, func(snap *Snapshot) bool {
			snap.Member = member
			must.Pass(t, series.Save(snap))
			return series.saved.side != sides[0]
		})
		if together[at]++; at < 0 || together[at] > 2 {
			t.Fatalf("%d controllers write their views again at snapshot %d", together[at], at)
		}
	}
}

// The first snapshot has format 1. The series then goes through both of its files, and back to the first.
func TestPowerCutAtEveryWriteOfASeriesLeavesOneWholeSnapshot(t *testing.T) {
	all := history(12, 16)
	for cut, finished := 0, false; !finished; cut++ {
		disk := memfs.New()
		must.Pass(t, all[0].Save(disk, path))
		series, _, err := resume(disk)
		disk.SetFault(memfs.FailAfter(cut, memfs.ErrPowerCut))
		saved, sides := 0, []byte{}
		for err == nil && saved+1 < len(all) {
			if err = series.Save(all[saved+1]); err == nil {
				saved, sides = saved+1, append(sides, series.saved.side)
			}
		}
		if finished = err == nil; finished {
			if turns := len(slices.Compact(sides)); turns < 3 || turns > len(all)/2 {
				t.Fatalf("the series changed files %d times", turns)
			}
		}
		disk.SetFault(nil)
		must.Pass(t, series.RemoveSpares()) // A store that fails is still closed.
		for seed := range uint64(3) {
			left := disk.Clone()
			left.Crash(3*uint64(cut) + seed)
			resumed, got, err := resume(left)
			if i := int(got.Segment); err != nil || i != saved && i != saved+1 || !bytes.Equal(encoded(&got), encoded(all[i])) {
				t.Fatalf("cut %d, seed %d: snapshot %d after %d was saved: %v", cut, seed, i, saved, err)
			}
			last := all[len(all)-1]
			must.Pass(t, resumed.Save(last))
			if got := must.Get(Load(left, path)); !bytes.Equal(encoded(&got), encoded(last)) {
				t.Fatalf("cut %d, seed %d: the series does not go on", cut, seed)
			}
		}
	}
}

func TestEveryAlteredByteOfASeriesIsDamage(t *testing.T) {
	disk := memfs.New()
	series := NewSeries(disk, path)
	for _, snap := range history(4, 2) {
		must.Pass(t, series.Save(snap))
	}
	must.Pass(t, series.RemoveSpares())
	if len(series.saved.roots) != 2 {
		t.Fatal("the second snapshot was written whole")
	}
	for _, name := range []string{path, path + ".a"} {
		for at := range must.Get(vfs.ReadFile(disk, name)) {
			bad := disk.Clone()
			bad.Flip(name, at)
			if _, err := Load(bad, path); !errors.Is(err, ErrDamaged) {
				t.Fatalf("%s, byte %d: %v", name, at, err)
			}
		}
	}
	must.Pass(t, disk.Remove(path+".a"))
	if _, err := Load(disk, path); !errors.Is(err, ErrDamaged) {
		t.Errorf("without its view: %v", err)
	}
}

func TestOnlyAControllerThatCannotVoteWritesWithoutPauses(t *testing.T) {
	snap := history(1000, 1)[0]
	for _, c := range []struct {
		lost            string
		awaited, gently bool
	}{{gently: true}, {lost: "the data folder was empty"}, {awaited: true}} {
		snap.Memory.Lost, snap.Awaited = c.lost, c.awaited
		disk, syncs := memfs.New(), int64(0)
		disk.SetFault(func(op memfs.Op, name string) error {
			if op == memfs.OpSync && name == path+".a" {
				syncs++
			}
			return nil
		})
		series := NewSeries(disk, path)
		must.Pass(t, series.Save(snap))
		want := map[bool]int64{true: series.saved.end/int64(vfs.Gently) + 1, false: 1}[c.gently]
		disk.Crash(1)
		if _, err := Load(disk, path); err != nil || syncs != want || series.saved.end < 2*int64(vfs.Gently) {
			t.Errorf("%+v: %d bytes took %d syncs, not %d: %v", c, series.saved.end, syncs, want, err)
		}
	}
}

func TestAStartFindsTheLinksDerived(t *testing.T) {
	disk, snap := memfs.New(), history(12, 1)[0]
	must.Pass(t, NewSeries(disk, path).Save(snap))
	_, got, err := resume(disk)
	if want := snap.Head.View.SaveLinks(); err != nil || want == nil || !bytes.Equal(got.Head.View.SaveLinks(), want) {
		t.Errorf("the links were not restored: %v", err)
	}
}

// No root covers the links, and a backup may come from a controller that lies.
func TestLinksAreNotTakenFromABackup(t *testing.T) {
	disk, snap := memfs.New(), history(12, 1)[0]
	var whole bytes.Buffer
	must.Pass(t, snap.writeManifest(&whole, formatWhole, snap.Head.View.SaveLinks()))
	_, err := snap.Head.View.Tree().WriteTo(&whole)
	must.Pass(t, err)
	if got, err := Read(&whole); err != nil || got.Head.View.SaveLinks() != nil {
		t.Errorf("a whole snapshot's links were believed: %v", err)
	}
	must.Pass(t, NewSeries(disk, path).Save(snap))
	if got, err := Load(disk, path); err != nil || got.Head.View.SaveLinks() != nil {
		t.Errorf("the links of another folder's checkpoint were believed: %v", err)
	}
}
