package routers

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/notary"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

func TestAServerThatNobodyAsksGetsReadyOnceItHasCaughtUp(t *testing.T) {
	cluster := smallCluster(1)
	synctest.Test(t, func(t *testing.T) {
		var cache Cache
		n := notary.New(cluster, time.Now())
		n.Ring.SetFreshUntil(time.Time{})
		go cache.KeepReady(t.Context(), n.Ring)
		ready := func() bool {
			time.Sleep(5 * prepareEvery)
			synctest.Wait()
			return len(cache.graphs) > 0
		}
		if ready() {
			t.Error("a stale server spent its time on routes")
		}
		if n.Ring.SetFreshUntil(time.Now().Add(time.Hour)); !ready() {
			t.Error("a fresh server is not ready for routes")
		}
	})
}

func TestANetworkThatHasYetToBootIsPreparedAtItsFloors(t *testing.T) {
	cluster := smallCluster(1)
	v := notary.New(cluster, time.Now()).View()
	if !booting(v) {
		t.Fatal("no link is up, but the network is not taken to be booting")
	}
	lit := allLit(v)
	for link := range uint32(lit.Len()) {
		if got, floor := lit.At(link), v.Plan().Link(link).Floor; got != floor {
			t.Fatalf("link %d is expected at cost %d, but its floor is %d", link, got, floor)
		}
	}
}

func TestTheGraphOfAnEarlierWiringIsDroppedOnceNobodyUsesIt(t *testing.T) {
	cluster, earlier := smallCluster(1), smallCluster(2)
	synctest.Test(t, func(t *testing.T) {
		var cache Cache
		n := notary.New(cluster, time.Now())
		n.Ring.SetFreshUntil(time.Now().Add(time.Hour))
		old, current := cache.Graph(earlier.Plan), cache.Graph(cluster.Plan)
		go cache.KeepReady(t.Context(), n.Ring)
		if time.Sleep(2 * forgetAfter); cache.Graph(cluster.Plan) != current || cache.Graph(earlier.Plan) == old {
			t.Error("the wrong graphs were kept")
		}
	})
}

func smallCluster(seed uint64) *bootstrap.Cluster {
	return must.Get(bootstrap.New(must.Get(gen.Generate("small", seed, gen.Overrides{})).Network, bootstrap.Options{Seed: 1}))
}
