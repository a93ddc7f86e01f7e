package client_test

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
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
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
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
	})
}

func TestABusyClientTurnsStaleWithTheLease(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		until := time.Now().Add(200 * time.Millisecond)
		for _, s := range cluster.Servers {
			s.Ring.SetFreshUntil(until)
		}
		for range 40 {
			wantRoute(t, c, 8, 1, time.Now().After(until))
			time.Sleep(13 * time.Millisecond)
		}
	})
}

// The two nearest controllers never admit to a version after the first.
func TestTheNearestCannotHoldReadsBack(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for i, s := range cluster.Servers[2:] {
			s.Behave(slowPolls(time.Duration(10+5*i)*time.Millisecond, new(atomic.Int64)))
		}
		for _, s := range cluster.Servers[:2] {
			s.Behave(offersOnly(1))
		}
		c := open(t, cluster)
		wantRoute(t, c, 8, 1, false)
		cluster.PortDown("w", "1")
		for range 2 {
			if _, err := c.Route(t.Context(), "w", "e"); err != nil {
				t.Fatal(err)
			}
		}
		wantRoute(t, c, 9, 2, false)
	})
}

// offersOnly answers at one version whenever it is asked for its newest.
func offersOnly(version uint64) standin.Behaviour {
	return func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if ask := askOf(r); ask != nil {
				ask.Version = cmp.Or(ask.Version, version)
				body, _ := ask.MarshalVT()
				r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
			}
			honest.ServeHTTP(w, r)
		})
	}
}

// The three nearest are ahead of a quorum's disks. One is stale, and says so. The other two may be lying.
func TestTheNearestCannotPassOffAnUnbackedVersionAsFresh(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[3:] {
			s.Behave(slowPolls(10*time.Millisecond, new(atomic.Int64)))
			s.Frozen = true
		}
		cluster.PortDown("w", "1")
		cluster.Servers[0].Ring.SetFreshUntil(time.Time{})
		c := open(t, cluster)
		for range 8 {
			wantRoute(t, c, 8, 1, false)
		}
	})
}

// The nearest answers as if it had let the polled version go.
func TestALiarCannotPassOffAnUnbackedVersionAsAStandIn(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[1:] {
			s.Behave(slowPolls(50*time.Millisecond, new(atomic.Int64)))
			s.Frozen = true
		}
		cluster.PortDown("w", "1")
		cluster.Servers[0].Behave(func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if ask := new(pb.ProveRequest); r.URL.Path == pbconnect.ViewServiceProveProcedure && ask.UnmarshalVT(must.Get(io.ReadAll(r.Body))) == nil {
					ask.Version = 2
					body, _ := ask.MarshalVT()
					r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
				}
				honest.ServeHTTP(w, r)
			})
		})
		if asOf := must.Get(open(t, cluster).Version(t.Context())); asOf.Stale || asOf.Version != 1 {
			t.Errorf("got %+v; a quorum has version 1", asOf)
		}
	})
}
