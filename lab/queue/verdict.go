//go:build linux

package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// The exit statuses of a case. A drill shares the first two and unfitMachine, and a test program the first two.
const (
	right = iota
	buggy
	setUpFailed
	unfitMachine
	late
)

// outcome is what was measured of one play.
type outcome struct {
	findings
	status int
	// hung says that it was ended at its limit.
	hung      bool
	wall, cpu time.Duration
	// stall is the machine's longest that the job can have felt.
	stall time.Duration
	log   string
}

type verdict string

const (
	passed verdict = "passed"
	failed verdict = "FAILED"
	// knownIssue is an open bug's case that went as expected.
	knownIssue verdict = "known issue"
	// found is a hunt that failed.
	found verdict = "FOUND BY A HUNT"
	// noVerdict is a play that is to be repeated.
	noVerdict verdict = "NO VERDICT"
	// notJudged and notRun are only for jobs that have an excuse. Others fail.
	notJudged verdict = "NOT JUDGED"
	notRun    verdict = "NOT RUN"
)

const (
	// afterStall is how many plays must all be in time to outweigh one that was late beside a stall.
	afterStall = 3
	// chances is how often a job is played that shows nothing: it cannot be judged, or its open bug does not show.
	chances = 3
)

type result struct {
	job
	outcome
	verdict verdict
	why     string
	// replays is how many plays take the place of one with no verdict.
	replays int
}

// gate gives each play its verdict.
type gate struct {
	open    map[string]known.Case
	excused excuses
}

func readGate(open, excused string) (g gate, err error) {
	var errs [2]error
	g.open, errs[0] = known.Cases(open)
	g.excused, errs[1] = readExcuses(excused)
	return g, errors.Join(errs[:]...)
}

// judge plays a job again only if it saw no harm but lateness. That is if it was late beside a stall which the queue measured
// itself, if it could not be judged, or if its open bug did not show. Any other failure is final.
func (g gate) judge(j job, o outcome) result {
	r := result{job: j, outcome: o}
	r.verdict, r.why, r.replays = g.weigh(j, o)
	switch {
	case r.replays > 0:
		r.verdict = noVerdict
	case j.kind == hunt && r.verdict == failed:
		r.verdict = found
	}
	return r
}

// weigh returns the verdict that stands if there are to be no replays.
func (g gate) weigh(j job, o outcome) (v verdict, why string, replays int) {
	bug, open := g.open[strings.TrimPrefix(j.base(), "cases/")]
	status := fmt.Sprintf("its exit status is %d", o.status)
	switch {
	case o.hung:
		return failed, fmt.Sprintf("it did not end within %v", j.limit()), 0
	case o.grave != "" && (o.status != right || j.kind == script):
		return failed, fmt.Sprintf("%s, and it printed %q", status, o.grave), 0
	case open && o.status == right && bug.Sometimes:
		return knownIssue, "it did not show this time", 0
	case open && o.status == right:
		return failed, "the known issue did not show: mend the case, or take it off open.txt and the known issues", j.anotherChance()
	case open && (o.status == buggy || o.status == late):
		if err := bug.Shows(o.output); err != nil {
			return failed, err.Error(), 0
		}
		return knownIssue, "", 0
	case o.status == right:
		return g.weighSkips(j, o.skips)
	case j.kind == script && o.status == setUpFailed:
		return failed, "its set-up failed", 0
	case (j.kind == script || j.kind == drill) && o.status == unfitMachine:
		if g.excused.cover(j, skip{wholeJob, o.output}) {
			return notJudged, "it found that this machine cannot judge it", 0
		}
		return failed, "it could not be judged, and has no excuse", j.anotherChance()
	case j.kind == script && o.status == late && o.stall > 0 && j.played == 0:
		return failed, fmt.Sprintf("it was late, and the machine stalled for %v", o.stall.Round(time.Millisecond)), afterStall
	}
	return failed, status, 0
}

func (g gate) weighSkips(j job, skips []skip) (v verdict, why string, replays int) {
	skips = slices.DeleteFunc(slices.Clone(skips), func(s skip) bool { return s.isKnownIssue() || g.excused.cover(j, s) })
	if len(skips) == 0 {
		return passed, "", 0
	}
	if !slices.ContainsFunc(skips, func(s skip) bool { return !s.isUnjudged() }) {
		replays = j.anotherChance()
	}
	return failed, fmt.Sprintf("it skipped tests that have no excuse: %q", skips), replays
}

// unplayed is the result of a job that this machine cannot run.
func (g gate) unplayed(j job, why string) result {
	if g.excused.cover(j, skip{wholeJob, why}) {
		return result{job: j, verdict: notRun, why: why}
	}
	return result{job: j, verdict: failed, why: why}
}

func (j job) anotherChance() (replays int) { return min(1, chances-1-j.played) }
