package sim

import (
	"testing"
	"time"
)

func (s scene) setClocks(skews ...time.Duration) {
	for i, n := range s.Nodes {
		n.Kill()
		n.Skew = skews[i%len(skews)]
		n.Start()
	}
}

func (s scene) awaitRightTime(limit time.Duration) {
	s.t.Helper()
	s.await("block time is right", limit, func() bool { return s.blockTimeError().Abs() < 200*time.Millisecond })
}

func TestBlockTimeComesBackWithTheClocks(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{24 * time.Hour, 15 * time.Second, 3 * time.Second, -30 * time.Minute} {
		s := stage(t, Config{Seed: 1}).boot()
		s.setClocks(skew)
		s.await("block time follows the clocks", 2*time.Second, func() bool { return (s.blockTimeError() - skew).Abs() < time.Second })
		s.setClocks(0)
		s.awaitRightTime(time.Second)
		s.save(time.Second)
	}
}

func TestBlockTimeComesBackWithoutARestart(t *testing.T) {
	t.Parallel()
	s, ahead := stage(t, Config{Seed: 1}), time.Duration(0)
	for _, n := range s.Nodes {
		n.Wall = func(now time.Time) time.Time { return now.Add(ahead) }
	}
	s.boot().Load(100)
	ahead = 24 * time.Hour
	s.await("block time follows the clocks", time.Second, func() bool { return s.blockTimeError() > time.Hour })
	ahead = 0
	s.awaitRightTime(time.Second)
	s.run(3 * time.Second)
	if s.wantTerm(2); s.slowest() > 150*time.Millisecond {
		t.Errorf("a report waited %v", s.slowest())
	}
}

func TestBareQuorumPutsBlockTimeRight(t *testing.T) {
	t.Parallel()
	s, ahead := stage(t, Config{Seed: 1, Controllers: 4}), time.Hour
	for _, n := range s.Nodes {
		n.Wall = func(now time.Time) time.Time { return now.Add(ahead) }
	}
	s.boot().Nodes[3].Kill()
	ahead = 0
	s.awaitRightTime(time.Second)
}

func TestLeaderThatHoldsTimeBackLosesItsTerm(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		speed  float64
		within time.Duration
	}{"frozen": {0, time.Second}, "slow": {0.3, 2 * time.Second}, "just fast enough": {0.55, 24 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stage(t, Config{Seed: 1, Controllers: 4})
			var began time.Time
			s.Nodes[0].Wall = func(now time.Time) time.Time {
				if began.IsZero() {
					return now
				}
				return began.Add(time.Duration(c.speed * float64(now.Sub(began))))
			}
			s.boot()
			began = s.Nodes[0].clock()
			s.await("the leader is deposed", c.within, func() bool { return s.Oracle.Top.Header.Term > 1 })
			s.awaitRightTime(100 * time.Millisecond)
		})
	}
}

// A leader may use up all that the voters allow for its clock. Its successor must not pay for that.
func TestSuccessorOfALeaderWithAFastClockKeepsItsTerm(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 4})
	s.Nodes[0].Skew, s.Nodes[1].Skew = 9*time.Second, -900*time.Millisecond
	s.boot().Nodes[0].Kill()
	s.run(200 * time.Millisecond)
	s.Nodes[0].Start()
	s.run(3 * time.Second)
	s.wantTerm(2)
}

func TestLeaderCannotTurnTimeBackAgainstTheVotersClocks(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1})
	s.Nodes[1].Skew = -30 * time.Minute
	s.boot().Nodes[0].Kill()
	s.await("a later leader commits", time.Second, func() bool {
		if s.blockTimeError() < -time.Second {
			t.Fatalf("block time is off by %v", s.blockTimeError())
		}
		return s.Oracle.Top.Header.Term > 2
	})
}

func TestReportsCommitThoughNoTwoClocksAgree(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.setClocks(time.Hour)
	s.save(time.Second)
	s.setClocks(3*time.Minute, -2*time.Minute, time.Minute, 0, 2*time.Minute, -time.Minute, -3*time.Minute)
	for range 10 {
		s.save(10 * time.Second)
		s.run(200 * time.Millisecond)
	}
}
