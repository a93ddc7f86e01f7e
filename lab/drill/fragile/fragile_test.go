package fragile

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// inode is a file of the model, which keeps what is durable apart from what is not.
type inode struct{ now, durable []byte }

func TestACrashLeavesExactlyWhatWasSynced(t *testing.T) {
	base := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, disk := must.Get(os.MkdirTemp(base, "")), new(Disk)
		names, durable := map[string]*inode{}, map[string]*inode{}
		pass := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		for range rapid.IntRange(0, 30).Draw(t, "steps") {
			pair := rapid.Permutation([]string{"a", "b", "c"}).Draw(t, "names")
			name, other := pair[0], pair[1]
			path, otherPath, n := filepath.Join(dir, name), filepath.Join(dir, other), names[name]
			switch step := rapid.IntRange(0, 8).Draw(t, "step"); {
			case n == nil || step == 0:
				pass(must.Get(disk.Create(path)).Close())
				names[name] = new(inode)
			case step == 1:
				pass(disk.SyncDir(dir))
				durable = maps.Clone(names)
			case step == 2:
				pass(disk.Remove(path))
				delete(names, name)
			case step == 3 && names[other] != n:
				pass(disk.Rename(path, otherPath))
				names[other] = n
				delete(names, name)
			case step == 4 && names[other] == nil:
				pass(disk.Link(path, otherPath))
				names[other] = n
			case step == 5:
				f := must.Get(disk.Edit(path))
				pass(f.Sync())
				pass(f.Close())
				n.durable = slices.Clone(n.now)
			default:
				f, at := must.Get(disk.Edit(path)), rapid.IntRange(0, 6).Draw(t, "offset")
				data := rapid.SliceOfN(rapid.Byte(), 1, 5).Draw(t, "data")
				must.Get(f.WriteAt(data, int64(at)))
				pass(f.Close())
				n.now = append(n.now, make([]byte, max(0, at+len(data)-len(n.now)))...)
				copy(n.now[at:], data)
			}
		}
		pass(disk.Crash())
		got, want := map[string]string{}, map[string]string{}
		for _, name := range must.Get(disk.List(dir)) {
			got[name] = string(must.Get(os.ReadFile(filepath.Join(dir, name))))
		}
		for name, n := range durable {
			want[name] = string(n.durable)
		}
		if !maps.Equal(got, want) {
			t.Fatalf("the folder holds %q, and not %q", got, want)
		}
	})
}
