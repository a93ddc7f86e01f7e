package main

import (
	"fmt"
	"slices"
	"sort"
	"time"
)

func (v *verdict) facts() {
	const evidence, durable = "P2 P24 P25 only what switches did and signed shows", "P3 P32 P34 P103 what is saved stays"
	ended := len(v.Stuck) == 0 || slices.ContainsFunc(v.answers, func(a *Read) bool { return a.Last })
	for _, u := range v.Updates {
		v.expect("P76 P82 P86 in the end the view is the network", u.Certified != never || u.Forgotten || !ended, "%+v is never certified", u)
	}
	signed := make([]ladder[moment, string], len(v.LinksAt))
	text := func(p Pos) string { return fmt.Sprintf("%020d.%010d", p.Boot, p.Seq) }
	for _, r := range v.Signed {
		signed[r.Switch].add(r.At, text(r.Pos))
	}
	for _, l := range signed {
		l.sorted()
	}
	var saved []ladder[uint64, int]
	var kept []ladder[uint64, string]
	era, shakes := -1, newHandshakes(v)
	for _, a := range v.answers {
		if v.era(a.Version) != era {
			era, saved, kept = v.era(a.Version), make([]ladder[uint64, int], len(v.Steps)), make([]ladder[uint64, string], len(v.LinksAt))
			for _, u := range v.Updates {
				if u.Certified != never && v.binds(u.Version, era) {
					saved[u.Object].add(u.Version, u.Step)
				}
			}
			for _, r := range v.Receipts {
				kept[r.Switch].add(r.Version, text(r.Pos))
			}
			for _, l := range saved {
				l.sorted()
			}
			for _, l := range kept {
				l.sorted()
			}
		}
		v.expect(evidence, len(a.Strays) == 0, "%v shows %v", a, a.Strays)
		existed := v.held.reached(a.Version)
		one := func(object int, value uint64) {
			steps, shows := v.Steps[object], func(s Step) bool { return s.Value == value }
			first, taken := saved[object].by(a.Version), sort.Search(len(steps), func(i int) bool { return steps[i].At > existed })
			recent := slices.ContainsFunc(steps[first:max(taken, first+1)], shows)
			if !recent && value == 0 {
				recent = v.mayBeErased(object, a) || shakes.mayBeDown(object, a, Span{steps[first].At, existed}, taken > first+1)
			}
			happened := recent || slices.ContainsFunc(steps[:taken], shows)
			if v.checks[evidence]++; recent && !a.Last {
				v.checks[durable]++
				return
			}
			v.expect(evidence, happened, "%v shows %d for object %d", a, value, object)
			v.expect(durable, recent || !happened, "%v shows %d for object %d, whose step %d was saved: %v", a, value, object, first, steps[first:min(len(steps), first+4)])
			if a.Last {
				v.expect("P76 P82 P86 in the end the view is the network", shows(steps[len(steps)-1]), "%v shows %d for object %d, not %v", a, value, object, steps[len(steps)-1])
			}
		}
		for i, l := range a.Links {
			one(i, uint64(l.Cost))
			ends := v.Links[i].Ends
			x, okx := a.Switches[ends[0]]
			y, oky := a.Switches[ends[1]]
			if okx && oky {
				drained := x.Drained || y.Drained
				for _, d := range a.Drains {
					drained = drained || d.Until.After(a.Time) && (d.Port == port(i) || d.Port == "" && slices.Contains(ends[:], number(d.Switch)))
				}
				sound := l.Up && l.Floor != 0 && l.Cost >= l.Floor && !x.Revoked && !y.Revoked && !x.Contested && !y.Contested && !drained
				v.expect("P66 P172 a link is usable by the table", (l.Usable == sound || sound && !a.HasPlan) && l.Unvouched == (l.Usable && x.Absent && y.Absent), "%v: link %d is %+v between %+v and %+v, with %v", a, i, l, x, y, a.Drains)
			}
		}
		for object, value := range a.Flows {
			one(object, value)
		}
		for at, p := range a.Streams {
			v.expect(evidence, text(p) <= signed[at].by(existed) || p.Seq == 0, "%v has s%d at %v", a, at, p)
			v.expect("P33 P189 a stream never goes back", text(p) >= kept[at].by(a.Version), "%v has s%d at %v, before %s", a, at, p, kept[at].by(a.Version))
			if s := a.Switches[at]; !s.Revoked && !s.Restored && p.Seq > 0 {
				// The report that the version shows was signed no later than it was saved, and saved before any later receipt.
				quiet := a.Ended - signed[at].reached(min(text(p), signed[at].by(never)))
				v.expect("P72 only a switch that is silent for 90 s is absent", !s.Absent && !s.Silent || quiet > 78*time.Second, "%v has s%d as %+v after %v", a, at, s, quiet)
			}
			if s := a.Switches[at]; a.Last {
				v.expect("P76 P82 P86 in the end the view is the network", !s.Absent && !s.Silent && !s.Restored && !s.Contested, "%v has s%d as %+v", a, at, s)
			}
		}
	}
}
