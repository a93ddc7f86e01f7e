package client_test

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// After an outage one controller starts first, so a read begins to load the network from it. That takes long, as it has a backlog.
func TestAReadWaitsForNoLoadOnceTheControllersAreBack(t *testing.T) {
	for name, fresh := range map[string]bool{"with a quorum": true, "all stale": false} {
		t.Run(name, func(t *testing.T) {
			standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
				// That is just before a poll of the load. At the same instant, either could come first.
				const backAfter = 290 * time.Millisecond
				var back atomic.Bool
				var proving atomic.Int32
				for _, s := range cluster.Servers {
					s.SetFresh(false)
					s.Behave(func(honest http.Handler) http.Handler {
						return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
							if r.URL.Path == pbconnect.ViewServiceProveProcedure {
								proving.Add(1)
								time.Sleep(2 * time.Second)
							}
							honest.ServeHTTP(w, r)
						})
					})
				}
				c := must.Get(client.Open(cluster.Config, client.WithDial(func(ctx context.Context, address string) (net.Conn, error) {
					if back.Load() {
						return cluster.Dial(ctx, address)
					}
					return reaching(cluster, 0)(ctx, address)
				})))
				defer c.Close()
				time.AfterFunc(backAfter, func() {
					for _, s := range cluster.Servers {
						s.SetFresh(fresh)
					}
					back.Store(true)
				})
				began := time.Now()
				wantRoute(t, c, 8, 1, !fresh)
				if took := time.Since(began); took < backAfter || took > 2*backAfter {
					t.Errorf("the read took %v", took)
				}
				if time.Sleep(time.Minute); proving.Load() != 2 { // It begins with the plan's head and the number of switches.
					t.Errorf("the load asked for %d proofs", proving.Load())
				}
			})
		})
	}
}
