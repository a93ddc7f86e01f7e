package census

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
)

// turns has each crossing that some services have, so that it is judged once for them all.
type turns struct {
	all  []turn
	ids  map[fabric.Crossing]turnID
	free []turnID
}

type turnID int32

type turn struct {
	fabric.Crossing
	fabric.Outcome
	// witnesses has the links on which the outcome depends. The first own are those of its hop.
	witnesses []uint32
	own       int
	// peer is where it leads, if it has any links.
	peer ident.Switch
	cost uint64
	uses int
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
	t.Outcome, t.witnesses, t.cost = f.Outcome(at), f.Witnesses(t.witnesses[:0], at), f.Cost(at.Switch, at.Hop)
	t.own = len(f.Links(at.Switch, at.Hop))
	if t.peer, _, _ = f.Hop(at.Switch, at.Hop); t.peer != was.peer || t.own != was.own {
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

// hold returns the turns of some crossings, which are kept until they are released.
func (ts *turns) hold(f *fabric.Fabric, crossings []fabric.Crossing) []turnID {
	held := make([]turnID, len(crossings))
	for i, c := range crossings {
		id, known := ts.ids[c]
		if !known {
			if last := len(ts.free) - 1; last >= 0 {
				id, ts.free = ts.free[last], ts.free[:last]
			} else {
				id, ts.all = turnID(len(ts.all)), append(ts.all, turn{})
			}
			ts.ids[c], ts.all[id].Crossing = id, c
			ts.all[id].judge(f)
		}
		held[i] = id
		ts.all[id].uses++
	}
	return held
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
		if links[id] == forAll || links[id] == forOwn && i < t.own {
			return true
		}
	}
	return false
}

// rejudge judges again the turns that some links stir, or with nil all. It returns how each turn has changed, or nil if none has.
func (ts *turns) rejudge(f *fabric.Fabric, links []stir) (shifts []shift) {
	for id := range ts.all {
		if t := &ts.all[id]; t.uses > 0 && (links == nil || t.stirred(links)) {
			if s := t.judge(f); s != 0 {
				if shifts == nil {
					shifts = make([]shift, len(ts.all))
				}
				shifts[id] = s
			}
		}
	}
	return shifts
}
