package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/standin"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// slowPolls makes a server look far away, and counts the requests for routes that it gets.
func slowPolls(by time.Duration, asks *atomic.Int64) standin.Behaviour {
	return func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == pbconnect.ViewServiceAskProcedure {
				asks.Add(1)
			} else {
				time.Sleep(by)
			}
			honest.ServeHTTP(w, r)
		})
	}
}

func TestRoutesAreAskedOfTheNearest(t *testing.T) {
	cluster := standin.New(t, standin.Sample())
	var near, far atomic.Int64
	for i, s := range cluster.Servers {
		if s.Behave(slowPolls(0, &near)); i < 4 {
			s.Behave(slowPolls(100*time.Millisecond, &far))
		}
	}
	c := open(t, cluster)
	for range 100 {
		wantRoute(t, c, 8, 1, false)
	}
	if near.Load() < 300/2 || far.Load() > near.Load()/2 {
		t.Errorf("the 3 near controllers got %d requests, and the 4 far ones %d", near.Load(), far.Load())
	}
}

func TestABusyClientTurnsStaleWithTheLease(t *testing.T) {
	cluster := standin.New(t, standin.Sample())
	c := open(t, cluster)
	until := time.Now().Add(200 * time.Millisecond)
	for _, s := range cluster.Servers {
		s.Ring.SetFreshUntil(until)
	}
	for stale := false; !stale; {
		late := time.Now().After(until)
		r, err := c.Route(t.Context(), "w", "e")
		if stale = r.Stale; err != nil || late && !stale {
			t.Fatalf("after the lease, got %+v, %v", r, err)
		}
	}
}
