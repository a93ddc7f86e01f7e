package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/workload"
)

// storm returns a cluster at a little over its promised rate. The leader and the last controller tell that lie, if any.
func storm(t *testing.T, lies ...workload.LieKind) scene {
	t.Helper()
	s := stage(t, Config{Seed: 1, Switches: 200, Rate: 1000})
	liars := []*Node{s.Nodes[0], s.Nodes[6]}
	gang := NewGang(liars...)
	s.boot().run(1300 * time.Millisecond)
	s.Load(1300)
	s.run(200 * time.Millisecond)
	for _, kind := range lies {
		gang.Lie(liars[0], lieOf(kind))
		gang.Lie(liars[1], lieOf(kind))
	}
	return s
}

// starve has nodes stand still for so long at a time, and run for about 3 ms between, as if liars could keep them lagging.
func (s scene) starve(nodes []*Node, length time.Duration) {
	for _, n := range nodes {
		var stall func()
		stall = func() {
			n.Pause()
			s.After(length, func() {
				n.Resume()
				s.After(time.Millisecond+s.Within(4*time.Millisecond), stall)
			})
		}
		stall()
	}
}

func (s scene) burst() {
	for i := range 4 * len(s.Switches) {
		s.Switches[i%len(s.Switches)].Report()
	}
}

func (s scene) awaitTerm(term uint64, limit time.Duration) {
	s.t.Helper()
	s.await("the leader is replaced", limit, func() bool { return s.Oracle.Top.Header.Term >= term })
}

func (s scene) wantNoWaitOver(limit time.Duration) {
	s.t.Helper()
	if s.run(200 * time.Millisecond); s.slowest() > limit {
		s.t.Errorf("a report waited for %v", s.slowest())
	}
	s.t.Log(s.slowest())
}

// Those f forward each cut, so the leader may keep its term, but holds nothing up.
func TestShowingCutsToOnlyFDelaysNothing(t *testing.T) {
	t.Parallel()
	s := storm(t, workload.Tease)
	s.run(time.Second)
	s.wantNoWaitOver(200 * time.Millisecond)
}

func TestHoardsDoNotPassForBursts(t *testing.T) {
	t.Parallel()
	s := storm(t, workload.Hoard)
	s.starve(s.Nodes[1:6], 20*time.Millisecond)
	s.run(300 * time.Millisecond)
	s.burst()
	s.awaitTerm(2, 3*time.Second)
	s.wantNoWaitOver(400 * time.Millisecond)
}

func TestLeaderThatGetsNoBatchesHoldsNothingUp(t *testing.T) {
	t.Parallel()
	for name, lagged := range map[string]time.Duration{"homes newly lagging": 0, "homes long lagging": time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := storm(t)
			s.starve(s.Nodes[1:6], 28*time.Millisecond)
			s.run(lagged)
			s.Network.Impose(Rule{Kinds: Batches, To: s.Nodes[:1], For: time.Hour})
			s.run(1500 * time.Millisecond)
			s.wantNoWaitOver(400 * time.Millisecond)
		})
	}
	t.Run("at a high rate", func(t *testing.T) {
		t.Parallel()
		s := stage(t, Config{Seed: 1, Switches: 300}).boot()
		s.Network.Impose(Rule{Kinds: Batches, To: s.Nodes[:1], For: time.Hour})
		s.Load(4000)
		s.run(800 * time.Millisecond)
		s.wantNoWaitOver(200 * time.Millisecond)
	})
}

func TestStarvedClusterKeepsAnHonestLeaderThroughABurst(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.starve(s.Nodes, 20*time.Millisecond)
	s.run(time.Second)
	s.burst()
	s.run(time.Second)
	s.wantTerm(1)
}

func TestAControllerThatIsCutOffPilesUpFewCopies(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.Network.Impose(Rule{Kinds: ^Kinds(0), To: s.Nodes[3:4], For: time.Hour})
	s.run(700 * time.Millisecond)
	copies := s.copies(s.Nodes[3])
	if s.run(500 * time.Millisecond); *copies > 6*10*20 {
		t.Errorf("%d copies were sent in ten heartbeats", *copies)
	}
}
