package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// handIn returns a change of the plan that a reader has just handed in.
func (s scene) handIn() replica.Submitted {
	top := s.Oracle.Top
	signed := must.Get(s.Cluster.Sign(top.View.Plan(), &pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: top.View.Plan().Switch(0).Name, Region: "elsewhere", Role: "core"}}}))
	change := must.Get(plan.ParseChange(signed.Bytes()))
	change.Submit(s.Cluster.Reader, time.UnixMicro(top.Header.Time))
	return replica.Submitted{Entry: must.Get(evidence.Parse(change.Entry()))}
}

// The leader keeps a change to itself through a pause of all. It then dates its blocks as if no time had passed.
func TestABackdatedBlockCommitsNoChangeWhoseTimeHasRunOut(t *testing.T) {
	t.Parallel()
	for outage, commits := range map[time.Duration]bool{time.Minute: true, 3 * time.Minute: false} {
		s, behind := stage(t, Config{Seed: 1}), time.Duration(0)
		s.Nodes[0].Wall = func(now time.Time) time.Time { return now.Add(-behind) }
		s.boot()
		change, before := s.handIn(), s.Oracle.Top.View.Plan().Hash()
		for _, n := range s.Nodes {
			n.Pause()
		}
		s.run(outage)
		behind = outage
		for _, n := range s.Nodes {
			n.Resume()
		}
		for range 50 {
			s.Nodes[0].Deliver(change)
			s.run(20 * time.Millisecond)
		}
		s.awaitRightTime(2 * time.Second)
		if s.save(time.Second); (s.Oracle.Top.View.Plan().Hash() != before) != commits {
			t.Errorf("after %v, want the change committed: %t", outage, commits)
		}
	}
}

func TestAVoterWhoseClockIsAheadSitsOutOnlyTheChange(t *testing.T) {
	t.Parallel()
	s, ahead := stage(t, Config{Seed: 1}), time.Duration(0)
	s.Nodes[6].Wall = func(now time.Time) time.Time { return now.Add(ahead) }
	s.boot()
	ahead = time.Hour
	before := s.Oracle.Top.View.Plan().Hash()
	s.Nodes[0].Deliver(s.handIn())
	s.await("the change commits", time.Second, func() bool { return s.Oracle.Top.View.Plan().Hash() != before })
	s.Nodes[4].Kill()
	s.Nodes[5].Kill()
	s.save(time.Second)
	s.wantTerm(1)
}

// Two controllers, the leader among them, keep their clocks through an outage. All are offered the overdue change for as long as the test runs.
func TestAnOverdueChangeHoldsUpNoHonestLeader(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s, behind := stage(t, Config{Seed: seed}), time.Duration(0)
		for _, n := range []*Node{s.Nodes[0], s.Nodes[1+s.Rand.IntN(6)]} {
			n.Wall = func(now time.Time) time.Time { return now.Add(-behind) }
		}
		s.boot()
		change, before := s.handIn(), s.Oracle.Top.View.Plan().Hash()
		s.run(time.Duration(s.Rand.IntN(500)) * time.Millisecond)
		stop, resume := (*Node).Pause, (*Node).Resume
		if seed%2 == 1 {
			stop, resume = (*Node).Crash, (*Node).Start
		}
		for _, n := range s.Nodes {
			stop(n)
		}
		behind = plan.SubmissionLife + time.Duration(11+s.Rand.IntN(60))*time.Second
		s.run(behind)
		var offer func()
		offer = func() {
			for _, n := range where(s.Nodes, (*Node).Running) {
				n.Deliver(change)
			}
			s.After(20*time.Millisecond, offer)
		}
		for _, n := range s.Nodes {
			resume(n)
		}
		offer()
		s.awaitRightTime(5 * time.Second)
		s.save(5 * time.Second)
		terms := s.Oracle.Terms
		if s.run(2 * time.Second); s.Oracle.Terms != terms || s.Oracle.Top.View.Plan().Hash() != before {
			t.Errorf("seed %d: %d more terms; the change committed: %t", seed, s.Oracle.Terms-terms, s.Oracle.Top.View.Plan().Hash() != before)
		}
	}
}

// Two controllers are down, so every vote is needed.
func TestAChangeCommitsThoughNeededClocksAreWrong(t *testing.T) {
	t.Parallel()
	const off = 5 * time.Minute
	for _, skews := range [][]time.Duration{{off}, {off, 1000 * off}, {-off}, {off, -off}, {off, 2 * off, -off, -2 * off}} {
		for seed := range uint64(4) {
			s, ahead := steppedAtRest(t, seed)
			s.Nodes[5].Kill()
			s.Nodes[6].Kill()
			for i, skew := range skews {
				n := (int(seed/2)*3 + i) % 5 // The leader is among them, or is not.
				if ahead[n] = skew; seed%2 == 1 {
					s.Nodes[n].Kill()
					s.Nodes[n].Start()
				}
			}
			s.save(10 * time.Second)
			s.run(3 * time.Second)
			s.save(10 * time.Second)
			change, before := s.handIn(), s.Oracle.Top.View.Plan().Hash()
			for _, n := range s.Nodes[:5] {
				n.Deliver(change)
			}
			s.await(fmt.Sprint("the change commits with ", skews, " and seed ", seed), 10*time.Second, func() bool { return s.Oracle.Top.View.Plan().Hash() != before })
			s.save(10 * time.Second)
		}
	}
}

// The monotonic clocks stand still, and a drain keeps block time from following the others.
func TestNoChangeCommitsLateAfterAllAreSuspendedDuringADrain(t *testing.T) {
	t.Parallel()
	s, ahead := steppedAtRest(t, 1)
	s.drain(time.Hour)
	change, before := s.handIn(), s.Oracle.Top.View.Plan().Hash()
	for i := range ahead {
		ahead[i] = 3 * time.Minute
	}
	s.Nodes[0].Deliver(change)
	if s.run(2 * time.Second); s.Oracle.Top.View.Plan().Hash() != before {
		t.Error("the change committed")
	}
	s.save(5 * time.Second)
}

// To that voter a step of its clock looks like a suspension, and a restart like an outage.
func TestAChangeThatANeededVoterTakesForOverdueHoldsUpNoWrites(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s, ahead := steppedAtRest(t, seed)
		s.Nodes[5].Kill()
		s.Nodes[6].Kill()
		s.save(time.Second)
		before, fast := s.Oracle.Top.View.Plan().Hash(), s.Nodes[seed/2]
		offer := func(change replica.Submitted) {
			for _, n := range s.Nodes[:5] {
				n.Deliver(change)
			}
		}
		change := s.handIn()
		if ahead[seed/2] = 5 * time.Minute; seed%2 == 1 {
			fast.Kill()
			fast.Start()
		}
		offer(change)
		if s.save(5 * time.Second); s.Oracle.Top.View.Plan().Hash() != before {
			t.Fatalf("seed %d: the voter had no doubt", seed)
		}
		s.run(time.Second)
		offer(s.handIn())
		s.await("a new copy commits", 2*time.Second, func() bool { return s.Oracle.Top.View.Plan().Hash() != before })
	}
}
