package lookup_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

func TestASwitchIsRestoredFromEachRecoveryUntilItsSurvey(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1)).Boot()
	s := n.S[0]
	want := func(when string, restored bool) {
		t.Helper()
		info := fact.Read(n.View.Tree(), lookup.Switch("s0")(n.View.Time())).Value
		loaded := must.Get(view.FromTree(n.View.Tree(), 0, 0, nil))
		if info.Restored != restored || n.View.Restored(s.ID) != restored || loaded.Restored(s.ID) != restored {
			t.Errorf("%s: restored is not %v", when, restored)
		}
	}
	want("before any recovery", false)
	for range 2 {
		next := n.View.Plan().NextRoster()
		next.LastRecovery = next.Epoch
		n.View = must.Get(n.View.Recover(must.Get(next.MarshalVT())))
		s.At = n.View.Position(s.ID)
		n.Commit(s.Boot(), s.Report())
		want("after a report", true)
		n.Commit(s.Report(vt.Surveyed()))
		want("after the survey", false)
		n.Commit(s.Boot())
		want("after another boot", false)
	}
}
