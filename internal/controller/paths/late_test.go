package paths_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// Both ends of m-n die together, so the view has it up until m reports its dark ports, which is after its live ones.
func TestNoWorkingPathMovesOntoALinkThatABootedSwitchHasYetToReport(t *testing.T) {
	w := laid(t, "a-m m-n n-z a-z:50", "")
	m, n := w.device("m"), w.device("n")
	m.dead, n.dead = true, true
	w.settle()
	w.expect("a z")
	w.cut[w.link("m", "n")], w.unspoken = true, w.link("m", "n")
	m.restart(true)
	n.restart(true)
	for range 70 { // Its turn for a review comes.
		w.tick()
		w.expect("a z")
	}
	w.unspoken = wire{}
	w.settle()
	clear(w.cut)
	w.settle()
	w.expect("a m n z")
}

// A backlog does not commit in the order of the events. The view has a cut that has since been mended, and lacks another.
func TestARepairStopsNoHealedPathThoughReportsAreLate(t *testing.T) {
	w := laid(t, "a-z a-b b-z a-c c-d d-z", "")
	w.cut[w.link("a", "z")], w.cut[w.link("b", "z")], w.cut[w.link("d", "z")] = true, true, true
	w.unspoken = w.link("d", "z")
	w.report(paths.Tick, 1)
	delete(w.cut, w.link("b", "z"))
	w.expect("a b z")
	w.decide(nil)
	w.deliver()
	known.Bug(t, "late-reports-break-healed-path", "working paths that a repair stops", w.down(), 1)
}
