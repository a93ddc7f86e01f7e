package memfs

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"testing"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestCrashKeepsAnyMixOfUnsyncedSectors(t *testing.T) {
	disk := New()
	must.Pass(t, vfs.WriteBytes(disk, "f", bytes.Repeat([]byte("a"), 3*sector)))
	must.Get(must.Get(disk.Edit("f")).WriteAt(bytes.Repeat([]byte("b"), 2*sector), sector))
	seen := map[string]bool{}
	for seed := range uint64(200) {
		one, two := disk.Clone(), disk.Clone()
		one.Crash(seed)
		two.Crash(seed)
		got := must.Get(vfs.ReadFile(one, "f"))
		if !bytes.Equal(got, must.Get(vfs.ReadFile(two, "f"))) {
			t.Fatalf("seed %d is not repeatable", seed)
		}
		seen[string([]byte{got[0], got[sector], got[2*sector]})] = true
	}
	if got := fmt.Sprint(seen); got != "map[aaa:true aab:true aba:true abb:true]" {
		t.Fatal(got)
	}
}

func TestNameNeedsItsFolderSynced(t *testing.T) {
	lost := 0
	for seed := range uint64(50) {
		disk := New()
		must.Pass(t, must.Get(disk.Create("f")).Sync())
		disk.Crash(seed)
		if _, err := disk.Open("f"); errors.Is(err, fs.ErrNotExist) {
			lost++
		}
	}
	if lost == 0 || lost == 50 {
		t.Fatalf("the name was lost in %d crashes of 50", lost)
	}
}

func TestWriteFileIsAllOrNothing(t *testing.T) {
	next := bytes.Repeat([]byte("new"), 1000)
	for seed := range uint64(50) {
		for cut, done := 0, false; !done; cut++ {
			disk := New()
			must.Pass(t, vfs.WriteBytes(disk, "f", []byte("old")))
			disk.SetFault(FailAfter(cut, ErrPowerCut))
			done = vfs.WriteBytes(disk, "f", next) == nil
			disk.Crash(seed)
			if got := must.Get(vfs.ReadFile(disk, "f")); !bytes.Equal(got, next) && (done || string(got) != "old") {
				t.Fatalf("seed %d, cut %d: %d bytes", seed, cut, len(got))
			}
		}
	}
}

func TestLockActsLikeTheRealOne(t *testing.T) {
	path := t.TempDir() + "/lock"
	for _, disk := range []vfs.FS{New(), vfs.OS{}} {
		must.Pass(t, disk.MkdirAll(path+".d/deep"))
		held := must.Get(disk.Lock(path))
		if _, err := disk.Lock(path); !errors.Is(err, vfs.ErrLocked) {
			t.Fatalf("%T: %v", disk, err)
		}
		must.Pass(t, held.Close())
		must.Pass(t, must.Get(disk.Lock(path)).Close())
	}
}

func TestKillVoidsFilesAndLocks(t *testing.T) {
	disk := New()
	f := must.Get(disk.Create("f"))
	must.Get(disk.Lock("lock"))
	disk.Kill()
	if err := f.Sync(); !errors.Is(err, fs.ErrClosed) {
		t.Fatal(err)
	}
	must.Get(disk.Lock("lock"))
}
