package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
)

// sieve keeps some reports from a replica. The controller still owes their receipts, and gives them if others carry the reports.
type sieve struct {
	replica.Machine
	stops func(replica.Submitted) bool
}

func (s sieve) Step(now time.Time, e replica.Event) {
	if report, is := e.(replica.Submitted); !is || !s.stops(report) {
		s.Machine.Step(now, e)
	}
}

// The leader keeps every commit slow. A switch's nearest home drops or delays each report, and is yet the first with its receipt, or gives none.
func TestALyingLeaderAndALyingHomeTogetherKeepNoChangePastThePromise(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]struct {
		delay   time.Duration
		doorman doorman
	}{"drops": {delay: time.Hour}, "delays": {delay: 50 * ms}, "withholds": {doorman: withholdsReceipts}, "drops and withholds": {time.Hour, withholdsReceipts}} {
		for _, trips := range []RoundTrips{Reference, National} {
			t.Run(fmt.Sprint(name, "/", trips[2]), func(t *testing.T) {
				t.Parallel()
				s := stage(t, Config{Seed: 1, Switches: 60, Agents: true, RoundTrips: trips})
				var home *Node
				stopped := map[replica.Submitted]bool{}
				for _, n := range s.Nodes {
					n.Wrap = func(m replica.Machine, _ durable.State) replica.Machine {
						return sieve{m, func(report replica.Submitted) bool {
							if n != home || stopped[report] {
								return false
							}
							stopped[report] = true
							s.After(lie.delay, func() { n.Deliver(report) })
							return true
						}}
					}
				}
				s.run(5 * time.Second)
				s.await("the agents settle", time.Second, s.settled)
				leader := s.Nodes[0]
				home = s.Nodes[6]
				leader.Faulty, home.Faulty, home.Doorman, s.Waits = true, true, lie.doorman, nil

				// The leader gets slower until it is deposed. Each step has other victims, which have yet to leave that home.
				victims := slices.DeleteFunc(slices.Clone(s.Switches), func(sw *Switch) bool { return !slices.Contains(sw.Homes(), home) })
				var by time.Duration
				led := 0 // counts the changes that were saved under the liar
				for few := range slices.Chunk(victims, 3) {
					if s.Oracle.Top.Header.Term > 1 {
						break
					}
					by += 20 * ms
					s.Network.Impose(Rule{Kinds: Cuts, From: []*Node{leader}, By: by, For: time.Second})
					for flow := range uint32(50) {
						for _, sw := range few {
							sw.ReportFlows(flow, 1)
						}
						if s.run(20 * ms); s.Oracle.Top.Header.Term == 1 {
							led = len(s.Waits)
						}
					}
				}
				s.wantTerm(2)
				s.converge(time.Second)
				longest := slices.Max(s.Waits[:led])
				if t.Logf("cuts were up to %v late, %d reports met the lie, and a change waited for %v", by, len(stopped), longest); longest > promise || len(stopped) == 0 {
					t.FailNow()
				}
				if longest := slices.Max(s.Waits); longest > promise {
					t.Errorf("a change that also met the leader's fall waited for %v", longest)
				}
			})
		}
	}
}
