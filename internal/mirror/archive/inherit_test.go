package archive

import (
	"errors"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAnInheritedBacklogIsAGapUntilItIsFetchedOrPruned(t *testing.T) {
	s, disk := newStory(), memfs.New()
	a, _, err := Open(disk, dir, s.Lineage, DefaultStretch)
	must.Pass(t, err)
	start, leapt := s.steps[2].From.Place(), s.steps[3].To
	mustLackAfter := func(after uint64) {
		t.Helper()
		want := backfill.Union(backfill.Span{Epoch: start.Epoch, After: after, Last: leapt.Header.Height})
		if g := must.Get(a.Gaps(s.Lineage)); !slices.Equal(g.Blocks, want) || !slices.Equal(g.Wanted(), want) {
			t.Fatalf("it lacks %v and wants %v, not %v", g.Blocks, g.Wanted(), want)
		}
	}
	if err := a.Inherit(start); !errors.Is(err, ErrMissing) {
		t.Fatalf("with no view: %v", err)
	}
	a.Leap(leapt, s.Lineage)
	must.Pass(t, errors.Join(a.Inherit(start), a.Close()))
	a, _, err = Open(disk, dir, s.Lineage, DefaultStretch)
	must.Pass(t, err)
	mustLackAfter(start.Height)
	for _, step := range s.steps[2:4] {
		patch := must.Get(a.Patch(step.From.Place()))
		kept := must.Get(patch.KeepLoose(step.Run))
		must.Pass(t, patch.Close())
		mustLackAfter(kept.Last)
	}
	files := must.Get(a.files())
	for _, f := range files[:len(files)-1] {
		must.Pass(t, disk.Remove(a.path(f)))
		mustLackAfter(leapt.Header.Height)
	}
}
