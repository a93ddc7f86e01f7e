package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// As in each round of a drill's tour of lies, a liar with the switch's key ends its boots for six seconds.
func TestARobbedSwitchReportsWithinThePromise(t *testing.T) {
	t.Parallel()
	const theft, changes = 6 * time.Second, 24
	s := stage(t, Config{Seed: 1, Switches: 3, Agents: true})
	liar, robbed := s.Nodes[1], s.Switches[0]
	gang := NewGang(liar)
	s.run(time.Second)
	s.converge(time.Second)
	gang.Steal(robbed)
	gang.Lie(liar, lieOf(workload.Jam))
	for i := range uint32(changes) {
		robbed.ReportFlows(i, 1)
		s.run(theft / changes)
	}
	gang.Honest(liar)
	s.await("its changes are saved", 2*time.Minute, func() bool { return robbed.Pending() == 0 })
	known.Bug(t, "robbed-switch-reports-late", "the p99 beyond the promise", p99Of(s.Waits)-promise, 15*time.Second)
}
