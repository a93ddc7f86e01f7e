package reporter_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

// A cut link regains its light, and loses it again before any keep-alive has crossed.
func TestARepairThatACutReplacesAtOnceIsCertifiedWithTheCut(t *testing.T) {
	w := newWorld(t, 2, 1)
	w.keepAlive = 100 * time.Millisecond
	w.start()
	f := w.fibres[0]
	f.setCut(true)
	w.run(time.Second)
	repair, _ := f.setCut(false)
	cut, _ := f.setCut(true)
	w.run(time.Minute)
	if w.certified[cut].IsZero() {
		t.Fatal("the second cut is not certified")
	}
	if w.certified[repair].IsZero() {
		t.Error("a minute after the cut that replaced it was certified, the repair's tag has not come back")
	}
}

// Links flap and change their costs while agents boot and homes refuse. Only an agent's end excuses a tag.
func TestEveryTagComesBack(t *testing.T) {
	for seed := range uint64(5 * *histories) {
		w := newWorld(t, 3, seed)
		if seed%4 != 0 {
			w.keepAlive = 100 * time.Millisecond
		}
		w.start()
		owed := map[reporter.Tag]*reporter.Machine{}
		for range 30 {
			f, end := w.fibres[w.random.IntN(len(w.fibres))], w.random.IntN(2)
			switch n := f.ends[end]; w.random.IntN(8) {
			case 0, 1, 2:
				low, high := f.setCut(!f.cut)
				owed[low], owed[high] = f.ends[0].machine, f.ends[1].machine
			case 3:
				owed[f.tell(end, floor+w.random.Uint32N(5))] = n.machine
			case 4:
				owed[f.tell(end, 0)] = n.machine
			case 5:
				owed[n.setFlow(w.random.IntN(4), "east")] = n.machine
			default:
				w.randomEvent()
			}
			w.run(time.Microsecond + time.Duration(w.random.IntN(3)*w.random.IntN(20))*time.Millisecond)
		}
		w.stale, w.busy = false, false
		w.run(15 * time.Second)
		w.settle()
		for tag, m := range owed {
			if w.certified[tag].IsZero() && slices.ContainsFunc(w.nodes, func(n *node) bool { return n.machine == m }) {
				t.Errorf("seed %d: tag %d has not come back", seed, tag)
			}
		}
	}
}
