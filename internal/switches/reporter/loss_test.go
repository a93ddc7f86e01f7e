package reporter_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

// loseEvery has a switch's links lose one of so many frames that it sends.
func (n *node) loseEvery(frames int) {
	sent := 0
	n.withholds = func(reporter.Frame) bool {
		sent++
		return sent%frames == 0
	}
}

// stayUnsteady fails unless the first link is unsteady, or steady, throughout.
func (w *world) stayUnsteady(want bool, d time.Duration) {
	w.Helper()
	for start := w.now; w.now.Sub(start) < d; w.run(100 * time.Millisecond) {
		if w.View().IsUnsteady(0) != want {
			w.Fatalf("after %v, unsteady: %v", w.now.Sub(start), !want)
		}
	}
}

func TestALossyLinkIsUnsteadyButNeverDown(t *testing.T) {
	for name, senders := range map[string][]int{"one way": {0}, "the other way": {1}, "both ways": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			w := fencedRow(t, 2, 1).start()
			w.run(time.Second)
			w.keepUp()
			w.keepGates()
			for _, i := range senders {
				w.nodes[i].loseEvery(20)
			}
			w.run(7 * time.Second)
			w.stayUnsteady(true, 20*time.Second)
			w.nodes[0].withholds, w.nodes[1].withholds = nil, nil
			w.run(time.Minute)
			w.stayUnsteady(false, time.Minute)
			w.settle()
		})
	}
}

func TestRareLossLeavesALinkSteady(t *testing.T) {
	w := fencedRow(t, 2, 1).start()
	w.nodes[0].loseEvery(200)
	w.stayUnsteady(false, 2*time.Minute)
}

func TestRestartsAndAnOutageAreNotTakenForLoss(t *testing.T) {
	w := fencedRow(t, 2, 1).start()
	for range 4 {
		w.stayUnsteady(false, time.Second)
		w.nodes[0].leave()
		w.run(time.Second)
		w.nodes[0].start()
	}
	w.stayUnsteady(false, time.Second)
	w.fibres[0].deaf[0] = true
	w.run(time.Second)
	w.fibres[0].deaf[0] = false
	w.stayUnsteady(false, time.Minute)
}

// All the ports stumble at one beat, which is more than a report holds.
func TestNoReportEndsInTheMiddleOfAStumble(t *testing.T) {
	w := fencedRow(t, 2, 1)
	for i := range 100 {
		name := fmt.Sprintf("%0*d", 64-i%32, i)
		w.fibres = append(w.fibres, &fibre{ends: w.fibres[0].ends, port: [2]string{name, name}, cost: floor})
		w.nodes[0].costs[name] = reporter.Port{Cost: floor}
	}
	w.start().run(time.Second)
	w.nodes[0].signed = nil
	w.nodes[1].withholds = func(reporter.Frame) bool { return w.now.UnixMilli()%1000 < 100 }
	w.run(5 * time.Second)
	w.stayUnsteady(true, time.Second)
	for _, e := range w.nodes[0].signed {
		if n := len(e.Report.Statements); n%2 != 0 {
			t.Fatalf("a report has %d statements", n)
		}
	}
}
