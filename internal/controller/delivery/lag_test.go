package delivery_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestUnderALongPromiseAProofSaysHowOldItMayBe(t *testing.T) {
	for promise, want := range map[time.Duration]uint32{plan.DefaultLatency: 0, 10 * time.Second: 30_000} {
		o := newOffice(t, 1)
		must.Pass(t, o.Change(&pb.PlanEdit{Promise: plan.WirePromise(promise, 2*plan.DefaultRate)}))
		o.run(2 * tick)
		o.report(0, 0)
		o.save(1)
		if got := o.wantReceipt(0).LagMs; got != want {
			t.Errorf("under a promise of %v it says %d ms", promise, got)
		}
	}
}
