package client_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestALinearizableReadSeesTheLastWriteWhateverTwoLiarsClaim(t *testing.T) {
	for name, claim := range map[string]uint64{"an old version": 1, "a version to come": 1 << 40} {
		t.Run(name, func(t *testing.T) {
			standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
				for i, s := range cluster.Servers {
					if s.Frozen = i < 2; s.Frozen {
						s.Behave(standin.Tamper(pbconnect.ViewServiceHeadProcedure, func(h *pb.HeadResponse) { h.Version = claim }))
					} else { // A copy is sent no block early, so it lags by its polls.
						s.Behave(func(honest http.Handler) http.Handler {
							return after(time.Duration(i) * time.Millisecond)(standin.Hang(pbconnect.ViewServiceFollowProcedure)(honest))
						})
					}
				}
				c := open(t, cluster)
				local := must.Get(c.Copy(t.Context()))
				defer local.Close()
				for cost := uint32(2); cost < 12; cost++ {
					must.Get(c.Route(t.Context(), "w", "hub")) // Its poll is still fresh after the write.
					cluster.LinkUp("hub", "4", "e", "1", cost)
					saved := cluster.Head.Header.Version()
					if cost%2 == 0 {
						if asOf, err := local.Sync(t.Context()); err != nil || asOf.Version != saved {
							t.Errorf("after version %d a copy is at %+v: %v", saved, asOf, err)
						}
					}
					if route, err := c.Route(t.Context(), "e", "hub", client.Linearizable()); err != nil || route.Cost != uint64(cost) || route.Stale {
						t.Errorf("after version %d the route is %+v: %v", saved, route, err)
					}
				}
				time.Sleep(2 * time.Second)
			})
		})
	}
}

func TestALinearizableReadFailsRatherThanGuess(t *testing.T) {
	const cause = "no quorum has confirmed"
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[:3] {
			s.SetFresh(false)
		}
		c := open(t, cluster)
		must.Get(c.Version(t.Context()))
		if _, err := c.Version(t.Context(), client.Linearizable()); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	})
}

// A promise of a minute allows round trips of 2.9 s, and a barrier takes two.
func TestALinearizableReadWaitsAsLongAsThePromiseAllows(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.Change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 60_000, Rate: 5000}})
		for _, s := range cluster.Servers {
			s.BarrierTakes = 5800 * time.Millisecond
		}
		c := open(t, cluster)
		wantRoute(t, c, 8, 2, false, client.Linearizable())
		local := must.Get(c.Copy(t.Context()))
		defer local.Close()
		if _, err := local.Sync(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
