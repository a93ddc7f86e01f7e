package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func allBehave(cluster *standin.Cluster, b standin.Behaviour) {
	for _, s := range cluster.Servers {
		s.Behave(b)
	}
}

func refusingWith(code connect.Code) standin.Behaviour {
	return func(http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_ = connect.NewErrorWriter().Write(w, r, connect.NewError(code, errors.New("no")))
		})
	}
}

func TestAWriteThatLosesItsNumberKeepsTheOperationsThatItBeganWith(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		key := cluster.Grant("shop")
		writer(t, cluster, key).Begin(t.Context(), create(0))
		time.Sleep(50 * time.Millisecond)
		operations := []*client.Operation{create(1), create(2)}
		wait := writer(t, cluster, key).Begin(t.Context(), operations...)
		operations[0], operations[1].Put = create(3), create(4).Put
		cluster.SaveWrites()
		saved := must.Get(wait())
		for _, name := range []string{"s1", "s2"} {
			if revision, _, err := open(t, cluster).Revision(t.Context(), "shop", name); err != nil || revision != saved.Revision || revision < 2 {
				t.Errorf("%s has the revision %d, %v; the receipt is %+v", name, revision, err, saved)
			}
		}
	})
}

func TestDenialsProveNothingOfAWriteThatWasSent(t *testing.T) {
	for _, lasting := range []time.Duration{10 * time.Second, time.Minute} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			wait := writer(t, cluster, cluster.Grant("shop")).Begin(t.Context(), create(0))
			time.Sleep(50 * time.Millisecond)
			allBehave(cluster, refusingWith(connect.CodePermissionDenied))
			time.Sleep(lasting)
			allBehave(cluster, nil)
			cluster.SaveWrites()
			if _, err := wait(); (err == nil) != (lasting < 30*time.Second) || err != nil && (!errors.Is(err, client.ErrUnconfirmed) || errors.Is(err, client.ErrNotGranted)) {
				t.Errorf("after denials for %v: %v", lasting, err)
			}
		})
	}
}

func TestAWriteThatControllersCannotReadGetsNoNumber(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		app, bad := writer(t, cluster, cluster.Grant("shop")), create(0)
		cluster.SaveWrites()
		bad.Put.From.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
		first, second := app.Begin(t.Context(), bad), app.Begin(t.Context(), create(1))
		if _, err := first(); err == nil || errors.Is(err, client.ErrUnconfirmed) {
			t.Errorf("the bad write gave %v", err)
		}
		if saved, err := second(); err != nil || saved.Revision != 1 {
			t.Errorf("the good write gave %+v, %v", saved, err)
		}
	})
}

func TestABusyWriterGoesOnWheneverACutEnds(t *testing.T) {
	for cut := 29900 * time.Millisecond; cut < 31*time.Second; cut += 200 * time.Millisecond {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			app := writer(t, cluster, cluster.Grant("shop"))
			cluster.SaveWrites()
			must.Get(app.Write(t.Context(), create(0)))
			allBehave(cluster, standin.Hang(""))
			back := time.Now().Add(cut)
			var writing sync.WaitGroup
			for i := range 200 {
				writing.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
					defer cancel()
					_, _ = app.Write(ctx, create(1+i))
				})
				time.Sleep(4 * time.Millisecond)
			}
			writing.Wait()
			time.Sleep(time.Until(back))
			allBehave(cluster, nil)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if _, err := app.Write(ctx, create(1000)); err != nil {
				t.Errorf("after a cut of %v: %v", cut, err)
			}
		})
	}
}

func TestAWriteWaitsAsLongAsItsGrantsRateMayAsk(t *testing.T) {
	for _, cut := range []bool{false, true} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			key, slow := cluster.Grant("shop"), &plan.Grant{Name: "shop", Quota: plan.MaxQuota}
			slow.Quota.Rate = 5
			cluster.Change(&pb.PlanEdit{Grants: []*pb.PlanGrant{slow.Wire()}})
			wait := writer(t, cluster, key).Begin(t.Context(), create(0))
			if cut { // That is no wait for the rate.
				allBehave(cluster, standin.Hang(""))
			}
			time.Sleep(client.MaxOperations * time.Second / 5)
			allBehave(cluster, nil)
			cluster.SaveWrites()
			if _, err := wait(); cut && !errors.Is(err, client.ErrUnconfirmed) || !cut && err != nil {
				t.Errorf("cut off: %v; got %v", cut, err)
			}
		})
	}
}
