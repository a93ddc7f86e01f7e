package main

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"
)

func (v *verdict) recency() {
	given := map[string]ladder[moment, uint64]{}
	for _, a := range v.answers {
		if a.From == "" {
			given[a.Client] = append(given[a.Client], rung[moment, uint64]{a.Ended, a.Version})
		}
	}
	for _, l := range given {
		l.sorted()
	}
	for _, a := range v.answers {
		from := a.Began
		if a.Kind == "watch" {
			from = max(from, a.Ended-20*time.Millisecond)
		}
		if due := v.confirmed.by(from - freshFor); v.vouched(a) {
			v.expect("P50 a fresh read is at most 515 ms behind", a.Version >= due, "%v lacks version %d, which was known at %v", a, due, v.confirmed.reached(due))
		}
		if due := v.confirmed.by(a.Began); a.Linearizable {
			v.expect("P52 a linearizable read has all before it", a.Version >= due && !a.Stale, "%v is stale, or lacks version %d", a, due)
		}
		if due := v.held.by(a.Began); a.Linearizable {
			v.expect("P52 a linearizable read has all that a stale read saw", a.Version >= due, "%v lacks version %d", a, due)
		}
		before := given[a.Client].by(a.Began)
		v.expect("P54 one client never goes back untagged", a.Version >= before || a.Stale || a.From != "", "%v follows version %d", a, before)
		v.expect("P55 At, AtLeast and Age", a.Version >= a.AtLeast && a.Version == cmp.Or(a.At, a.Version) && (a.Stale || a.Age == 0), "%v named %d, and has the age %v", a, a.At+a.AtLeast, a.Age)
	}
}

func (v *verdict) outages() {
	const rule = "P4 with no quorum nothing is saved or fresh"
	for _, o := range v.Outages {
		for _, u := range v.Updates {
			if steps := v.Steps[u.Object]; u.Issued > o.Began && u.Issued < o.Ended && u.Object >= len(v.Links) {
				undone := slices.ContainsFunc(steps[u.Step:], func(s Step) bool { return s.Value == 0 && s.At < u.Certified })
				v.expect(rule, u.Certified > o.Ended || undone, "%+v is within the outage %v", u, o)
			}
		}
		for _, w := range v.Writes {
			if w.Began > o.Began && w.Ended < o.Ended {
				v.expect(rule, w.Outcome != "saved", "the write %s is saved within the outage %v", w.ID, o)
			}
		}
		for _, a := range v.answers {
			if a.Began > o.Began+freshFor && a.Ended < o.Ended {
				if a.At == 0 && a.From == "" && a.Client == "plain" {
					v.checks["P51 stale answers in outages (counted, not judged)"]++
				}
				v.expect(rule, !v.vouched(a), "%v is fresh within the outage %v", a, o)
			}
		}
	}
}

// watches replays each watch, and holds the sum against every other answer of each version that it passes.
func (v *verdict) watches() {
	const rule = "P60 P61 a watch leaves nothing out"
	whole := map[uint64]*Read{}
	for _, a := range v.answers {
		if a.Kind == "network" || a.Kind == "copy" {
			whole[a.Version] = a
		}
	}
	for _, w := range v.Watches {
		s, deltas := newState(), w.Deltas
		s.apply(w.Base.State)
		for _, a := range v.answers[sort.Search(len(v.answers), func(i int) bool { return v.answers[i].Version >= w.Base.Version }):] {
			if a.Version > w.Until {
				break
			}
			for ; len(deltas) > 0 && deltas[0].Version <= a.Version; deltas = deltas[1:] {
				text := s.against(deltas[0].Before, false)
				v.expect(rule, text == "", "%s's watch from %d says at %d that before it %s", w.Who, w.Base.Version, deltas[0].Version, text)
				s.apply(deltas[0].After)
			}
			if a.Kind != "watch" && v.binds(a.Version, v.era(w.Until)) {
				text := s.against(a.State, false)
				v.expect(rule, text == "", "%v has %s in %s's watch from %d", a, text, w.Who, w.Base.Version)
				if text != "" {
					differ(s.Switches, a.Switches, false)
					maps.Copy(s.Switches, a.Switches) // One breach for each change that is missed.
				}
			}
		}
	}
	for _, d := range v.Diffs {
		if from := whole[d.From]; from != nil {
			s := newState()
			s.apply(from.State)
			text := s.against(d.Before, false)
			s.apply(d.After)
			for _, a := range v.answers[sort.Search(len(v.answers), func(i int) bool { return v.answers[i].Version >= d.Version }):] {
				if a.Version > d.Version {
					break
				}
				text = cmp.Or(text, s.against(a.State, false))
			}
			v.expect("P156 diff gives all that differs", text == "", "from %d to %d: %s", d.From, d.Version, text)
		}
	}
	for _, story := range v.Stories {
		versions := slices.Sorted(maps.Keys(story.Events))
		for _, a := range v.answers {
			l, has := a.Links[story.Link]
			if i := sort.Search(len(versions), func(i int) bool { return versions[i] > a.Version }); has && i > 0 && a.Version <= story.Version && !v.givenUp(a.Version) && v.Complete {
				e := story.Events[versions[i-1]]
				v.expect("P151 P155 history has each change of a link", e.Cost == l.Cost && e.Usable == l.Usable && e.Floor == l.Floor, "%v has link %d as %+v, and %s's history as %+v since %d", a, story.Link, l, story.Who, e, versions[i-1])
			}
		}
	}
}
