package paths

import (
	"cmp"
	"iter"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// turn is a crossing that some paths have. It stands between them and the links, so that a change which its passage hides costs them nothing.
type turn struct {
	fabric.Crossing
	id turnID
	// count is how often paths have it, and constrained how often those of services with constraints do.
	count, constrained int32
	// users has the services whose paths have it, and perhaps others and repeats.
	users []serviceID
}

type turnID uint32

// keyedTurn is one of a switch's, which are in the order of compareKeys.
type keyedTurn struct {
	fabric.BackupKey
	id turnID
}

// outlet is one of a switch's adjacencies.
type outlet struct {
	sw  ident.Switch
	hop segment.Adjacency
}

type crossings struct {
	turns slab[turnID, turn]
	// passages has each turn's. They lie apart, so that they stay in the cache.
	passages []fabric.Passage
	// watchers has the turns whose backups are in use and take a hop, and perhaps others.
	watchers map[outlet][]turnID
	// emptied has those that may have lost their last user.
	emptied []turnID
}

func compareKeys(a, b fabric.BackupKey) int {
	order := func(k fabric.BackupKey) uint64 { return uint64(k.Hop)<<48 | uint64(k.Next)<<32 | uint64(k.Class) }
	return cmp.Compare(order(a), order(b))
}

func (st *station) find(key fabric.BackupKey) (int, bool) {
	return slices.BinarySearchFunc(st.turns, key, func(t keyedTurn, key fabric.BackupKey) int { return compareKeys(t.BackupKey, key) })
}

// by returns the turns that leave by a hop.
func (st *station) by(hop segment.Adjacency) []keyedTurn {
	from, _ := st.find(fabric.BackupKey{Turn: segment.Turn{Hop: hop}})
	to, _ := st.find(fabric.BackupKey{Turn: segment.Turn{Hop: hop + 1}})
	return st.turns[from:to]
}

// turnOf returns 0 if no path has the crossing.
func (x *index) turnOf(c fabric.Crossing) turnID {
	st := &x.stations[c.Switch]
	if i, has := st.find(c.BackupKey); has {
		return st.turns[i].id
	}
	return 0
}

// path yields a service's turns, with their passages.
func (x *index) path(s *service) iter.Seq2[*turn, fabric.Passage] {
	return func(yield func(*turn, fabric.Passage) bool) {
		for _, id := range s.turns {
			if !yield(x.turns.at(id), x.passages[id]) {
				return
			}
		}
	}
}

// retrace gives a service's path other crossings. It takes over their turns, of which any may be 0.
func (x *index) retrace(s *service, crossings []fabric.Crossing, ids []turnID) {
	if slices.Equal(s.turns, ids) {
		return
	}
	old := s.turns
	s.turns = ids
	for i, c := range crossings {
		if ids[i] == 0 {
			ids[i] = x.turnAt(c)
		}
		t := x.turns.at(ids[i])
		if t.use(s, +1); !slices.Contains(old, t.id) {
			t.users = append(t.users, s.id)
		}
	}
	for _, id := range old {
		t := x.turns.at(id)
		switch t.use(s, -1); {
		case t.count == 0:
			x.emptied = append(x.emptied, id)
		case len(t.users) > 2*int(t.count)+4:
			t.users = x.presentUsers(t)
		}
	}
}

// dropEmptied forgets the turns that no path has. Until then their numbers hold.
func (x *index) dropEmptied() {
	for _, id := range x.emptied {
		if t := x.turns.at(id); t.id != 0 && t.count == 0 {
			st := &x.stations[t.Switch]
			i, _ := st.find(t.BackupKey)
			st.turns, st.protected, x.passages[id] = slices.Delete(st.turns, i, i+1), 0, fabric.Passage{}
			x.turns.release(id)
		}
	}
	x.emptied = x.emptied[:0]
}

func (t *turn) use(s *service, delta int32) {
	if t.count += delta; s.Constraints != "" {
		t.constrained += delta
	}
}

// presentUsers returns each service whose path has a turn, once.
func (x *index) presentUsers(t *turn) []serviceID {
	users := slices.Clone(t.users)
	slices.Sort(users)
	return slices.DeleteFunc(slices.Compact(users), func(id serviceID) bool { return !slices.Contains(x.services.at(id).turns, t.id) })
}

func (x *index) turnAt(c fabric.Crossing) turnID {
	st := &x.stations[c.Switch]
	i, has := st.find(c.BackupKey)
	if !has {
		id := x.turns.take()
		for int(id) >= len(x.passages) {
			x.passages = append(x.passages, fabric.Passage{})
		}
		*x.turns.at(id), st.turns, st.protected = turn{Crossing: c, id: id}, slices.Insert(st.turns, i, keyedTurn{c.BackupKey, id}), 0
		x.rejudge(x.turns.at(id))
	}
	return st.turns[i].id
}

func (x *index) rejudge(t *turn) {
	p := x.Passage(t.Crossing)
	if p.Way != fabric.Direct {
		x.watch(t)
	}
	x.reshare(t, p)
	if p != x.passages[t.id] {
		x.passages[t.id] = p
		for _, id := range t.users {
			x.shaken.add(id)
		}
	}
}

// reconsider is rejudge for a turn whose cost or backup may have changed, and so what its users' constraints make of it.
func (x *index) reconsider(t *turn) {
	if x.rejudge(t); t.constrained > 0 {
		for _, id := range t.users {
			if s := x.services.at(id); s.Constraints != "" {
				x.touch(s)
			}
		}
	}
}

// noteHop takes in that a link of a hop, which may be 0, has changed.
func (x *index) noteHop(at outlet) {
	if at.hop == 0 {
		return
	}
	for _, t := range x.stations[at.sw].by(at.hop) {
		x.reconsider(x.turns.at(t.id))
	}
	watchers := x.watchers[at]
	delete(x.watchers, at)
	for _, id := range watchers {
		if x.passages[id].Way != fabric.Direct {
			x.rejudge(x.turns.at(id))
		}
	}
}

// watch notes the hops of a turn's backup, up to the first that loses its packets.
func (x *index) watch(t *turn) {
	_, hops := x.Backup(t.Crossing)
	at := t.Switch
	for _, a := range hops {
		if watchers := x.watchers[outlet{at, a}]; !slices.Contains(watchers, t.id) {
			x.watchers[outlet{at, a}] = append(watchers, t.id)
		}
		peer, state, _ := x.Hop(at, a)
		if at = peer; !state.Carries() {
			break
		}
	}
}

// noteBackups takes in the changes of backups among some.
func (x *index) noteBackups(changes []fabric.EntryChange) {
	var changed set[fabric.Crossing]
	for _, change := range changes {
		if segment.KindOf(change.Key) != segment.KindBackup {
			continue
		}
		x.stations[change.Switch].protected = 0
		for _, r := range [...]fabric.Record{change.Old, change.New} {
			if item, err := (segment.Entry{Key: change.Key, Value: r.Value}).Item(); err == nil {
				key := fabric.KeyOf(item.(segment.Backup))
				key.Next = 0 // Any turn by its hop may fall back on it.
				changed.put(fabric.Crossing{Switch: change.Switch, BackupKey: key}, true)
			}
		}
	}
	for c := range changed {
		for _, keyed := range x.stations[c.Switch].by(c.Hop) {
			if t := x.turns.at(keyed.id); keyed.Class == c.Class && (x.passages[t.id].Way != fabric.Direct || t.constrained > 0) {
				x.reconsider(t)
			}
		}
	}
}
