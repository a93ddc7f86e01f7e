package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

func TestACostGoesWithTheDriverThatGaveIt(t *testing.T) {
	for _, keepAlive := range []time.Duration{0, 100 * time.Millisecond} {
		for end := range 2 {
			w := newWorld(t, 2, 1)
			w.keepAlive = keepAlive
			for _, n := range w.nodes {
				clear(n.costs)
			}
			w.start().keepUp()
			f := w.fibres[0]
			w.timeTo(f.tell(end, 50))
			for _, listed := range []uint32{20, 0} {
				giver := f.ends[end]
				giver.leave()
				giver.costs[f.port[end]], f.cost = reporter.Port{Cost: listed}, max(listed, floor)
				giver.start()
				w.run(time.Second)
				w.settle()
			}
		}
	}
}
