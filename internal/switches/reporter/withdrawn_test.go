package reporter_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/known"
)

func TestACostGoesWithTheDriverThatGaveIt(t *testing.T) {
	w := newWorld(t, 2, 1)
	for _, n := range w.nodes {
		clear(n.costs)
	}
	w.start()
	f := w.fibres[0]
	w.timeTo(f.tell(0, 50))
	w.settle()
	giver := f.ends[0]
	giver.stop()
	clear(giver.costs)
	giver.start()
	w.run(time.Minute)
	var symptom error
	if cost := f.costIn(w.View()); cost == 50 {
		symptom = fmt.Errorf("neither end has a cost, and the link still costs %d", cost)
	}
	known.Bug(t, "neighbour-keeps-withdrawn-cost", symptom)
}
