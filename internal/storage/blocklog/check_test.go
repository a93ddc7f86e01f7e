package blocklog

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func openOn(t *testing.T, disk *memfs.FS) *Log {
	must.Pass(t, disk.MkdirAll("data"))
	return must.Get(Open(disk, "data", ident.Cluster{1}, 4*segmentSize))
}

func TestCheckFindsAFlippedByteInAnySegment(t *testing.T) {
	disk := memfs.New()
	l := openOn(t, disk)
	add(l, 1, 44)
	must.Pass(t, l.Close())
	must.Pass(t, Check(disk, "data", ident.Cluster{1}, at(2)))
	for _, name := range must.Get(disk.List("data")) {
		path := filepath.Join("data", name)
		size := len(must.Get(vfs.ReadFile(disk, path)))
		for _, offset := range []int{0, 20, 44, 44 + 19, 100, size / 2, size - 1} { // 44+19 is in the first block's size.
			disk.Flip(path, offset)
			if err := Check(disk, "data", ident.Cluster{1}, at(2)); err == nil || !strings.Contains(err.Error(), path) {
				t.Errorf("byte %d of %s: %v", offset, name, err)
			}
			disk.Flip(path, offset)
		}
	}
}

// unsynced is a disk whose files take every write, and lose the power at their first sync.
type unsynced struct{ *memfs.FS }

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error { return vfs.ErrLocked }

func (d unsynced) Edit(path string) (vfs.File, error) {
	f, err := d.FS.Edit(path)
	return unsyncedFile{f}, err
}

func (d unsynced) Create(path string) (vfs.File, error) {
	f, err := d.FS.Create(path)
	return unsyncedFile{f}, err
}

func TestCheckTakesNoTornWriteForDamage(t *testing.T) {
	for seed := range uint64(40) {
		disk := memfs.New()
		l := openOn(t, disk)
		add(l, 1, seed%3)
		must.Pass(t, l.Close())
		l = must.Get(Open(unsynced{disk}, "data", ident.Cluster{1}, segmentSize))
		if add(l, 3, 6); l.Flush() == nil {
			t.Fatal("the write was synced")
		}
		disk.Crash(seed)
		must.Pass(t, Check(disk, "data", ident.Cluster{1}, at(2)))

		l = openOn(t, disk) // It writes over only a part of what the crash left.
		l.Add([]catchup.Kept{{Place: at(8), Block: []byte("short")}})
		must.Pass(t, l.Close())
		must.Pass(t, Check(disk, "data", ident.Cluster{1}, at(2)))
	}
}

func TestAStartErasesWhatItCannotRead(t *testing.T) {
	disk := memfs.New()
	l := openOn(t, disk)
	add(l, 1, 4)
	must.Pass(t, l.Close())
	disk.Flip(l.blocks.path(at(1)), blockSize+blockSize/2)
	l = openOn(t, disk)
	l.Add([]catchup.Kept{{Place: at(8), Block: []byte("short")}})
	must.Pass(t, l.Close())
	must.Pass(t, Check(disk, "data", ident.Cluster{1}, at(2)))
}

func TestCheckFindsTheOnlySegmentZeroedOrCutShort(t *testing.T) {
	disk := memfs.New()
	l := openOn(t, disk)
	add(l, 1, 2)
	must.Pass(t, l.Close())
	path := l.blocks.path(at(1))
	whole := must.Get(vfs.ReadFile(disk, path))
	first := len(whole)
	for _, end := range frames(whole, l.blocks.preface) {
		first = min(first, end)
	}
	for name, c := range map[string]struct {
		content []byte
		settled uint64
		// damaged is the verdict on a log with no index, as earlier releases left. With one, only the whole file passes.
		damaged bool
	}{
		"zeroed":                        {make([]byte, len(whole)), 0, true},
		"emptied":                       {nil, 0, true},
		"cut in its first block":        {whole[:50], 1, true},
		"cut in a checkpointed block":   {whole[:len(whole)-9], 2, true},
		"cut in one that a start mends": {whole[:len(whole)-9], 1, false},
		"cut between two blocks":        {whole[:first], 2, false},
		"zeroed from a block on":        {append(whole[:first:first], make([]byte, len(whole)-first)...), 2, false},
		"whole":                         {whole, 2, false},
	} {
		disk := disk.Clone()
		must.Pass(t, vfs.WriteBytes(disk, path, c.content))
		if err := Check(disk, "data", ident.Cluster{1}, at(c.settled)); (err == nil) != (name == "whole") {
			t.Errorf("%s: %v", name, err)
		}
		must.Pass(t, disk.Remove(filepath.Join("data", indexName)))
		if err := Check(disk, "data", ident.Cluster{1}, at(c.settled)); (err != nil) != c.damaged {
			t.Errorf("%s, with no index: %v", name, err)
		}
	}
}

func TestNoCrashWhileASegmentIsMadeLooksLikeDamage(t *testing.T) {
	for seed := range uint64(200) {
		disk := memfs.New()
		l := openOn(t, disk)
		disk.SetFault(memfs.FailAfter(int(seed%10), memfs.ErrPowerCut))
		add(l, 1, 1)
		_ = l.Close() // Most seeds cut it short.
		disk.Crash(seed)
		must.Pass(t, disk.MkdirAll("data"))
		must.Pass(t, Check(disk, "data", ident.Cluster{1}, at(0)))
		must.Pass(t, openOn(t, disk).Close())
		for _, name := range must.Get(disk.List("data")) {
			if strings.HasSuffix(name, vfs.TempSuffix) {
				t.Errorf("seed %d: a start leaves %s", seed, name)
			}
		}
	}
}
