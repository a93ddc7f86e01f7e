package client_test

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestASlowListIsOfOneVersion(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		app := writer(t, cluster, cluster.Grant("shop"))
		cluster.SaveWrites()
		const count = 40 * client.MaxOperations
		createMany(t, app, count)
		slowAt(cluster, pbconnect.ViewServiceAskProcedure, time.Second)
		removed := make(chan client.Saved)
		go func() {
			time.Sleep(time.Second / 2)
			removed <- must.Get(app.Write(t.Context(), &client.Operation{Remove: "s0"}, &client.Operation{Remove: "s9999"}))
		}()
		list, asOf, err := open(t, cluster).ListServices(t.Context(), "shop")
		if removal := <-removed; err != nil || len(list) != count || asOf.Version >= removal.Version {
			t.Errorf("got %d services at version %d, and %v; two went at version %d", len(list), asOf.Version, err, removal.Version)
		}
	})
}

func TestAHeldVersionKeepsItsStatus(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		app, c := writer(t, cluster, cluster.Grant("shop")), open(t, cluster)
		stop := cluster.SaveWrites()
		must.Get(app.Write(t.Context(), create(0)))
		held := must.Get(c.Hold(t.Context()))
		must.Get(app.Write(t.Context(), create(1)))
		stop()
		cluster.Pause(10 * time.Second)
		run(cluster, 1)
		if list, _, err := c.ListServices(t.Context(), "shop", client.At(held.Version)); err != nil || len(list) != 1 {
			t.Errorf("got %v, %v", list, err)
		}
	})
}

func TestOneControllerShowsHowTheServicesStand(t *testing.T) {
	cluster := standin.New(t, standin.SampleWithServices())
	cluster.LayServices()
	app, stop := writer(t, cluster, cluster.Grant("shop")), cluster.SaveWrites()
	must.Get(app.Write(t.Context(), create(200*256)))
	stop()
	signed, _, err := open(t, cluster).Services(t.Context(), 0)
	must.Pass(t, err)
	leaveInReach(cluster, 1)
	c := open(t, cluster)
	if own, asOf, err := c.Services(t.Context(), 0); err != nil || !asOf.Stale || !proto.Equal(own, signed) {
		t.Errorf("got %v, %+v, %v; the controllers had signed %v", own, asOf, err, signed)
	}
	if list, asOf, err := c.ListServices(t.Context(), "shop"); err != nil || !asOf.Stale || len(list) != 1 {
		t.Errorf("got %v, %+v, %v", list, asOf, err)
	}
}

func TestAWatchOfServicesSaysThatItIsCutOffAndThenCatchesUp(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		app := writer(t, cluster, cluster.Grant("shop"))
		cluster.SaveWrites()
		must.Get(app.Write(t.Context(), create(0)))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		next, stop := iter.Pull2(open(t, cluster).WatchServices(ctx, "shop"))
		defer stop()
		within := func(limit time.Duration, stale bool, removed string) {
			t.Helper()
			began := time.Now()
			if u, err, _ := next(); err != nil || u.Stale != stale || fmt.Sprint(u.Removed) != removed || time.Since(began) > limit {
				t.Fatalf("after %v got %+v, %v", time.Since(began), u, err)
			}
		}
		within(time.Second, false, "[]")
		slowAt(cluster, pbconnect.ViewServiceAskProcedure, 2500*time.Millisecond)
		within(2*time.Second, true, "[]")
		slowAt(cluster, pbconnect.ViewServiceAskProcedure, 0)
		must.Get(app.Write(t.Context(), &client.Operation{Remove: "s0"}))
		within(2*time.Second, false, "[s0]")
		time.Sleep(5 * time.Second)
	})
}
