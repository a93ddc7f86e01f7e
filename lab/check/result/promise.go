package result

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/check/ledger"
)

// Promise is the verdict on the fourth promise: updates commit in time while a quorum of honest controllers is
// connected, and reads are answered, if only as stale, while any honest controller is.
type Promise struct {
	// Latency counts the longest part of each update's wait that lay outside outages.
	Latency Latency `json:"latency_ms"`
	// Robbed is the part of those that needed a switch whose key was stolen.
	Robbed *Spread `json:"robbed_ms,omitempty"`
	// Broken says how the promise broke, and is empty if it held.
	Broken []string `json:"broken"`
	// Starved says that the simulated switches themselves ran late, so that the machine may be to blame.
	Starved bool `json:"starved"`
}

// starvedLag is the harness's p99 lag on a machine that is too busy to judge the promise.
const starvedLag = 100 * time.Millisecond

// The verdicts on a drill that did not pass.
var (
	ErrUnsafe    = errors.New("the drill failed")
	ErrBroken    = errors.New("safe, but promise 4 is BROKEN")
	ErrNotJudged = errors.New("safe, but NOT JUDGED for speed, as the machine was starved")
)

// Verdict returns nil if the drill passed.
func (r *Result) Verdict() error {
	switch {
	case r.Passed():
		return nil
	case !r.Safe():
		return ErrUnsafe
	case r.Promise.Starved:
		return ErrNotJudged
	}
	return ErrBroken
}

func (r *Result) judgePromise(rec *records, updates []ledger.Update, robbed func(ledger.Update) bool, span time.Duration) {
	p := &r.Promise
	p.Broken, p.Starved = []string{}, r.Harness.Lag.P99 > millis(starvedLag)
	broke := func(format string, args ...any) { p.Broken = append(p.Broken, fmt.Sprintf(format, args...)) }

	limit, rate := rec.plan.Promise()
	promised := withQuorum(updates, rec.outages((*cert.Roster).Quorum))
	var worstAt time.Duration
	if p.Latency, worstAt = latencyOf(promised); p.Latency.P99 > millis(limit) {
		broke("the p99 with a quorum was %.1f ms, over %v", p.Latency.P99, limit)
	} else if p.Latency.WorstWindowP99 > millis(limit) {
		broke("the p99 with a quorum was %.1f ms in the %v from %g s, over %v", p.Latency.WorstWindowP99, window, seconds(worstAt), limit)
	}
	if len(p.Broken) > 0 && r.Updates.PerS > float64(rate) {
		p.Broken[0] += fmt.Sprintf(" (at %.0f updates a second; %d are promised)", r.Updates.PerS, rate)
	}
	if theirs := waits(slices.DeleteFunc(promised, func(u ledger.Update) bool { return !robbed(u) })); len(theirs) > 0 {
		if p.Robbed = new(spread(theirs)); p.Robbed.P99 > millis(limit) {
			broke("the robbed switch's p99 was %.1f ms, over %v", p.Robbed.P99, limit)
		}
	}
	if r.Updates.Lost > 0 {
		broke("%d updates never committed", r.Updates.Lost)
	}
	if failed := rec.failedReads(span); failed > 0 {
		broke("%d reads failed with an honest controller connected", failed)
	}
}

// withQuorum cuts each update's wait down to its longest part between outages. So a backlog counts from the quorum's return.
func withQuorum(updates []ledger.Update, outages []stretch) (cut []ledger.Update) {
	for _, u := range updates {
		longest, from, found := u, u.At, u.Done == ledger.Never
		until := func(to time.Duration) {
			if to = min(to, u.Done); to >= from && (!found || to-from > longest.Done-longest.At) {
				longest.At, longest.Done, found = from, to, true
			}
		}
		for _, o := range outages {
			until(o.start)
			from = max(from, o.running)
		}
		if until(u.Done); found {
			cut = append(cut, longest)
		}
	}
	slices.SortStableFunc(cut, func(a, b ledger.Update) int { return cmp.Compare(a.At, b.At) })
	return cut
}

// failedReads counts the failures that no fault excuses. A linearizable read needs a quorum, and any other just one controller.
func (rec *records) failedReads(span time.Duration) (failed int) {
	excuses := map[bool][]stretch{true: rec.outages((*cert.Roster).Quorum), false: rec.outages(func(*cert.Roster) int { return 1 })}
	for _, l := range rec.lives {
		for _, read := range l.reads {
			asked := rec.at(read.asked)
			if read.failed && asked >= 0 && asked <= span && !touches(excuses[read.linearizable], asked, rec.at(read.answered)) {
				failed++
			}
		}
	}
	return failed
}

func touches(outages []stretch, from, to time.Duration) bool {
	return slices.ContainsFunc(outages, func(s stretch) bool { return s.start <= to && from < s.running })
}

func (p *Promise) headline() string {
	if len(p.Broken) > 0 && p.Starved {
		return "promise 4    NOT JUDGED, as the machine was starved: " + strings.Join(p.Broken, "; ")
	}
	if len(p.Broken) > 0 {
		return "promise 4    BROKEN: " + strings.Join(p.Broken, "; ")
	}
	return fmt.Sprintf("promise 4    kept: with a quorum, p99 %.1f ms and worst window's p99 %.1f ms", p.Latency.P99, p.Latency.WorstWindowP99)
}
