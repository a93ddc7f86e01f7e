package result

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/lab/check/ledger"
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

// latencyOf summarises the updates' waits, and says when the worst window began.
func latencyOf(updates []ledger.Update) (l Latency, worstAt time.Duration) {
	if len(updates) == 0 {
		return l, 0
	}
	l.Spread = spread(waits(updates))
	var downs []time.Duration
	for _, u := range updates {
		if u.LinkDown && u.Done != ledger.Never {
			downs = append(downs, u.Done-u.At)
		}
	}
	l.LinkDownP99 = spread(downs).P99
	last := updates[len(updates)-1].At
	windows := make([]float64, 1+max(0, last-window+windowStep)/windowStep)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range windows {
		group.Go(func() error {
			from := time.Duration(i) * windowStep
			windows[i] = spread(waits(between(updates, from, from+window))).P99
			return nil
		})
	}
	_ = group.Wait() // None fails.
	l.WorstWindowP99 = slices.Max(windows)
	return l, time.Duration(slices.Index(windows, l.WorstWindowP99)) * windowStep
}

func (r *Result) timeUpdates(updates []ledger.Update, events []workload.Event) {
	if len(updates) == 0 {
		return
	}
	r.Latency, _ = latencyOf(updates)
	last := updates[len(updates)-1].At
	width := max(minSlice, (last / maxSlices).Round(minSlice))
	for from := time.Duration(0); from <= last; from += width {
		within := between(updates, from, from+width)
		r.Series = append(r.Series, Slice{At: from, PerS: float64(len(within)) / width.Seconds(), Spread: spread(waits(within))})
	}
	for from := time.Duration(0); from <= last; from += time.Second {
		r.BySecond = append(r.BySecond, spread(waits(between(updates, from, from+time.Second))).P99)
	}
	caused := map[workload.Kind][]ledger.Update{}
	for _, u := range updates {
		kind := events[u.Event].Kind
		caused[kind] = append(caused[kind], u)
	}
	r.ByEvent = map[workload.Kind]Spread{}
	for kind, list := range caused {
		r.ByEvent[kind] = spread(waits(list))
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

// robbed returns a test of whether an update needed a switch whose key had been stolen.
func robbed(w *workload.Workload) func(ledger.Update) bool {
	theft := slices.IndexFunc(w.Faults, func(f workload.Fault) bool { return f.Lie.Stolen != "" })
	if theft < 0 {
		return func(ledger.Update) bool { return false }
	}
	place := w.Network.Index()[w.Faults[theft].Lie.Stolen]
	return func(u ledger.Update) bool {
		return u.Done >= w.Faults[theft].At && slices.Contains(u.Switches[:], place)
	}
}
