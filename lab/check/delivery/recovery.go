package delivery

import (
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/lab/workload"
)

// Recovery is how the services stood when they had to have recovered from a storm.
type Recovery struct {
	// Repaired is when the storm was, and Due when their time was up.
	Repaired, Due time.Duration
	End
	// Stopped counts the working paths that were broken after that.
	Stopped int
}

// Measure plays the reports in order of time, with the workload's events and any writes, which must be in order.
// If the workload repairs its storm and goes on, it also judges how the services stood when they had to have recovered.
func Measure(w *workload.Workload, reports []Report, writes ...Written) Record {
	whole := play(w, reports, writes)
	repaired, due, ok := w.Repaired()
	if !ok || w.Events[len(w.Events)-1].At < due {
		return whole.Record
	}
	until := *w
	until.Events = slices.DeleteFunc(slices.Clone(w.Events), func(e workload.Event) bool { return e.At > due })
	record := whole.Record
	later := record.Unprovoked[len(slices.DeleteFunc(whole.broke, func(at time.Duration) bool { return at > due })):]
	then := play(&until,
		slices.DeleteFunc(slices.Clone(reports), func(r Report) bool { return r.At > due }),
		slices.DeleteFunc(slices.Clone(writes), func(w Written) bool { return w.At > due }))
	record.Recovery = &Recovery{repaired, due, then.End, len(later)}
	for _, fault := range []struct {
		count int
		what  string
	}{
		{then.Overbooked, "links are overbooked"}, {then.LeftOut, "services that have a route with room are out"},
		{then.OffRoute, "services are off their routes"}, {then.Unprotected, "services lack a backup path that they could have"},
	} {
		if fault.count > 0 {
			record.Violations = append(record.Violations, fmt.Sprintf("%.0f s after the repair, %d %s", (due-repaired).Seconds(), fault.count, fault.what))
		}
	}
	if len(later) > 0 {
		record.Violations = append(record.Violations, fmt.Sprintf("%d working paths were broken over %.0f s after the repair, such as %s", len(later), (due-repaired).Seconds(), later[0]))
	}
	return record
}
