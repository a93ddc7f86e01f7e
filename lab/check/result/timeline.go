package result

import (
	"time"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/check/ledger"
)

// Throughput is the reports that became final in a second of the schedule.
type Throughput struct {
	Mean float64 `json:"mean"`
	// Least leaves out the first second, which began with nothing under way.
	Least float64 `json:"least"`
}

// Period is a stretch of the schedule.
type Period struct {
	AtS float64 `json:"at_s"`
	// OfferedPerS and P99 are of the updates that were offered in it, and ReportsPerS of the reports that became final.
	OfferedPerS float64 `json:"offered_per_s"`
	ReportsPerS float64 `json:"reports_per_s"`
	P99         float64 `json:"p99_ms"`
	// These are the most that any controller had.
	RSSMiB  float64 `json:"rss_mib"`
	DiskMiB float64 `json:"disk_mib"`
}

func (r *Result) measureTimeline(rec *records, log *finalLog, updates []ledger.Update, span time.Duration) {
	r.Seconds, r.Minutes = rec.periods(log, updates, span, time.Second), rec.periods(log, updates, span, time.Minute)
	r.ReportsPerS.Mean = ratio(float64(log.reportsBy(span)-log.reportsBy(0)), span.Seconds())
	for i, p := range r.Seconds {
		if i <= 1 || p.ReportsPerS < r.ReportsPerS.Least {
			r.ReportsPerS.Least = p.ReportsPerS
		}
	}
}

func (rec *records) periods(log *finalLog, updates []ledger.Update, span, length time.Duration) []Period {
	periods := make([]Period, (span+length/100)/length)
	for i := range periods {
		from, to := time.Duration(i)*length, time.Duration(i+1)*length
		offered := between(updates, from, to)
		periods[i] = Period{
			AtS: seconds(from), OfferedPerS: ratio(float64(len(offered)), length.Seconds()), P99: spread(waits(offered)).P99,
			ReportsPerS: ratio(float64(log.reportsBy(to)-log.reportsBy(from)), length.Seconds()),
		}
	}
	for _, l := range rec.lives {
		for _, record := range l.usage {
			if at := rec.at(record.Time); l.Role == history.Controller && at >= 0 && int(at/length) < len(periods) {
				p, u := &periods[at/length], record.GetUsage()
				p.RSSMiB, p.DiskMiB = max(p.RSSMiB, float64(u.RssBytes/mebibyte)), max(p.DiskMiB, float64(u.DiskBytes/mebibyte))
			}
		}
	}
	return periods
}
