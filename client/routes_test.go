package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func open(tb testing.TB, cluster *standin.Cluster, options ...client.Option) *client.Client {
	tb.Helper()
	c, err := client.Open(cluster.Config, append(options, client.WithDial(cluster.Dial))...)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(c.Close)
	return c
}

// wantRoute asks for the route from w to e, which must go through the firewall.
func wantRoute(t *testing.T, c *client.Client, cost, version uint64, stale bool, options ...client.ReadOption) client.Route {
	t.Helper()
	r, err := c.Route(t.Context(), "w", "e", options...)
	if err != nil {
		t.Fatal(err)
	}
	if r.Cost != cost || r.Version != version || r.Stale != stale || strings.Join(r.Path, " ") != "w hub fw hub e" || r.Waypoint != 2 {
		t.Fatalf("got %+v, want cost %d at version %d, stale %v", r, cost, version, stale)
	}
	return r
}

func TestRoutesFollowTheView(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		if r := wantRoute(t, c, 8, 1, false); !slices.Equal(r.Ports, []string{"1", "3", "1", "4"}) || r.Root != cluster.Head.Header.Root {
			t.Errorf("got %+v", r)
		}
		if r, err := c.Route(t.Context(), "e", "w"); err != nil || r.Cost != 2 || r.Waypoint != client.NoWaypoint {
			t.Errorf("the way back has no policy, but got %+v, %v", r, err)
		}
		cluster.PortDown("w", "1")
		wantRoute(t, c, 9, 2, false, client.AtLeast(2))
		cluster.PortDown("fw", "1")
		if r, err := c.Route(t.Context(), "w", "e", client.AtLeast(3)); err != nil || r.Found {
			t.Errorf("with no firewall in reach, got %+v, %v", r, err)
		}
		time.Sleep(time.Second)
		wantRoute(t, c, 8, 1, true, client.At(1))
	})
}

func TestNextHopsWalkTheRoute(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		var walked []string
		for p := (client.Packet{Src: "w", Dst: "e", At: "w"}); p.At != "" && len(walked) < 10; {
			hop, err := c.NextHop(t.Context(), p)
			if err != nil || !hop.Found {
				t.Fatalf("%+v: got %+v, %v", p, hop, err)
			}
			walked = append(walked, p.At+">"+hop.Target)
			p.At, p.PastWaypoint = hop.Next, hop.PastWaypoint
		}
		if got := strings.Join(walked, " "); got != "w>fw hub>fw fw>e hub>e e>e" {
			t.Errorf("walked %s", got)
		}
	})
}

func TestConcurrentQuestionsShareRequestsButNotErrors(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		costs := map[string]uint64{"hub": 1, "fw": 4, "e": 8, "far": 9}
		const each = 300
		var asking sync.WaitGroup
		for _, dst := range slices.Repeat([]string{"hub", "fw", "e", "far", "nowhere", "\xff", strings.Repeat("x", 1<<20)}, each) {
			asking.Go(func() {
				r, err := c.Route(t.Context(), "w", dst)
				if r.Cost != costs[dst] || errors.Is(err, client.ErrNotFound) != (costs[dst] == 0) {
					t.Errorf("to %.20q: got %+v, %v", dst, r, err)
				}
			})
		}
		asking.Wait()
		var requests int64
		for _, s := range cluster.Servers {
			requests += s.Requests.Load()
		}
		if requests > 5*each {
			t.Errorf("%d questions took %d requests", 5*each, requests)
		}
	})
}

func TestManyRoutesAtOneVersion(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		routes, err := c.Routes(t.Context(), slices.Repeat([]client.Pair{{"w", "e"}, {"e", "w"}, {"w", "w"}}, 500))
		if err != nil || len(routes) != 1500 {
			t.Fatalf("got %d routes, %v", len(routes), err)
		}
		for i, r := range routes {
			if !r.Found || r.Cost != []uint64{8, 2, 0}[i%3] || r.Version != 1 {
				t.Fatalf("route %d is %+v", i, r)
			}
		}
	})
}

func TestWithoutAQuorumAnswersAreStale(t *testing.T) {
	for name, fault := range map[string]func(*standin.Server){
		"dead":         (*standin.Server).Stop,
		"paused":       func(s *standin.Server) { s.Behave(standin.Hang("")) },
		"out of touch": func(s *standin.Server) { s.SetFresh(false) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
				for _, s := range cluster.Servers[:2] {
					fault(s)
				}
				wantRoute(t, open(t, cluster), 8, 1, false)
				for _, s := range cluster.Servers[2:4] {
					fault(s)
				}
				cluster.Servers[4].SetFresh(false)
				time.Sleep(time.Second)
				if r := wantRoute(t, open(t, cluster), 8, 1, true); r.Age <= 0 {
					t.Errorf("a stale answer has the age %v", r.Age)
				}
			})
		})
	}
}

func TestTwoControllersGiveStaleFactsAndRoutes(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[2:] {
			s.Stop()
		}
		c := open(t, cluster)
		wantRoute(t, c, 8, 1, true)
		if l, asOf, err := c.Link(t.Context(), "w", "1"); err != nil || !l.Usable || !asOf.Stale {
			t.Errorf("got %v, %+v, %v", l, asOf, err)
		}
		wantRoute(t, c, 8, 1, false, client.From("c2"))
	})
}

func TestGoesBackToAnOlderVersionOnlyTaggedStale(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[:3] {
			s.Frozen = true
			s.SetFresh(false)
		}
		cluster.PortDown("w", "1")
		c := open(t, cluster)
		if r, err := c.Route(t.Context(), "w", "e", client.AtLeast(2)); err != nil || r.Version != 2 {
			t.Fatalf("got %+v, %v", r, err)
		}
		for _, s := range cluster.Servers[3:] {
			s.Stop()
		}
		wantRoute(t, c, 8, 1, true)
		wantRoute(t, open(t, cluster), 8, 1, true)
	})
}

func TestFollowsAChangeOfMembership(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		last, _ := cluster.Remove(7)
		cluster.Publish(last)
		cluster.PortDown("w", "1")
		c := open(t, cluster)
		wantRoute(t, c, 9, 3, false)
		if _, _, err := c.Switch(t.Context(), "w"); err != nil {
			t.Error(err)
		}
		saved, err := config.LoadClient(cluster.Config)
		if err != nil {
			t.Fatal(err)
		}
		if names := c.Membership().Names; len(names) != 6 || saved.Lineage.Roster().N() != 6 {
			t.Errorf("the client knows %v, and saved %d controllers", names, saved.Lineage.Roster().N())
		}
	})
}

func TestReadsEndWithTheirContextOrTheClient(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		c := open(t, cluster)
		if _, _, err := c.Switch(ctx, "w"); !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
		c.Close()
		if _, err := c.Route(t.Context(), "w", "e"); err == nil {
			t.Error("a closed client answered")
		}
	})
}

func TestAPollOutlivesItsConnections(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		var conns []*cuttable
		var mu sync.Mutex
		c, err := client.Open(cluster.Config, client.WithDial(func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := cluster.Dial(ctx, addr)
			mu.Lock()
			defer mu.Unlock()
			conns = append(conns, &cuttable{Conn: conn})
			return conns[len(conns)-1], err
		}))
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		wantRoute(t, c, 8, 1, false)
		synctest.Wait()
		for _, conn := range conns[:3] {
			conn.cut.Store(true)
		}
		// Those connections are given up after 3 s, in the middle of this read's poll.
		time.Sleep(2900 * time.Millisecond)
		wantRoute(t, c, 8, 1, false)
	})
}

// cuttable loses all that is written to it once it is cut.
type cuttable struct {
	net.Conn
	cut atomic.Bool
}

func (c *cuttable) Write(p []byte) (int, error) {
	if c.cut.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAnswersMarkLinksThatNobodyVouchesFor(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		before, err := c.Route(t.Context(), "w", "e")
		if err != nil {
			t.Fatal(err)
		}
		for range 6 {
			cluster.Head.Header.Time += (50 * time.Second).Microseconds()
			cluster.Heartbeat("w")
		}
		route, err := c.Route(t.Context(), "w", "e", client.AtLeast(cluster.Head.Header.Version()))
		if err != nil || len(before.Unvouched) > 0 || !route.Found || len(route.Unvouched) != len(route.Ports)-1 || route.Unvouched[0] != 1 {
			t.Fatalf("got %+v and then %+v, %v", before, route, err)
		}
		if hop, err := c.NextHop(t.Context(), client.Packet{Src: "w", Dst: "e"}); err != nil || !hop.Unvouched {
			t.Errorf("got %+v, %v", hop, err)
		}
		network, _, err := c.Network(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for _, listed := range network.Links {
			want := listed.Usable && listed.A != "w" && listed.B != "w"
			if link, _, err := c.Link(t.Context(), listed.A, listed.APort); err != nil || link.Unvouched != want || listed.Unvouched != want {
				t.Errorf("listed as %v, and looked up as %v, %v", listed, link, err)
			}
		}
		if hub, _, err := c.Switch(t.Context(), "hub"); err != nil || !hub.Absent || !slices.ContainsFunc(hub.Links, (*client.Link).GetUnvouched) {
			t.Errorf("got %v, %v", hub, err)
		}
	})
}
