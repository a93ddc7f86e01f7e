//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

const (
	tableName = "jobs.tsv"
	// A log is printed without its middle if it has more than twice these lines.
	logEnds = 120
	// lastLines of each failure's log are repeated in the summary.
	lastLines = 8
	slowest   = 15
	// progressEvery is the least time between two lines that count the jobs.
	progressEvery = time.Minute
)

// report tells of each play that did not go as expected, as soon as it ends, and sums all up afterwards.
type report struct {
	// table gets a row for each play.
	out, table  io.Writer
	began, told time.Time
	left        int
	results     []result
}

func newReport(out, table io.Writer, jobs int) *report {
	fmt.Fprintln(table, "job\tverdict\tended_s\twall_s\tcpu_s\tstall_ms\tstated_s\treserved_cores")
	return &report{out: out, table: table, began: time.Now(), told: time.Now(), left: jobs}
}

func (r *report) add(one result) {
	at := time.Since(r.began)
	r.results = append(r.results, one)
	fmt.Fprintf(r.table, "%s\t%s\t%.0f\t%.1f\t%.1f\t%d\t%.0f\t%g\n",
		one.name, one.verdict, at.Seconds(), one.wall.Seconds(), one.cpu.Seconds(), one.stall.Milliseconds(), one.length.Seconds(), one.cores)
	r.left += one.replays - 1
	if one.verdict != passed && one.verdict != knownIssue {
		fmt.Fprintf(r.out, "== %s at %.0f s: %s: %s\n%s", one.verdict, at.Seconds(), one.name, one.why, excerpt(one.outcome))
	}
	if time.Since(r.told) >= progressEvery {
		r.told = time.Now()
		fmt.Fprintf(r.out, "-- %d jobs are left at %.0f s\n", r.left, at.Seconds())
	}
}

func excerpt(o outcome) string {
	if o.output == "" {
		return ""
	}
	lines := strings.Split(strings.TrimRight(o.output, "\n"), "\n")
	if over := len(lines) - 2*logEnds; over > 0 {
		lines = slices.Replace(lines, logEnds, logEnds+over, fmt.Sprintf("... %d more lines are in %s", over, o.log))
	}
	return "   " + strings.Join(lines, "\n   ") + "\n"
}

// ending is the last of a log, for whoever reads only the summary.
func ending(o outcome) (text string) {
	lines := slices.Collect(strings.Lines(o.output))
	for _, line := range lines[max(0, len(lines)-lastLines):] {
		text += fmt.Sprintf("   %.400s\n", strings.TrimRight(line, "\n"))
	}
	return text
}

// sumUp prints the summary, and says whether no job failed.
func (r *report) sumUp(cores int) bool {
	var cpu time.Duration
	counts, stalled, knownTests, skipped := map[verdict]int{}, 0, 0, 0
	for _, one := range r.results {
		counts[one.verdict]++
		for _, s := range one.skips {
			if s.isKnownIssue() {
				knownTests++
			} else {
				skipped++
				fmt.Fprintf(r.out, "-- skipped: %s: %s: %s\n", one.name, s.test, s.why)
			}
		}
		if cpu += one.cpu; one.stall > 0 {
			stalled++
		}
	}
	byLength := slices.SortedStableFunc(slices.Values(r.results), func(a, b result) int { return cmp.Compare(b.wall, a.wall) })
	fmt.Fprintln(r.out, "== The slowest jobs\n   seconds  stated  cores used  reserved")
	for _, one := range byLength[:min(slowest, len(byLength))] {
		fmt.Fprintf(r.out, "   %7.0f %7.0f %11.1f %9.1f  %s\n", one.wall.Seconds(), one.length.Seconds(), one.cpu.Seconds()/max(one.wall.Seconds(), 1), one.cores, one.name)
	}
	for _, one := range r.results {
		if one.verdict != passed && one.verdict != knownIssue {
			fmt.Fprintf(r.out, "== %s: %s: %s\n", one.verdict, one.name, one.why)
			if one.replays == afterStall {
				fmt.Fprint(r.out, excerpt(one.outcome))
			} else if one.verdict == failed {
				fmt.Fprint(r.out, ending(one.outcome))
			}
		} else if one.played > 0 {
			fmt.Fprintf(r.out, "== PLAYED AGAIN, on cores of its own: %s: %s\n", one.name, one.verdict)
		}
	}
	fmt.Fprintf(r.out, "== %d passed, %d failed, %d known issues, %d not judged, %d not run, %d finds of hunts; %d plays had no verdict, and %d of all %d met a stall\n",
		counts[passed], counts[failed], counts[knownIssue], counts[notJudged], counts[notRun], counts[found], counts[noVerdict], stalled, len(r.results))
	fmt.Fprintf(r.out, "== within those jobs, %d tests showed known issues, and %d were skipped\n", knownTests, skipped)
	fmt.Fprintf(r.out, "== %.0f s on %d cores, with %.0f s of CPU\n", time.Since(r.began).Seconds(), cores, cpu.Seconds())
	fmt.Fprintf(r.out, "%d passed, %d failed, %d skipped\n", counts[passed], counts[failed], counts[knownIssue]+counts[notJudged]+counts[notRun])
	return counts[failed] == 0
}
