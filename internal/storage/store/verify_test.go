package store

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/wal"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// Each file is deleted in turn, in folders with and without snapshots, spares and unfinished checkpoints.
func TestAnOpenFolderMissesExactlyTheFilesThatAStartWould(t *testing.T) {
	s, missed := newScript(6), 0
	for seed := range uint64(30) {
		live := func() (*memfs.FS, *Store) {
			disk := s.create()
			st, _, err := s.open(disk)
			must.Pass(t, err)
			_, _, err = s.play(st, rand.New(rand.NewPCG(seed, 0)), 0)
			must.Pass(t, errors.Join(err, st.Verify()))
			return disk, st
		}
		whole, _ := live()
		for _, name := range must.Get(whole.List(dir)) {
			disk, st := live()
			must.Pass(t, disk.Remove(filepath.Join(dir, name)))
			noticed := st.Verify() != nil
			lost := must.Get(Inspect(disk, dir, s.owner, s.Genesis)).Memory.GetLost() != ""
			if noticed != lost && (noticed || !st.checkpointing.Load()) { // A checkpoint is about to replace the older files.
				t.Errorf("seed %d, without %s: noticed is %t, and lost is %t", seed, name, noticed, lost)
			}
			if noticed {
				missed++
			}
		}
	}
	if missed == 0 {
		t.Error("no file was needed")
	}
}

func TestAnOpenFolderNoticesACopyInPlaceOfItsLog(t *testing.T) {
	s := newScript(1)
	disk := s.create()
	st, _, err := s.open(disk)
	must.Pass(t, err)
	names := must.Get(disk.List(dir))
	for _, name := range names {
		if _, segment := wal.ParseName(name); segment {
			path := filepath.Join(dir, name)
			must.Pass(t, vfs.WriteBytes(disk, path, must.Get(vfs.ReadFile(disk, path))))
		}
	}
	if must.Pass(t, errors.Join(st.Append(s.records), st.Sync())); st.Verify() == nil {
		t.Error("it writes to a file that has no name")
	}
}

func TestAnOpenFolderNoticesItsLogPutBackInPlace(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		s, dir := newScript(3), t.TempDir()
		must.Pass(t, Create(vfs.OS{}, dir, s.owner, 1))
		st, _, err := Open(vfs.OS{}, dir, s.owner, s.Genesis)
		must.Pass(t, err)
		defer st.Close()
		log := must.Get(filepath.Glob(filepath.Join(dir, "*.wal")))[0]
		must.Pass(t, errors.Join(st.Append(s.records[:1]), st.Sync(), st.Verify()))
		earlier := must.Get(os.ReadFile(log))
		if emptied {
			earlier = nil
		}
		must.Pass(t, errors.Join(st.Append(s.records[1:2]), st.Sync(), st.Append(s.records[2:3]), st.Sync(), st.Verify()))
		must.Pass(t, errors.Join(os.WriteFile(log, earlier, 0o600), st.Append(s.records[3:]), st.Sync()))
		if st.Verify() == nil {
			t.Errorf("emptied is %t, and it goes on", emptied)
		}
	}
}
