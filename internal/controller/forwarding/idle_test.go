package forwarding_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/state/trace"
)

// Under a long promise, an idle cluster's versions are many ticks apart.
func TestAnIdleClusterSkipsNoChore(t *testing.T) {
	t.Parallel()
	pulse := lanes.NewLimits(10*time.Second, 5000, 7).Pulse.Microseconds()
	for moment := range 64 {
		w := wired(t, "w-e:1 w-m:1 m-e:1")
		idle := func(ticks int64) {
			for range ticks*forwarding.Tick.Microseconds()/pulse + 1 {
				w.round.View = w.View
				w.View = w.View.Edit().Finish(w.View.Version()+1, w.View.Time()+pulse)
				w.step()
			}
		}
		w.cut(w.linkAt("w", "e"))
		w.run(3 + moment)
		w.want("w m e", trace.Delivered)
		w.raise(w.linkAt("w", "e"), 0)
		idle(64 + 18) // A cycle, and the time that a move may take.
		w.want("w e", trace.Delivered)
		idle(2 * 64)
		w.checkSettled()
	}
}
