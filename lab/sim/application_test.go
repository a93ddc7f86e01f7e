package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

func TestWritesKeepThePromisesThroughChaos(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		if _, _, err := Chaos(writesFrom+seed, nil); err != nil {
			t.Errorf("seed %d: %v", writesFrom+seed, err)
		}
	}
}

func TestAStolenApplicationKeySlowsNobodyElse(t *testing.T) {
	t.Parallel()
	const rate, steps = 5000, 100
	s := stage(t, Config{Seed: 1}).boot()
	s.Operators.Grant(rate, rate)
	s.await("the grants are saved", time.Second, func() bool { return !s.Operators.Busy() })
	s.settle().Load(200)
	thief, honest := s.Applications[0], s.Applications[1]
	for range steps {
		thief.Write(evidence.MaxOperations, false, s.Members)
		honest.Write(1, false, func() []*Node { return s.Nodes[3:4] })
		s.run(time.Second / steps)
	}
	s.await("the other application is served", 100*time.Millisecond, honest.Done)
	if got := thief.Saved * evidence.MaxOperations; got < rate/2 || got > rate*3/2 {
		t.Errorf("the thief got %d operations in a second", got)
	}
	if s.wantTerm(1); max(s.slowest(), honest.Slowest) > 80*time.Millisecond || honest.Refused == honest.Saved {
		t.Errorf("a report took %v, and a write %v; %d of %d were refused", s.slowest(), honest.Slowest, honest.Refused, honest.Saved)
	}
}

// The second round comes after a rest, in which every home has known the application and been idle.
func TestIdleHomesChargeForWhatOthersHaveCarried(t *testing.T) {
	t.Parallel()
	const rate, operations = 20, 40
	s := stage(t, Config{Seed: 1}).boot()
	s.Operators.Grant(rate)
	s.await("the grant is saved", time.Second, func() bool { return !s.Operators.Busy() })
	a := s.settle().Applications[0]
	for range 2 {
		a.Write(operations, false, func() []*Node { return s.Nodes[:1] })
		s.await("the first write is saved", promise, a.Done)
		s.settle()
		a.Write(operations, false, s.Members)
		if s.run(operations / rate * time.Second * 3 / 4); a.Done() {
			t.Fatal("the second write has not waited for the rate")
		}
		s.await("the second write is saved", time.Second, a.Done)
		s.run(5 * time.Second)
	}
}
