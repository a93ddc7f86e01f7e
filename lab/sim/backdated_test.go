package sim

import (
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
