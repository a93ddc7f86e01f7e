package sim

import (
	"testing"
	"time"
)

func TestLeadersThatHangUpAreReplacedAtOnce(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.Nodes[0].Crash()
	s.Nodes[1].Crash()
	s.awaitTerm(3, 80*time.Millisecond)
	s.wantNoWaitOver(110 * time.Millisecond)
}

func TestBrokenConnectionsToAFewDeposeNobody(t *testing.T) {
	t.Parallel()
	s := storm(t)
	for _, n := range s.Nodes[3:] {
		s.Network.Cut(s.Nodes[0], n)
	}
	s.Network.hangUp(s.Nodes[0])
	s.Network.Heal()
	s.run(time.Second)
	s.wantTerm(1)
}

func TestABurstGivesAPausedLeaderNoMoreTime(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.burst()
	s.run(15 * time.Millisecond)
	s.Nodes[0].Pause()
	s.Nodes[1].Pause()
	s.awaitTerm(3, 150*time.Millisecond)
	s.wantNoWaitOver(190 * time.Millisecond)
}

func TestHiccupsEarnALeaderPatience(t *testing.T) {
	t.Parallel()
	s := storm(t)
	for _, length := range []time.Duration{40 * time.Millisecond, 65 * time.Millisecond} {
		s.Nodes[0].Pause()
		s.run(length)
		s.Nodes[0].Resume()
		s.run(300 * time.Millisecond)
	}
	s.wantTerm(1)
}

func TestLeadersThatAreHeardButHearNothingGiveWay(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.Network.Impose(Rule{Kinds: ^Kinds(0), From: s.Nodes[2:], To: s.Nodes[:2], For: time.Hour})
	s.run(10 * time.Millisecond)
	s.burst()
	s.awaitTerm(3, 200*time.Millisecond)
	s.wantNoWaitOver(220 * time.Millisecond)
}
