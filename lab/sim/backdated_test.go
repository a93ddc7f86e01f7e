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
