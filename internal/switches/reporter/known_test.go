package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestARulesReportOvertakesTheOperatorsFlows(t *testing.T) {
	behind := func(flows int) time.Duration {
		w := started(t, 1, 1)
		n, tag := w.nodes[0], w.tag()
		for i := range flows {
			n.setFlow(i, "east")
		}
		detour := segment.Backup{Failed: 1, Hops: segment.Hops{2}}.Entry()
		n.do(func(m *reporter.Machine) { m.SetFlow(w.now, must.Get(reporter.NewFlow(detour.Flow())), tag) })
		return w.timeTo(tag)
	}
	// The reports that are already signed must go first, and take one more commit.
	if late := behind(50_000) - 2*behind(0); late > 0 {
		t.Errorf("behind 50,000 flows it waits %v longer", late)
	}
}
