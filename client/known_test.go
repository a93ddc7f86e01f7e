package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestAStaleRouteIsOfTheNewestVersionInReach(t *testing.T) {
	var version uint64
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		leaveInReach(cluster, 1)
		slowAt(cluster, pbconnect.ViewServiceProveProcedure, time.Second)
		c := open(t, cluster)
		wantRoute(t, c, 8, 1, true)
		cluster.PortDown("w", "1")
		time.Sleep(time.Second)
		version = must.Get(c.Route(t.Context(), "w", "e")).Version
	})
	if version != 2 {
		t.Errorf("the route is of version %d", version)
	}
}

func TestAStaleRouteIsOfAnOlderVersionIfItsDeadlineAllowsNoLoad(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		leaveInReach(cluster, 1)
		slowAt(cluster, pbconnect.ViewServiceProveProcedure, time.Second)
		c := open(t, cluster)
		wantRoute(t, c, 8, 1, true)
		cluster.PortDown("w", "1")
		for _, want := range []uint64{1, 2} {
			time.Sleep(10 * time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
			r, err := c.Route(ctx, "w", "e")
			if cancel(); err != nil || r.Version != want || !r.Stale {
				t.Fatalf("got %+v and %v, and want version %d", r, err, want)
			}
		}
	})
}

func TestALongReadOutlivesItsVersionThoughItsKeyHasNoRoomForAHold(t *testing.T) {
	var failure error
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		for range 4 {
			must.Get(c.Hold(t.Context()))
			run(cluster, 1)
			time.Sleep(time.Second)
		}
		cluster.AddFlows("w", 4097)
		slowAt(cluster, pbconnect.ViewServiceProveProcedure, 4*time.Second)
		during(t, cluster, func(ctx context.Context) error {
			_, _, failure = c.Flows(ctx, "w")
			return nil
		})
	})
	must.Pass(t, failure)
}

// deafened is a connection that has lost a segment in a cut, and whose sender will not repeat it for a long time.
type deafened struct {
	net.Conn
	cut  *atomic.Bool
	lost atomic.Bool
}

func (c *deafened) Write(b []byte) (int, error) {
	if c.cut.Load() {
		c.lost.Store(true)
	}
	if c.lost.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func TestAReaderIsFreshWithinAPromiseOfACutsEnd(t *testing.T) {
	var stale time.Duration
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		var cut atomic.Bool
		c := must.Get(client.Open(cluster.Config, client.WithDial(func(ctx context.Context, address string) (net.Conn, error) {
			if conn, err := reaching(cluster, 0, 1, 2, 3)(ctx, address); err == nil || cut.Load() {
				return conn, err
			}
			conn, err := cluster.Dial(ctx, address)
			return &deafened{Conn: conn, cut: &cut}, err
		})))
		defer c.Close()
		wantRoute(t, c, 8, 1, false)
		cut.Store(true)
		healed := time.Now().Add(time.Second)
		time.AfterFunc(time.Second, func() { cut.Store(false) })
		for ; stale < 10*time.Second && (must.Get(c.Version(t.Context())).Stale || cut.Load()); stale = time.Since(healed) {
			time.Sleep(50 * time.Millisecond)
		}
	})
	if stale > 500*time.Millisecond {
		t.Errorf("it stays stale for %v", stale)
	}
}

// The switch w has booted, and says no more.
func TestServicesThatWereRemovedAtADeadSwitchBlockNoPutElsewhere(t *testing.T) {
	var failure error
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.Certify(evidence.CurrentRules.Entry().Raw)
		key, small := cluster.Grant("shop"), &plan.Grant{Name: "shop", Quota: plan.Quota{Services: 2, PerSwitch: 2, Rate: 1}}
		cluster.Change(&pb.PlanEdit{Grants: []*pb.PlanGrant{small.Wire()}})
		app, stop := writer(t, cluster, key), cluster.SaveWrites()
		for i := range 130 {
			must.Get(app.Write(t.Context(), create(i), &client.Operation{Remove: create(i).Put.Name}))
		}
		stop()
		for range 20 {
			cluster.Publish(cluster.Pause(30 * time.Second))
		}
		cluster.SaveWrites()
		elsewhere := create(0)
		elsewhere.Put.From.Switch = "hub"
		_, failure = app.Write(t.Context(), elsewhere)
	})
	must.Pass(t, failure)
}

func TestAStaleRouteKeepsItsDeadlineWhileTheNetworkLoads(t *testing.T) {
	var failure error
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		wantRoute(t, c, 8, 1, false)
		leaveInReach(cluster, 2)
		slowAt(cluster, pbconnect.ViewServiceProveProcedure, time.Second)
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 3500*time.Millisecond)
		defer cancel()
		if _, asOf, err := c.Link(ctx, "w", "1"); err != nil || !asOf.Stale {
			t.Fatalf("a fact gave %+v, %v", asOf, err)
		}
		_, failure = c.Route(ctx, "w", "e")
		time.Sleep(time.Minute)
	})
	must.Pass(t, failure)
}

// A receipt takes 150 ms.
func TestASecondHolderOfAKeyIsSavedWithinThePromise(t *testing.T) {
	var slowest time.Duration
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		key := cluster.Grant("shop")
		busy, other := writer(t, cluster, key), writer(t, cluster, key)
		allBehave(cluster, standin.Tamper(pbconnect.ViewServiceWriteProcedure, func(*pb.WriteResponse) { time.Sleep(150 * time.Millisecond) }))
		cluster.SaveWrites()
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		go func() {
			for elapsed.Pause(ctx, 10*time.Millisecond) {
				busy.Begin(ctx, &client.Operation{Remove: "a"})
			}
		}()
		for elapsed.Pause(ctx, 300*time.Millisecond) {
			began := time.Now()
			must.Get(other.Write(t.Context(), &client.Operation{Remove: "b"}))
			slowest = max(slowest, time.Since(began))
		}
		time.Sleep(time.Second)
	})
	known.Bug(t, "application-writes-late", "the slowest write, past the promise", slowest-500*time.Millisecond, 3*time.Second)
}
