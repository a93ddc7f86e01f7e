package desk

import (
	"os"
	"path/filepath"
	"slices"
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
