package view_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestADisplacedServiceKeepsItsCircuitsUntilItIsRemoved(t *testing.T) {
	into := func(from string) *pb.Operation {
		return with(put("x", "10.0.0.0/8", from, "s1"), func(s *pb.ServiceSpec) { s.To.Port, s.ToMac = "p", "06:00:00:00:00:02" })
	}
	for _, rules := range []evidence.Rules{evidence.Rules2, evidence.Rules3} {
		n := viewtest.New(t, viewtest.Ring(4, 1))
		n.Rules = rules
		a, other := n.Grant(&pb.PlanGrant{Name: "a"}), n.Grant(&pb.PlanGrant{Name: "other"})
		displace := func() {
			writes(t, a, 0, into("s0"))
			n.Commit(n.Change(&pb.PlanEdit{Services: []*pb.PlanService{{Name: "own", Prefix: []byte{10, 0, 0, 0, 8}, To: 2}}}))
			n.Commit(n.Change(&pb.PlanEdit{Services: []*pb.PlanService{{Name: "own"}}}))
		}
		if displace(); rules == evidence.Rules2 {
			writes(t, other, 0, into("s3"), remove("x")) // Stored blocks replay as they were certified.
		}
		n.Rules = evidence.Rules3
		writes(t, other, plan.CircuitTaken, into("s3"))
		displace()
		writes(t, other, plan.CircuitTaken, into("s3"))
		writes(t, a, 0, remove("x"))
		writes(t, other, 0, into("s3"))
	}
}
