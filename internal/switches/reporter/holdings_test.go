package reporter_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The honest homes know nothing of the neighbour that the liar leaves unproved, so they never prove it.
func TestUndoneChangeThatALiarHalfProvesDoesNotLast(t *testing.T) {
	w := newWorld(t, 4, 1)
	w.keepAlive, w.fences = 100*time.Millisecond, true
	n := w.start().nodes[1]
	change := func(unwire string, wire *pb.PlanLink) {
		must.Pass(t, w.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: 1, Port: unwire}}, Wire: []*pb.PlanLink{wire}}))
		w.run(time.Second)
	}
	setOffline(true, n)
	change("east", &pb.PlanLink{A: 1, APort: "north", B: 3, BPort: "north", Floor: floor})
	undone := record(w.Ring.Latest(), n.id, &pb.RecordScope{Floors: true})
	change("north", &pb.PlanLink{A: 1, APort: "east", B: 2, BPort: "west", Floor: floor})
	setOffline(false, n)
	w.run(5 * time.Second)

	n.do(func(m *reporter.Machine) { must.Pass(t, m.Receive(w.now, n.homes[0].ID, undone)) })
	if slices.Contains(n.gates, "east") {
		t.Fatal("the switch did not take the liar's record")
	}
	w.within(2*time.Second, "its gates are the plan's again", func() bool { return slices.Equal(n.gates, []string{"east", "west"}) })
	if w.run(time.Second); n.conn(n.homes[1].ID).wiring(w.View().Plan()) != nil {
		t.Fatal("it does not say that it holds the plan's links")
	}
}
