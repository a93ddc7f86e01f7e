package ledger

import (
	"slices"
	"time"
)

// state is a link's cost, or a number for a flow's out port.
type state uint32

// absent is a link that is down, or a flow that is not there.
const absent state = 0

// sides is a set of a link's ends. A flow's switch counts as both.
type sides uint8

const (
	sideA sides = 1 << iota
	sideB
	bothSides = sideA | sideB
)

type entryKind uint8

const (
	wanted entryKind = iota // an update is offered, which these sides must sign
	said                    // these sides signed a state, and it is in the final log
	died                    // this side's switch died
)

// entry is one moment in the life of a link or flow.
type entry struct {
	kind    entryKind
	sides   sides
	state   state
	at      time.Duration
	receipt time.Duration // if said
	update  int           // if wanted
	// superseded is set for a link-up that names a boot which a thief had ended. It is saved, and is neither end's statement.
	superseded bool
}

// crossing is how long after an update a report of the state before it may still be signed.
const crossing = time.Second

// waiting is an update that no report has carried yet.
type waiting struct {
	entry
	// An update needs no report if it, or one that replaces it, restores what was last said. That
	// holds unless a report that was already under way says something else.
	restored   bool
	restoredAt time.Duration
	doneAt     time.Duration
}

// track follows one link or flow. Its entries must come in order of time.
type track struct {
	updates []Update
	waiting []waiting
	last    [2]entry // what each side last said; the zero entry is absent from the start
}

func (t *track) add(e entry) {
	t.close(func(w *waiting) bool { return e.at-w.restoredAt > crossing && t.acceptRestored(w) })
	switch e.kind {
	case wanted:
		t.want(e)
	case said:
		t.hear(e)
	case died:
		t.close(func(w *waiting) bool {
			if w.sides&e.sides == 0 {
				return false
			}
			if !t.acceptRestored(w) {
				t.updates[w.update].Outcome = Excused
			}
			return true
		})
	}
}

func (t *track) want(e entry) {
	t.waiting = append(t.waiting, waiting{entry: e})
	done := e.at
	for i, last := range t.last {
		if e.sides&(1<<i) == 0 {
			continue
		}
		if last.state != e.state {
			return
		}
		if last.kind == said {
			done = max(done, last.receipt)
		}
	}
	for i := range t.waiting {
		if w := &t.waiting[i]; w.sides&e.sides != 0 && !w.restored {
			w.restored, w.restoredAt, w.doneAt = true, e.at, done
		}
	}
}

// hear certifies the newest update that asked for the state, and those that it replaced.
func (t *track) hear(e entry) {
	for i := range t.last {
		if e.sides&(1<<i) != 0 && !e.superseded {
			t.last[i] = e
		}
	}
	newest := time.Duration(-1)
	carried := -1
	for _, w := range t.waiting {
		if w.sides&e.sides != 0 && w.state == e.state {
			newest, carried = w.at, w.update
		}
	}
	t.close(func(w *waiting) bool {
		switch {
		case w.sides&e.sides == 0:
			return false
		case w.update > carried:
			w.restored = false
			return false
		case w.restoredAt >= newest || !t.acceptRestored(w):
			t.certify(w, e.receipt)
		}
		return true
	})
}

func (t *track) finish() { t.close(t.acceptRestored) }

func (t *track) acceptRestored(w *waiting) bool {
	if w.restored {
		t.certify(w, w.doneAt)
	}
	return w.restored
}

func (t *track) certify(w *waiting, done time.Duration) {
	t.updates[w.update].Outcome, t.updates[w.update].Done = Certified, done
}

// close drops the waiting updates that settle reports it has dealt with.
func (t *track) close(settle func(*waiting) bool) {
	kept := 0
	for i := range t.waiting {
		if !settle(&t.waiting[i]) {
			t.waiting[kept] = t.waiting[i]
			kept++
		}
	}
	t.waiting = slices.Delete(t.waiting, kept, len(t.waiting))
}
