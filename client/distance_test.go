package client_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// A receipt takes 250 ms, as it may between distant sites in a storm.
func TestADistantClusterTakesAWritersFullRateFromOneCarrier(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		const writes = 1500
		app := writer(t, cluster, cluster.Grant("shop"))
		var calls atomic.Int64
		allBehave(cluster, standin.Tamper(pbconnect.ViewServiceWriteProcedure, func(*pb.WriteResponse) {
			calls.Add(1)
			time.Sleep(250 * time.Millisecond)
		}))
		cluster.SaveWrites()
		var waiting sync.WaitGroup
		start, took := time.Now(), make([]time.Duration, writes)
		for i := range writes {
			began := start.Add(time.Duration(i) * 3 * time.Millisecond)
			time.Sleep(time.Until(began))
			wait := app.Begin(t.Context(), &client.Operation{Remove: "a"})
			waiting.Go(func() {
				must.Get(wait())
				took[i] = time.Since(began)
			})
		}
		waiting.Wait()
		// A call leaves every 10 ms.
		if slowest := slices.Max(took); slowest > 500*time.Millisecond || calls.Load() > writes*3/10*5/4 {
			t.Errorf("the slowest took %v, and they made %d calls", slowest, calls.Load())
		}
		time.Sleep(time.Second)
	})
}
