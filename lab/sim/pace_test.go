package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// escalations counts the copies of reports that are sent as overdue from now on.
func (s scene) escalations() *int {
	count := new(int)
	s.sent(Batches, func(m *pb.PeerMessage) bool {
		if m.GetBatch().Overdue {
			*count += len(m.GetBatch().Entries)
		}
		return false
	})
	return count
}

func TestTwoStoppedLeadersCostLittleMoreThanOne(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.Load(1000)
	s.run(200 * time.Millisecond)
	// Only the leader's own site gets its last blocks.
	s.Network.Impose(Rule{Kinds: Blocks, From: s.Nodes[:2], To: s.Nodes[3:], For: time.Hour})
	s.run(5 * time.Millisecond)
	s.Nodes[0].Kill()
	s.Nodes[1].Kill()
	s.run(500 * time.Millisecond)
	s.wantTerm(3)
	if t.Log(s.slowest()); s.slowest() > 190*time.Millisecond {
		t.Error("a report waited too long")
	}
}

func TestIdleClusterRidesOutAHiccupAndStaysFreshThroughADeath(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.run(1200 * time.Millisecond)
	s.Network.Impose(Rule{Kinds: Blocks, For: 150 * time.Millisecond, Hold: true})
	s.run(time.Second)
	s.wantTerm(1)
	s.Nodes[0].Kill()
	s.Nodes[1].Kill()
	for range 100 {
		if s.run(10 * time.Millisecond); !every(s.Nodes[2:], (*Node).Fresh) {
			t.Fatal("answers turned stale")
		}
	}
}

func TestForgersVotesStillCountAndTheirSwitchesAreSentAway(t *testing.T) {
	t.Parallel()
	s, _ := attack(t, 3, 700*time.Millisecond, lieOf(workload.Forge), lieOf(workload.Accuse))
	for range 20 {
		if s.run(50 * time.Millisecond); s.Nodes[3].Fresh() || s.Nodes[4].Fresh() {
			t.Fatal("a liar takes reports that it cannot pass on")
		}
	}
	s.Nodes[5].Kill()
	s.Nodes[6].Kill()
	height := s.Oracle.Top.Header.Height
	if s.run(200 * time.Millisecond); s.Oracle.Top.Header.Height < height+5 {
		t.Error("the liars' votes make no quorum")
	}
}

func TestLiarThatHasJustStoppedHelpsToReplaceADeadLeader(t *testing.T) {
	t.Parallel()
	s, gang := attack(t, 3, 300*time.Millisecond, lieOf(workload.Forge))
	s.Nodes[5].Kill()
	s.run(400 * time.Millisecond)
	gang.Honest(s.Nodes[3])
	s.Nodes[0].Kill()
	s.await("the next leader commits", 250*time.Millisecond, func() bool { return s.Oracle.Top.Header.Term == 2 })
}

func TestBurstOnSlowMachinesDeposesNobodyAndIsNotCopied(t *testing.T) {
	t.Parallel()
	const burst = 1200
	s := stage(t, Config{Seed: 1, Switches: 300}).boot()
	for _, n := range s.Nodes {
		n.DiskRate, n.JobTime = 300<<10, 20*time.Millisecond
	}
	copies := s.escalations()
	for i := range burst {
		s.Switches[i%len(s.Switches)].ReportFlows(0, 1)
	}
	s.await("the burst is saved", 2*time.Second, s.Saved)
	s.run(300 * time.Millisecond)
	s.wantTerm(1)
	// Escalating all of it would take 18 copies of each report.
	if t.Log(*copies, s.slowest()); *copies > 3*burst {
		t.Error("too much was escalated")
	}
}

// The leader gets no report but those that are escalated, which is as if it served only them.
func TestServingOnlyWhatIsEscalatedCannotThrottle(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Switches: 300}).boot()
	s.Network.Filter = func(_, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if b := m.GetBatch(); b != nil && !b.Overdue && to == s.Nodes[0] {
			return nil
		}
		return m
	}
	s.Load(4000)
	s.run(time.Second)
	if t.Log(s.slowest()); s.slowest() > 200*time.Millisecond {
		t.Error("a report waited too long")
	}
}

func TestALeaderThatCreepsInSpellsIsDeposedInTheEnd(t *testing.T) {
	t.Parallel()
	s, _ := attack(t, 0, time.Second, lieOf(workload.Creep), lieOf(workload.Creep))
	s.await("an honest controller leads", 30*time.Second, func() bool { return s.Oracle.Top.Header.Term > 2 })
	t.Log(s.Now())
}

func TestALargeHealthyClusterEscalatesNothing(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 31}).boot()
	s.Load(300)
	s.run(100 * time.Millisecond)
	copies := s.escalations()
	if s.run(300 * time.Millisecond); *copies > 0 {
		t.Errorf("%d copies of reports were escalated", *copies)
	}
}
