package reporter_test

import (
	"slices"
	"testing"
	"time"
)

func (w *world) wantUnproved(n *node, ports ...string) {
	w.Helper()
	if !slices.Equal(n.unproved, ports) {
		w.Fatalf("the unproved gates of switch %d are %q, not %q", n.id, n.unproved, ports)
	}
}

func TestAnInheritedGateIsUnprovedUntilItsNeighbourIsHeard(t *testing.T) {
	for _, quorum := range []bool{true, false} {
		w := fenced(t)
		n, far := w.nodes[1], w.nodes[0]
		w.keepGates()
		w.loseQuorum(!quorum, true)
		far.leave()
		n.leave()
		n.start()
		w.wantUnproved(n, "east", "west")
		w.run(grace / 2)
		w.wantUnproved(n, "west")
		far.start()
		w.run(lapse)
		w.wantUnproved(n)
	}
}

// A stranger that has just started greets whoever it finds.
func TestAGateShutsOnceItsGreeterIsFoundOut(t *testing.T) {
	w := fenced(t)
	n, spare := w.nodes[1], w.stranger()
	w.loseQuorum(true, true)
	n.leave()
	w.nodes[0].stop()
	w.fibres[0].replug(0, spare)
	spare.start()
	n.start()
	w.run(lapse)
	w.wantUnproved(n)
	w.loseQuorum(false, false)
	w.run(3 * time.Second)
	w.wantGates(n, "east")
}
