package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestOnlyOneWritesAnArchiveWhoseLockHasGone(t *testing.T) {
	s := newStory()
	for name, harm := range map[string]func(dir string) error{
		"deleted":  func(dir string) error { return os.Remove(filepath.Join(dir, "lock")) },
		"replaced": func(dir string) error { return vfs.WriteBytes(vfs.OS{}, filepath.Join(dir, "lock"), nil) },
		"with its folder": func(dir string) error {
			return errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "archive")
			first, _, err := Open(vfs.OS{}, dir, s.Lineage, DefaultStretch)
			must.Pass(t, err)
			defer first.Close()
			must.Pass(t, errors.Join(first.Append(s.steps[0]), first.Flush(), harm(dir), first.Flush()))
			if _, _, err := Open(vfs.OS{}, dir, s.Lineage, DefaultStretch); !errors.Is(err, vfs.ErrLocked) {
				t.Fatalf("after the first has flushed, a second opens with %v", err)
			}

			must.Pass(t, errors.Join(os.RemoveAll(dir+".old"), harm(dir)))
			second, _, err := Open(vfs.OS{}, dir, s.Lineage, DefaultStretch)
			must.Pass(t, err)
			defer second.Close()
			before := must.Get(second.files())
			patch := must.Get(first.Patch(durable.Place{Epoch: 1}))
			for _, err := range []error{patch.Append(s.steps[0]), errors.Join(first.Append(s.steps[1]), first.Flush())} {
				if !errors.Is(err, vfs.ErrLocked) {
					t.Errorf("after a second has opened, the first writes with %v", err)
				}
			}
			if after := must.Get(second.files()); !slices.Equal(before, after) {
				t.Errorf("it went from %v to %v", before, after)
			}
		})
	}
}
