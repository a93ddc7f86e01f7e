package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// A twentieth of the national storm meets cores that are so slow that it takes most of them. A burst then makes every report late.
func TestLateReportsDoNotFeedAnOverload(t *testing.T) {
	t.Parallel()
	for name, down := range map[string][]int{"no fault": nil, "two crash": {0, 3}} {
		for seed := range *deliverySeeds {
			t.Run(fmt.Sprint(name, "/", seed+1), func(t *testing.T) {
				t.Parallel()
				s := stage(t, Config{Seed: seed + 1, Switches: 1000, Agents: true, RoundTrips: National, Rate: 20_000})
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
				each(s.nodes(down), (*Node).CutPower)
				s.run(3500 * ms)
				early := len(s.Waits)
				s.run(time.Second)
				s.converge(20 * time.Second)
				each := func(n int) float64 { return float64(n) / float64(s.Traffic.Signed) }
				t.Logf("p99 %v, and %v at the end; for each report %.2f messages and %.2f entries; term %d",
					p99Of(s.Waits), p99Of(s.Waits[early:]), each(s.Traffic.Messages), each(s.Traffic.Submitted), s.Oracle.Top.Header.Term)
			})
		}
	}
}

func p99Of(waits []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(waits))[len(waits)*99/100].Round(ms)
}
