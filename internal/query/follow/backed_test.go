package follow

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestAVersionWaitsForTheWordOfThreeOrForAPromise(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, c *standin.Cluster) {
		var fetched durable.Head
		f := New(Config{
			Identity: transport.NewIdentity(c.Reader), Dial: c.Dial, Lineage: c.Lineage, FeedBytes: 1 << 20, Log: slog.New(slog.DiscardHandler),
			Advanced: func(s Step) error { fetched = s.To; return nil },
			Caught:   func(who string, err error) { t.Error(who, err) },
		})
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go func() { must.Pass(t, f.Run(ctx)) }()
		after := func(d time.Duration) uint64 {
			time.Sleep(d)
			synctest.Wait()
			return f.Ring.Latest().Header.Version()
		}
		after(time.Second)
		for range 10 { // No poll comes between most of these.
			if c.Certify(); after(pollEvery/5) != c.Head.Header.Version() {
				t.Fatal("a version that all have backed waits")
			}
		}

		// Two liars give it early, and a stale controller has it too.
		backed := c.Head.Header.Version()
		c.Servers[2].SetFresh(false)
		for _, s := range c.Servers[3:] {
			s.Frozen = true
		}
		c.Certify()
		if shown := after(plan.DefaultLatency * 4 / 5); shown != backed || fetched.Header != c.Head.Header {
			t.Fatalf("it has version %d and shows %d, and %d is backed", fetched.Header.Version(), shown, backed)
		}
		if after(plan.DefaultLatency/2) != c.Head.Header.Version() {
			t.Error("it keeps the version from its readers for ever")
		}
	})
}
