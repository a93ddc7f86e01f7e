package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	freshFor = 515 * time.Millisecond
	jump     = 1e11 // A recovery moves the versions further than this.
)

type verdict struct {
	*Record
	checks   map[string]int
	breaches map[string][]string
	answers  []*Read
	// held says when anyone first had each version, and confirmed when one had it in a receipt or a fresh answer.
	held, confirmed ladder[moment, uint64]
	// lost has the spans of versions that orders gave up.
	lost  [][2]uint64
	roots map[uint64][32]byte
	// overloads lists what the cores were too few to judge.
	overloads []string
}

func (v *verdict) expect(rule string, holds bool, format string, args ...any) {
	if v.checks[rule]++; !holds {
		if len(v.breaches[rule]) > 50 {
			v.breaches[rule] = append(v.breaches[rule], "")
		} else {
			v.breaches[rule] = append(v.breaches[rule], fmt.Sprintf(format, args...))
		}
	}
}

// era counts the orders before a version, and binds says whether what one version saved must be in another's history.
func (v *verdict) era(version uint64) (n int) {
	for _, l := range v.lost {
		if version >= l[1] {
			n++
		}
	}
	return n
}

func (v *verdict) givenUp(version uint64) bool {
	return slices.ContainsFunc(v.lost, func(l [2]uint64) bool { return version > l[0] && version < l[1] })
}

func (v *verdict) binds(saved uint64, era int) bool { return v.era(saved) == era || !v.givenUp(saved) }

func (v *verdict) vouched(a *Read) bool { return !a.Stale && !slices.Contains(v.Liars, a.From) }

func judge(r *Record) *verdict {
	v := &verdict{Record: r, checks: map[string]int{}, breaches: map[string][]string{}}
	v.answers = slices.DeleteFunc(slices.Clone(r.Reads), func(a *Read) bool { return a.Err != "" })
	slices.SortStableFunc(v.answers, func(a, b *Read) int { return cmp.Compare(a.Version, b.Version) })
	for _, r := range r.Receipts {
		v.confirmed.add(r.At, r.Version)
	}
	for _, w := range r.Writes {
		v.confirmed.add(w.Ended, w.Version)
	}
	for _, c := range r.Changes {
		v.held.add(c.Ended, c.Version)
	}
	for _, a := range v.answers {
		if v.held.add(a.Ended, a.Version); v.vouched(a) {
			v.confirmed.add(a.Ended, a.Version)
		}
	}
	v.held, v.confirmed = append(v.held, v.confirmed...).sorted(), v.confirmed.sorted()
	v.certificates()
	v.agreement()
	v.facts()
	v.recency()
	v.outages()
	v.routes()
	v.watches()
	v.writes()
	v.packets()
	v.ending()
	v.statuses()
	v.keepAlives()
	v.thefts()
	v.disks()
	v.shown()
	v.times()
	v.drains()
	v.powerCuts()
	v.latency()
	v.past()
	for _, w := range v.Walks {
		escaped := w.Delivered && needsFirewall(w.Path[0], w.Path[len(w.Path)-1], w.ofLine()) && !slices.ContainsFunc(w.Filters, isFirewall)
		v.expect("P108 rules never loop or miss the firewall", !w.Looped && !escaped, "%+v", w)
	}
	for _, text := range r.Blamed {
		v.expect("P13 P21 only liars are blamed", slices.Contains(r.Liars, strings.Fields(text)[0]), "%s", text)
	}
	v.expect("P39 P48 P87 no crash or false alarm", len(r.Alarms) == 0, "%d: %s", len(r.Alarms), strings.Join(r.Alarms[:min(5, len(r.Alarms))], "\n      "))
	v.checks["P40 P174 P188 all get going again"] += len(r.Episodes)
	v.expect("P40 P174 P188 all get going again", len(r.Stuck) == 0, "%s", strings.Join(r.Stuck, "\n      "))
	return v
}
