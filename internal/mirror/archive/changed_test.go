package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// A copy is taken after some steps, and put back after some more. No scrub runs.
func TestAnArchiveThatIsPutBackWhileOpenFetchesWhatItLost(t *testing.T) {
	eachFile := func(put func(from, to string) error) func(from, to string) error {
		return func(from, to string) (err error) {
			for _, name := range must.Get(vfs.OS{}.List(from)) {
				err = errors.Join(err, put(filepath.Join(from, name), filepath.Join(to, name)))
			}
			return err
		}
	}
	s := newStory()
	for how, putBack := range map[string]func(from, to string) error{
		"in place":   eachFile(func(from, to string) error { return os.WriteFile(to, must.Get(os.ReadFile(from)), 0o600) }),
		"by renames": eachFile(os.Rename),
		"as a whole": func(from, to string) error { return errors.Join(os.RemoveAll(to), os.Rename(from, to)) },
	} {
		for _, at := range [][2]int{{1, 1}, {1, 2}, {1, 7}, {4, 5}, {5, steps}} {
			dir, copied := t.TempDir(), t.TempDir()
			a, _, err := Open(vfs.OS{}, dir, s.Lineage, stretch)
			must.Pass(t, err)
			for i, step := range s.steps {
				if must.Pass(t, errors.Join(a.Append(step), a.Flush())); i+1 == at[0] {
					must.Pass(t, os.CopyFS(copied, os.DirFS(dir)))
				}
				if i+1 == at[1] {
					must.Pass(t, putBack(copied, dir))
				}
			}
			s.fill(t, a)
			if missing := s.lacking(t, a); len(missing) > 0 {
				t.Errorf("a copy of step %d is put back %s at step %d, and it lacks %v", at[0], how, at[1], missing)
			}
			must.Pass(t, a.Close())
		}
	}
}
