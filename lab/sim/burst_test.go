package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
)

// The home has room for all of it, but at the default rate its lane takes one window for each commit.
func TestABurstThatFallsOnOneHomePaysForOneCommit(t *testing.T) {
	t.Parallel()
	if small, large := burstAtOneHome(t, 1), burstAtOneHome(t, 29); large >= 2*small {
		t.Errorf("it took %v, and a small one %v", large, small)
	}
}

// burstAtOneHome returns how long one of five controllers takes to commit so many reports of each switch, at the plan's defaults.
func burstAtOneHome(t *testing.T, each int) time.Duration {
	t.Helper()
	const switches = 1000
	s := stage(t, Config{Seed: 1, Switches: switches, RoundTrips: National}).boot()
	s.Nodes[4].Kill()
	s.Nodes[5].Kill()
	s.run(promise)
	home, began := s.Nodes[3], s.Now()
	for range each {
		for _, sw := range s.Switches {
			sw.signed.Seq++
			report := sw.sign(flowReport(0, 1), sw.signed)
			s.Oracle.Signed(report)
			home.Deliver(replica.Submitted{Entry: report})
		}
	}
	s.await("all commit, though none is sent again", 5*time.Second, func() bool {
		last := s.Switches[switches-1]
		return home.Status.Pending == 0 && s.Oracle.Top.View.Position(last.ID) == last.signed
	})
	return s.Now() - began
}
