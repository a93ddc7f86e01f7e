package paths

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// turn is a crossing that some paths have. It stands between them and the links, so that a change which its passage hides costs them nothing.
type turn struct {
	fabric.Crossing
	passage fabric.Passage
	// users has the services whose paths have it, and perhaps former ones and repeats.
	users []*service
	// count is how often paths have it, and constrained how often those of services with constraints do.
	count, constrained int32
}

type turns struct {
	byCrossing map[fabric.Crossing]*turn
	// watching has, for each switch with a backup in use, the switches further on whose links that depends on.
	watching map[ident.Switch][]ident.Switch
	// stirred is the era in which a link of each switch last changed.
	stirred []uint64
}

// retrace gives a service's path other crossings.
func (x *index) retrace(s *service, crossings []fabric.Crossing) {
	if slices.EqualFunc(s.turns, crossings, func(t *turn, c fabric.Crossing) bool { return t.Crossing == c }) {
		return
	}
	old := s.turns
	s.turns = make([]*turn, len(crossings))
	for i, c := range crossings {
		t := x.turnAt(c)
		if s.turns[i] = t; !slices.Contains(old, t) {
			t.users = append(t.users, s)
		}
		t.use(s, +1)
	}
	for _, t := range old {
		st := &x.stations[t.Switch]
		switch t.use(s, -1); {
		case t.count == 0:
			delete(x.byCrossing, t.Crossing)
			st.turns, st.protected = slices.DeleteFunc(st.turns, func(o *turn) bool { return o == t }), 0
		case len(t.users) > 2*int(t.count)+4:
			t.users = t.presentUsers()
		}
	}
}

func (t *turn) use(s *service, delta int32) {
	if t.count += delta; s.Constraints != "" {
		t.constrained += delta
	}
}

// presentUsers returns each service whose path has the turn, once.
func (t *turn) presentUsers() (users []*service) {
	seen := make(set[*service], t.count)
	for _, s := range t.users {
		if slices.Contains(s.turns, t) && seen.put(s, true) {
			users = append(users, s)
		}
	}
	return users
}

func (x *index) turnAt(c fabric.Crossing) *turn {
	t := x.byCrossing[c]
	if t == nil {
		t = &turn{Crossing: c}
		st := &x.stations[c.Switch]
		x.byCrossing[c], st.turns, st.protected = t, append(st.turns, t), 0
		x.rejudge(t)
	}
	return t
}

func (x *index) rejudge(t *turn) {
	was := t.passage
	if t.passage = x.Passage(t.Crossing); t.passage.Way != fabric.Direct {
		x.watch(t)
	}
	if t.passage == was {
		return
	}
	for _, s := range t.users {
		x.shake(s)
	}
}

// reconsider is rejudge for a turn whose cost or backup may have changed, and so what its users' constraints make of it.
func (x *index) reconsider(t *turn) {
	if x.rejudge(t); t.constrained > 0 {
		for _, s := range t.users {
			if s.Constraints != "" {
				x.touch(s)
			}
		}
	}
}

// noteHop takes in that the link with some numbers has changed.
func (x *index) noteHop(sw ident.Switch, numbers fabric.Numbers) {
	for _, t := range x.stations[sw].turns {
		if t.Hop == numbers.Own || t.Hop == numbers.Bundle {
			x.reconsider(t)
		}
	}
}

// watch notes the switches that a turn's backup leaves, up to the first hop that loses its packets.
func (x *index) watch(t *turn) {
	_, hops := x.Backup(t.Crossing)
	at, watched := t.Switch, x.watching[t.Switch]
	for _, a := range hops[:max(len(hops), 1)-1] {
		peer, state, _ := x.Hop(at, a)
		if !state.Carries() {
			break
		}
		if at = peer; !slices.Contains(watched, at) {
			watched = append(watched, at)
		}
	}
	if watched != nil {
		x.watching[t.Switch] = watched
	}
}

// rejudgeDetoured follows a change of some switches' links.
func (x *index) rejudgeDetoured(stirred []ident.Switch) {
	for sw, watched := range x.watching {
		if x.stirred[sw] != x.era && slices.ContainsFunc(watched, func(sw ident.Switch) bool { return x.stirred[sw] == x.era }) {
			stirred = append(stirred, sw)
		}
	}
	for _, sw := range stirred {
		delete(x.watching, sw)
		for _, t := range x.stations[sw].turns {
			if t.passage.Way != fabric.Direct {
				x.rejudge(t)
			}
		}
	}
}

// noteBackups takes in the changes of backups among some.
func (x *index) noteBackups(changes []fabric.EntryChange) {
	changed := map[ident.Switch]set[segment.Class]{}
	for _, change := range changes {
		if segment.KindOf(change.Key) != segment.KindBackup {
			continue
		}
		classes := changed[change.Switch]
		for _, value := range [...][]byte{change.Old, change.New} {
			if item, err := (segment.Entry{Key: change.Key, Value: string(value)}).Item(); err == nil {
				classes.put(item.(segment.Backup).Class, true)
			}
		}
		changed[change.Switch] = classes
	}
	for sw, classes := range changed {
		x.stations[sw].protected = 0
		for _, t := range x.stations[sw].turns {
			if classes.has(t.Class) && (t.passage.Way != fabric.Direct || t.constrained > 0) {
				x.reconsider(t)
			}
		}
	}
}
