package view_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestARecoveryMakesEveryLostReportAReplay(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1))
	n.Commit(n.S[0].Boot(), n.S[0].Report(vt.Set(vt.Flow(1, "e0"))))
	late := keys.FromSeed[keys.Switch]([32]byte{7})
	lost := []*evidence.Entry{
		n.S[0].Report(), n.S[0].Boot(), n.S[1].Boot(),
		n.Entry(evidence.SignReport(n.Plan.Cluster(), late, &pb.Report{Switch: 2, Generation: 1, Boot: 1, Nonce: make([]byte, evidence.NonceSize)})),
	}
	next := n.Plan.NextRoster()
	next.LastRecovery = next.Epoch
	n.View = must.Get(n.View.Recover(must.Get(next.MarshalVT())))
	n.Commit(n.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "late", Region: "r", Role: "core", Key: late.Public().Bytes()}}}))

	for _, v := range []*view.View{n.View, must.Get(view.FromTree(n.View.Tree(), n.View.Version(), n.View.Time(), nil))} {
		for _, e := range lost {
			if err := v.Screen(e); !errors.Is(err, view.ErrReplayed) {
				t.Errorf("report %v of switch %d: %v", e.Report.Position, e.Report.Switch, err)
			}
		}
		if silent, flows := v.Silent(), v.Stream(0).Flows; !slices.Equal(silent, []ident.Switch{1, 2}) || flows != 1 {
			t.Errorf("the switches %v are silent, and the first has %d flows", silent, flows)
		}
	}
}

// Stored logs hold orders whose rosters name no recovery, and must still give the roots that were signed.
func TestARosterThatNamesNoRecoveryMovesNoStream(t *testing.T) {
	n := vt.New(t, vt.Ring(2, 1)).Boot()
	if v := must.Get(n.View.Recover(must.Get(n.Plan.NextRoster().MarshalVT()))); v.Stream(0) != n.View.Stream(0) {
		t.Errorf("the stream is now %+v", v.Stream(0))
	}
}

func TestAfterARecoveryALinkIsUnvouchedUntilAnEndIsBack(t *testing.T) {
	n := vt.New(t, vt.Ring(4, 1)).Boot().Connect()
	next := n.Plan.NextRoster()
	next.LastRecovery = next.Epoch
	n.View = must.Get(n.View.Recover(must.Get(next.MarshalVT())))
	want := func(unvouched func(plan.Link) bool) {
		t.Helper()
		for _, v := range []*view.View{n.View, must.Get(view.FromTree(n.View.Tree(), n.View.Version(), n.View.Time(), nil))} {
			for id := range uint32(n.Plan.NumLinks()) {
				if l := n.Plan.Link(id); v.Costs().Unvouched(id) != unvouched(l) {
					t.Errorf("link %d to %d is unvouched: %t", l.A, l.B, !unvouched(l))
				}
			}
		}
	}
	want(func(plan.Link) bool { return true })
	boot := &pb.Report{Generation: 1, Boot: evidence.FirstBoot(next.Epoch) + 1, Nonce: make([]byte, evidence.NonceSize)}
	n.Commit(n.Entry(evidence.SignReport(n.Plan.Cluster(), n.S[0].Key, boot)))
	want(func(l plan.Link) bool { return l.A != 0 && l.B != 0 })
}
