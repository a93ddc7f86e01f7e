package gateway

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// leastRoom carries the promised rate even if every commit takes as long as is promised.
// restingRoom is the most that stays open unused. It takes a whole burst, but only the first moment of an overload.
const leastRoom, restingRoom = classRoom / 8, 3 * classRoom / 8

// congestionWindow sizes the express class. A burst should go in whole, but in a lasting overload the queue
// belongs at the gate, where link-downs can overtake, and not in the log's pipeline, where they cannot.
//
// As CoDel does, it tells the two apart by the quickest report of an interval: only a standing queue makes
// that one slow, and reports that never commit have no say. The zero value is wide open.
type congestionWindow struct {
	// closed is how much of classRoom is withheld.
	closed evidence.Work
	// quickest is of the interval that began at since, or 0 if nothing has committed in it.
	quickest time.Duration
	since    time.Time
	// done is the work that has committed in it, and rate that of the interval before, a second.
	done  evidence.Work
	rate  float64
	surge bool
	// slow says that the interval before had reports in, and that none committed within half of the promised time.
	slow bool
}

func (w *congestionWindow) size() evidence.Work { return classRoom - w.closed }

// took notes the time from a report's admission until its commit.
func (w *congestionWindow) took(d time.Duration, work evidence.Work) {
	if w.done += work; w.quickest == 0 || d < w.quickest {
		w.quickest = d
	}
}

// adjust ends the interval if it is time. A class that is half empty is not what makes commits slow, except
// in a surge: the homes then share one queue, to which each may have added only a little.
func (w *congestionWindow) adjust(now time.Time, used evidence.Work, promise time.Duration) {
	target := promise / 4
	if now.Sub(w.since) < target {
		return
	}
	size, rate := min(w.size()*9/8, max(2*used, restingRoom), classRoom), float64(w.done)/now.Sub(w.since).Seconds()
	switch {
	case w.quickest <= target:
	case w.surge:
		// What commits in a little over the target is all that need be in. One slow interval may be a stall.
		enough := evidence.Work(max(rate, w.rate) * target.Seconds() * 5 / 4)
		size = max(min(min(w.size(), used)*7/8, enough), leastRoom)
	case used > w.size()/2:
		size = max(w.size()*3/4, leastRoom)
	}
	w.slow = used > 0 && (w.quickest == 0 || w.quickest > promise/2)
	w.closed, w.quickest, w.since, w.done, w.rate = classRoom-size, 0, now, 0, rate
}
