package census

import (
	"slices"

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
	witnesses []ident.Switch
	// wired says that its number is in use. It then leads to peer.
	wired bool
	peer  ident.Switch
	cost  uint64
	uses  int
}

// shift says how a turn has changed.
type shift uint8

const (
	rejudged shift = 1 << iota
	repriced
	rewired
)

func (t *turn) judge(f *fabric.Fabric) (s shift) {
	was := *t
	t.Outcome, t.witnesses, t.cost = f.Outcome(t.Crossing), f.Witnesses(t.witnesses[:0], t.Crossing), f.Cost(t.Crossing.Switch, t.Hop)
	if t.peer, _, t.wired = f.Hop(t.Crossing.Switch, t.Hop); t.peer != was.peer || t.wired != was.wired {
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

// rejudge judges again the turns that have a marked witness. It returns how each turn has changed, or nil if none has.
func (ts *turns) rejudge(f *fabric.Fabric, stirred marks) (shifts []shift) {
	for id := range ts.all {
		if t := &ts.all[id]; slices.ContainsFunc(t.witnesses, stirred.has) {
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
