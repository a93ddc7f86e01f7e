package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// slowBlocks delays the blocks that a copy needs, and no read.
func slowBlocks(cluster *standin.Cluster, delay time.Duration) {
	for _, s := range cluster.Servers {
		s.Behave(func(honest http.Handler) http.Handler {
			mux := http.NewServeMux()
			mux.Handle("/", honest)
			mux.Handle(pbconnect.ViewServiceFollowProcedure, standin.Hang("")(honest))
			mux.Handle(pbconnect.ViewServiceCatchupProcedure, after(delay)(honest))
			return mux
		})
	}
}

func TestACopyNeverCallsFreshWhatIsOlderThanARead(t *testing.T) {
	for delay, waits := range map[time.Duration]bool{20 * time.Millisecond: true, time.Minute: false} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			slowBlocks(cluster, 0)
			c := open(t, cluster)
			local := must.Get(c.Copy(t.Context()))
			defer local.Close()
			slowBlocks(cluster, delay)
			cluster.PortDown("w", "1")
			read := must.Get(c.Version(t.Context(), client.AtLeast(2)))
			began := time.Now()
			link, asOf, err := local.Link("w", "1")
			if err != nil || link.Up == waits || asOf.Stale == waits || time.Since(began) > time.Second {
				t.Errorf("%v after a read of version %d, the copy gave %v at %+v, %v", time.Since(began), read.Version, link, asOf, err)
			}
		})
	}
}

func TestWhateverIsOlderThanAReadIsStale(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		local := must.Get(c.Copy(t.Context()))
		defer local.Close()
		first := must.Get(c.Version(t.Context()))
		cluster.Servers[6].Frozen = true
		cluster.PortDown("w", "1")
		must.Get(local.Sync(t.Context()))
		cluster.PortDown("w", "2")
		must.Get(local.Sync(t.Context()))
		for name, option := range map[string]client.ReadOption{"a version": client.At(first.Version), "a controller": client.From("c7")} {
			if asOf := must.Get(c.Version(t.Context(), option)); asOf.Version != first.Version || !asOf.Stale {
				t.Errorf("a read that names %s gave %+v", name, asOf)
			}
		}
		for u, err := range local.Watch(t.Context(), first) {
			if must.Pass(t, err); u.Stale != (u.Version < 3) || u.Overtaken != u.Stale {
				t.Errorf("after version 3, the watch gave %+v", u.AsOf)
			}
			if u.Version == 3 {
				break
			}
		}
	})
}

func TestWhatAStaleReadGaveIsFreshOnlyOnceItIsBacked(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[1:] {
			s.Frozen = true
		}
		cluster.PortDown("w", "1")
		for _, s := range cluster.Servers {
			s.Ring.SetFreshUntil(time.Time{})
		}
		c := open(t, cluster)
		for range 2 {
			if asOf := must.Get(c.Version(t.Context())); asOf.Version != 2 || !asOf.Stale {
				t.Errorf("one controller has version 2, and the read gave %+v", asOf)
			}
			for _, s := range cluster.Servers[1:] {
				s.Ring.SetFreshUntil(time.Now().Add(time.Hour))
			}
			time.Sleep(time.Second)
		}
	})
}

// The barrier is passed at once, and its version is older than the read's.
func TestSyncGivesNothingOlderThanARead(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		slowBlocks(cluster, 0)
		c := open(t, cluster)
		local := must.Get(c.Copy(t.Context()))
		defer local.Close()
		for _, s := range cluster.Servers[1:] {
			s.Frozen = true
		}
		slowBlocks(cluster, time.Minute)
		cluster.PortDown("w", "1")
		read := must.Get(c.Version(t.Context(), client.At(2)))
		if asOf, err := local.Sync(t.Context()); err == nil && asOf.Version < read.Version {
			t.Errorf("after a read of version %d, it gave %+v", read.Version, asOf)
		}
	})
}
