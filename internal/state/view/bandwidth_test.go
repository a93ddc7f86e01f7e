package view_test

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAGrantBoundsTheSumOfItsBandwidths(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(4, 1))
	a := n.Grant(must.Get(plan.ParseTerms("a", []string{"anywhere", "bandwidth=1G"})))
	put := func(name, rate string) *pb.Operation { return between(name, "10.0.0.0/8"+rate, "s0 "+name, "s1 "+name) }
	writes(t, a, plan.NoBandwidth, put("x", ""))
	writes(t, a, plan.BadBandwidth, put("x", " 600"))
	writes(t, a, plan.TooMuchBandwidth, put("x", " 600M"), put("y", " 401M"))
	writes(t, a, 0, put("x", " 600M"), between("y", "e-line 0.4 Gbit/s", "s0 y", "s1 y"))
	writes(t, a, plan.TooMuchBandwidth, put("x", " 601M"))
	was := serviceOf(n, a, "x")

	n.Commit(n.Change(&pb.PlanEdit{Grants: []*pb.PlanGrant{{Name: "a", Bandwidth: 500e6}}}))
	writes(t, a, 0, put("x", " 300M"))
	writes(t, a, plan.TooMuchBandwidth, put("z", " 1M"))
	writes(t, a, 0, remove("y"), put("z", " 200M"))
	if is := serviceOf(n, a, "x"); is.Bandwidth != 300e6 || is.ID != was.ID || is.Revision == was.Revision {
		t.Errorf("%+v has become %+v", was, is)
	}
}

func TestNoRateComesBeforeTheUpgradeIsFinalized(t *testing.T) {
	n, put := underRules3(t), between("x", "10.0.0.0/8 1G", "s0", "s1")
	writes(t, n.Grant(&pb.PlanGrant{Name: "a"}), plan.BadPrefix, put)
	for _, edit := range []*pb.PlanEdit{
		planned(n, put), {Wire: []*pb.PlanLink{{APort: "new", B: 1, BPort: "new", Floor: 1, Capacity: 1e9}}}, {Grants: []*pb.PlanGrant{{Name: "a", Bandwidth: 1e9}}},
	} {
		if _, err := n.Sign(n.View.Plan(), edit); err == nil || !strings.Contains(err.Error(), "finalized") {
			t.Errorf("of %v the plan says %v", edit, err)
		}
	}
}
