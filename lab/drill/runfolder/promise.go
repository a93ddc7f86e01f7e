package runfolder

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// statedRoundTrip is what an operator would give init for these sites: nothing if the default will do, and no more than the default latency allows.
func statedRoundTrip(trips wan.RoundTrips) time.Duration {
	longest := slices.Max(trips[:])
	if longest <= plan.DefaultLatency/plan.DefaultTrips {
		return 0
	}
	return min(longest, plan.DefaultLatency/plan.LeastTrips)
}

// promisedRate is the workload's mean rate, or the default if that is more. Nobody plans for more than an update
// a second from every fifth switch, so what goes beyond that is played as an overload.
func promisedRate(w *workload.Workload) int {
	if len(w.Events) == 0 {
		return plan.DefaultRate
	}
	updates, network := 0, workload.NewState(w.Network)
	for _, e := range w.Events {
		updates += network.Apply(e)
	}
	mean := updates / int(w.Events[len(w.Events)-1].At/time.Second+1)
	return max(plan.DefaultRate, min(mean, len(w.Network.Switches)/5))
}
