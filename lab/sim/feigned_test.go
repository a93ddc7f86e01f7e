package sim

import (
	"fmt"
	"testing"
	"time"
)

// The first two leaders feign stalls to one voter, whose complaint is needed. Some honest hosts do stall. Then both liars stop leading.
func TestFeignedStallsBuyLyingLeadersLittleTime(t *testing.T) {
	t.Parallel()
	for stalled, limit := range map[int]time.Duration{1: 300 * ms, 2: 425 * ms} {
		t.Run(fmt.Sprint(stalled, " honest"), func(t *testing.T) {
			t.Parallel()
			s := stage(t, Config{Seed: 1, Switches: 30})
			liars := s.Nodes[:2]
			NewGang(liars...)
			s.boot().Load(200)
			for i := range liars {
				s.Network.Impose(Rule{Kinds: AllKinds, From: liars[i : i+1], To: s.Nodes[2:3], For: 120 * ms, Hold: true})
				s.run(200 * ms)
			}
			for _, n := range s.Nodes[4:][:stalled] {
				n.Pause()
				s.run(150 * ms)
				n.Resume()
			}
			s.run(time.Second)
			s.wantTerm(1)
			s.Network.Impose(Rule{Kinds: AllKinds &^ (Pings | Stores), From: liars, For: time.Hour})
			s.run(time.Second)
			s.wantTerm(3)
			s.wantNoWaitOver(limit)
		})
	}
}

func TestLongPausesAreFaultsAndLengthenNoDeadline(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.run(time.Second)
	plain := s.Nodes[1].Status.Deadline
	for _, n := range s.Nodes[2:] {
		n.Pause()
		s.run(250 * ms)
		n.Resume()
		s.run(50 * ms)
	}
	if s.run(time.Second); s.Nodes[1].Status.Deadline != plain {
		t.Errorf("it went from %v to %v", plain, s.Nodes[1].Status.Deadline)
	}
}
