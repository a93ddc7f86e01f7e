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

// countReads sums up the questions of one kind that were asked during the schedule.
func countReads(rec *records, span time.Duration, linearizable bool) (reads Reads) {
	var waits []time.Duration
	for _, l := range rec.lives {
		for _, read := range l.reads {
			asked := rec.at(read.asked)
			switch {
			case asked < 0 || asked > span || read.linearizable != linearizable:
				continue
			case read.failed:
				reads.Failed++
				continue
			case read.stale:
				reads.Stale++
			default:
				reads.Fresh++
			}
			waits = append(waits, rec.at(read.answered)-asked)
		}
	}
	reads.Latency = spread(waits)
	return reads
}

func (r *Result) measureReads(rec *records, events []workload.Event, span time.Duration) {
	r.Reads = countReads(rec, span, false)
	r.RoutesPerS = ratio(float64(r.Reads.Fresh+r.Reads.Stale), span.Seconds())

	probes := map[uint32]probe{}
	for _, l := range rec.lives {
		for _, read := range l.reads {
			if event := read.probe.GetProbe(); event > 0 && int(event) <= len(events) && !probes[event].avoided {
				cut := events[event-1]
				probes[event] = probe{!read.failed && !read.probe.Leaves(cut.Switch, cut.Port), rec.at(read.answered) - cut.At}
			}
		}
	}
	var waits []time.Duration
	for _, p := range probes {
		if waits = append(waits, p.wait); !p.avoided {
			r.CutToRoute.Unanswered++
		}
	}
	r.CutToRoute.Spread, r.CutToRoute.Probes = spread(waits), len(probes)
}
