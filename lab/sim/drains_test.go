package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// drain drains a switch from now on, and returns a check that runs the scene until the drain has ended, and demands that it ends on time.
func (s scene) drain(length time.Duration) (endsOnTime func()) {
	s.t.Helper()
	end := s.now + length
	until := s.start.Add(end).UnixMicro()
	s.Operators.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: new(pb.PlanPort), Until: until, Reason: "works"}}})
	s.await("the drain is saved", time.Second, func() bool { return !s.Operators.Busy() })
	s.run(promise / 5)
	return func() {
		s.t.Helper()
		s.await("the drain ends", length+time.Second, func() bool { return s.Oracle.Top.Header.Time >= until })
		if s.now < end || s.now > end+promise {
			s.t.Errorf("it ends at %v, and not at %v", s.now, end)
		}
		if s.slowest() > promise/2 {
			s.t.Errorf("a report waited %v", s.slowest())
		}
	}
}

// stepped returns a booted scene under load, and what each node's time of day is ahead by.
func stepped(t *testing.T) (scene, []time.Duration) {
	s, ahead := steppedAtRest(t, 1)
	s.Load(100)
	return s, ahead
}

func steppedAtRest(t *testing.T, seed uint64) (scene, []time.Duration) {
	s := stage(t, Config{Seed: seed})
	ahead := make([]time.Duration, len(s.Nodes))
	for i, n := range s.Nodes {
		n.Wall = func(now time.Time) time.Time { return now.Add(ahead[i]) }
	}
	return s.boot(), ahead
}

func TestTwoLeadersCannotEndADrainEarly(t *testing.T) {
	t.Parallel()
	s, ahead := stepped(t)
	ahead[0], ahead[1] = 9*time.Second, 9*time.Second
	s.run(promise)
	s.drain(12 * time.Second)()
}

func TestADrainOutlastsAStepOfAllClocks(t *testing.T) {
	t.Parallel()
	for _, steps := range [][]time.Duration{{24 * time.Hour}, {2 * time.Second}, {-time.Hour, 0}} {
		s, ahead := stepped(t)
		endsOnTime := s.drain(6 * time.Second)
		for _, step := range steps {
			for i := range ahead {
				ahead[i] = step
			}
			s.run(2 * time.Second)
		}
		endsOnTime()
		s.await("block time follows the clocks again", time.Second, func() bool { return (s.blockTimeError() - ahead[0]).Abs() < time.Second })
	}
}

func TestAClockThatIsPutRightDuringADrainCounts(t *testing.T) {
	t.Parallel()
	s, ahead := stepped(t)
	endsOnTime := s.drain(10 * time.Second)
	n := s.Nodes[1]
	n.Kill()
	ahead[1] = -time.Hour
	n.Start()
	s.run(2 * time.Second)
	ahead[1] = 0
	s.Nodes[0].Crash()
	s.run(4 * time.Second)
	s.wantTerm(2)
	endsOnTime()
}

func TestClocksThatAreSetAfterABootEndADrainThatRanOutMeanwhile(t *testing.T) {
	t.Parallel()
	const outage = time.Hour
	for _, atBoot := range []time.Duration{-1000 * 24 * time.Hour, -time.Minute, 0, outage / 4} {
		s, ahead := stepped(t)
		s.drain(outage / 2)
		for i, n := range s.Nodes {
			n.Crash()
			ahead[i] = atBoot
		}
		for _, n := range s.Nodes {
			n.Start()
		}
		s.run(2 * time.Second)
		for i := range ahead {
			ahead[i] = outage
		}
		s.await("block time follows the clocks", time.Second, func() bool { return (s.blockTimeError() - outage).Abs() < time.Second })
	}
}

func TestAControllerSaysWhyItsClockAndTheBlocksDiffer(t *testing.T) {
	t.Parallel()
	s, ahead := stepped(t)
	says := func(n *Node, text string) {
		s.await(n.String()+" says "+text, time.Second, func() bool { return strings.Contains(n.Status.Why, text) })
	}
	ahead[5] = time.Minute
	says(s.Nodes[5], "ahead of the certified blocks")
	s.drain(time.Hour)
	ahead[6] = time.Minute
	if says(s.Nodes[6], "until the last drain has ended"); s.Nodes[4].Status.Why != "" {
		t.Errorf("one whose clock is right says %q", s.Nodes[4].Status.Why)
	}
}
