package desk

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestObjectionsAreKeptApartFromReceipts(t *testing.T) {
	dir := t.TempDir()
	o := Folder(filepath.Join(dir, "receipts", "cluster")).Objections("drain")
	must.Pass(t, o.Write([]string{"harm"}))
	if made := must.Get(os.ReadDir(dir)); len(made) != 1 || made[0].Name() == "receipts" || !slices.Equal(must.Get(o.Read()), []string{"harm"}) {
		t.Errorf("the desk's folder holds %v", made)
	}
}

func TestWhatRootKeepsAtADeskIsItsOwners(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	const user = 1234
	dir := t.TempDir()
	must.Pass(t, os.Chown(dir, user, user))
	o := Folder(filepath.Join(dir, "receipts", "cluster")).Objections("drain")
	must.Pass(t, o.Write([]string{"harm"}))
	for path := string(o); path != dir; path = filepath.Dir(path) {
		if owner := must.Get(os.Stat(path)).Sys().(*syscall.Stat_t).Uid; owner != user {
			t.Errorf("%s belongs to %d", path, owner)
		}
	}
}
