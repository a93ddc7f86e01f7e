package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestCommitsResumeAfterHoursWithoutAQuorum(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 9, Controllers: 4}).boot()
	s.Nodes[0].CutPower()
	s.Nodes[1].CutPower()
	s.run(time.Minute)
	s.Network.Isolate(s.Nodes[2])
	s.Nodes[2].Pause()
	s.run(2 * time.Hour)
	s.Network.Heal()
	s.Nodes[1].Vouch() // It has been rebooted, and its one other possible witness stays down.
	s.Nodes[1].Start()
	s.Nodes[2].Resume()
	s.save(time.Second)
}

func TestSplitsChangeNoLink(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	stop := s.Load(200)
	s.run(300 * time.Millisecond)
	stop()
	s.await("all is saved", promise, s.Saved)
	root := s.Oracle.Top.View.Root()
	for _, size := range []int{3, 2} {
		minority, majority := s.Nodes[:size], s.Nodes[size:]
		s.Network.Isolate(minority...)
		s.run(600 * time.Millisecond)
		if !every(minority, func(n *Node) bool { return !n.Fresh() }) || !every(majority, func(n *Node) bool { return n.Fresh() == (size == 2) }) {
			t.Errorf("with %d cut off, the wrong nodes are fresh: %s", size, s.Summary())
		}
		s.run(2 * time.Second)
		s.Network.Heal()
		s.await("all are fresh", time.Second, func() bool { return every(s.Nodes, (*Node).Fresh) })
		if !every(s.Nodes, func(n *Node) bool { return n.Head.View.Root() == root }) {
			t.Errorf("the view changed with %d cut off", size)
		}
	}
}

func TestRestartAtEachStepOfALeaderChange(t *testing.T) {
	t.Parallel()
	restartAtEachStep(t, (*Node).Kill)
}

func TestRebootAtEachStepOfALeaderChange(t *testing.T) {
	t.Parallel()
	restartAtEachStep(t, func(n *Node) { n.CutPower(); n.Vouch() })
}

// restartAtEachStep has two controllers down throughout.
func restartAtEachStep(t *testing.T, end func(*Node)) {
	for victim := 1; victim <= 5; victim++ {
		for _, step := range []Kinds{Complaints, TermEnds, Handovers, Cuts, Prepares, Commits} {
			s := stage(t, Config{Seed: uint64(step)}).boot()
			n, struck := s.Nodes[victim], false
			s.Nodes[0].Kill()
			s.Nodes[6].Kill()
			s.run(50 * time.Millisecond)
			s.Network.Filter = func(from, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
				if KindOf(m) == step && (from == n || to == n) && !struck {
					struck = true
					s.After(s.Within(time.Millisecond), func() { end(n); n.Start() })
				}
				return m
			}
			if s.save(time.Second); !struck {
				t.Errorf("%v never came to step %b", n, step)
			}
		}
	}
}

func TestVoterForARivalFollowsTheOthers(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 2}).boot()
	leader, victim, rival := s.Nodes[0], s.Nodes[3], new(pb.Cut)
	leader.Faulty = true
	s.Network.Impose(Rule{Kinds: Cuts, From: s.Nodes[1:], To: []*Node{victim}, For: 70 * time.Millisecond})
	s.Network.Impose(Rule{Kinds: Cuts, From: []*Node{victim}, For: 70 * time.Millisecond})
	s.Network.Filter = func(from, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if from == leader && to == victim && KindOf(m) == Cuts && rival.Height == 0 {
			s.must(rival.UnmarshalVT(m.GetLane().GetCut().GetCut()))
			rival.Time++
			return signedCut(leader.Signer, rival)
		}
		return m
	}
	s.await("it votes for the rival", promise, func() bool {
		vote := s.Oracle.ballots.promisesOf(speaker{4, victim.Head.View.Standing(4).Incarnation}).prepared
		return rival.Height > 0 && vote.GetHeight() == rival.Height && s.Oracle.ballots.blocks[ident.Hash(vote.Block)].Time == rival.Time
	})
	victim.CutPower()
	s.await("the others certify the true block", promise, func() bool { return s.Oracle.Top.Header.Height >= rival.Height })
	victim.Start()
	s.awaitVote(victim, promise)
	if victim.Head.Header.Height < rival.Height || s.Oracle.Rejoins > 0 {
		t.Error("it did not simply follow:", s.Summary())
	}
}

func TestEachDiskIsWipedAndRolledBackInTurn(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 3}).boot()
	s.Load(30)
	for _, n := range s.Nodes {
		backup := n.Disk.Clone()
		s.run(100 * time.Millisecond)
		// The last rollback is to an incarnation that has been replaced.
		for _, lose := range []func(){func() { n.RollBack(backup) }, n.Wipe, func() { n.RollBack(backup) }} {
			lose()
			n.Start()
			s.await("it says why it does not vote", promise, func() bool { return n.Status.Phase == replica.Rejoining && n.Status.Why != "" })
			s.awaitVote(n, time.Second)
		}
	}
	if s.wantConvicted(); s.Oracle.Unseen > 0 || s.Oracle.Rejoins != 3*len(s.Nodes) {
		t.Errorf("%d rejoins, and %d rollbacks went unseen", s.Oracle.Rejoins, s.Oracle.Unseen)
	}
}

// The request to rejoin may commit after the disk that made it is gone.
func TestRollbackAtEachStepOfARejoin(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 3, Controllers: 4}).boot()
	s.Load(30)
	n := s.Nodes[3]
	for wait := time.Duration(0); wait < 200*time.Millisecond; wait += 5 * time.Millisecond {
		backup := n.Disk.Clone()
		s.run(100 * time.Millisecond)
		n.Wipe()
		n.Start()
		s.run(wait)
		n.RollBack(backup)
		n.Start()
		s.run(promise)
		s.awaitVote(n, time.Second)
	}
	if s.wantConvicted(); s.Oracle.Unseen > 0 {
		t.Errorf("%d rollbacks went unseen", s.Oracle.Unseen)
	}
}

func TestPowerFailsAtEveryWrite(t *testing.T) {
	t.Parallel()
	for write := range 30 {
		for _, count := range []int{1, 4} {
			s := stage(t, Config{Seed: uint64(write), Controllers: 4}).boot()
			stop, victims := s.Load(100), s.Nodes[:count]
			s.run(40 * time.Millisecond)
			for _, n := range victims {
				n.FailDisk(write)
				n.Deliver(replica.CheckpointDue{})
			}
			s.await("a write fails", time.Second, func() bool { return !every(victims, (*Node).Running) })
			for _, n := range victims {
				n.CutPower()
				n.Start()
			}
			stop()
			s.save(time.Second)
			s.await("all are fresh", promise, func() bool { return every(s.Nodes, (*Node).Fresh) })
		}
	}
}

func TestCatchUpEndsDespiteTwoLiars(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{1, 300} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			s := stage(t, Config{Seed: 6})
			liars, victim := s.Nodes[1:3], s.Nodes[3]
			gang := NewGang(liars...)
			s.boot().Load(rate)
			for _, n := range liars {
				gang.Lie(n, lieOf(workload.BadSnapshot))
			}
			for range 3 {
				// Peers that have restarted no longer hold the old blocks.
				for _, n := range s.Nodes {
					n.Deliver(replica.CheckpointDue{})
				}
				s.run(100 * time.Millisecond)
				for _, n := range s.Nodes {
					n.Kill()
					n.Start()
				}
				// A disk lost before this would be a third fault, beside the liars.
				s.await("all vote", time.Second, func() bool { return every(s.Nodes[3:], (*Node).Fresh) })
				// Until the peers listen to them again, the liars could serve nothing.
				s.run(time.Second)
				victim.Wipe()
				s.run(300 * time.Millisecond)
				victim.Start()
				s.awaitVote(victim, 5*time.Second)
			}
			if acts := gang.Acts(); acts["bad-snapshot/reply"] == 0 || acts["bad-snapshot/height"] == 0 {
				t.Errorf("the attack never took place: %v", acts)
			}
		})
	}
}

// Blocks are held back for ever longer, so that they arrive at each step of a catch-up.
func TestEachUpdateAppliesOnceWheneverCatchUpStarts(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 7, Controllers: 4})
	victim, height, caughtUp := s.Nodes[3], uint64(0), 0
	victim.Watch = func(e *replica.Effects) {
		for _, c := range e.Commits {
			if c.CaughtUp {
				caughtUp++
			}
			if height += uint64(len(c.Blocks)); height != c.Head.Header.Height {
				s.Fail("%d blocks led to height %d", height, c.Head.Header.Height)
			}
		}
	}
	s.boot().Load(50)
	for lag := 250 * time.Millisecond; lag < 350*time.Millisecond; lag += 4 * time.Millisecond {
		s.Network.Impose(Rule{Kinds: Cuts | Blocks, To: []*Node{victim}, For: lag, Hold: true})
		s.run(lag + 40*time.Millisecond)
	}
	if s.awaitVote(victim, promise); caughtUp < 5 {
		t.Errorf("it caught up only %d times", caughtUp)
	}
}

func TestPausedControllerIsStaleUntilCurrent(t *testing.T) {
	t.Parallel()
	for _, i := range []int{0, 4} {
		s := stage(t, Config{Seed: 8}).boot()
		n := s.Nodes[i]
		s.Load(100)
		n.Pause()
		s.run(time.Second)
		missed, buffered := s.Oracle.Top.Header.Height, len(n.process.inbox)
		n.Resume()
		s.await("it is fresh", promise, n.Fresh)
		if n.Head.Header.Height < missed || buffered < 500 {
			t.Errorf("%v is fresh at height %d of %d, after %d buffered events", n, n.Head.Header.Height, missed, buffered)
		}
	}
}

func TestControllerWithASlowClockSaysSo(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 4})
	slow := s.Nodes[2]
	slow.Skew = -time.Minute
	s.await("it follows", time.Second, func() bool { return slow.Head.Header.Height > 2 })
	if !strings.Contains(slow.Status.Why, "clock") || s.Nodes[1].Status.Why != "" {
		t.Error(s.Summary())
	}
}
