package client_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestManyRoutesOutlastAShortOutage(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c, from := open(t, cluster), time.Now().Add(2500*time.Millisecond)
		for _, s := range cluster.Servers {
			s.Behave(func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == pbconnect.ViewServiceAskProcedure {
						time.Sleep(time.Second)
					}
					if since := time.Since(from); since > 0 && since < 4*time.Second {
						w.WriteHeader(http.StatusServiceUnavailable)
						return
					}
					honest.ServeHTTP(w, r)
				})
			})
		}
		if _, err := c.Routes(t.Context(), manyPairs(10_000)); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute)
	})
}

// Of four controllers in reach, one has a version more.
func TestAStaleRouteIsSignedAtAnOlderVersionIfTheNewestLoadsTooSlowly(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[1:] {
			s.Frozen = true
		}
		cluster.PortDown("w", "1")
		leaveInReach(cluster, 4)
		slowAt(cluster, pbconnect.ViewServiceProveProcedure, 900*time.Millisecond)
		c := open(t, cluster)
		for _, want := range []uint64{1, 2} {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			r, err := c.Route(ctx, "w", "e")
			if cancel(); err != nil || r.Version != want || !r.Stale {
				t.Errorf("got %+v and %v, and want version %d", r, err, want)
			}
			time.Sleep(time.Minute)
		}
	})
}
