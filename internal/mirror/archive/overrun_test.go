package archive

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// The mirror leaps to version 3, and the run that fills the gap ends at 4. A repair of the next log would start from there.
func TestAVersionIsReachedThroughARunThatOverranItsGap(t *testing.T) {
	s := newStory()
	a, _, err := Open(memfs.New(), dir, s.Lineage, DefaultStretch)
	must.Pass(t, errors.Join(err, a.Append(s.steps[0])))
	a.Leap(s.heads[3], s.Lineage)
	patch := must.Get(a.Patch(s.heads[2].Place()))
	must.Pass(t, errors.Join(patch.Append(s.steps[1]), patch.Close()))
	if head, err := a.At(t.Context(), 4); err != nil || head.Header != s.heads[4].Header {
		t.Errorf("got version %d, %v", head.Header.Version(), err)
	}
}
