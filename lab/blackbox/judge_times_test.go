package blackbox

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

func (v *verdict) judgeSpeed() {
	updates, writes := v.updateWaits(span{0, never}), v.writeWaits()
	v.expect(speed, updates.percentile(99) <= promise, "updates' %v", updates)
	v.expect(speed, writes.percentile(99) <= promise, "writes' %v", writes)
}

func (v *verdict) judgeMotion() {
	for _, u := range v.Updates {
		wait := span{u.Issued, u.Certified}
		v.expectWithin(wait, motion, u.Forgotten || v.sinceQuorum(wait) <= stall, "%+v stood still", u)
	}
	for _, w := range v.Writes {
		v.expectWithin(w.span, motion, v.sinceQuorum(w.span) <= stall, "the write %s stood still: %v", w.ID, w.span)
	}
}

// judgeFailedReads leaves out the reads that need a quorum, a certain version or a certain server.
func (v *verdict) judgeFailedReads() {
	for _, r := range v.Reads {
		plain := !r.Linearizable && r.At == 0 && r.AtLeast == 0 && r.From == "" && r.Client != mirrorClient && r.Kind != "watch" && r.Kind != "copy"
		if plain && !r.Cancelled && !slices.ContainsFunc(v.Blackouts, r.meets) {
			v.expectWithin(r.span, answering, r.Err == "", "%v: %s", r, r.Err)
		}
	}
}

type waits []time.Duration

func (w waits) percentile(p int) time.Duration {
	if len(w) == 0 {
		return 0
	}
	slices.Sort(w)
	return w[(len(w)*p+99)/100-1].Round(time.Millisecond)
}

func (w waits) String() string {
	return fmt.Sprintf("p50 %v, p99 %v and worst %v, of %d", w.percentile(50), w.percentile(99), w.percentile(100), len(w))
}

// sinceQuorum returns how much of a wait came after the last outage that it met.
func (v *verdict) sinceQuorum(wait span) time.Duration {
	for _, o := range slices.Concat(v.Outages, v.Recoveries) {
		if o.Began < wait.Ended {
			wait.Began = max(wait.Began, o.Ended)
		}
	}
	return wait.Ended - wait.Began
}

// withQuorum returns the longest part of a wait that lies between lapses, if any does. So a backlog counts from the quorum's return.
func (v *verdict) withQuorum(wait span) (longest time.Duration, found bool) {
	longest = -1
	for _, lapse := range slices.SortedFunc(slices.Values(v.Lapses), func(a, b span) int { return cmp.Compare(a.Began, b.Began) }) {
		longest, wait.Began = max(longest, min(lapse.Began, wait.Ended)-wait.Began), max(wait.Began, lapse.Ended)
	}
	longest = max(longest, wait.Ended-wait.Began)
	return longest, longest >= 0
}

func (v *verdict) updateWaits(in span) (all waits) {
	for _, u := range v.Updates {
		if u.Issued < in.Began || u.Issued >= in.Ended || u.Forgotten {
			continue
		}
		if wait, found := v.withQuorum(span{u.Issued, u.Certified}); found {
			all = append(all, wait)
		}
	}
	return all
}

func (v *verdict) writeWaits() (all waits) {
	for _, w := range v.Writes {
		if wait, found := v.withQuorum(w.span); found && (w.Outcome == saved || wait > promise) {
			all = append(all, wait)
		}
	}
	return all
}
