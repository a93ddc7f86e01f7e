package ovs_test

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

type lineCounter struct{ atomic.Int32 }

func (c *lineCounter) Write(line []byte) (int, error) {
	c.Add(1)
	return len(line), nil
}

// A busy machine only makes the tries rarer.
func TestRefusalsDoNotMultiplyTheTries(t *testing.T) {
	b, refusals := newBridge(t), new(lineCounter)
	b.addPort(t, "east", 5)
	a := attach(t, ovs.Config{Socket: b.Socket(), Log: slog.New(slog.NewTextHandler(refusals, &slog.HandlerOptions{Level: slog.LevelError}))})
	b.fenceHas(t, withOneGate-perGate)
	b.fill(t)
	await := func(n int32) {
		must.Pass(t, testbed.Until(t.Context(), func() error {
			if got := refusals.Load(); got < n {
				return fmt.Errorf("there were %d refusals, not %d", got, n)
			}
			return nil
		}))
	}
	for range 20 {
		before := refusals.Load()
		a.Fence([]string{"east"})
		await(before + 1)
	}
	began := time.Now()
	// Two may be under way.
	if await(refusals.Load() + 7); time.Since(began) < 2*time.Second {
		t.Errorf("seven tries took %v", time.Since(began))
	}
}
