package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// onTwoDisks has the next versions reach only two controllers, which lie that they are fresh. Spread gives the newest to all.
func onTwoDisks(cluster *standin.Cluster) (spread func()) {
	for _, s := range cluster.Servers[2:] {
		s.Frozen = true
	}
	return func() {
		for _, s := range cluster.Servers[2:] {
			s.Ring.Add(time.Now(), cluster.Servers[0].Ring.Latest())
		}
	}
}

func TestACertificateAloneIsNoReceipt(t *testing.T) {
	for _, spreads := range []bool{false, true} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			app := writer(t, cluster, cluster.Grant("shop"))
			if spread := onTwoDisks(cluster); spreads {
				time.AfterFunc(5*time.Second, spread)
			}
			cluster.SaveWrites()
			began := time.Now()
			_, err := app.Write(t.Context(), create(0))
			if spreads && err != nil || !spreads && !errors.Is(err, client.ErrUnconfirmed) || time.Since(began) < 5*time.Second {
				t.Errorf("the version spreads: %v; after %v the write gave %v", spreads, time.Since(began), err)
			}
		})
	}
}

func TestARecoveryDoesNotConfirmAWriteThatItGaveUp(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		app := writer(t, cluster, cluster.Grant("shop"))
		kept, order := cluster.Head, cluster.Abandoned(cluster.Head.View)
		onTwoDisks(cluster)
		stop := cluster.SaveWrites()
		wait := app.Begin(t.Context(), create(0))
		time.Sleep(2 * time.Second)
		stop()
		cluster.Lineage, cluster.Head = order, kept.Enter(order)
		for _, s := range cluster.Servers {
			s.Frozen = false
		}
		for range 3 {
			cluster.Certify()
		}
		if saved, err := wait(); err == nil && saved.Version <= kept.Header.Version()+1 {
			t.Errorf("got a receipt of version %d, and the recovery kept %d", saved.Version, kept.Header.Version())
		}
	})
}

func TestANamedVersionIsFreshOnlyOnceItIsSaved(t *testing.T) {
	for name, option := range map[string]client.ReadOption{"At": client.At(2), "AtLeast": client.AtLeast(2)} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			spread := onTwoDisks(cluster)
			cluster.Servers[2].Frozen = false // It is honest, and stale. So three can sign a route.
			cluster.Servers[2].SetFresh(false)
			facts, routes := open(t, cluster), open(t, cluster)
			wantRoute(t, routes, 8, 1, false)
			cluster.PortDown("w", "1")
			for _, stale := range []bool{true, false} {
				route := must.Get(routes.Route(t.Context(), "w", "e", option))
				if fact := must.Get(facts.Version(t.Context(), option)); fact.Version != 2 || route.Version != 2 || fact.Stale != stale || route.Stale != stale {
					t.Errorf("%s: want stale %v, got the fact %+v and the route %+v", name, stale, fact, route.AsOf)
				}
				spread()
			}
		})
	}
}

func TestALinearizableReadPastAnUnsavedFloorIsFreshOrFails(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		spread, c := onTwoDisks(cluster), open(t, cluster)
		cluster.PortDown("w", "1")
		for _, fresh := range []bool{false, true} {
			for _, s := range cluster.Servers {
				s.SetFresh(fresh)
			}
			must.Get(c.Version(t.Context()))
		}
		if asOf, err := c.Version(t.Context(), client.Linearizable()); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("got %+v, %v", asOf, err)
		}
		time.AfterFunc(time.Second, spread)
		if asOf, err := c.Version(t.Context(), client.Linearizable()); err != nil || asOf.Stale || asOf.Version != 2 {
			t.Errorf("got %+v, %v", asOf, err)
		}
	})
}

func TestALiarThatClaimsTheFloorCannotFailAStaleRead(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.Servers[0].Frozen, cluster.Servers[1].Frozen = true, true
		cluster.PortDown("w", "1")
		c := open(t, cluster)
		wantRoute(t, c, 9, 2, false)
		leaveInReach(cluster, 2)
		cluster.Servers[1].Behave(standin.Tamper(pbconnect.ViewServiceHeadProcedure, func(h *pb.HeadResponse) { h.Version = 2 }))
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if r, err := c.Route(ctx, "w", "e"); err != nil || r.Version != 1 || !r.Stale {
			t.Errorf("got %+v, %v", r.AsOf, err)
		}
	})
}

func TestAChangeOfMembersThatStopsWritesIsSavedOnceItsOwnQuorumShowsIt(t *testing.T) {
	for _, five := range []bool{false, true} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			cluster.Servers[0].Frozen, cluster.Servers[6].Frozen = !five, !five
			last, _ := cluster.Remove(7)
			cluster.Publish(last)
			leaveInReach(cluster, 7)
			cluster.Servers[4].Stop()
			cluster.Servers[5].Stop()
			c := open(t, cluster)
			if asOf := must.Get(c.Version(t.Context())); asOf.Version != 2 || c.Membership().Epoch != 2 || c.IsSaved(t.Context(), 2) != five {
				t.Errorf("five have it: %v; got %+v in epoch %d", five, asOf, c.Membership().Epoch)
			}
		})
	}
}

func TestAStaleReadTakesTheNewestVersionThatAnyoneProves(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		leaveInReach(cluster, 7)
		for _, s := range cluster.Servers[1:] { // As those do that have halted on a fork.
			s.Behave(standin.Tamper(pbconnect.ViewServiceHeadProcedure, func(h *pb.HeadResponse) { h.Version = 117 }))
		}
		if asOf, err := open(t, cluster).Version(t.Context()); err != nil || asOf.Version != 1 || !asOf.Stale {
			t.Errorf("got %+v, %v", asOf, err)
		}
	})
}
