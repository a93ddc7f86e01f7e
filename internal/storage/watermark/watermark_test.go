package watermark

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestEachDataFolderHasAWatermarkOfItsOwn(t *testing.T) {
	folder, owner := filepath.Join(t.TempDir(), "run"), store.Owner{Cluster: ident.Cluster{1}, Member: 1}
	held := func(dir string, owner store.Owner) durable.Watermark {
		f := must.Get(Open(folder, dir, owner))
		defer f.Close()
		return f.Held()
	}
	t.Chdir(t.TempDir())
	f, mark := must.Get(Open(folder, "data", owner)), durable.Watermark{Epoch: 1, Incarnation: 2, Synced: 3, Written: 4, Asked: 5, Replaces: 6}
	defer f.Close()
	must.Pass(t, f.Set(mark))
	if got := held(must.Get(filepath.Abs("data")), owner); got != mark {
		t.Errorf("the next start finds %+v", got)
	}
	for _, got := range []durable.Watermark{
		held("copy", owner), held("data", store.Owner{Cluster: ident.Cluster{2}, Member: 1}), held("data", store.Owner{Cluster: owner.Cluster, Member: 2}),
	} {
		if got != (durable.Watermark{}) {
			t.Errorf("another finds %+v", got)
		}
	}
	must.Pass(t, os.Truncate(f.file.Name(), 31))
	if got := held("data", owner); got != (durable.Watermark{}) {
		t.Errorf("a file that is cut short gives %+v", got)
	}
}

func TestAWatermarkThatOutlivesItsBootVouchesForNothing(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "run")
	for _, boot := range []string{"before the snapshot", "after it was put back"} {
		f := must.Get(open(folder, "data", store.Owner{}, boot))
		if f.Held() != (durable.Watermark{}) {
			t.Errorf("the boot %s finds %+v", boot, f.Held())
		}
		must.Pass(t, f.Set(durable.Watermark{Incarnation: 1, Synced: 2, Written: 2}))
		must.Pass(t, f.Close())
	}
}

func TestAFolderThatOthersCanWriteIsRefused(t *testing.T) {
	dir := t.TempDir()
	shared, link := filepath.Join(dir, "open"), filepath.Join(dir, "link")
	must.Pass(t, os.Mkdir(shared, 0o700))
	must.Pass(t, os.Chmod(shared, 0o777))
	must.Pass(t, os.Symlink(t.TempDir(), link))
	for _, folder := range []string{shared, link} {
		f, err := Open(folder, "data", store.Owner{})
		if err == nil {
			t.Errorf("%s is taken", folder)
		}
		if must.Pass(t, f.Set(durable.Watermark{Synced: 1})); f.Held() != (durable.Watermark{}) {
			t.Error("a watermark is held with no file")
		}
	}
}

func TestOnlyAWatermarkThatHasLongLostItsFolderIsSwept(t *testing.T) {
	folder, there := filepath.Join(t.TempDir(), "run"), t.TempDir()
	leave := func(dataDir string, age time.Duration) string {
		f := must.Get(Open(folder, dataDir, store.Owner{}))
		must.Pass(t, f.Close())
		must.Pass(t, os.Chtimes(f.file.Name(), time.Time{}, time.Now().Add(-age)))
		return f.file.Name()
	}
	kept := map[string]bool{
		leave(there, 2*orphanLife): true, leave(filepath.Join(there, "away"), 0): true, leave(filepath.Join(there, "gone"), 2*orphanLife): false,
	}
	leave(t.TempDir(), 0)
	for path, want := range kept {
		if _, err := os.Stat(path); (err == nil) != want {
			t.Errorf("kept is %t, and the error %v", want, err)
		}
	}
}
