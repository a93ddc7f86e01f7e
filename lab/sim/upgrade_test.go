package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const lastRelease, thisRelease = evidence.CurrentRules - 1, evidence.CurrentRules

// install restarts each node in turn with a release.
func (s scene) install(release evidence.Rules, nodes ...*Node) {
	s.t.Helper()
	for _, n := range nodes {
		n.Kill()
		s.run(50 * time.Millisecond)
		n.Rules = release
		if n.Start(); !n.Faulty {
			s.awaitVote(n, 2*time.Second)
		}
	}
}

func (s scene) finalize() { s.Operators.Change(&pb.PlanEdit{Rules: uint32(thisRelease)}) }

func (s scene) finalized() bool { return s.Oracle.Top.View.Rules() == thisRelease }

func TestTheRulesMoveOnlyWhenTheOperatorsFinalize(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Rules: lastRelease})
	gang := NewGang(s.Nodes[0])
	stop := s.boot().Load(60)
	gang.Lie(s.Nodes[0], lieOf(workload.Equivocate))
	for _, release := range []evidence.Rules{thisRelease, lastRelease, thisRelease} {
		if s.install(release, s.Nodes...); s.finalized() {
			t.Fatal("the rules have moved by themselves")
		}
	}
	s.finalize()
	s.await("the change commits", time.Second, func() bool { return !s.Operators.Busy() })
	if !s.finalized() {
		t.Error("the change's own block is under the earlier rules")
	}
	stop()
	if s.save(time.Second); s.slowest() > promise {
		t.Errorf("a report waited for %v", s.slowest())
	}
}

// One of them follows the log as the rules move, and the other has to catch up across the move.
func TestControllersThatAreLeftBehindHaltAndBlameNobody(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Rules: lastRelease}).boot()
	stop := s.Load(60)
	s.install(thisRelease, s.Nodes[:5]...)
	old := s.Nodes[5:]
	blamed := []*int{offences(old[0]), offences(old[1])}
	old[1].Kill()
	s.finalize()
	s.await("the rules move", time.Second, s.finalized)
	s.run(3 * time.Second)
	old[1].Start()
	s.await("both halt", 2*time.Second, func() bool {
		return every(old, func(n *Node) bool {
			return n.Status.Phase == replica.Halted && strings.Contains(n.Status.Why, "knows only up to")
		})
	})
	for i, n := range old {
		if *blamed[i] > 0 || n.Head.View.Rules() != lastRelease {
			t.Errorf("%v is under rules %d, and holds %d offences against its peers", n, n.Head.View.Rules(), *blamed[i])
		}
	}
	s.install(thisRelease, old...)
	stop()
	s.Nodes[0].Kill()
	s.Nodes[1].Kill()
	s.save(2 * time.Second)
}

// The operators ignore every check, and controllers change releases at any moment, some with the move half agreed. The log
// may stand still, but it never forks, and it goes on once all have been upgraded.
func TestNoMixOfReleasesForksTheLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := stage(t, Config{Seed: seed, Rules: lastRelease})
			liars := s.Nodes[seed%6:][:seed%3]
			gang := NewGang(liars...)
			stop := s.boot().Load(30)
			for _, n := range liars {
				gang.Lie(n, lieOf(Lies[s.Rand.IntN(len(Lies))]))
			}
			restart := func(n *Node, release evidence.Rules) {
				if n.Kill(); n.Head.View.Rules() <= release { // An earlier release does not open a later one's folder.
					n.Rules = release
				}
				n.Start()
			}
			for _, n := range s.some(0.7) {
				restart(n, thisRelease)
			}
			s.run(200 * time.Millisecond)
			s.finalize()
			for range 12 {
				s.run(s.Within(80 * time.Millisecond))
				restart(s.Nodes[s.Rand.IntN(len(s.Nodes))], lastRelease+evidence.Rules(s.Rand.IntN(2)))
			}
			for _, n := range s.Nodes {
				restart(n, thisRelease)
			}
			s.await("the rules move", 10*time.Second, s.finalized)
			stop()
			s.save(5 * time.Second)
		})
	}
}

// More than f go back to the last release just as the move is handed in, so no block with it can be certified.
// Those go on putting its batch back, and in a quiet network nothing else takes its place.
func TestAMoveThatTooManyCannotFollowIsGivenUpOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(7) {
		s := stage(t, Config{Seed: seed, Rules: lastRelease}).boot()
		nodes := slices.Concat(s.Nodes[seed:], s.Nodes[:seed])
		upgraded, givenUp := nodes[:4], 0
		s.install(thisRelease, upgraded...)
		s.install(lastRelease, nodes[4:]...)
		upgraded[0].Watch = func(e *replica.Effects) {
			if e.DroppedChange {
				givenUp++
			}
		}
		move := must.Get(s.Cluster.Sign(s.Oracle.Top.View.Plan(), &pb.PlanEdit{Rules: uint32(thisRelease)}))
		s.Operators.rules = thisRelease
		each(upgraded, func(n *Node) { n.Deliver(replica.Submitted{Entry: must.Get(evidence.Parse(move.Entry()))}) })
		if s.run(6 * time.Second); givenUp != 1 || s.finalized() {
			t.Fatalf("seed %d: it is given up %d times, and the rules are %d", seed, givenUp, s.Oracle.Top.View.Rules())
		}
		s.save(promise)
		s.install(thisRelease, nodes[4:]...)
		s.finalize()
		s.await("the rules move once all can", time.Second, s.finalized)
	}
}
