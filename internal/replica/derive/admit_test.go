package derive

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func drainFor(n *vt.Net, length time.Duration) *evidence.Entry {
	d := plan.Drain{Switch: 0, Port: "e0", Until: n.View.Time() + length.Microseconds()}
	c := must.Get(n.View.Plan().NewOnCallChange(&pb.PlanEdit{Drains: []*pb.PlanDrain{d.Wire()}}, ""))
	c.SignOnCall(n.OnCall)
	return n.Entry(c.Entry())
}

// wantAdmitted checks a block that is made from a batch, one that came whole, and one that is certified already.
func wantAdmitted(t *testing.T, n *vt.Net, entries []*evidence.Entry, admitted int) {
	t.Helper()
	var batches []*Parcel
	var raw [][]byte
	for _, e := range entries {
		batches, raw = append(batches, parcelOf(e)), append(raw, e.Raw)
	}
	whole, certified := Split(raw, false), Split(raw, true)
	if flaws := check(known{n.View, n.View}, slices.Concat(batches, whole, certified)...); flaws != nil {
		t.Errorf("a home is blamed for %v", flaws)
	}
	wantBlock(t, n.View, batches, entries[:admitted]...)
	wantBlock(t, n.View, whole, entries[:admitted]...)
	wantBlock(t, n.View, certified, entries...)
}

func TestANewBlockTakesNoDrainOfOverThirtyDays(t *testing.T) {
	n := vt.New(t, vt.Ring(3, 1)).Boot()
	wantAdmitted(t, n, []*evidence.Entry{drainFor(n, plan.MaxDrain)}, 1)
	wantAdmitted(t, n, []*evidence.Entry{drainFor(n, plan.MaxDrain+time.Hour)}, 0)
}

func TestANewBlockTakesNoRewiringThatEndsAnUnseenDrain(t *testing.T) {
	n := vt.New(t, vt.Ring(3, 1)).Boot()
	rewiring := n.Change(&pb.PlanEdit{
		Unwire: []*pb.PlanPort{{Switch: 0, Port: "e0"}},
		Wire:   []*pb.PlanLink{{A: 1, APort: "w0", B: 2, BPort: "new", Floor: 1}},
	})
	drain := drainFor(n, time.Hour)
	wantAdmitted(t, n, []*evidence.Entry{drain, rewiring}, 1)
	n.Commit(drain)
	wantAdmitted(t, n, []*evidence.Entry{rewiring}, 0)
	n.Pass(2 * time.Hour)
	wantAdmitted(t, n, []*evidence.Entry{rewiring}, 1)
}
