package census

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// turns has each crossing that some services have, so that it is judged once for them all.
type turns struct {
	all  []turn
	ids  map[fabric.Crossing]turnID
	free []turnID
	// fresh has those that are yet to be judged.
	fresh []turnID
}

type turnID int32

const unknownTurn turnID = -1

type turn struct {
	fabric.Crossing
	fabric.Outcome
	// witnesses has the links on which the outcome depends. The first is of its own hop.
	witnesses []uint32
	// peer is where it leads, if it has any links.
	peer        ident.Switch
	links, cost uint32
	uses        int32
}

// shift says how a turn has changed.
type shift uint8

const (
	rejudged shift = 1 << iota
	repriced
	rewired
)

func (t *turn) judge(f *fabric.Fabric) (s shift) {
	was, at := *t, t.Crossing
	t.Outcome, t.witnesses, t.cost = f.Outcome(at), append(t.witnesses[:0], f.Witnesses(make([]uint32, 0, 1+segment.MaxBackupSize), at)...), uint32(f.Cost(at.Switch, at.Hop))
	t.links = uint32(len(f.Links(at.Switch, at.Hop)))
	if t.peer, _, _ = f.Hop(at.Switch, at.Hop); t.peer != was.peer || t.links != was.links {
		s |= rewired
	}
	if t.cost != was.cost {
		s |= repriced
	}
	if t.Outcome != was.Outcome {
		s |= rejudged
	}
	return s
}

// find returns the turns of some crossings, with unknown for any that is not held.
func (ts *turns) find(crossings []fabric.Crossing) []turnID {
	ids := make([]turnID, len(crossings))
	for i, c := range crossings {
		id, known := ts.ids[c]
		if ids[i] = id; !known {
			ids[i] = unknownTurn
		}
	}
	return ids
}

// hold completes what find gave, and keeps the turns until they are released. None may have been since.
func (ts *turns) hold(crossings []fabric.Crossing, ids []turnID) {
	for i, c := range crossings {
		if ids[i] == unknownTurn {
			ids[i] = ts.add(c)
		}
		ts.all[ids[i]].uses++
	}
}

func (ts *turns) add(c fabric.Crossing) turnID {
	id, known := ts.ids[c]
	if known {
		return id
	}
	if last := len(ts.free) - 1; last >= 0 {
		id, ts.free = ts.free[last], ts.free[:last]
	} else {
		id, ts.all = turnID(len(ts.all)), append(ts.all, turn{})
	}
	ts.ids[c], ts.all[id].Crossing, ts.fresh = id, c, append(ts.fresh, id)
	return id
}

func (ts *turns) judgeFresh(f *fabric.Fabric) {
	cores.Spread(len(ts.fresh), func(i int) { ts.all[ts.fresh[i]].judge(f) })
	ts.fresh = ts.fresh[:0]
}

func (ts *turns) release(held []turnID) {
	for _, id := range held {
		t := &ts.all[id]
		if t.uses--; t.uses == 0 {
			delete(ts.ids, t.Crossing)
			*t, ts.free = turn{}, append(ts.free, id)
		}
	}
}

// stir says which turns a link's news may change.
type stir uint8

const (
	// Its cost, or a backup for it, matters to the turns that cross it. Its state also does to those whose backups do.
	forOwn stir = 1 + iota
	forAll
)

func (t *turn) stirred(links []stir) bool {
	for i, id := range t.witnesses {
		if links[id] == forAll || links[id] == forOwn && i == 0 {
			return true
		}
	}
	return false
}

// rejudge judges again the turns that some links stir, or with nil all. It returns how each turn has changed, or nil if none has.
func (ts *turns) rejudge(f *fabric.Fabric, links []stir) []shift {
	shifts := make([]shift, len(ts.all))
	cores.Spread(len(ts.all), func(id int) {
		if t := &ts.all[id]; t.uses > 0 && (links == nil || t.stirred(links)) {
			shifts[id] = t.judge(f)
		}
	})
	if !slices.ContainsFunc(shifts, func(s shift) bool { return s != 0 }) {
		return nil
	}
	return shifts
}
