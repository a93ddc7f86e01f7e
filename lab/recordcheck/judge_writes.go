package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/cairn-sdn/cairn/lab/kit/nonces"
)

func (v *verdict) writes() {
	if !v.Complete {
		return
	}
	const once, order, outcome, plan = "P33 P137 P139 a write is saved once, as its receipt says", "P143 P144 writes keep their order", "P138 P140 outcomes follow from conditions and grants", "P161 P165 apply tells the truth"
	const void = "P144 a write is superseded just if its nonce says so"
	logged, drafted := map[string]uint64{}, map[string]bool{}
	slices.SortFunc(v.Logged, func(a, b Logged) int { return cmp.Compare(a.Version, b.Version) })
	v.Logged = slices.DeleteFunc(v.Logged, func(l Logged) bool { return v.givenUp(l.Version) })
	for _, c := range v.Changes {
		drafted[c.Note] = true
	}
	for _, l := range v.Logged {
		v.expect(plan, drafted[l.Note] && logged[l.Note] == 0, "%+v was not applied, or is there twice", l)
		logged[l.Note] = l.Version
	}
	for _, c := range v.Changes {
		at := logged[c.Note]
		v.expect(plan, c.Outcome == "unknown" || c.Outcome == "refused" && at == 0 || c.Outcome == "certified" && (v.givenUp(c.Version) || at != 0 && at <= c.Version), "%+v is logged at %d", c, at)
	}
	quota := func(a *app, version uint64) (least, most int) {
		least, most = a.quota, a.quota
		for _, l := range v.Logged {
			if q := 0; l.Version <= version && strings.HasPrefix(l.Note, "quota-"+a.name) {
				if _, _ = fmt.Sscanf(l.Note, "quota-"+a.name+"-%d-", &q); l.Version < version {
					least, most = q, q
				}
				least, most = min(least, q), max(most, q)
			}
		}
		return least, most
	}
	sent, kept := map[string]Write{}, map[string]Archived{}
	for _, w := range v.Writes {
		sent[w.ID] = w
	}
	slices.SortFunc(v.Archived, func(a, b Archived) int { return cmp.Compare(a.Number, b.Number) })
	var claims []claim
	ledgers := map[string]ledger{}
	for _, app := range apps {
		ledger, last := ledger{{0, map[string]Service{}}}, Archived{}
		var log nonces.Log
		for _, a := range v.Archived {
			if a.App != app.name || v.givenUp(a.Version) {
				continue
			}
			id := a.Ops[len(a.Ops)-1].Name
			w := sent[id]
			v.expect(once, w.App == a.App && slices.Equal(w.Ops, a.Ops) && (a.Superseded || w.Outcome != "failed") && kept[id].Number == 0, "%+v is saved; sent as %+v; saved before as %+v", a, w, kept[id])
			v.expect(order, a.Version >= last.Version && a.Number > last.Number, "%+v follows %+v", a, last)
			applies := log.Next(a.Number, a.Nonce, a.Entry)
			v.expect(void, a.Superseded != applies && (applies || a.Result == 0), "%+v follows %+v", a, last)
			// A superseded write stays out of the ledger and of what is kept, so the lists, watches and receipts show if it did anything.
			if last = a; a.Superseded {
				v.checks["P144 superseded writes of "+app.name+" (counted, not judged)"]++
				continue
			}
			kept[id] = a
			next, right := maps.Clone(ledger[len(ledger)-1].value), []int32{}
			least, most := quota(app, a.Version)
			sure, c := false, claim{Archived: a}
			for _, o := range a.Ops {
				key := app.name + "/" + o.Name
				old, had := next[key]
				if o.Cond >= 0 && uint64(o.Cond) != old.Revision {
					right, sure = append(right, 3), true
				}
				if o.Put.Revision = old.Revision; o.Remove {
					delete(next, key)
				} else if o.Put != old {
					o.Put.Revision = a.Number
					if next[key] = o.Put; !strings.HasPrefix(o.Put.Prefix, "10.") && !v.sellsLines(app) {
						right, sure = append(right, 5), true
					}
					c.puts = append(c.puts, o.Put)
					for other, s := range next {
						c.own = c.own || other != key && o.Put.clashes(s, true)
					}
					if len(next) > least {
						right, sure = append(right, 6), sure || len(next) > most && !had
					}
					right = append(right, 2, 4) // An end may be revoked, or both the same. Conflicts are judged apart.
				}
				if sure {
					break
				}
			}
			if !sure && hasHalfAPair(next) {
				right, sure = append(right, 2), true
			}
			v.expect(outcome, a.Result == 1 && !sure || slices.Contains(right, a.Result), "%+v should have come to %v", a, right)
			if claims = append(claims, c); a.Result == 1 {
				ledger = append(ledger, rung[uint64, map[string]Service]{a.Version, next})
			}
		}
		ledgers[app.name] = ledger
		at := func(version uint64) map[string]Service {
			return ledger[sort.Search(len(ledger), func(i int) bool { return ledger[i].key > version })-1].value
		}
		for _, a := range v.answers {
			if a.App == app.name && !v.givenUp(a.Version) {
				v.expect("P147 a list of services is what the writes leave", maps.Equal(a.Services, at(a.Version)), "%v lists %v, not %v", a, a.Services, at(a.Version))
			}
		}
		for _, w := range v.Watches {
			s := maps.Clone(at(w.Base.Version))
			for _, d := range w.Deltas {
				for key, x := range d.After.Services {
					if s[key] = x; x == (Service{}) || !strings.HasPrefix(key, app.name) {
						delete(s, key)
					}
				}
				if w.Who != "copier" && !v.givenUp(d.Version) {
					v.expect("P61 a mirror's watch has each change of a service", maps.Equal(s, at(d.Version)), "%s at %d has %v, not %v", w.Who, d.Version, s, at(d.Version))
				}
			}
		}
	}
	v.conflicts(claims, ledgers)
	told := map[string]ladder[moment, uint64]{}
	for _, w := range v.Writes {
		told[w.App] = append(told[w.App], rung[moment, uint64]{w.Ended, w.Revision})
	}
	for _, l := range told {
		l.sorted()
	}
	for _, w := range v.Writes {
		if a, is := kept[w.ID]; is { // So are some that were given up.
			before := w.After
			for before != "" && kept[before].Number == 0 {
				before = sent[before].After
			}
			v.expect(order, a.Number > kept[before].Number, "%+v has overtaken %+v", a, kept[before])
		}
		if a := kept[w.ID]; w.Outcome == "saved" && !v.givenUp(w.Version) {
			v.expect(once, a.Number == w.Revision && a.Result == w.Result && a.Version <= w.Version, "%+v is kept as %+v", w, a)
			v.expect(order, w.Revision > told[w.App].by(w.Began) && w.Revision > sent[w.After].Revision, "%+v has overtaken %+v", w, sent[w.After])
		}
	}
}
