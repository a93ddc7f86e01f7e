package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

// twinOf starts a second agent with a switch's key, on a machine with no cables.
func (w *world) twinOf(n *node) *node {
	twin := w.newNode(n.id)
	twin.start()
	return twin
}

func (w *world) contested() bool { return len(w.View().Contested()) > 0 }

func TestAgentContestsItsKeyOnceItSeesATwin(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		w := relayingWorld(t, 2, 1)
		n, kept := w.nodes[1], w.View()
		setOffline(cutOff, n)
		w.run(2 * time.Second)
		twin := w.twinOf(n)
		w.run(100 * time.Millisecond)
		twin.stop()
		n.setFlow(1, "a")
		w.within(10*time.Second, "the switch is contested", w.contested)
		if count(n.problems, reporter.ErrStolenKey) == 0 {
			t.Fatalf("its problems are %v", n.problems)
		}
		w.Recover(w.now, kept)
		w.within(20*time.Second, "the mark that a recovery lost is back", w.contested)
	}
}

func TestCrashLoopAndRecoveryContestNoKey(t *testing.T) {
	w := relayingWorld(t, 3, 1)
	n, kept := w.nodes[1], w.View()
	for round := range 200 {
		n.stop()
		n.start()
		w.halted = w.random.IntN(4) == 0
		n.setFlow(round, "a")
		w.run(time.Duration(w.random.Int64N(int64(120 * time.Millisecond))))
	}
	w.halted = false
	w.settle()
	w.Recover(w.now, kept)
	w.run(20 * time.Second)
	if w.settle(); w.contested() {
		t.Fatalf("%v are contested", w.View().Contested())
	}
}
