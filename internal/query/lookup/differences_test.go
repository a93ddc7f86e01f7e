package lookup_test

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestALinksNewDuctIsADifference(t *testing.T) {
	network := viewtest.Ring(4, 1)
	network.Links[0].Ducts = "north"
	n := viewtest.New(t, network).Boot().Connect()
	before := n.View
	id, _ := before.Plan().LinkAt(0, network.Links[0].APort)
	l := before.Plan().Link(id)
	n.Commit(n.Change(&pb.PlanEdit{
		Unwire: []*pb.PlanPort{{Switch: uint32(l.A), Port: l.APort}},
		Wire:   []*pb.PlanLink{{A: uint32(l.A), APort: l.APort, B: uint32(l.B), BPort: l.BPort, Floor: l.Floor, Ducts: "south"}},
	}))
	var ducts []string
	for d := range lookup.Differences(before, n.View, false) {
		if link := d.GetLink(); link != nil {
			ducts = append(ducts, link.Before.GetDucts(), link.After.GetDucts())
		}
	}
	if !slices.Equal(ducts, []string{"north", "south"}) {
		t.Errorf("a watcher is told of the ducts %q", ducts)
	}
}

func TestTheSurveyAfterARecoveryIsADifference(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(4, 1)).Boot().Connect()
	next := n.View.Plan().NextRoster()
	next.LastRecovery = next.Epoch
	n.View = must.Get(n.View.Recover(must.Get(next.MarshalVT())))
	n.S[0].At = n.View.Position(0)
	n.Commit(n.S[0].Boot())
	before := n.View
	n.Commit(n.S[0].Report(viewtest.Surveyed()))
	var restored []bool
	for d := range lookup.Differences(before, n.View, false) {
		if sw := d.GetSwitch(); sw != nil {
			restored = append(restored, sw.Before.Restored, sw.After.Restored)
		}
	}
	if !slices.Equal(restored, []bool{true, false}) {
		t.Errorf("a watcher is told that the switch was and is restored: %v", restored)
	}
}

func TestALinksCapacityIsInItsDifferences(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(4, 1)).Boot().Connect()
	l := n.View.Plan().Link(0)
	capacities := func(e *evidence.Entry) (all []uint64) {
		before := n.View
		n.Commit(e)
		for d := range lookup.Differences(before, n.View, false) {
			if link := d.GetLink(); link != nil {
				all = append(all, link.Before.GetCapacity(), link.After.GetCapacity())
			}
		}
		return all
	}
	if got := capacities(n.Change(&pb.PlanEdit{
		Unwire: []*pb.PlanPort{{Switch: uint32(l.A), Port: l.APort}},
		Wire:   []*pb.PlanLink{{A: uint32(l.A), APort: l.APort, B: uint32(l.B), BPort: l.BPort, Floor: l.Floor, Capacity: 1e9}},
	})); !slices.Equal(got, []uint64{0, 1e9}) {
		t.Errorf("a new capacity is told as %v", got)
	}
	if got := capacities(n.S[l.A].Report(n.S[l.A].Down(l.APort))); !slices.Equal(got, []uint64{1e9, 1e9}) {
		t.Errorf("a cut is told with the capacities %v", got)
	}
}
