package mirror

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestACopyOfAnArchiveIsAnotherUnlessItTakesItsPlace(t *testing.T) {
	root := t.TempDir()
	first, copied, renamed := filepath.Join(root, "first"), filepath.Join(root, "copied"), filepath.Join(root, "renamed")
	must.Pass(t, os.Mkdir(first, 0o700))
	own := must.Get(archiveNumber(first))
	must.Pass(t, os.CopyFS(copied, os.DirFS(first)))
	other := must.Get(archiveNumber(copied))
	if other == own {
		t.Error("a copy has its original's number")
	}
	must.Pass(t, os.Rename(copied, renamed))
	if must.Get(archiveNumber(renamed)) == other {
		t.Error("a folder that was moved has the number of the next archive in its old place")
	}
	must.Pass(t, os.RemoveAll(first))
	must.Pass(t, os.CopyFS(first, os.DirFS(renamed)))
	if must.Get(archiveNumber(first)) != own {
		t.Error("a copy in a lost archive's place does not take over from it")
	}
}

// A name that is made anew has the host's present name in it, and a container's changes at each start.
func TestAnArchiveKeepsItsStoredNameThroughAChown(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "name")
	must.Get(archiveNumber(dir))
	var before, after unix.Stat_t
	must.Pass(t, unix.Stat(path, &before))
	for after = before; after.Ctim == before.Ctim; { // A file's times move in ticks.
		must.Pass(t, os.Chown(path, os.Getuid(), os.Getgid()))
		must.Pass(t, unix.Stat(path, &after))
	}
	must.Get(archiveNumber(dir))
	if must.Pass(t, unix.Stat(path, &after)); after.Ino != before.Ino {
		t.Error("the name was made anew")
	}
}
