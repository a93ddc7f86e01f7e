package result

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/lab/ledger"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	window     = 5 * time.Second
	windowStep = 500 * time.Millisecond
	// A run is drawn in at most maxSlices slices, each at least minSlice long.
	maxSlices, minSlice = 600, 100 * time.Millisecond
	describedLosses     = 10
)

func (r *Result) countUpdates(books *ledger.Books, events []workload.Event, span time.Duration) {
	u := &r.Updates
	for _, update := range books.Updates {
		switch update.Outcome {
		case ledger.Certified:
			u.Certified++
			if update.Done == ledger.Never {
				u.Untimed++
			}
		case ledger.Excused:
			u.Excused++
		case ledger.Lost:
			if u.Lost++; u.Lost <= describedLosses {
				e := events[update.Event]
				u.FirstLost = append(u.FirstLost, fmt.Sprintf("event %d at %g ms: %s %s %s", update.Event+1, millis(e.At), e.Kind, e.Switch, e.Port))
			}
		}
	}
	u.Offered = len(books.Updates)
	u.PerReport, u.PerS = ratio(float64(u.Certified), float64(books.Reports)), ratio(float64(u.Offered), span.Seconds())
}

func (r *Result) timeUpdates(updates []ledger.Update) {
	if len(updates) == 0 {
		return
	}
	r.Latency.Spread = spread(waits(updates))
	r.Latency.LinkDownP99 = spread(waits(slices.DeleteFunc(slices.Clone(updates), func(u ledger.Update) bool { return !u.LinkDown }))).P99
	last := updates[len(updates)-1].At
	for from := time.Duration(0); from == 0 || from+window-windowStep <= last; from += windowStep {
		r.Latency.WorstWindowP99 = max(r.Latency.WorstWindowP99, spread(waits(between(updates, from, from+window))).P99)
	}
	width := max(minSlice, (last / maxSlices).Round(minSlice))
	for from := time.Duration(0); from <= last; from += width {
		within := between(updates, from, from+width)
		r.Series = append(r.Series, Slice{At: from, PerS: float64(len(within)) / width.Seconds(), Spread: spread(waits(within))})
	}
}

// between returns the updates that were offered from one time up to another.
func between(updates []ledger.Update, from, to time.Duration) []ledger.Update {
	place := func(at time.Duration) int {
		i, _ := slices.BinarySearchFunc(updates, at, func(u ledger.Update, at time.Duration) int { return cmp.Compare(u.At, at) })
		return i
	}
	return updates[place(from):place(to)]
}

func waits(updates []ledger.Update) []time.Duration {
	waits := make([]time.Duration, 0, len(updates))
	for _, u := range updates {
		if u.Done != ledger.Never {
			waits = append(waits, u.Done-u.At)
		}
	}
	return waits
}

// leaveRobbedUntimed takes the times off the updates that need a switch whose key has been stolen. A
// thief can delay those for as long as it likes. They must still be certified once it has stopped.
func leaveRobbedUntimed(updates []ledger.Update, w *workload.Workload) {
	theft := slices.IndexFunc(w.Faults, func(f workload.Fault) bool { return f.Lie.Stolen != "" })
	if theft < 0 {
		return
	}
	robbed := w.Network.Index()[w.Faults[theft].Lie.Stolen]
	for i, u := range updates {
		if u.Done >= w.Faults[theft].At && slices.Contains(u.Switches[:], robbed) {
			updates[i].Done = ledger.Never
		}
	}
}
