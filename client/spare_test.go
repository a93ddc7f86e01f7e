package client_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

// distant delays what is written by a whole round trip, and loses it if the server has crashed by then.
type distant struct {
	net.Conn
	roundTrip time.Duration
	crashed   *atomic.Bool
	// sent is closed once the last write has been passed on.
	sent chan struct{}
}

func (d *distant) Write(b []byte) (int, error) {
	b, before, sent := bytes.Clone(b), d.sent, make(chan struct{})
	d.sent = sent
	time.AfterFunc(d.roundTrip, func() {
		defer close(sent)
		if before != nil {
			<-before
		}
		if !d.crashed.Load() {
			_, _ = d.Conn.Write(b)
		}
	})
	return len(b), nil
}

// Each limit has the wait for a batch, one timeout for each crash that a read can meet in turn, and the round trip to a spare.
func TestCrashesCostAReadLittleMoreThanTheWayToASpare(t *testing.T) {
	dc1, dc2, dc3 := []int{1, 1, 1, 25, 25, 45, 45}, []int{25, 25, 25, 1, 1, 60, 60}, []int{45, 45, 45, 60, 60, 1, 1}
	for name, c := range map[string]struct {
		roundTrips, crash []int
		limit             int
	}{
		"two of three at home": {dc1, []int{0, 1}, 110},
		"one of two at home":   {dc3, []int{5}, 160},
		"both at home":         {dc2, []int{3, 4}, 110},
	} {
		t.Run(name, func(t *testing.T) {
			standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
				crashed := make([]atomic.Bool, len(cluster.Servers))
				reader := must.Get(client.Open(cluster.Config, client.WithDial(func(ctx context.Context, addr string) (net.Conn, error) {
					i := slices.IndexFunc(cluster.Servers, func(s *standin.Server) bool { return strings.HasSuffix(s.URL(), addr) })
					roundTrip := time.Duration(c.roundTrips[i]) * time.Millisecond
					time.Sleep(roundTrip)
					conn, err := cluster.Dial(ctx, addr)
					return &distant{Conn: conn, roundTrip: roundTrip, crashed: &crashed[i]}, err
				})))
				defer reader.Close()
				const warm = 200
				var reads sync.WaitGroup
				took := make([]time.Duration, 2*warm)
				for i := range took {
					for _, server := range c.crash {
						crashed[server].Store(i >= warm)
					}
					reads.Go(func() {
						asked := time.Now()
						if r, err := reader.Route(t.Context(), "w", "e"); err != nil || r.Stale {
							t.Errorf("read %d: %+v, %v", i, r, err)
						}
						took[i] = time.Since(asked)
					})
					time.Sleep(5 * time.Millisecond)
				}
				reads.Wait()
				if longest := slices.Max(took[warm-20:]); longest > time.Duration(c.limit)*time.Millisecond {
					t.Errorf("a read took %v", longest)
				}
			})
		})
	}
}
