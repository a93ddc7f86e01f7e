package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// copies counts the entries that a node sends from now on, or with nil that any does, past the first
// copy of each to each peer.
func (s scene) copies(of *Node) *int {
	type delivery struct {
		from, to *Node
		entry    ident.Hash
	}
	count, sent := new(int), map[delivery]bool{}
	s.Network.Filter = func(from, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
		for _, id := range cert.EntryIDs(m.GetLane().GetBatch().GetBatch().GetEntries()) {
			if d := (delivery{from, to, id}); !sent[d] {
				sent[d] = true
			} else if of == nil || from == of {
				*count++
			}
		}
		return m
	}
	return count
}

func TestTwoStoppedLeadersCostLittleMoreThanOne(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.Load(1000)
	s.run(200 * time.Millisecond)
	// Only the leader's own site gets its last cuts.
	s.Network.Impose(Rule{Kinds: Cuts, From: s.Nodes[:2], To: s.Nodes[3:], For: time.Hour})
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
	s.Network.Impose(Rule{Kinds: Cuts, For: 150 * time.Millisecond, Hold: true})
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

func TestLiarThatHasStoppedSoonHelpsToReplaceADeadLeader(t *testing.T) {
	t.Parallel()
	s, gang := attack(t, 3, 300*time.Millisecond, lieOf(workload.Forge))
	s.Nodes[5].Kill()
	s.run(400 * time.Millisecond)
	gang.Honest(s.Nodes[3])
	s.Nodes[0].Kill()
	s.await("the next leader commits", promise/2, func() bool { return s.Oracle.Top.Header.Term == 2 })
}

func TestBurstOnSlowMachinesDeposesNobodyAndIsNotCopied(t *testing.T) {
	t.Parallel()
	const burst = 1200
	s := stage(t, Config{Seed: 1, Switches: 300}).boot()
	for _, n := range s.Nodes {
		n.DiskRate, n.JobTime = 300<<10, 20*time.Millisecond
	}
	copies := s.copies(nil)
	for i := range burst {
		s.Switches[i%len(s.Switches)].ReportFlows(0, 1)
	}
	s.await("the burst is saved", 2*time.Second, s.Saved)
	s.run(300 * time.Millisecond)
	s.wantTerm(1)
	if t.Log(*copies, s.slowest()); *copies > 3*burst {
		t.Error("too much was sent again")
	}
}

func TestALargeHealthyClusterSendsNothingTwice(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 31}).boot()
	s.Load(300)
	s.run(100 * time.Millisecond)
	copies := s.copies(nil)
	if s.run(300 * time.Millisecond); *copies > 0 {
		t.Errorf("%d copies of reports were sent", *copies)
	}
}

// The oracle fails the run if what the homes send again is held against them.
func TestRepeatingLargeReportsThroughAnOutageIsNoOffence(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.run(200 * time.Millisecond)
	for _, n := range s.Nodes[4:] {
		n.Kill()
	}
	for _, sw := range s.Switches {
		for i := range uint32(4) {
			sw.ReportFlows(512*i, 512)
		}
	}
	s.run(20 * time.Second)
	s.Nodes[4].Start()
	s.await("all is saved", 3*time.Second, s.Saved)
}
