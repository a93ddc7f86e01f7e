package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestAFirstReadIsStaleInTimeThoughTheOthersAreSilent(t *testing.T) {
	reads := map[string]func(context.Context, *client.Client) (client.AsOf, error){
		"a route": func(ctx context.Context, c *client.Client) (client.AsOf, error) {
			r, err := c.Route(ctx, "w", "e")
			return r.AsOf, err
		},
		"a link": func(ctx context.Context, c *client.Client) (client.AsOf, error) {
			_, asOf, err := c.Link(ctx, "w", "1")
			return asOf, err
		},
		"a named version": func(ctx context.Context, c *client.Client) (client.AsOf, error) { return c.Version(ctx, client.At(1)) },
		"the network": func(ctx context.Context, c *client.Client) (client.AsOf, error) {
			_, asOf, err := c.Network(ctx)
			return asOf, err
		},
		"the services": func(ctx context.Context, c *client.Client) (client.AsOf, error) {
			_, asOf, err := c.Services(ctx, 0)
			return asOf, err
		},
	}
	for name, read := range reads {
		for inReach := 1; inReach <= 4; inReach++ {
			for allowed, longest := range map[time.Duration]time.Duration{500 * time.Millisecond: 500 * time.Millisecond, time.Minute: 1300 * time.Millisecond} {
				t.Run(fmt.Sprint(name, " from ", inReach, " in ", allowed), func(t *testing.T) {
					standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
						for i, s := range cluster.Servers {
							if s.SetFresh(false); i >= inReach {
								s.Behave(standin.Hang(""))
							}
						}
						ctx, cancel := context.WithTimeout(t.Context(), allowed)
						defer cancel()
						began := time.Now()
						if asOf, err := read(ctx, open(t, cluster)); err != nil || !asOf.Stale || time.Since(began) > longest {
							t.Errorf("after %v: %+v, %v", time.Since(began), asOf, err)
						}
					})
				})
			}
		}
	}
}

func TestTwoNearLiarsDoNotFailAReadOfFarControllers(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for i, s := range cluster.Servers {
			if s.Behave(slowPolls(2*time.Second, new(atomic.Int64))); i < 2 {
				s.Behave(standin.Tamper(pbconnect.ViewServiceHeadProcedure, func(h *pb.HeadResponse) { h.Version += 100 }))
			}
		}
		wantRoute(t, open(t, cluster), 8, 1, false)
	})
}

func TestAReadWaitsForControllersThatHaveJustStarted(t *testing.T) {
	for starting, want := range map[time.Duration]error{2 * time.Second: nil, time.Hour: client.ErrUnavailable} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			shown := time.Now().Add(starting)
			leaveInReach(cluster, 3)
			allBehave(cluster, standin.Tamper(pbconnect.ViewServiceHeadProcedure, func(h *pb.HeadResponse) {
				if time.Now().Before(shown) {
					h.Version = 0
				}
			}))
			if _, asOf, err := open(t, cluster).Link(t.Context(), "w", "1"); !errors.Is(err, want) || err == nil && !asOf.Stale {
				t.Errorf("after a start of %v: %+v, %v", starting, asOf, err)
			}
		})
	}
}
