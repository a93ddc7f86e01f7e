package result

import (
	"time"

	"github.com/cairn-sdn/cairn/lab/workload"
)

// probe follows the questions about one cut.
type probe struct {
	avoided bool
	wait    time.Duration
}

func (r *Result) measureReads(rec *records, events []workload.Event, span time.Duration) {
	var waits []time.Duration
	probes := map[uint32]probe{}
	for _, l := range rec.lives {
		for _, read := range l.reads {
			asked, answered := rec.at(read.asked), rec.at(read.answered)
			if event := read.probe.GetProbe(); event > 0 && int(event) <= len(events) {
				if cut := events[event-1]; !probes[event].avoided {
					probes[event] = probe{!read.failed && !read.probe.Leaves(cut.Switch, cut.Port), answered - cut.At}
				}
			}
			switch {
			case asked < 0 || asked > span:
				continue
			case read.failed:
				r.Reads.Failed++
				continue
			case read.stale:
				r.Reads.Stale++
			default:
				r.Reads.Fresh++
			}
			waits = append(waits, answered-asked)
		}
	}
	r.Reads.Latency, r.RoutesPerS = spread(waits), ratio(float64(len(waits)), span.Seconds())

	waits = waits[:0]
	for _, p := range probes {
		if waits = append(waits, p.wait); !p.avoided {
			r.CutToRoute.Unanswered++
		}
	}
	r.CutToRoute.Spread, r.CutToRoute.Probes = spread(waits), len(probes)
}
