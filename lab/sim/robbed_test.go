package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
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
	if p99 := p99Of(s.Waits); p99 > promise {
		t.Errorf("its p99 is %v", p99)
	}
}

// The thief's boot is first in every block, so the agent's never lasts.
func TestAThiefWhoBootsAtEveryCommitHasTheKeyContested(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		restarts bool
		within   time.Duration
	}{"the agent runs": {false, promise}, "the agent starts": {true, 3 * promise / 2}} {
		for _, trips := range []RoundTrips{Reference, National} {
			s := deploy(t, 1, trips, 3)
			sw, last := s.Switches[0], uint64(0)
			sw.robbed = true
			var steal func()
			steal = func() {
				if boot := s.Oracle.Top.View.Position(sw.ID).Boot + 2; boot > last {
					for _, last = range []uint64{boot - 1, boot} {
						entry := sw.sign(&pb.Report{Nonce: make([]byte, evidence.NonceSize)}, evidence.Position{Boot: last})
						s.Oracle.Signed(entry)
						each(s.Nodes, func(n *Node) { n.Deliver(replica.Submitted{Entry: entry}) })
					}
				}
				s.After(ms, steal)
			}
			if steal(); c.restarts {
				sw.agent = &agent{Switch: sw} // The first run falls silent.
				s.run(time.Second)
				sw.startAgent()
			}
			began := s.Now()
			s.await("the key is contested", c.within, func() bool { return s.Oracle.Top.View.IsContested(sw.ID) })
			t.Logf("%s, across %v: %v", name, trips[2], s.Now()-began)
		}
	}
}
