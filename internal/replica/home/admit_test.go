package home

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAChangeThatNoBlockWouldTakeIsNotSent(t *testing.T) {
	b := newBench(t, 3)
	endless := plan.Drain{Switch: 1, Until: 1 << 62}
	b.submit(b.net.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{endless.Wire()}}))
	b.want()
	if refusals := b.Refusals(); len(refusals) != 1 || b.Len() != 0 {
		t.Errorf("it refused %v, and holds %d entries", refusals, b.Len())
	}
}
