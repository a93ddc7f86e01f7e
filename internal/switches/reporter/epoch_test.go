package reporter_test

import (
	"runtime"
	"testing"
	"weak"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Every home sends a change of the roster, to all of its switches at once. Reading a roster allocates, so this counts the readings.
func TestAChangeOfRosterIsNotReadAgainForEachHome(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	roster := w.Plan.NextRoster()
	roster.Members[0].ApiAddress = "moved.example:1"
	must.Pass(t, w.Change(&pb.PlanEdit{Roster: must.Get(roster.MarshalVT())}))
	w.commit()
	if w.settle(); w.timeTo(n.setFlow(0, "east")) == 0 || n.machine.Roster().Epoch != 2 {
		t.Fatalf("the switch is in epoch %d", n.machine.Roster().Epoch)
	}
	change := news(w.Ring.Lineage().Since(1)[0])
	if allocs := testing.AllocsPerRun(100, func() { _ = n.machine.Receive(w.now, n.homes[0].ID, change) }); allocs > 0 {
		t.Errorf("a change that it has followed costs %v allocations", allocs)
	}
}

// An agent decodes a message in place, and keeps its lineage for ever.
func TestAChangeOfRosterKeepsNothingOfItsMessage(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	setOffline(true, n)
	roster := w.Plan.NextRoster()
	roster.Members[0].ApiAddress = "moved.example:1"
	must.Pass(t, w.Change(&pb.PlanEdit{Roster: must.Get(roster.MarshalVT())}))
	w.commit()
	kept := func() weak.Pointer[byte] {
		sent, decoded := news(w.Ring.Lineage().Since(1)[0]), new(pb.HomeMessage)
		sent.Padding = make([]byte, 1<<19)
		frame := must.Get(sent.MarshalVT())
		must.Pass(t, decoded.UnmarshalVTUnsafe(frame))
		n.do(func(m *reporter.Machine) { must.Pass(t, m.Receive(w.now, n.homes[0].ID, decoded)) })
		return weak.Make(&frame[0])
	}()
	if runtime.GC(); kept.Value() != nil || n.machine.Roster().Epoch != 2 {
		t.Errorf("the switch is in epoch %d; it keeps the message: %t", n.machine.Roster().Epoch, kept.Value() != nil)
	}
}
