package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// slowTable has a switch begin a table, with controllers that take so long over each flow.
func slowTable(t *testing.T, distance, perFlow time.Duration) (*world, reporter.Tag) {
	w := newWorld(t, 2, 1)
	n, tag := w.nodes[0], w.tag()
	n.far = distance
	w.start()
	free, last := w.now, w.View().Position(n.id)
	w.discard = func(r *evidence.Report) bool {
		for _, e := range n.signed {
			if r.Switch == n.id && e.Report.Compare(last) > 0 && e.Report.Compare(r.Position) <= 0 {
				wait := max(free.Sub(w.now), 0) + time.Duration(len(e.Report.Observations()))*perFlow
				free, last = w.now.Add(wait), e.Report.Position
				w.after(wait, func() { must.Pass(t, w.Submit(e.Raw)) })
			}
		}
		return r.Switch == n.id
	}
	n.fill(0, 40_000, "east")
	n.do(func(m *reporter.Machine) { m.Reconcile(w.now, tag) })
	return w, tag
}

func TestALinkWaitsLittleBehindATable(t *testing.T) {
	w, _ := slowTable(t, 0, 25*time.Microsecond)
	w.run(500 * time.Millisecond)
	low, _ := w.fibres[0].setCut(true)
	if took := w.timeTo(low); took > 100*time.Millisecond {
		t.Errorf("the link-down took %v", took)
	}
	w.settle()
}

func TestAFarSwitchKeepsItsWholeWindowUnderWay(t *testing.T) {
	w, table := slowTable(t, 50*time.Millisecond, 5*time.Microsecond)
	if took := w.timeTo(table); took > time.Second {
		t.Errorf("the table took %v", took)
	}
}

func ownFlow(i int) *pb.Flow {
	f := flow(1000+i, "east")
	f.Cookie = 0xca12 << 48
	return f
}

func TestAFewFlowsDoNotWaitForATableOfCairnsOwn(t *testing.T) {
	const rules = 3 * evidence.Window * evidence.MaxObservations
	w := started(t, 1, 1)
	n := w.nodes[0]
	n.do(func(m *reporter.Machine) {
		for i := range rules {
			f := ownFlow(i)
			n.flows[flowKey(f)] = f
			m.SetFlow(w.now, must.Get(reporter.NewFlow(f)), 0)
		}
	})
	if w.timeTo(n.setFlow(1, "east")); w.View().Stream(n.id).Flows > rules*2/3 {
		t.Errorf("the flow has waited for %d rules", w.View().Stream(n.id).Flows-1)
	}
	w.settle()
}

func TestTheEndOfASurveyWaitsForCairnsOwnFlows(t *testing.T) {
	const rules = 30_000
	w := started(t, 1, 1)
	n, tag := w.nodes[0], w.tag()
	for i := range rules {
		f := ownFlow(i)
		n.flows[flowKey(f)] = f
	}
	n.do(func(m *reporter.Machine) { m.Reconcile(w.now, tag) })
	if w.timeTo(tag); w.View().Stream(n.id).Flows != rules {
		t.Errorf("the survey has ended with %d rules in the view", w.View().Stream(n.id).Flows)
	}
}

// Its line has no limit, and it changes 600 flows a second on top of a table.
func TestAFarSwitchKeepsUpWithSteadyChanges(t *testing.T) {
	for _, roundTrip := range []time.Duration{500 * time.Millisecond, time.Second} {
		w := newWorld(t, 1, 1)
		n := w.nodes[0]
		n.far = roundTrip / 2
		w.start()
		n.fill(0, 5000, "east")
		n.do(func(m *reporter.Machine) { m.Reconcile(w.now, 0) })
		for i := range 12_000 {
			n.setFlow(5000+i, "east")
			w.run(time.Second / 600)
		}
		if took := w.timeTo(n.setFlow(0, "west")); took > 4*roundTrip {
			t.Errorf("with a round trip of %v, a change took %v", roundTrip, took)
		}
	}
}
