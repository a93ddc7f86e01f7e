package forwarding_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestADrainThatHasRunOutStopsNoPath(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1")
	w.Commit(w.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{w.drainOf("w", "m")}}))
	w.Pass(time.Hour)
	w.settle()
	w.cut(w.linkAt("w", "m"))
	w.settle()
	w.want("w m e", trace.Delivered)
}
