package check_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestCheckerAndViewAgreeThatAnEmptyWriteSweeps(t *testing.T) {
	d := smallDrill(t, 1, 1)
	d.grant(&pb.PlanGrant{Name: "a"})
	_, _ = d.call("a", viewtest.Put("s", "10.0.0.0/8", d.Plan.Switch(0).Name, d.Plan.Switch(1).Name), viewtest.Remove("s"))
	d.wait(40 * time.Second)
	d.commit(d.report(0, &pb.Observation{Kind: &pb.Observation_Acknowledged{Acknowledged: d.now}}))
	_, _ = d.call("a")
	d.expectClean(d.checkIn(d.write()))
}
