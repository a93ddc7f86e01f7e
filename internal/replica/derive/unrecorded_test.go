package derive

import (
	"errors"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAForgeryCannotHideBehindAnHonestCopy(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1)).Boot()
	named, forged, copied := n.View, forgedBy(n, n.S[0]), n.S[1].Report()
	n.Commit(n.S[0].Report(), copied)
	flaws := check(known{n.View, named}, parcelOf(copied, forged))
	if len(flaws) != 1 || !flaws[0].Certain || !errors.Is(flaws[0].Err, view.ErrForged) || !slices.Equal(flaws[0].Suspects, []int{1}) {
		t.Errorf("it finds %v", flaws)
	}
}

func TestAReportByARetiredKeyIsHeldAgainstAHomeThatKnew(t *testing.T) {
	for name, retire := range map[string]func(*vt.Net, *vt.Switch){
		"revoked":  func(n *vt.Net, s *vt.Switch) { n.Revoke(s) },
		"replaced": func(n *vt.Net, s *vt.Switch) { n.Rekey(s) },
	} {
		n := vt.New(t, vt.Ring(2, 1)).Boot()
		before, thief := n.View, *n.S[0]
		thief.Boot()
		stolen := thief.Boot()
		retire(n, n.S[0])
		if flaws := check(known{n.View, n.View}, parcelOf(stolen)); len(flaws) != 1 || !flaws[0].Certain || !errors.Is(flaws[0].Err, view.ErrNotEnrolled) {
			t.Errorf("%s: it finds %v", name, flaws)
		}
		if flaws := check(known{head: n.View}, parcelOf(stolen)); len(flaws) != 1 || flaws[0].Certain {
			t.Errorf("%s: under an unknown root, it finds %v", name, flaws)
		}
		if flaws := check(known{n.View, before}, parcelOf(stolen)); flaws != nil {
			t.Errorf("%s: a home that could not know is blamed for %v", name, flaws)
		}
	}
}

func TestAChangeOfPlanSheltersNoForgery(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1)).Boot()
	named, stranger := n.View, *n.S[0]
	stranger.ID = 99
	n.Commit(drainFor(n, 1<<40))
	if flaws := check(known{n.View, named}, parcelOf(stranger.Report())); len(flaws) != 1 || !flaws[0].Certain {
		t.Errorf("for a switch that no plan has, it finds %v", flaws)
	}
	unsigned := must.Get(n.View.Plan().NewOnCallChange(&pb.PlanEdit{Undrain: []*pb.PlanPort{{Switch: 0, Port: "e0"}}}, ""))
	if flaws := check(known{n.View, named}, parcelOf(must.Get(evidence.Parse(unsigned.Entry())))); len(flaws) != 1 || flaws[0].Wasted == 0 {
		t.Errorf("for a change that nobody signed, it finds %v", flaws)
	}
}
