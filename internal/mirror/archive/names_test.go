package archive

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func mustSortAfterEachView(t *testing.T, files []file) {
	t.Helper()
	for i, view := range files {
		for _, later := range files[i+1:] {
			if view.kind == viewKind && later.name() < view.name() {
				t.Fatalf("pruning up to %s deletes %s", view.name(), later.name())
			}
		}
	}
}

// Each file holds its first name. Epochs and parts cross from one number of digits to the next.
func TestArrangedFilesKeepTheirOrderAndSortAfterTheirViews(t *testing.T) {
	for seed := range uint64(300) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), memfs.New()
		must.Pass(t, disk.MkdirAll(dir))
		a, f := unopened(disk, dir), file{number: 1, kind: viewKind}
		var written []string
		for epoch, part := 8+random.Uint64N(2), random.Uint64N(100); len(written) < 15; {
			must.Pass(t, vfs.WriteBytes(disk, a.path(f), []byte(f.name())))
			written, epoch, part = append(written, f.name()), epoch+random.Uint64N(8)/7, part+1+random.Uint64N(3)
			f = file{1, f.version + random.Uint64N(4)/3, kinds[random.IntN(3)], epoch, part}
		}
		must.Pass(t, a.arrange())
		files := must.Get(a.files())
		mustSortAfterEachView(t, files)
		var held []string
		for _, f := range files {
			held = append(held, string(must.Get(vfs.ReadFile(disk, a.path(f)))))
		}
		if !slices.Equal(held, written) {
			t.Fatalf("seed %d: it went from %v to %v", seed, written, held)
		}
	}
}

// The gap follows the view at once, as when its log has been deleted.
func TestPruningUpToAViewKeepsTheGapThatWasFilledAfterIt(t *testing.T) {
	s, disk := newStory(), memfs.New()
	a, _, err := Open(disk, dir, s.Lineage, DefaultStretch)
	must.Pass(t, err)
	a.Leap(s.steps[1].From, s.Lineage)
	for _, step := range s.steps[2:] {
		must.Pass(t, a.Append(step))
	}
	patch := must.Get(a.Patch(s.steps[1].From.Place()))
	must.Pass(t, errors.Join(patch.Append(s.steps[1]), patch.Close()))
	mustSortAfterEachView(t, must.Get(a.files()))
	view := file{number: 1, version: s.steps[1].From.Header.Version(), kind: viewKind}
	for _, name := range must.Get(disk.List(dir)) {
		if name < view.name() {
			must.Pass(t, disk.Remove(filepath.Join(dir, name)))
		}
	}
	must.Get(disk.Stamp(a.path(view) + paritySuffix))
	must.Get(a.Version(t.Context(), s.Lineage, s.steps[1].To.Header.Version()))
}

func TestAStoredArchiveIsArrangedWhenItOpens(t *testing.T) {
	s, disk := newStory(), memfs.New()
	a, _, err := Open(disk, dir, s.Lineage, DefaultStretch)
	must.Pass(t, err)
	must.Pass(t, errors.Join(a.Append(s.steps[0]), a.Close()))
	files := must.Get(a.files())
	must.Pass(t, disk.Rename(a.path(files[0]), a.path(file{1, 0, viewKind, 1, 8})))
	must.Pass(t, disk.Rename(a.path(files[1]), a.path(file{1, 0, logKind, 1, 10})))
	a, head, err := Open(disk, dir, s.Lineage, DefaultStretch)
	if must.Pass(t, err); head.Header != s.steps[0].To.Header {
		t.Errorf("it opens at %+v", head.Header)
	}
	mustSortAfterEachView(t, must.Get(a.files()))
}
