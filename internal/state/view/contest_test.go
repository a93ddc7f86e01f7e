package view_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/view"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

// contest returns one switch's signature under the contest of another's key, or of its own.
func contest(n *vt.Net, signer, of *vt.Switch) *evidence.Entry {
	return n.Entry(evidence.SignContest(n.View.Plan().Cluster(), signer.Key, of.ID, of.Generation))
}

func TestContestedSwitchIsRoutedRoundUntilItHasANewKey(t *testing.T) {
	n := ring(t)
	s := n.S[1]
	want := func(status fact.Status, contested ...ident.Switch) {
		t.Helper()
		for _, v := range []*view.View{n.View, checkpoint(t, n.View)} {
			wantLink(t, v, 0, "e0", status, vt.Floor)
			wantLink(t, v, 1, "e1", status, vt.Floor)
			if wantLink(t, v, 2, "e0", fact.Usable, vt.Floor); !slices.Equal(v.Contested(), contested) {
				t.Fatalf("the contested are %v, not %v", v.Contested(), contested)
			}
		}
	}
	wantRefused(t, n, contest(n, n.S[0], s), view.ErrForged)
	want(fact.Usable)

	before, signed := n.View, contest(n, s, s)
	n.Commit(s.Report(vt.Set(vt.Flow(1, "e0"))), signed, s.Report())
	want(fact.Contested, s.ID)
	var switches, links int
	for d := range lookup.Differences(before, n.View, false) {
		if d.GetSwitch().GetAfter().GetContested() {
			switches++
		} else if l := d.GetLink(); l != nil && !l.After.Usable {
			links++
		}
	}
	if switches != 1 || links != 4 {
		t.Fatalf("a watcher hears of %d switches and %d links", switches, links)
	}
	wantRefused(t, n, signed, view.ErrReplayed)
	n.Commit(s.Boot())
	want(fact.Contested, s.ID)

	n.Rekey(s)
	want(fact.Usable)
	wantRefused(t, n, signed, view.ErrReplayed)
	n.Commit(s.Boot())
	n.Commit(contest(n, s, s))
	want(fact.Contested, s.ID)

	if _, err := view.Replay(view.Genesis(n.Plan), n.Blocks); err != nil {
		t.Fatal(err)
	}
	if n.Revoke(s); len(n.View.Contested()) > 0 || !errors.Is(n.Try(contest(n, s, s)), view.ErrNotEnrolled) {
		t.Fatal("a revoked switch still counts as contested, or may contest")
	}
}
