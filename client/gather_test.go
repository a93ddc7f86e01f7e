package client_test

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestABacklogOfReadsDoesNotBecomeBulkWork(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		back := time.Now().Add(2 * time.Second)
		small := standin.Tamper(pbconnect.ViewServiceAskProcedure, func(signed *pb.SignedAnswers) {
			var all pb.RouteAnswers
			if err := all.UnmarshalVT(signed.Answers); err != nil || len(all.Answers) > 64 {
				t.Errorf("a request had %d questions: %v", len(all.Answers), err)
			}
		})
		for _, s := range cluster.Servers {
			s.Behave(func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					time.Sleep(time.Until(back))
					small(honest).ServeHTTP(w, r)
				})
			})
		}
		c := open(t, cluster)
		var asking sync.WaitGroup
		for ; time.Now().Before(back); time.Sleep(2 * time.Millisecond) {
			asking.Go(func() {
				if r, err := c.Route(t.Context(), "w", "e"); err != nil || r.Cost != 8 {
					t.Errorf("got %+v, %v", r, err)
				}
			})
		}
		asking.Wait()
	})
}

func TestAbandonedReadsKeepNobodyWaiting(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers {
			s.Behave(standin.Hang(""))
		}
		c := open(t, cluster)
		for range 40 {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
			if _, err := c.Route(ctx, "w", "e"); err == nil {
				t.Fatal("a silent cluster answered")
			}
			cancel()
		}
		for _, s := range cluster.Servers {
			s.Behave(nil)
		}
		start := time.Now()
		if wantRoute(t, c, 8, 1, false); time.Since(start) > 50*time.Millisecond {
			t.Errorf("the next read took %v", time.Since(start))
		}
	})
}

func TestABurstOfReadsDoesNotBecomeBulkWork(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		var largest atomic.Int64
		for _, s := range cluster.Servers {
			s.Behave(standin.Tamper(pbconnect.ViewServiceAskProcedure, func(signed *pb.SignedAnswers) {
				var all pb.RouteAnswers
				if must.Pass(t, all.UnmarshalVT(signed.Answers)); len(all.Answers) > 64 {
					largest.Store(int64(len(all.Answers)))
				}
			}))
		}
		c := open(t, cluster)
		wantRoute(t, c, 8, 1, false)
		time.Sleep(2 * time.Millisecond)
		var asking sync.WaitGroup
		for range 500 {
			asking.Go(func() {
				if r, err := c.Route(t.Context(), "w", "e"); err != nil || r.Cost != 8 {
					t.Errorf("got %+v, %v", r, err)
				}
			})
		}
		if asking.Wait(); largest.Load() > 0 {
			t.Errorf("a request had %d questions", largest.Load())
		}
	})
}
