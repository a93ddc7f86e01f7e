package watermark

import (
	"os"
	"path/filepath"
	"testing"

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
	f, mark := must.Get(Open(folder, "data", owner)), durable.Watermark{Epoch: 1, Incarnation: 2, Synced: 3, Written: 4}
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

func TestAFolderThatOthersCanWriteIsRefused(t *testing.T) {
	dir := t.TempDir()
	open, link := filepath.Join(dir, "open"), filepath.Join(dir, "link")
	must.Pass(t, os.Mkdir(open, 0o700))
	must.Pass(t, os.Chmod(open, 0o777))
	must.Pass(t, os.Symlink(t.TempDir(), link))
	for _, folder := range []string{open, link} {
		f, err := Open(folder, "data", store.Owner{})
		if err == nil {
			t.Errorf("%s is taken", folder)
		}
		if must.Pass(t, f.Set(durable.Watermark{Synced: 1})); f.Held() != (durable.Watermark{}) {
			t.Error("a watermark is held with no file")
		}
	}
}
