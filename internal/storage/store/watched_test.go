package store

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// Each file is harmed in turn, in folders with and without snapshots, spares and unfinished checkpoints.
func TestAWatchedFolderNoticesHarmToAnyFileAndNoneOfItsOwnWork(t *testing.T) {
	harms := map[string]func(disk vfs.FS, path string) error{
		"deleted": vfs.FS.Remove,
		"replaced": func(disk vfs.FS, path string) error {
			return vfs.WriteBytes(disk, path, must.Get(vfs.ReadFile(disk, path)))
		},
		"written": func(disk vfs.FS, path string) error {
			f := must.Get(disk.Edit(path))
			_, err := f.WriteAt([]byte{0xff}, must.Get(f.Size())/2)
			return errors.Join(err, f.Close())
		},
	}
	s, names := newScript(6), map[string]bool{}
	for seed := range uint64(30) {
		live := func() (*memfs.FS, *vfs.Watched) {
			disk := s.create()
			watched := vfs.Watch(disk, dir, Vital)
			st, _, err := s.open(watched)
			must.Pass(t, err)
			_, _, err = s.play(st, rand.New(rand.NewPCG(seed, 0)), 0)
			must.Pass(t, errors.Join(err, watched.Verify()))
			return disk, watched
		}
		whole, _ := live()
		for _, name := range must.Get(whole.List(dir)) {
			names[name] = true
			for how, harm := range harms {
				disk, watched := live()
				must.Pass(t, harm(disk, filepath.Join(dir, name)))
				if err := watched.Verify(); !errors.Is(err, vfs.ErrChanged) {
					t.Errorf("seed %d, with %s %s: %v", seed, name, how, err)
				}
			}
		}
	}
	if !names["snapshot.a"] || !names["snapshot.tmp"] {
		t.Errorf("it met only %v", names)
	}
}

func TestAWatchedFolderSyncsNothingIntoACopyOfItsLog(t *testing.T) {
	s := newScript(1)
	disk := s.create()
	st, _, err := s.open(vfs.Watch(disk, dir, Vital))
	must.Pass(t, err)
	log := filepath.Join(dir, must.Get(disk.List(dir))[0])
	must.Pass(t, errors.Join(vfs.WriteBytes(disk, log, must.Get(vfs.ReadFile(disk, log))), st.Append(s.records)))
	if err := st.Sync(); !errors.Is(err, vfs.ErrChanged) {
		t.Errorf("it writes to a file that has no name: %v", err)
	}
}

// This needs no stamp, which a write in the same tick as the log's own would leave as it is.
func TestAnOpenFolderNoticesItsLogPutBackInPlace(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		s, dir := newScript(3), t.TempDir()
		must.Pass(t, Create(vfs.OS{}, dir, s.owner, 1))
		st, _, err := Open(vfs.OS{}, dir, s.owner, s.Genesis)
		must.Pass(t, err)
		defer st.Close()
		log := must.Get(filepath.Glob(filepath.Join(dir, "*.wal")))[0]
		must.Pass(t, errors.Join(st.Append(s.records[:1]), st.Sync()))
		earlier := must.Get(os.ReadFile(log))
		if emptied {
			earlier = nil
		}
		must.Pass(t, errors.Join(st.Append(s.records[1:2]), st.Sync()))
		must.Pass(t, errors.Join(os.WriteFile(log, earlier, 0o600), st.Append(s.records[2:])))
		if err := st.Sync(); !errors.Is(err, vfs.ErrChanged) {
			t.Errorf("emptied is %t, and it goes on: %v", emptied, err)
		}
	}
}

// Another process could then open the folder, or seal it, while this one votes.
func TestAWatchedFolderNoticesThatItsLockIsDeleted(t *testing.T) {
	s, dir := newScript(1), t.TempDir()
	must.Pass(t, Create(vfs.OS{}, dir, s.owner, 1))
	watched := vfs.Watch(vfs.OS{}, dir, Vital)
	st, _, err := Open(watched, dir, s.owner, s.Genesis)
	must.Pass(t, err)
	defer st.Close()
	if _, _, err := Open(vfs.OS{}, dir, s.owner, s.Genesis); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("a second opening ends with %v", err)
	}
	must.Pass(t, watched.Verify())
	must.Pass(t, os.Remove(filepath.Join(dir, lockFile)))
	if err := watched.Verify(); !errors.Is(err, vfs.ErrChanged) {
		t.Errorf("it goes on with no lock: %v", err)
	}
}
