package counters

import (
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// linger is how long a series outlasts its rules, so that every scraper gets its last counts.
const linger = 5 * time.Minute

// series is the labels of a service at this switch.
type series struct{ Service, At, Port, VLAN, Prefix string }

type rule struct {
	series
	pipeline.Tally
	policer openflow.Meter
	// inspected says that the switch is a waypoint too.
	inspected bool
}

// total is what all of a series' flows have counted, past and present.
type total struct {
	Taken, Bytes, Passed, Dropped uint64
	// Policed is the policer's own count, and PolicedBefore the part of that which was another service's.
	Policed, PolicedBefore uint64
	HasPolicer             bool
	// Missing is what had been taken and not passed at the last reading. Doubted says that the flows or the policer have changed since, so what is missing may not have been dropped.
	Missing uint64
	Doubted bool
	// Ended is when it last lost a rule.
	Ended time.Time
}

// tap is a flow that counts for a series.
type tap struct {
	Series        series
	Cookie        uint64
	Takes, Passes bool
	Header        uint64
	// Last is the part of the flow's count that is in the total.
	Last openflow.Count
}

// books is what outlasts an agent's run.
type books struct {
	Totals map[series]total
	// Taps is by the flows' keys.
	Taps map[string]tap
	// ScreenBreaks is from [Collector.NoteScreen].
	ScreenBreaks bool
}

// ledger adds each packet that a flow counts to its series, once. A flow keeps its count while its key stays, whatever else changes. It does no I/O.
type ledger struct {
	books
	rules map[string]rule
	// blank says that there were no books, and inherited has the keys of the flows whose past counts are then left out.
	// A scraper takes a counter that falls for one that began at zero.
	blank     bool
	inherited map[string]bool
	// closed has the keys of the flows that have gone since a reading began, which may be older than that.
	closed map[string]bool
	pruned time.Time
}

// newLedger goes on from some books, unless they are nil.
func newLedger(kept *books, now time.Time) *ledger {
	l := &ledger{books: books{Totals: map[series]total{}, Taps: map[string]tap{}}, rules: map[string]rule{}, blank: kept == nil}
	if kept != nil {
		l.ScreenBreaks = kept.ScreenBreaks
		maps.Copy(l.Taps, kept.Taps)
		for s, t := range kept.Totals {
			t.Ended = now // No series has a rule yet.
			l.Totals[s] = t
		}
	}
	return l
}

func (l *ledger) put(key string, r rule, now time.Time) {
	was, had := l.rules[key]
	if had && was.series != r.series {
		l.remove(key, now)
	}
	if _, has := l.Totals[r.series]; !has {
		var fresh total
		if had && was.policer == r.policer { // The bridge keeps it, with its count.
			fresh.Policed, fresh.PolicedBefore = l.Totals[was.series].Policed, l.Totals[was.series].Policed
		}
		l.Totals[r.series] = fresh
	}
	if l.rules[key] = r; had && was != r {
		l.doubt(was.series)
		l.doubt(r.series)
	}
	for _, flow := range [...]string{r.Taken, r.Passed} {
		l.Taps[flow] = tap{r.series, r.Cookie, flow == r.Taken, flow == r.Passed, r.Header, l.Taps[flow].Last}
	}
}

// doubt keeps the next reading from taking a change of flows or policers for drops.
func (l *ledger) doubt(s series) {
	t := l.Totals[s]
	t.Doubted = true
	l.Totals[s] = t
}

// remove keeps a rule's taps, whose last counts are yet to come.
func (l *ledger) remove(key string, now time.Time) {
	r, had := l.rules[key]
	if !had {
		return
	}
	delete(l.rules, key)
	t := l.Totals[r.series]
	t.Ended, t.Doubted = now, t.Doubted || r.policer.ID != 0
	if l.Totals[r.series] = t; now.Sub(l.pruned) > linger { // Nobody may ever scrape.
		l.prune(now)
	}
}

// prune forgets the series that have long had no rule.
func (l *ledger) prune(now time.Time) {
	live := make(map[series]bool, len(l.rules))
	for _, r := range l.rules {
		live[r.series] = true
	}
	maps.DeleteFunc(l.Totals, func(s series, t total) bool { return !live[s] && now.Sub(t.Ended) > linger })
	maps.DeleteFunc(l.Taps, func(_ string, t tap) bool { _, kept := l.Totals[t.Series]; return !kept })
	l.pruned = now
}

func (l *ledger) setScreen(breaks bool) {
	if l.ScreenBreaks == breaks {
		return
	}
	l.ScreenBreaks = breaks
	for s, t := range l.Totals {
		if t.HasPolicer {
			l.doubt(s)
		}
	}
}

func (l *ledger) resume(present map[string]bool) {
	if l.blank {
		l.blank, l.inherited = false, present
	}
	for key, t := range l.Taps {
		if !present[key] {
			l.restart(key)
			l.doubt(t.Series)
		}
	}
	maps.DeleteFunc(l.inherited, func(key string, _ bool) bool { return !present[key] })
}

// restart is for a flow that has gone. The next with its key counts from zero.
func (l *ledger) restart(key string) {
	if t, has := l.Taps[key]; has {
		t.Last = openflow.Count{}
		l.Taps[key] = t
	}
	delete(l.inherited, key)
}

func (l *ledger) close(key string, last openflow.Count) {
	l.observe(key, last)
	if l.restart(key); l.closed != nil {
		l.closed[key] = true
	}
}

func (l *ledger) observe(key string, is openflow.Count) {
	flow, has := l.Taps[key]
	switch {
	case !has:
		return
	case l.inherited[key]:
		delete(l.inherited, key)
		l.doubt(flow.Series)
		flow.Last = is
	case is.Packets < flow.Last.Packets: // It has been written anew, unseen.
		flow.Last = openflow.Count{}
	}
	t, packets, size := l.Totals[flow.Series], is.Packets-flow.Last.Packets, is.Bytes-min(is.Bytes, flow.Last.Bytes)
	if flow.Takes {
		t.Taken, t.Bytes = t.Taken+packets, t.Bytes+size-min(size, flow.Header*packets)
	}
	if flow.Passes {
		t.Passed += packets
	}
	flow.Last = is
	l.Totals[flow.Series], l.Taps[key] = t, flow
}

// beginReading returns the cookies of the flows to read.
func (l *ledger) beginReading() []uint64 {
	l.closed = map[string]bool{}
	cookies := map[uint64]bool{}
	for _, t := range l.Taps {
		cookies[t.Cookie] = true
	}
	return slices.Collect(maps.Keys(cookies))
}

// endReading takes the counts of flows, by their keys, and of policers.
func (l *ledger) endReading(flows map[string]openflow.Count, policed map[openflow.MeterID]uint64, now time.Time) {
	used, policers := make(map[string]bool, len(l.Taps)), map[series]rule{}
	for _, r := range l.rules {
		if used[r.Taken], used[r.Passed] = true, true; r.policer.ID != 0 {
			policers[r.series] = r
		}
	}
	for key := range l.Taps {
		if count, present := flows[key]; present && !l.closed[key] {
			l.observe(key, count)
		} else if !present && !used[key] {
			delete(l.Taps, key)
		}
	}
	l.closed = nil
	l.prune(now)
	for s, t := range l.Totals {
		r, has := policers[s]
		drops := policed[r.policer.ID]
		// A datapath credits all the flows of one pass alike, whatever their meter does. So a later flow misses only what was policed in an earlier pass.
		if r.Taken != r.Passed && (r.inspected || l.ScreenBreaks) {
			t.Passed += drops - min(drops, t.Policed)
		}
		if drops < t.Policed { // It has been set anew.
			t.PolicedBefore, t.Doubted = 0, true
		}
		t.Policed, t.HasPolicer = drops, has
		l.Totals[s] = t.settled()
	}
}

func (l *ledger) copy() books { return books{maps.Clone(l.Totals), maps.Clone(l.Taps), l.ScreenBreaks} }

// whole says that no flow's past count is still to be left out.
func (l *ledger) whole() bool {
	for key := range l.Taps {
		if l.inherited[key] {
			return false
		}
	}
	return !l.blank
}

// settled brings Dropped up to a reading. Two flows' counts are not of one moment, so only as many are dropped as two readings in a row miss.
func (t total) settled() total {
	if t.Doubted {
		t.Passed = t.Taken - t.Dropped
	}
	missing := t.Taken - min(t.Taken, t.Passed)
	t.Dropped, t.Missing, t.Doubted = max(t.Dropped, min(t.Missing, missing)), missing, false
	return t
}
