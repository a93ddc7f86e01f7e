package plan_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestADrainMayEndBeforeAFoundingThatWasDatedAhead(t *testing.T) {
	now := time.Now()
	c := must.Get(bootstrap.New(ring(1).Plan.Network(), bootstrap.Options{Founded: now.Add(24 * time.Hour)}))
	drain := &pb.PlanDrain{Target: new(pb.PlanPort), Until: now.Add(time.Hour).UnixMicro()}
	change := must.Get(c.Sign(c.Plan, &pb.PlanEdit{Drains: []*pb.PlanDrain{drain}}))
	must.Pass(t, c.Plan.Admit(change.Bytes(), now.UnixMicro()))
}
