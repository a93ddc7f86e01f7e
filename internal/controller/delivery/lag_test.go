package delivery_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAProofSaysHowOldItMayBe(t *testing.T) {
	for _, c := range []struct {
		promise  time.Duration
		trailing bool
		want     uint32
	}{{plan.DefaultLatency, false, 0}, {plan.DefaultLatency, true, 1500}, {10 * time.Second, false, 10_000}, {10 * time.Second, true, 30_000}} {
		o := newOffice(t, 1)
		must.Pass(t, o.Change(&pb.PlanEdit{Promise: plan.WirePromise(c.promise, 2*plan.DefaultRate)}))
		o.trailing = c.trailing
		o.run(2 * tick)
		o.report(0, 0)
		o.save(1)
		if got := o.wantReceipt(0).LagMs; got != c.want {
			t.Errorf("%+v: it says %d ms", c, got)
		}
	}
}
