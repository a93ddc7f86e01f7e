package paths

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

const (
	// stalledEvery is how often a service gets a path of its own, while the mending of its backup has stalled.
	stalledEvery period = 21
	// A switch loses its unused backups at one in so many of its turns, since paths often come back.
	unusedEvery = 9
)

// mending is what a round has found for a turn that loses packets.
type mending struct {
	// passage is what the turn will have. It does not carry if nothing can be done there.
	passage fabric.Passage
	// steps have yet to be added to the round's.
	steps   []step
	stalled bool
}

// unmended mends the backups that would make some services whole again, and returns the others, in their order.
func (w *work) unmended(services []*service) (left []*service) {
	for _, s := range services {
		mendings, decided := w.mendings(s)
		stalled := false
		for _, m := range mendings {
			w.out.add(m.steps)
			m.steps, stalled = nil, stalled || m.stalled
		}
		if decided && (mendings == nil || stalled && w.due(s.ID, stalledEvery)) {
			left = append(left, s)
		}
	}
	return left
}

// mendings returns those that a path needs, or nil if they would not do. That is not decided if the round has no search left.
func (w *work) mendings(s *service) (all []*mending, decided bool) {
	if !s.whole || s.paired {
		return nil, true
	}
	for i := 0; i < len(s.turns); {
		t, p := s.turns[i], s.turns[i].passage
		if !p.Carries() || p.Withheld {
			if w.mended[t] == nil && len(w.mended) >= mendWork {
				return nil, false
			} else if w.mended[t] == nil {
				w.mended[t] = w.mend(t)
			}
			if all, p = append(all, w.mended[t]), w.mended[t].passage; !p.Carries() {
				return nil, true
			}
		}
		i += p.Hops()
	}
	return all, true
}

func (w *work) mend(t *turn) *mending {
	m := &mending{passage: fabric.Passage{Way: fabric.Cut}}
	if !w.TakesRules(t.Switch) || w.Absent(t.Switch) {
		return m
	}
	since := w.ForwardsSince(t.Switch)
	if _, state, _ := w.Hop(t.Switch, t.Hop); slices.Contains(w.stations[t.Switch].unbundled, t.Hop) {
		m.passage.Way = fabric.Direct
	} else if l, ok := w.leewayOf(t); state == fabric.Down && ok {
		hops := w.backup(w.guard(t.Crossing), &l, useless)
		if hops == nil {
			return m
		}
		s, _ := w.setting(t.Switch, t.Backup(hops).Entry())
		if m.passage.Way, m.steps = fabric.RoundLink, []step{s}; t.Next != 0 {
			m.passage.Way = fabric.RoundSwitch
		}
		since = max(since, w.brokenSince(t.Crossing))
	} else {
		return m
	}
	m.stalled = w.now-max(since, w.Since(w.Links(t.Switch, t.Hop))) > patience
	return m
}

// brokenSince returns when the backup of a crossing lost the first of its hops that is down, or 0.
func (x *index) brokenSince(c fabric.Crossing) int64 {
	_, hops := x.Backup(c)
	at := c.Switch
	for _, a := range hops {
		peer, state, _ := x.Hop(at, a)
		if !state.Carries() {
			return x.Since(x.Links(at, a))
		}
		at = peer
	}
	return 0
}

// protect sees to the backups of the switches whose turn it is, those with the most paths first.
func (w *work) protect() {
	p := shortPeriod
	if len(w.stations) > many {
		p = mediumPeriod
	}
	type loaded struct {
		sw    ident.Switch
		paths int32
	}
	var due []loaded
	for _, phase := range w.phases(p) {
		for sw := ident.Switch(phase); int(sw) < len(w.stations); sw += ident.Switch(p) {
			if st := &w.stations[sw]; st.protected != w.era && !st.isolated && w.TakesRules(sw) && !w.Absent(sw) && len(st.turns)+len(w.Backups(sw)) > 0 {
				due = append(due, loaded{sw: sw})
				for _, t := range st.turns {
					due[len(due)-1].paths += t.count
				}
			}
		}
	}
	slices.SortFunc(due, func(a, b loaded) int { return cmp.Or(cmp.Compare(b.paths, a.paths), cmp.Compare(a.sw, b.sw)) })
	for left := w.allowance; left > 0 && len(due) > 0; {
		some := due[:min(len(due), max(left, 16))]
		due = due[len(some):]
		left = w.allow(mapped(some, func(l loaded) []step { return w.protection(l.sw, (w.Tick/uint64(p)+uint64(l.sw))%unusedEvery == 0) }), left)
	}
}

// protection returns the steps that give a switch the backups and the members that it should have. In a storm, any backup that works will do.
func (w *work) protection(sw ident.Switch, tidy bool) (steps []step) {
	st, backups, used := &w.stations[sw], w.Backups(sw), 0
	remove := func(key fabric.BackupKey) { steps = append(steps, removal(sw, key.Backup(backups[key]).Entry())) }
	turns := slices.SortedFunc(slices.Values(st.turns), func(a, b *turn) int { return compareKeys(a.BackupKey, b.BackupKey) })
	for i, t := range turns {
		had := backups[t.BackupKey]
		if had != nil {
			used++
		}
		if _, state, _ := w.Hop(sw, t.Hop); state != fabric.Open {
			continue
		}
		if w.calm && (i == 0 || turns[i-1].Hop != t.Hop) {
			if s, changes := w.membership(sw, t.Hop); changes {
				steps = append(steps, s)
			}
		}
		g := w.guard(t.Crossing)
		flaw := g.flaw(had)
		if flaw == flawless || flaw < useless && !w.calm {
			continue
		}
		var better segment.Hops
		if l, ok := w.leewayOf(t); ok {
			better = w.backup(g, &l, flaw)
		}
		if better != nil && !slices.Equal(better, had) && g.flaw(better) < flaw {
			s, _ := w.setting(sw, t.Backup(better).Entry())
			steps = append(steps, s)
		} else if had != nil && w.withholds(sw, had) {
			remove(t.BackupKey)
		}
	}
	if used < len(backups) && tidy && w.calm {
		for _, key := range slices.SortedFunc(maps.Keys(backups), compareKeys) {
			if w.byCrossing[fabric.Crossing{Switch: sw, BackupKey: key}] == nil {
				remove(key)
			}
		}
	}
	if len(steps) == 0 && used == len(backups) && w.calm {
		st.protected = w.era
	}
	return steps[:min(len(steps), maxSteps/2)]
}

// withholds reports whether the plan wants packets off one of some hops.
func (x *index) withholds(from ident.Switch, hops segment.Hops) bool {
	for _, a := range hops {
		peer, state, ok := x.Hop(from, a)
		if !ok || state.Withheld() {
			return true
		}
		from = peer
	}
	return false
}

func compareKeys(a, b fabric.BackupKey) int {
	return cmp.Or(cmp.Compare(a.Hop, b.Hop), cmp.Compare(a.Next, b.Next), cmp.Compare(a.Class, b.Class))
}
