package sim

import (
	"testing"
	"time"
)

// The deadline alone is 145 ms at these distances.
func TestALongRoundTripGivesADeadLeaderNoMoreTime(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Switches: 30, RoundTrips: National}).boot()
	s.Load(500)
	s.run(time.Second)
	voter := s.Nodes[3]
	term := voter.Status.Term
	s.Nodes[voter.Status.Leader-1].CutPower()
	s.await("the term ends", 130*time.Millisecond, func() bool { return voter.Status.Term > term })
}
