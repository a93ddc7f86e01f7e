package client_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAShorterPromiseCutsACopysLease(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		local := must.Get(open(t, cluster).Copy(t.Context()))
		defer local.Close()
		for _, ms := range []uint32{20_000, 500} {
			cluster.Change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: ms, Rate: 5000}})
			time.Sleep(time.Second)
		}
		if asOf := local.Version(); asOf.Version != 3 || asOf.Stale {
			t.Fatalf("before the cut, got %+v", asOf)
		}
		allBehave(cluster, standin.Hang(""))
		time.Sleep(500 * time.Millisecond)
		if asOf := local.Version(); !asOf.Stale {
			t.Errorf("a promise after the cut, got %+v", asOf)
		}
	})
}
