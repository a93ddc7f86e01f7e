package delivery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// ending is what ended a wait, and in which second.
type ending struct {
	cause  string
	sw     int
	second time.Duration
}

func (r *replay) endingOf(s *service) ending {
	e := ending{"a report of the transit switch or waypoint", r.speaker, r.now.Truncate(time.Second)}
	switch {
	case r.byEvent:
		e.cause, e.sw = "a link's return", -1
	case r.speaker == s.from:
		e.cause = "a report of the ingress"
	case r.speaker == s.to:
		e.cause = "a report of the egress"
	}
	return e
}

func (r *replay) slowest() (lines []string) {
	const most = 12
	if len(r.Waits) == 0 {
		return nil
	}
	bound, groups := slices.Sorted(slices.Values(r.Waits))[len(r.Waits)*99/100], map[ending][]time.Duration{}
	for i, wait := range r.Waits {
		if e := r.endings[i]; wait >= bound {
			groups[e] = append(groups[e], wait)
		}
	}
	for _, e := range slices.SortedFunc(maps.Keys(groups), func(a, b ending) int {
		return cmp.Or(cmp.Compare(len(groups[b]), len(groups[a])), cmp.Compare(a.second, b.second), cmp.Compare(a.sw, b.sw), cmp.Compare(a.cause, b.cause))
	})[:min(len(groups), most)] {
		cause := e.cause
		if e.sw >= 0 {
			cause += " " + r.network.Switches[e.sw].Name
		}
		lines = append(lines, fmt.Sprintf("%d waits of up to %d ms ended at %v with %s", len(groups[e]), slices.Max(groups[e]).Milliseconds(), e.second, cause))
	}
	return lines
}
