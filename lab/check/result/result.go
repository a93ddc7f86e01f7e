// Package result turns a drill's history into its figures, which are the contents of result.json.
// lab/README.md defines each one.
package result

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/lab/check/delivery"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/check/ledger"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// Result is the outcome of a drill.
type Result struct {
	Format        int        `json:"format"`
	Updates       Updates    `json:"updates"`
	ReportsPerS   Throughput `json:"reports_per_s"`
	Latency       Latency    `json:"latency_ms"`
	CutToRoute    CutToRoute `json:"cut_to_route_ms"`
	Services      *Services  `json:"services,omitempty"`
	Writes        *Writes    `json:"writes,omitempty"`
	Copies        *Copies    `json:"copies,omitempty"`
	RoutesPerS    float64    `json:"routes_per_s"`
	Reads         Reads      `json:"reads"`
	LongestGapMS  float64    `json:"longest_gap_ms"`
	LeaderChanges int        `json:"leader_changes"`
	LoadS         float64    `json:"load_s"`
	DurationS     float64    `json:"duration_s"`
	CatchUpS      []float64  `json:"catch_up_s"`
	Outages       []Outage   `json:"outages"`
	Liars         []string   `json:"liars"`
	Convicted     []string   `json:"convicted"`
	Violations    []string   `json:"violations"`
	// Checked counts what the history checker looked at.
	Checked     map[string]int `json:"checked"`
	Controllers []Process      `json:"controllers"`
	Harness     Harness        `json:"harness"`
	// Seconds and Minutes follow the schedule from time 0. A last part that is much shorter is left out.
	Seconds []Period `json:"seconds"`
	Minutes []Period `json:"minutes"`
	Promise Promise  `json:"promise_4"`

	// ByEvent and BySecond show where the slow updates are.
	ByEvent  map[workload.Kind]Spread `json:"latency_by_event_ms"`
	BySecond []float64                `json:"p99_by_second_ms"`

	// Series and Marks are what the report draws.
	Series []Slice `json:"-"`
	Marks  []Mark  `json:"-"`

	ending ending
}

// Updates counts what the workload offered by what became of it.
type Updates struct {
	Offered   int     `json:"offered"`
	Certified int     `json:"certified"`
	Excused   int     `json:"excused"`
	Lost      int     `json:"lost"`
	PerReport float64 `json:"per_report"`
	PerS      float64 `json:"per_s"`
	// Untimed updates are certified, but their switch died before it had the receipt.
	Untimed int `json:"untimed"`
	// FirstLost describes a few of the lost updates.
	FirstLost []string `json:"first_lost,omitempty"`
}

// Spread summarises waits, in milliseconds.
type Spread struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Latency is the wait from an update's scheduled time to its receipt.
type Latency struct {
	Spread
	WorstWindowP99 float64 `json:"worst_window_p99"`
	LinkDownP99    float64 `json:"link_down_p99"`
}

// CutToRoute is the wait from a cut to a verified route that avoids it.
type CutToRoute struct {
	Spread
	Probes int `json:"probes"`
	// Unanswered probes ended with the link's repair, and count with their wait until then.
	Unanswered int `json:"unanswered"`
}

// Reads counts the route questions that were asked during the schedule.
type Reads struct {
	Fresh   int    `json:"fresh"`
	Stale   int    `json:"stale"`
	Failed  int    `json:"failed"`
	Latency Spread `json:"latency_ms"`
}

// Outage is a time when too few honest controllers were connected. A figure is null if the moment
// that it measures never came.
type Outage struct {
	StartS     float64  `json:"start_s"`
	EndS       *float64 `json:"end_s"`
	ToStaleMS  *float64 `json:"to_stale_ms"`
	ToResumeMS *float64 `json:"to_resume_ms"`
	DrainS     *float64 `json:"drain_s"`
}

// Process is what a controller used. PeakRSSMiB covers the whole run, the load included.
type Process struct {
	Name     string  `json:"name"`
	CPUCores float64 `json:"cpu_cores"`
	// MicrosPerReport is all of its CPU time, reads included, over the reports that became final meanwhile.
	MicrosPerReport float64 `json:"cpu_us_per_report"`
	PeakRSSMiB      float64 `json:"peak_rss_mib"`
	StormRSSMiB     float64 `json:"storm_rss_mib"`
	DiskMiB         float64 `json:"disk_mib"`
}

// Harness is what the simulated switches and readers used, and how well they kept time.
type Harness struct {
	SwitchCores float64 `json:"switch_cores"`
	ReaderCores float64 `json:"reader_cores"`
	MaxLagMS    float64 `json:"max_lag_ms"`
	// Lag is how late the switches' events were played, each by the thread that then works on it. P50 and P99 are up to a fifth too high.
	Lag Spread `json:"lag_ms"`
}

// Slice is the updates of a short stretch of the schedule.
type Slice struct {
	At   time.Duration
	PerS float64
	Spread
}

// Mark is a fault or a change of leader.
type Mark struct {
	At    time.Duration
	Fault bool
	Text  string
}

// Measure computes the figures of the drill that played w and left the history folder dir. The only
// violations that it finds are crashes, faults that missed their aim, and services' paths that loop or miss their waypoint. It does not need w's flows.
func Measure(dir string, w *workload.Workload) (*Result, error) {
	return begin(dir, w, func(history.Role) bool { return true }).Finish()
}

// Measuring is a Measure that is under way.
type Measuring struct {
	dir   string
	w     *workload.Workload
	early func(history.Role) bool
	rec   *records
	r     *Result
	// loaded waits for the early files, and judged for the judge of services, which is slow and needs no others.
	loaded errgroup.Group
	judged func() *delivery.Record
}

// Begin starts to Measure a drill whose switches and applications have stopped. The others may still be writing.
func Begin(dir string, w *workload.Workload) *Measuring {
	return begin(dir, w, func(role history.Role) bool { return role == history.Switches || role == history.Writers })
}

func begin(dir string, w *workload.Workload, early func(history.Role) bool) *Measuring {
	m := &Measuring{dir: dir, w: w, early: early, rec: newRecords(), r: &Result{Format: 1, Violations: []string{}}, judged: noServices}
	m.loaded.Go(func() error {
		err := m.rec.found(dir)
		if err == nil {
			err = m.rec.load(dir, early)
		}
		if err == nil {
			m.judged = m.r.judgeServices(m.rec, w)
		}
		return err
	})
	return m
}

// Finish returns what Measure would, once all parties have stopped. Call it once.
func (m *Measuring) Finish() (*Result, error) {
	rec, r, w, err := m.rec, m.r, m.w, m.loaded.Wait()
	defer rec.close()
	defer m.judged() // It reads the files.
	if err == nil {
		err = rec.load(m.dir, func(role history.Role) bool { return !m.early(role) })
	}
	if err != nil {
		return nil, err
	}
	log := rec.finalLog()
	books, err := ledger.Settle(w.Network, w.Events, rec.streams(w.Network))
	if err != nil {
		return nil, err
	}
	span := w.Span()
	r.DurationS, r.LoadS = seconds(span), seconds(rec.loadTime())
	r.countUpdates(books, w.Events, span)
	r.timeUpdates(books.Updates, w.Events)
	r.measureLog(log, rec)
	r.measureReads(rec, w.Events, span)
	r.measureCopies(rec, span)
	r.measureFaults(rec, log, books.Updates)
	r.measureUsage(rec, log, span)
	r.measureTimeline(rec, log, books.Updates, span)
	r.measureServices(m.judged(), w)
	r.checkAim(rec, w.Faults)
	r.judgePromise(rec, books.Updates, robbed(w), span)
	return r, nil
}

// Safe reports whether no safety promise broke, and every update was certified or excused. That holds on any machine.
func (r *Result) Safe() bool { return len(r.Violations) == 0 && r.Updates.Lost == 0 }

// Passed reports whether the fourth promise held too, which takes a machine with CPU to spare.
func (r *Result) Passed() bool { return r.Safe() && len(r.Promise.Broken) == 0 }

// Headline gives the main figures in a few lines.
func (r *Result) Headline() string {
	var cores, micros, rss float64
	for _, c := range r.Controllers {
		cores, micros, rss = max(cores, c.CPUCores), max(micros, c.MicrosPerReport), max(rss, c.PeakRSSMiB)
	}
	u, l, h := r.Updates, r.Latency, r.Harness
	lines := []string{
		fmt.Sprintf("updates      %d offered, %d certified, %d excused, %d lost; %.0f a second, %.2f a report", u.Offered, u.Certified, u.Excused, u.Lost, u.PerS, u.PerReport),
		fmt.Sprintf("latency      p50 %.1f ms, p99 %.1f ms, max %.1f ms; worst window's p99 %.1f ms", l.P50, l.P99, l.Max, l.WorstWindowP99),
		fmt.Sprintf("routes       %.0f a second, %d failed; cut to route p50 %.1f ms, p99 %.1f ms", r.RoutesPerS, r.Reads.Failed, r.CutToRoute.P50, r.CutToRoute.P99),
		fmt.Sprintf("ordering     longest gap %.1f ms, %d leader changes; loaded in %.1f s", r.LongestGapMS, r.LeaderChanges, r.LoadS),
		fmt.Sprintf("reports      %.0f certified a second, and %.0f in the worst second", r.ReportsPerS.Mean, r.ReportsPerS.Least),
		fmt.Sprintf("controllers  at most %.2f cores, %.0f µs a report and %.0f MiB", cores, micros, rss),
		fmt.Sprintf("harness      %.1f cores; late by p50 %.1f ms, p99 %.1f ms, max %.1f ms", h.SwitchCores+h.ReaderCores, h.Lag.P50, h.Lag.P99, h.Lag.Max),
	}
	if r.Services != nil {
		lines = append(lines, r.Services.headline())
	}
	if r.Writes != nil {
		lines = append(lines, r.Writes.headline())
	}
	if r.Copies != nil {
		lines = append(lines, r.Copies.headline())
	}
	if len(r.CatchUpS) > 0 {
		lines = append(lines, fmt.Sprintf("catch-up     %v s", r.CatchUpS))
	}
	for _, o := range r.Outages {
		lines = append(lines, fmt.Sprintf("outage       at %.1f s: to stale %s, to resume %s, drain %s", o.StartS, orNever(o.ToStaleMS, "ms"), orNever(o.ToResumeMS, "ms"), orNever(o.DrainS, "s")))
	}
	if len(r.Liars)+len(r.Convicted) > 0 {
		lines = append(lines, fmt.Sprintf("liars        %v; convicted %v", r.Liars, r.Convicted))
	}
	return strings.Join(append(lines, r.Promise.headline(), fmt.Sprintf("violations   %d", len(r.Violations))), "\n")
}

func orNever(x *float64, unit string) string {
	if x == nil {
		return "never"
	}
	return fmt.Sprintf("%g %s", *x, unit)
}

// spread sorts waits, and summarises them by nearest rank.
func spread(waits []time.Duration) Spread {
	if len(waits) == 0 {
		return Spread{}
	}
	slices.Sort(waits)
	rank := func(percent int) float64 { return millis(waits[(len(waits)*percent+99)/100-1]) }
	return Spread{P50: rank(50), P99: rank(99), Max: rank(100)}
}

func rounded(x float64) float64       { return math.Round(x*1000) / 1000 }
func millis(d time.Duration) float64  { return rounded(d.Seconds() * 1000) }
func seconds(d time.Duration) float64 { return rounded(d.Seconds()) }

func ratio(x, y float64) float64 {
	if y == 0 {
		return 0
	}
	return rounded(x / y)
}
