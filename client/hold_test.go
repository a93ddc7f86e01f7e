package client_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// run lets some seconds pass, with a version in each.
func run(cluster *standin.Cluster, seconds int) {
	for range seconds {
		time.Sleep(time.Second)
		cluster.Certify()
	}
}

// during makes a version each second while a read runs.
func during(t *testing.T, cluster *standin.Cluster, read func(context.Context) error) {
	t.Helper()
	result := make(chan error, 1)
	go func() { result <- read(t.Context()) }()
	for len(result) == 0 {
		run(cluster, 1)
	}
	must.Pass(t, <-result)
}

// slowAt makes all the servers take so long over one procedure.
func slowAt(cluster *standin.Cluster, procedure string, delay time.Duration) {
	for _, s := range cluster.Servers {
		s.Behave(func(honest http.Handler) http.Handler {
			mux := http.NewServeMux()
			mux.Handle("/", honest)
			mux.Handle(procedure, after(delay)(honest))
			return mux
		})
	}
}

func TestListingsNeitherDisplaceAHoldNorLeaveOne(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		slowAt(cluster, pbconnect.ViewServiceProveProcedure, 100*time.Millisecond)
		c := open(t, cluster)
		held := []client.AsOf{must.Get(c.Hold(t.Context()))}
		for range 10 {
			run(cluster, 1)
			_, _, err := c.Network(t.Context())
			must.Pass(t, err)
		}
		for range 3 {
			run(cluster, 1)
			held = append(held, must.Get(c.Hold(t.Context())))
		}
		run(cluster, 10)
		for _, asOf := range held {
			wantRoute(t, c, 8, asOf.Version, true, client.At(asOf.Version))
		}
	})
}

func TestAHoldWithNoRoomFails(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c, twin := open(t, cluster), open(t, cluster)
		must.Get(twin.Hold(t.Context()))
		for range 4 {
			must.Get(c.Hold(t.Context()))
			run(cluster, 1)
		}
		if _, err := c.Hold(t.Context()); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "holds 4 versions") {
			t.Fatalf("a fifth hold gave %v", err)
		}
		c.Release(1)
		c.Release(2)
		must.Get(c.Hold(t.Context()))
		run(cluster, 10)
		wantRoute(t, twin, 8, 1, true, client.At(1))
		if _, err := c.Version(t.Context(), client.At(2)); err == nil {
			t.Error("a version that was released is still there")
		}
	})
}

func TestAnyUseRenewsAHoldEverywhereForTenMinutes(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		at := client.At(must.Get(c.Hold(t.Context())).Version)
		for range 9 {
			run(cluster, 59)
			must.Get(c.Version(t.Context(), at))
			run(cluster, 4)
			must.Get(c.Version(t.Context(), at))
		}
		for _, name := range c.Membership().Names {
			must.Get(c.Hold(t.Context(), at, client.From(name)))
		}
		run(cluster, 35)
		if _, err := c.Version(t.Context(), at); err == nil {
			t.Error("the version was kept for over ten minutes")
		}
	})
}

func manyPairs(n int) []client.Pair { return slices.Repeat([]client.Pair{{Src: "w", Dst: "e"}}, n) }

func TestALongReadHoldsItsVersion(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.AddFlows("w", 4097)
		c := open(t, cluster)
		slowAt(cluster, pbconnect.ViewServiceAskProcedure, 2*time.Second)
		during(t, cluster, func(ctx context.Context) error {
			_, err := c.Routes(ctx, manyPairs(10_000))
			return err
		})
		slowAt(cluster, pbconnect.ViewServiceProveProcedure, 4*time.Second)
		during(t, cluster, func(ctx context.Context) error {
			_, _, err := c.Flows(ctx, "w")
			return err
		})
	})
}

// The controller takes two seconds over a request, and of those that wait it serves the last first.
func TestManyRoutesOutlastASlowAndUnfairController(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		arrivals := make(chan chan struct{}, 1000)
		go func() {
			for waiting := []chan struct{}{}; t.Context().Err() == nil; {
				for time.Sleep(2 * time.Second); len(arrivals) > 0; {
					waiting = append(waiting, <-arrivals)
				}
				if n := len(waiting); n > 0 {
					close(waiting[n-1])
					waiting = waiting[:n-1]
				}
			}
		}()
		cluster.Servers[0].Behave(func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if askOf(r) != nil {
					turn := make(chan struct{})
					select {
					case arrivals <- turn:
					case <-r.Context().Done():
					}
					select {
					case <-turn:
					case <-r.Context().Done():
					}
				}
				honest.ServeHTTP(w, r)
			})
		})
		routes, err := open(t, cluster).Routes(t.Context(), manyPairs(6000), client.From("c1"))
		if err != nil || slices.ContainsFunc(routes, func(r client.Route) bool { return r.Cost != 8 }) {
			t.Errorf("got %d routes, %v", len(routes), err)
		}
	})
}

func TestAHoldThatFailsTakesNoRoomAndEndsNoOther(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		behave := func(b standin.Behaviour) {
			for _, s := range cluster.Servers {
				s.Behave(b)
			}
		}
		first := must.Get(c.Hold(t.Context())).Version
		behave(standin.Hang(pbconnect.ViewServiceProveProcedure))
		for range 4 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if _, err := c.Hold(ctx); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("an interrupted hold gave %v", err)
			}
			cancel()
			run(cluster, 1)
		}
		behave(nil)
		for range 3 {
			run(cluster, 1)
			if _, err := c.Hold(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		run(cluster, 10)
		must.Get(c.Version(t.Context(), client.At(first)))
	})
}

func TestAVersionGoesWithTheLastOfAClientsHolds(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		short, long := must.Get(c.Hold(t.Context())), must.Get(c.Hold(t.Context()))
		c.Release(short.Version)
		run(cluster, 10)
		wantRoute(t, c, 8, 1, true, client.At(long.Version))
		c.Release(long.Version)
		if _, err := c.Version(t.Context(), client.At(long.Version)); err == nil {
			t.Error("the version outlasts its last hold")
		}
	})
}

func TestAReleaseDoesNotEndAHoldThatIsUnderWay(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		first := must.Get(c.Hold(t.Context()))
		slowAt(cluster, pbconnect.ViewServiceProveProcedure, time.Second)
		time.AfterFunc(500*time.Millisecond, func() { c.Release(first.Version) })
		second := must.Get(c.Hold(t.Context()))
		run(cluster, 10)
		wantRoute(t, c, 8, 1, true, client.At(second.Version))
	})
}
