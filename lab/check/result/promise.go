package result

import (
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
	// Latency is of the updates that were offered outside outages. A wait ends at the next outage, if not before.
	Latency Latency `json:"latency_ms"`
	// Robbed is the part of those that needed a switch whose key was stolen.
	Robbed *Spread `json:"robbed_ms,omitempty"`
	// Broken says how the promise broke, and is empty if it held.
	Broken []string `json:"broken"`
}

func (r *Result) judgePromise(rec *records, updates []ledger.Update, robbed func(ledger.Update) bool, span time.Duration) {
	p := &r.Promise
	p.Broken = []string{}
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

// withQuorum returns the updates that were offered outside outages, with each wait cut off by the next one.
func withQuorum(updates []ledger.Update, outages []stretch) []ledger.Update {
	updates = slices.DeleteFunc(slices.Clone(updates), func(u ledger.Update) bool { return touches(outages, u.At, u.At) })
	for i, u := range updates {
		if next := slices.IndexFunc(outages, func(s stretch) bool { return s.start > u.At }); next >= 0 && u.Done != ledger.Never {
			updates[i].Done = min(u.Done, outages[next].start)
		}
	}
	return updates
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
	if len(p.Broken) > 0 {
		return "promise 4    BROKEN: " + strings.Join(p.Broken, "; ")
	}
	return fmt.Sprintf("promise 4    kept: with a quorum, p99 %.1f ms and worst window's p99 %.1f ms", p.Latency.P99, p.Latency.WorstWindowP99)
}
