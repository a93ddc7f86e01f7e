package view_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/view"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestLinkWithNoCostOfItsOwnHasThePlansAtEveryVersion(t *testing.T) {
	n := ring(t)
	start := checkpoint(t, n.View)
	up := func(aPort, bPort string, cost uint32) {
		byA, _ := vt.Handshake(n.S[0], aPort, n.S[1], bPort, cost)
		n.Commit(n.S[0].Report(byA))
	}
	replan := func(unwire bool, aPort, bPort string, floor uint32) {
		edit := new(pb.PlanEdit)
		if unwire {
			edit.Unwire = []*pb.PlanPort{{Switch: 0, Port: aPort}}
		}
		if floor != 0 {
			edit.Wire = []*pb.PlanLink{{A: 0, APort: aPort, B: 1, BPort: bPort, Floor: floor}}
		}
		n.Commit(n.Change(edit))
	}
	want := func(aPort, bPort string, status fact.Status, cost uint32) {
		t.Helper()
		wantLink(t, n.View, 0, aPort, status, cost)
		wantLink(t, checkpoint(t, n.View), 1, bPort, status, cost)
	}

	up("e0", "w0", evidence.PlanCost)
	for _, floor := range []uint32{11, 500, 3} {
		replan(true, "e0", "w0", floor)
		want("e0", "w0", fact.Usable, floor)
	}
	replan(true, "e0", "elsewhere", 70)
	want("e0", "w0", fact.Unplanned, 1)

	up("new", "new", evidence.PlanCost)
	want("new", "new", fact.Unplanned, 1)
	replan(false, "new", "new", 500)
	want("new", "new", fact.Usable, 500)

	// A cost of the link's own stays, and is never used below the floor.
	up("new", "new", 600)
	replan(true, "new", "new", 550)
	want("new", "new", fact.Usable, 600)
	replan(true, "new", "new", 601)
	want("new", "new", fact.BelowFloor, 600)

	replayed, err := view.Replay(start, n.Blocks[start.Version():])
	if err != nil || replayed.Root() != n.View.Root() {
		t.Errorf("a replay does not come to the same root: %v", err)
	}
}
