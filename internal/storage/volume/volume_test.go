package volume

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAnotherFolderAtTheMountPointIsNotTheVolume(t *testing.T) {
	dir := t.TempDir()
	n := Note{Dir: dir, Trust: filepath.Join(dir, "trust")}
	must.Pass(t, n.Save("/proc"))
	must.Pass(t, n.Check())
	must.Pass(t, os.WriteFile(n.Path(), append(bytes.TrimSpace(must.Get(os.ReadFile(n.Path()))), "srv\n"...), 0o600))
	if n.Check() == nil {
		t.Error("it passes")
	}
}

// A folder that is moved to another disk as a whole must not miss the old one.
func TestTheVolumeOfTheTrustFileIsNotNoted(t *testing.T) {
	dir := t.TempDir()
	n := Note{Dir: dir, Trust: filepath.Join(dir, "trust")}
	if must.Pass(t, n.Save(must.Get(Of(dir)))); len(must.Get(os.ReadDir(dir))) > 0 {
		t.Error("it was noted")
	}
}
