package paths

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

const (
	// stalledEvery is how often a service gets a path of its own, while the mending of its backup has stalled.
	stalledEvery period = 21
	// A switch loses its unused backups only once in so many ticks, since paths often come back.
	unusedEvery = 3 * mediumPeriod
)

// unmended mends the backups that would make some services whole again, and returns the others, in their order.
// A service for which the round has no search left waits.
func (w *work) unmended(services []*service) (left []*service) {
	gaps, wanted, places := mapped(services, w.gaps), []*turn(nil), map[*turn]int{}
	for i := 0; i < len(gaps) && len(wanted) < w.spanning(mendWork); i++ {
		for _, t := range gaps[i] {
			if _, known := places[t]; !known {
				places[t], wanted = len(wanted), append(wanted, t)
			}
		}
	}
	mendings := mapped(wanted, w.mend)
	for i, s := range services {
		mendable, searched := gaps[i] != nil, true
		for _, t := range gaps[i] {
			at, known := places[t]
			mendable, searched = mendable && (!known || mendings[at].ok), searched && known
		}
		if mendable && searched {
			for _, t := range gaps[i] {
				w.out.add(mendings[places[t]].steps)
				mendings[places[t]].steps = nil
			}
		}
		if !mendable || w.due(s.ID, stalledEvery) && slices.ContainsFunc(gaps[i], w.stalled) {
			left = append(left, s)
		}
	}
	return left
}

// gaps returns the turns that would have to be mended for a path to deliver, or nil if no mending would do.
func (x *index) gaps(s *service) (gaps []*turn) {
	for i := 0; s.whole && !s.paired && (s.Constraints == "" || s.class != segment.Unprotected) && i < len(s.turns); {
		p := x.passages[s.turns[i]]
		if !p.Carries() || p.Withheld {
			t := x.turns.at(s.turns[i])
			if gaps = append(gaps, t); p.Way == fabric.Cut && t.Next != 0 {
				p.Way = fabric.RoundSwitch
			}
		}
		i += p.Hops()
	}
	return gaps
}

type mending struct {
	steps []step
	ok    bool
}

func (w *work) mend(t *turn) mending {
	if !w.TakesRules(t.Switch) || w.Absent(t.Switch) {
		return mending{}
	}
	if slices.Contains(w.stations[t.Switch].unbundled, t.Hop) {
		if _, changes := w.membership(t.Switch, t.Hop); changes { // The round has seen to that.
			return mending{ok: true}
		}
	}
	_, state, _ := w.Hop(t.Switch, t.Hop)
	if l, ok := w.leewayOf(t); ok && state == fabric.Down {
		if hops := w.backup(w.guard(t.Crossing), &l, useless); hops != nil {
			s, _ := w.setting(t.Switch, t.Backup(hops).Entry())
			return mending{[]step{s}, true}
		}
	}
	return mending{}
}

// stalled reports whether a switch has had its time to mend a turn.
func (w *work) stalled(t *turn) bool {
	return w.age(w.ForwardsSince(t.Switch), w.Since(w.Links(t.Switch, t.Hop)), w.brokenSince(t.Crossing)) > patience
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
		// heeded is the least flaw of a backup for which another is looked for.
		heeded flaw
	}
	var due []loaded
	for phase, again := range w.phases(p) {
		heeded := isShaky
		if again && len(w.stations) > several {
			heeded = sharesRisk
		}
		for sw := ident.Switch(phase); int(sw) < len(w.stations); sw += ident.Switch(p) {
			if st := &w.stations[sw]; st.protected != w.era && !st.isolated && w.TakesRules(sw) && !w.Absent(sw) && len(st.turns)+w.NumBackups(sw) > 0 {
				due = append(due, loaded{sw: sw, heeded: heeded})
				for _, t := range st.turns {
					due[len(due)-1].paths += w.turns.at(t.id).count
				}
			}
		}
	}
	slices.SortFunc(due, func(a, b loaded) int { return cmp.Or(cmp.Compare(b.paths, a.paths), cmp.Compare(a.sw, b.sw)) })
	left := w.allowance
	serve := func(due []loaded, least flaw) {
		for left > 0 && len(due) > 0 {
			some := due[:min(len(due), max(left, 16))]
			due = due[len(some):]
			left = w.allow(mapped(some, func(l loaded) []step { return w.protection(l.sw, max(least, l.heeded), w.tidies(l.sw, p)) }), left)
		}
	}
	if !w.stormy {
		serve(due, isShaky)
		return
	}
	// In a storm any backup that works will do. Better ones get what is left, at the switches that are to be tidied.
	serve(due, useless)
	serve(slices.DeleteFunc(due, func(l loaded) bool { return !w.tidies(l.sw, p) || w.out[l.sw] != nil }), isShaky)
}

// tidies reports whether a switch that is seen to once in a period is to lose its unused backups this time.
func (w *work) tidies(sw ident.Switch, p period) bool {
	return ((w.last+uint64(p)-uint64(sw)%uint64(p))/uint64(p)+uint64(sw))%uint64(unusedEvery/p) == 0
}

// protection returns the steps that give a switch the backups and the members that it should have. A backup stays whose flaw is less than one heeded.
func (w *work) protection(sw ident.Switch, heeded flaw, tidy bool) (steps []step) {
	st, used, perfect := &w.stations[sw], 0, heeded == isShaky
	for i, keyed := range st.turns {
		t := fabric.Crossing{Switch: sw, BackupKey: keyed.BackupKey}
		had := w.OwnBackup(t)
		if had != nil {
			used++
		}
		if _, state, _ := w.Hop(sw, t.Hop); state != fabric.Open {
			continue
		}
		if perfect && (i == 0 || st.turns[i-1].Hop != t.Hop) {
			if s, changes := w.membership(sw, t.Hop); changes {
				steps = append(steps, s)
			}
		}
		g := w.guard(t)
		flaw := g.flaw(had)
		if flaw < heeded {
			continue
		}
		var better segment.Hops
		if l, ok := w.leewayOf(w.turns.at(keyed.id)); ok {
			better = w.backup(g, &l, flaw)
		}
		if better != nil && !slices.Equal(better, had) && g.flaw(better) < flaw {
			s, _ := w.setting(sw, t.Backup(better).Entry())
			steps = append(steps, s)
		} else if had != nil && w.withholds(sw, had) {
			steps = append(steps, removal(sw, t.Backup(had).Entry()))
		}
	}
	isDown := func(link uint32) bool { return w.LinkState(link) == fabric.Down }
	if used < w.NumBackups(sw) && perfect && (tidy || slices.ContainsFunc(w.plan.LinksOf(sw), isDown)) {
		w.Entries(sw, segment.KindBackup, func(e segment.Entry, _ int64) bool {
			item, _ := e.Item()
			if b, sound := item.(segment.Backup); sound && w.isSpare(fabric.Crossing{Switch: sw, BackupKey: fabric.KeyOf(b)}, tidy) {
				steps = append(steps, removal(sw, e))
			}
			return len(steps) < maxSteps/2
		})
	}
	if len(steps) == 0 && used == w.NumBackups(sw) && perfect {
		st.protected = w.era
	}
	return steps[:min(len(steps), maxSteps/2)]
}

// isSpare reports whether to remove a backup that no path may need. One round a link that is down may be taking the packets of a turn
// that has none of its own. If its turn has left the plan, it takes those of a path that nobody can follow, or hold to a drain or a constraint.
func (x *index) isSpare(c fabric.Crossing, tidy bool) bool {
	_, planned := x.Target(c)
	_, state, _ := x.Hop(c.Switch, c.Hop)
	return (!planned || tidy && state != fabric.Down) && x.turnOf(c) == 0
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
