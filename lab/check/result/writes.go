package result

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/check/delivery"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Writes says how the applications' writes fared. lab/docs/forwarding-drills.md defines each figure.
type Writes struct {
	Applied    int     `json:"applied"`
	Refused    int     `json:"refused"`
	Failed     int     `json:"failed"`
	FirstError string  `json:"first_error,omitempty"`
	PerS       float64 `json:"per_s"`
	Latency    Spread  `json:"latency_ms"`
	ToCarrying Spread  `json:"to_carrying_ms"`
}

func (w *Writes) headline() string {
	return fmt.Sprintf("writes       %d applied, %d refused, %d failed; %.0f a second; saved p50 %.1f ms, p99 %.1f ms; carrying p50 %.1f ms, p99 %.1f ms",
		w.Applied, w.Refused, w.Failed, w.PerS, w.Latency.P50, w.Latency.P99, w.ToCarrying.P50, w.ToCarrying.P99)
}

// measureWrites returns what the writes did to the services, in order of time.
func (r *Result) measureWrites(rec *records) (written []delivery.Written) {
	var waits []time.Duration
	var last time.Duration
	for _, l := range rec.lives {
		for _, record := range l.wrote {
			r.Writes = cmp.Or(r.Writes, new(Writes))
			w := record.GetWrote()
			applied := w.Result == pb.WriteResult_WRITE_RESULT_APPLIED
			if w.Error != "" {
				r.Writes.Failed, r.Writes.FirstError = r.Writes.Failed+1, cmp.Or(r.Writes.FirstError, w.Error)
			} else if waits, last = append(waits, rec.at(record.Time)-rec.at(w.Asked)), max(last, rec.at(record.Time)); applied {
				r.Writes.Applied++
			}
			for _, o := range w.Write.GetOperations() {
				change := delivery.Written{At: rec.at(w.Asked)}
				if applied {
					change.Service = plan.SpecRow(o.Put)
				}
				if change.Name = w.Write.Application + "/" + o.Put.GetName() + o.Remove; applied || w.Unconfirmed {
					written, r.ending.unknown[change.Name] = append(written, change), r.ending.unknown[change.Name] || !applied
				}
			}
		}
	}
	if w := r.Writes; w != nil {
		w.Refused, w.PerS, w.Latency = len(waits)-w.Applied, ratio(float64(len(waits)), last.Seconds()), spread(waits)
	}
	slices.SortStableFunc(written, func(a, b delivery.Written) int { return cmp.Compare(a.At, b.At) })
	return written
}
