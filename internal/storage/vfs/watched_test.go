package vfs_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// watched returns a locked folder with one vital file, which was last written an hour ago, and has been read.
func watched(t *testing.T) (disk *vfs.Watched, dir, file string) {
	dir = filepath.Join(t.TempDir(), "data")
	file = filepath.Join(dir, "vital")
	must.Pass(t, errors.Join(os.Mkdir(dir, 0o700), os.WriteFile(file, []byte("new"), 0o600), os.Chtimes(file, time.Time{}, time.Now().Add(-time.Hour))))
	disk = vfs.Watch(vfs.OS{}, dir, func(name string) bool { return strings.HasPrefix(name, "vital") })
	lock := must.Get(disk.Lock(filepath.Join(dir, "lock")))
	t.Cleanup(func() { must.Pass(t, lock.Close()) })
	must.Get(vfs.ReadFile(disk, file))
	return disk, dir, file
}

func TestAChangeFromOutsideIsFoundAndEndsAllWrites(t *testing.T) {
	for name, harm := range map[string]func(dir, file string) error{
		"in place": func(_, file string) error { return os.WriteFile(file, []byte("old"), 0o600) },
		"by a rename, with the same time": func(dir, file string) error {
			other := filepath.Join(dir, "other")
			return errors.Join(os.WriteFile(other, []byte("old"), 0o600), os.Chtimes(other, time.Time{}, must.Get(os.Stat(file)).ModTime()), os.Rename(other, file))
		},
		"a file goes":  func(_, file string) error { return os.Remove(file) },
		"a file comes": func(_, file string) error { return os.WriteFile(file+"2", nil, 0o600) },
		"another folder, with links to the files": func(dir, file string) error {
			return errors.Join(os.Rename(dir, dir+"2"), os.Mkdir(dir, 0o700), os.Link(filepath.Join(dir+"2", "vital"), file))
		},
	} {
		disk, dir, file := watched(t)
		open := must.Get(disk.Edit(file))
		defer open.Close()
		must.Pass(t, errors.Join(disk.Verify(), harm(dir, file)))
		before := must.Get(disk.List(dir))
		verified := disk.Verify()
		_, written := open.WriteAt([]byte("x"), 0)
		for _, err := range []error{verified, written, disk.Remove(file), vfs.WriteBytes(disk, filepath.Join(dir, "hint"), nil)} {
			if !errors.Is(err, vfs.ErrChanged) {
				t.Errorf("%s: %v", name, err)
			}
		}
		if after := must.Get(disk.List(dir)); !slices.Equal(before, after) {
			t.Errorf("%s: it went from %v to %v", name, before, after)
		}
	}
}

func TestAWriteDoesNotHideAnothers(t *testing.T) {
	disk, _, file := watched(t)
	open := must.Get(disk.Edit(file))
	defer open.Close()
	must.Pass(t, os.WriteFile(file, []byte("old"), 0o600))
	if _, err := open.WriteAt([]byte("x"), 3); !errors.Is(err, vfs.ErrChanged) {
		t.Error(err)
	}
}

func TestOwnWritesAndHarmlessOnesAreNoChange(t *testing.T) {
	disk, dir, file := watched(t)
	must.Pass(t, errors.Join(os.Chmod(file, 0o640), os.Link(file, dir+".copy"), os.WriteFile(filepath.Join(dir, "notes"), nil, 0o600)))
	var writers sync.WaitGroup
	for _, path := range []string{file, file + "2"} {
		writers.Go(func() {
			for range 20 {
				if err := errors.Join(vfs.WriteBytes(disk, path, []byte("next")), disk.Verify(), disk.Remove(path)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
}

// Reads, writes and new names come in any order and at any offset, with a new time after each. Then one byte that has been seen is changed.
func TestANewTimeIsNoChangeButANewByteIs(t *testing.T) {
	for seed := range uint64(60) {
		random, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		file := filepath.Join(dir, "vital")
		must.Pass(t, os.WriteFile(file, slices.Repeat([]byte("before"), 1+random.IntN(100_000)), 0o600))
		disk := vfs.Watch(vfs.OS{}, dir, func(name string) bool { return strings.HasPrefix(name, "vital") })
		defer must.Get(disk.Lock(filepath.Join(dir, "lock"))).Close()
		retime := func() { must.Pass(t, os.Chtimes(file, time.Time{}, time.Unix(random.Int64N(1<<31), 0))) }
		var seen []int64
		for range 12 {
			retime()
			open, use := disk.Open, vfs.File.ReadAt
			if random.IntN(2) == 0 {
				open, use = disk.Edit, vfs.File.WriteAt
			}
			f := must.Get(open(file))
			p, offset := slices.Repeat([]byte{byte(random.Int())}, 1+random.IntN(1<<random.IntN(15))), random.Int64N(must.Get(f.Size())+9000)
			retime()
			if n, _ := use(f, p, offset); n > 0 {
				seen = append(seen, offset+random.Int64N(int64(n)))
			}
			must.Pass(t, errors.Join(f.Close(), disk.Verify()))
			if spare := filepath.Join(dir, "spare"); random.IntN(3) == 0 {
				must.Pass(t, errors.Join(disk.Link(file, spare), disk.Remove(file), disk.Rename(spare, file+"2")))
				file += "2"
			}
		}
		content := must.Get(os.ReadFile(file))
		content[seen[random.IntN(len(seen))]]++
		must.Pass(t, os.WriteFile(file, content, 0o600))
		retime()
		if err := disk.Verify(); !errors.Is(err, vfs.ErrChanged) {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
