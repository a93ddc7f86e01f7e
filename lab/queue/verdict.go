//go:build linux

package main

import (
	"fmt"
	"time"
)

// The exit statuses of a case. A drill shares the first and the last.
const (
	right = iota
	buggy
	setUpFailed
	unfitMachine
)

// raceFound is the exit status that the race detector gives a program.
const raceFound = 66

// outcome is what was measured of one play.
type outcome struct {
	status int
	// hung says that it was ended at its limit.
	hung      bool
	wall, cpu time.Duration
	// stall is the machine's longest that the job can have felt. For a test program that failed, it is the least such among the tests that did.
	stall time.Duration
	log   string
}

type verdict string

const (
	passed verdict = "passed"
	failed verdict = "FAILED"
	// known is an open bug's case that went as expected.
	known verdict = "known issue"
	// found is a hunt that failed.
	found verdict = "FOUND BY A HUNT"
	// noVerdict is a play that is to be repeated.
	noVerdict verdict = "NO VERDICT"
	notJudged verdict = "NOT JUDGED"
	notRun    verdict = "NOT RUN"
)

type result struct {
	job
	outcome
	verdict verdict
	why     string
}

// judge gives a play its verdict. A job that fails gets another play only if it never reached its check, or if
// a measurement that owes nothing to its result shows that the machine stalled. Its last play has no such excuse.
func judge(j job, o outcome) result {
	r := result{j, o, failed, fmt.Sprintf("its exit status is %d", o.status)}
	excuse := func(why string, atLast verdict) {
		if r.verdict, r.why = noVerdict, why; j.played+1 == j.kind.plays() {
			r.verdict = atLast
		}
	}
	switch {
	case o.hung:
		r.why = fmt.Sprintf("it did not end within %v", j.limit())
	case j.kind == openCase && o.status == right:
		excuse("the known issue did not show: mend the case, or take it off open.txt and the known issues", failed)
	case j.kind == rareCase && o.status == right:
		r.verdict, r.why = known, "it did not show this time"
	case (j.kind == openCase || j.kind == rareCase) && o.status == buggy:
		r.verdict, r.why = known, ""
	case o.status == right:
		r.verdict, r.why = passed, ""
	case j.kind.isCase() && o.status == setUpFailed:
		excuse("its set-up failed", failed)
	case (j.kind.isCase() || j.kind == drill) && o.status == unfitMachine:
		excuse("it found that this machine cannot judge it", notJudged)
	case j.kind.timed() && o.stall > 0 && o.status != raceFound:
		excuse(fmt.Sprintf("%s, and the machine stalled for %v", r.why, o.stall.Round(time.Millisecond)), failed)
	}
	if j.kind == hunt && r.verdict == failed {
		r.verdict = found
	}
	return r
}
