package view_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Reports are written late and many at once, and writes at once. The right must not depend on that.
func TestARightFollowsItsServiceAndHeedsOnlyItsFirstSwitch(t *testing.T) {
	n := viewtest.New(t, &netfile.Network{Switches: []netfile.Switch{{Name: "a", Region: "r", Role: netfile.Edge}, {Name: "b", Region: "r", Role: netfile.Edge}}}).Boot()
	app := n.Grant(&pb.PlanGrant{Name: "shop"})
	n.Commit(app.Sign(viewtest.Put("web", "10.0.0.0/8 50M", "a", "b")))
	was, _ := n.View.Service(app.ID, "web")
	first, _ := n.View.Right(was.ID)
	report := func(by int, rate uint64) *evidence.Entry {
		r := fabric.New(n.View).Terms(&was).Rule(&segment.Chain{Stops: []segment.Stop{{Switch: was.From}, {Switch: was.To}}}, 0, segment.Hops{1})
		r.Rate = rate
		return n.S[by].Report(viewtest.Set(r.Entry().Flow()))
	}
	n.Commit(report(0, 30e6), report(1, 50e6), app.Sign(viewtest.Put("web", "11.0.0.0/8 50M", "a", "b")), report(0, 40e6))
	is, _ := n.View.Service(app.ID, "web")
	_, left := n.View.Right(was.ID)
	if right, _ := n.View.Right(is.ID); is.ID == was.ID || left || right.Granted != 30e6 || right.Rank != first.Rank || first.Rank == 0 {
		t.Fatalf("the right was %+v, and is %+v", first, right)
	}
	n.Commit(app.Sign(viewtest.Remove("web"), viewtest.Put("web", "12.0.0.0/8 50M", "a", "b")))
	is, _ = n.View.Service(app.ID, "web")
	if right, _ := n.View.Right(is.ID); right.Granted != 30e6 || right.Rank != first.Rank {
		t.Fatalf("after a removal and a put in one write it is %+v", right)
	}
	n.Commit(app.Sign(viewtest.Remove("web")))
	if _, left := n.View.Right(is.ID); left {
		t.Error("it outlasts its service")
	}
}
