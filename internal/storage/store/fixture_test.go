package store

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

var newFixture = flag.String("fixture", "", "store a new fixture in testdata under this name")

func describe(s durable.State) string {
	return fmt.Sprintf("epoch %d\nversion %d\nroot %s\nentries %d\ncounter %d\nlost %q\nlock %s\nprepared %d\nblocks %d\n",
		s.Lineage.Roster().Epoch, s.Head.View.Version(), s.Head.View.Root(), s.Head.View.Tree().Len(),
		s.Memory.Counter, s.Memory.Lost, s.Lock.GetKind(), s.Prepared.GetHeight(), len(s.Blocks))
}

// Every release must open the folders that earlier ones wrote. When a format
// changes, add a fixture with -fixture NAME, and leave the others as they are.
func TestStoredFoldersOpenWhole(t *testing.T) {
	if *newFixture != "" {
		writeFixture(t, filepath.Join("testdata", *newFixture))
	}
	fixtures := must.Get(filepath.Glob("testdata/*.want"))
	if len(fixtures) == 0 {
		t.Fatal("there is no fixture")
	}
	for _, want := range fixtures {
		path := t.TempDir()
		must.Pass(t, os.CopyFS(path, os.DirFS(want[:len(want)-len(".want")])))
		checkFixture(t, path, want) // It leaves a snapshot of this release,
		checkFixture(t, path, want) // then adds to that,
		checkFixture(t, path, want) // and reads both back.
	}
}

func checkFixture(t *testing.T, path, want string) {
	t.Helper()
	st, state, err := Open(vfs.OS{}, path, must.Get(ReadOwner(vfs.OS{}, path)), func() (durable.Head, *cert.Lineage, error) {
		return durable.Head{}, nil, errors.New("the snapshot was not used")
	})
	must.Pass(t, err)
	must.Pass(t, errors.Join(must.Get(st.Checkpoint(state))(), st.Close()))
	must.Get(state.Lineage.VerifyCommit(state.Head.Certificate))
	if got := describe(state); got != string(must.Get(os.ReadFile(want))) {
		t.Errorf("%s: got\n%s", want, got)
	}
}

func writeFixture(t *testing.T, path string) {
	s := newScript(6)
	s.records = s.records[:len(s.records)-1] // The last block is locked, and not final.
	disk := s.used(t)
	must.Pass(t, os.MkdirAll("testdata", 0o755))
	must.Pass(t, os.Mkdir(path, 0o755))
	for _, name := range must.Get(disk.List(dir)) {
		must.Pass(t, os.WriteFile(filepath.Join(path, name), must.Get(vfs.ReadFile(disk, dir+"/"+name)), 0o644))
	}
	must.Pass(t, os.WriteFile(path+".want", []byte(describe(s.states[len(s.records)])), 0o644))
}
