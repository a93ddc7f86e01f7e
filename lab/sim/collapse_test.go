package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// A twentieth of the national storm meets cores that are so slow that it takes most of them. A burst then makes every report late.
func TestLateReportsDoNotFeedAnOverload(t *testing.T) {
	t.Parallel()
	for seed := range *deliverySeeds {
		for name, crashing := range map[string][]int{"no crash": nil, "two crash": {0, 3}} {
			t.Run(fmt.Sprint(name, "/", seed+1), func(t *testing.T) {
				t.Parallel()
				s := stage(t, Config{Seed: seed + 1, Switches: 1000, Agents: true, RoundTrips: National, Rate: 1000})
				s.run(4 * time.Second)
				s.await("the agents settle", time.Second, s.settled)
				for _, n := range s.Nodes {
					n.CPU, n.EntryTime = &CPU{MessageTime: 200 * time.Microsecond}, 600*time.Microsecond
				}
				for range 5000 {
					s.After(s.Within(5*time.Second), func() { pick(s.World, s.Switches).ReportFlows(0, 1) })
				}
				s.run(500 * ms)
				s.Traffic, s.Waits = Traffic{}, nil
				for _, sw := range s.Switches[:500] {
					s.After(s.Within(5*ms), func() { sw.ReportFlows(1, 1) })
				}
				s.run(10 * ms)
				each(s.nodes(crashing), (*Node).CutPower)
				s.run(4 * time.Second)
				early := len(s.Waits)
				s.run(500 * ms)
				s.converge(20 * time.Second)
				messages, last := float64(s.Traffic.Messages)/float64(s.Traffic.Signed), p99Of(s.Waits[early:])
				t.Logf("p99 %v, and %v at the end; for each report %.1f messages and %.2f submissions",
					p99Of(s.Waits), last, messages, float64(s.Traffic.Submitted)/float64(s.Traffic.Signed))
				if last > promise || messages > 12 {
					t.Error("the overload outlasts its cause")
				}
				ceiling := 900*ms + time.Duration(len(crashing))*400*ms
				known.Bug(t, "burst-on-busy-cores-misses-promise", "the p99 beyond the promise", p99Of(s.Waits)-promise, ceiling)
			})
		}
	}
}

func p99Of(waits []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(waits))[len(waits)*99/100].Round(ms)
}
