package sim

import (
	"testing"
	"time"
)

// A report takes each controller 0.63 ms of its one core, and the probes a twentieth of that core. So 1,500 a second is the most.
func TestTwiceTheHighestRateLosesNothingAndKeepsNineTenthsOfIt(t *testing.T) {
	t.Parallel()
	const highest, seconds = 1500, 10
	s := stage(t, Config{Seed: *deliverySeeds, Switches: 2000, Agents: true, Rate: 1000})
	s.run(4 * time.Second)
	s.await("the agents settle", time.Second, s.settled)
	for _, n := range s.Nodes {
		n.CPU, n.EntryTime = &CPU{MessageTime: 200 * time.Microsecond}, 600*time.Microsecond
	}
	for i := range uint32(2 * highest * seconds) {
		s.After(s.Within(seconds*time.Second), func() { pick(s.World, s.Switches).ReportFlows(i, 1) })
	}
	s.run(time.Second)
	s.Traffic, s.Waits = Traffic{}, nil
	s.run((seconds - 1) * time.Second)
	rate := len(s.Waits) / (seconds - 1)
	if t.Logf("%d updates a second are certified: %+v", rate, s.Traffic); rate < highest*9/10 {
		t.Errorf("the highest rate is %d", highest)
	}
	ended := s.Now()
	s.converge(20 * time.Second)
	t.Logf("the rest take %v", s.Now()-ended)
}
