package client_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// In a long overload a question waits for longer than the controllers keep a version, which is about a second.
func TestAReadSurvivesALongOverload(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		const wait, versionEvery = 1500 * time.Millisecond, 200 * time.Millisecond
		c := open(t, cluster)
		wantRoute(t, c, 8, 1, false)
		for _, s := range cluster.Servers {
			s.Behave(func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == pbconnect.ViewServiceAskProcedure {
						time.Sleep(wait)
					}
					honest.ServeHTTP(w, r)
				})
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		var storm sync.WaitGroup
		storm.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(versionEvery) {
				v := cluster.Commit().Version()
				v.Block = nil // The ring then counts it as 12,000 reports.
				for _, s := range cluster.Servers {
					s.Ring.Add(time.Now(), v)
				}
			}
		})
		time.Sleep(versionEvery / 2)
		_, symptom := c.Route(ctx, "w", "e")
		cancel()
		storm.Wait()
		time.Sleep(wait)
		known.Bug(t, "reads-fail-in-overload", symptom)
	})
}
