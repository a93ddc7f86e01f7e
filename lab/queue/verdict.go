//go:build linux

package main

import (
	"fmt"
	"time"
)

// The exit statuses of a case. A drill shares the first and the last, and a test program the first two.
const (
	right = iota
	buggy
	setUpFailed
	unfitMachine
)

// outcome is what was measured of one play.
type outcome struct {
	status int
	// hung says that it was ended at its limit.
	hung      bool
	wall, cpu time.Duration
	// stall is the machine's longest that the job can have felt. For a test program that failed, it is the least such among the tests that did.
	stall time.Duration
	// grave is what it printed of a harm that no stall explains: a crash, a data race, or a checker's finding.
	grave string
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

// afterStall is how many plays must all be right to outweigh one that failed beside a stall. Most long jobs meet a stall, and
// the queue cannot tell lateness from other harm, so a single play would pass too many bugs that show only sometimes.
const afterStall = 3

type result struct {
	job
	outcome
	verdict verdict
	why     string
	// replays is how many plays take the place of one with no verdict.
	replays int
}

// judge gives a play its verdict. A job that fails is played again only if it never reached its check, or if a measurement
// that owes nothing to its result shows that the machine stalled. Grave harm has no excuse, nor has a job's last play.
func judge(j job, o outcome) result {
	r := result{job: j, outcome: o, verdict: failed, why: fmt.Sprintf("its exit status is %d", o.status)}
	excuse := func(why string, replays int, atLast verdict) {
		if r.verdict, r.why = atLast, why; j.played+1 < j.kind.plays() {
			r.verdict, r.replays = noVerdict, replays
		}
	}
	switch {
	case o.hung:
		r.why = fmt.Sprintf("it did not end within %v", j.limit())
	case j.kind == openCase && o.status == right:
		excuse("the known issue did not show: mend the case, or take it off open.txt and the known issues", 1, failed)
	case j.kind == rareCase && o.status == right:
		r.verdict, r.why = known, "it did not show this time"
	case (j.kind == openCase || j.kind == rareCase) && o.status == buggy:
		r.verdict, r.why = known, ""
	case o.status == right:
		r.verdict, r.why = passed, ""
	case o.grave != "":
		r.why += fmt.Sprintf(", and it printed %q", o.grave)
	case j.kind.isCase() && o.status == setUpFailed:
		excuse("its set-up failed", 1, failed)
	case (j.kind.isCase() || j.kind == drill) && o.status == unfitMachine:
		excuse("it found that this machine cannot judge it", 1, notJudged)
	case (j.kind == fixedCase || j.kind == test) && o.status == buggy && o.stall > 0:
		excuse(fmt.Sprintf("%s, and the machine stalled for %v", r.why, o.stall.Round(time.Millisecond)), afterStall, failed)
	}
	if j.kind == hunt && r.verdict == failed {
		r.verdict = found
	}
	return r
}
