package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestLeadersThatHangUpAreReplacedAtOnce(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.Nodes[0].Crash()
	s.Nodes[1].Crash()
	s.awaitTerm(3, 80*time.Millisecond)
	s.wantNoWaitOver(110 * time.Millisecond)
}

func TestBrokenConnectionsToAFewDeposeNobody(t *testing.T) {
	t.Parallel()
	s := storm(t)
	for _, n := range s.Nodes[3:] {
		s.Network.Cut(s.Nodes[0], n)
	}
	s.Network.hangUp(s.Nodes[0])
	s.Network.Heal()
	s.run(time.Second)
	s.wantTerm(1)
}

func TestABurstGivesAPausedLeaderNoMoreTime(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.burst()
	s.run(15 * time.Millisecond)
	s.Nodes[0].Pause()
	s.Nodes[1].Pause()
	s.awaitTerm(3, 150*time.Millisecond)
	s.wantNoWaitOver(190 * time.Millisecond)
}

func TestAHiccupDoesNotCostALeaderItsTerm(t *testing.T) {
	t.Parallel()
	s := storm(t)
	for _, length := range []time.Duration{40 * time.Millisecond, 65 * time.Millisecond} {
		s.Nodes[0].Pause()
		s.run(length)
		s.Nodes[0].Resume()
		s.run(300 * time.Millisecond)
	}
	s.wantTerm(1)
}

func TestLeadersThatAreHeardButHearNothingGiveWay(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.Network.Impose(Rule{Kinds: ^Kinds(0), From: s.Nodes[2:], To: s.Nodes[:2], For: time.Hour})
	s.run(10 * time.Millisecond)
	s.burst()
	s.awaitTerm(3, 200*time.Millisecond)
	s.wantNoWaitOver(210 * time.Millisecond)
}

func TestAVoterThatWasPausedJoinsTheOthersAgainstAStoppedLeader(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.Nodes[3].Pause()
	s.run(120 * time.Millisecond)
	s.Nodes[3].Resume()
	s.run(200 * time.Millisecond)
	s.Nodes[0].Pause()
	s.Nodes[1].Pause()
	s.run(20 * time.Millisecond)
	s.burst()
	s.awaitTerm(3, 130*time.Millisecond)
}

// The leader reads its peers' batches up to 180 ms late, as if a burst had taken its cores and nobody else's.
func TestALeaderThatAloneIsSlowWithABurstKeepsItsTerm(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.Network.Impose(Rule{Kinds: Batches, To: s.Nodes[:1], For: 180 * time.Millisecond, Hold: true})
	complaints := s.sent(Complaints, nil)
	for i := range 400 {
		if sw := s.Switches[i%len(s.Switches)]; !slices.Contains(sw.Homes(), s.Nodes[0]) {
			sw.Report()
		}
	}
	if s.run(500 * time.Millisecond); *complaints > 0 {
		t.Errorf("%d complaints", *complaints)
	}
}

func TestABurstGivesTwoSlowLeadersLittleMoreTime(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Switches: 200, Rate: 1000})
	gang := NewGang(s.Nodes[:2]...)
	s.boot().run(1500 * time.Millisecond)
	s.Load(1000)
	s.run(200 * time.Millisecond)
	gang.Lie(s.Nodes[0], lieOf(workload.Slow))
	gang.Lie(s.Nodes[1], lieOf(workload.Slow))
	s.run(20 * time.Millisecond)
	s.burst()
	s.awaitTerm(3, 400*time.Millisecond)
	s.wantNoWaitOver(210 * time.Millisecond)
}

func TestForgersVotesStillMakeAQuorum(t *testing.T) {
	t.Parallel()
	s, _ := attack(t, 3, 700*time.Millisecond, lieOf(workload.Forge), lieOf(workload.Accuse))
	s.run(time.Second)
	// A liar that all have fined is served no blocks until it has saved up again, and cannot vote meanwhile.
	s.awaitVote(s.Nodes[4], 2*time.Second)
	s.Nodes[5].Kill()
	s.Nodes[6].Kill()
	height := s.Oracle.Top.Header.Height
	if s.run(200 * time.Millisecond); s.Oracle.Top.Header.Height < height+5 {
		t.Error("the liars' votes make no quorum")
	}
}

func TestStandbysKnowOfASilentCarrierBeforeItsTermEnds(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.Nodes[0].Pause()
	s.Nodes[1].Pause()
	s.await("all miss both", 60*time.Millisecond, func() bool {
		return every(s.Nodes[2:], func(n *Node) bool { return len(n.Status.Unable) == 2 })
	})
}

func TestWhatADeadHomeHadSpreadCommitsInTheNextTerm(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.run(200 * time.Millisecond)
	sw := s.Switches[1]
	s.Nodes[0].Pause()
	sw.signed.Seq++
	report := sw.sign(flowReport(0, 1), sw.signed)
	s.Oracle.Signed(report)
	s.Nodes[1].Deliver(replica.Submitted{Entry: report})
	s.run(10 * time.Millisecond)
	s.Nodes[1].Kill()
	s.await("the report commits", 250*time.Millisecond, func() bool { return s.Oracle.Top.View.Position(sw.ID) == sw.signed })
}

func TestTheFarSiteIsPassedOverWhenATermEnds(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.Load(20)
	s.lead(4)
	s.Nodes[4].Crash()
	s.run(promise)
	s.wantTerm(8)
	s.Nodes[4].Start()
	s.run(6 * promise)
	s.wantTerm(8)
	s.wantNoWaitOver(120 * time.Millisecond)
}

func TestAVoterWithSlowAnswersDoesNotPutOffTheEndOfASilentLeader(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.delayPongs(s.Nodes[4:5])
	s.Nodes[0].Pause()
	s.Nodes[1].Pause()
	s.await("the term ends", 120*time.Millisecond, func() bool { return every(s.Nodes[2:], func(n *Node) bool { return n.Status.Term == 3 }) })
}

func TestVotersWithSlowAnswersKeepTheirPatienceWhileOnlyTheLeaderStalls(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.delayPongs(s.Nodes[5:])
	s.Nodes[0].Pause()
	s.run(110 * time.Millisecond)
	s.Nodes[0].Resume()
	s.run(300 * time.Millisecond)
	s.wantTerm(1)
}

func TestSlowAnswersDoNotPutOffTheEndOfLeadersThatFallTogether(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.delayPongs(s.Nodes[2:])
	each(s.Nodes[:2], (*Node).CutPower)
	s.await("the term ends", 75*ms, func() bool { return every(s.Nodes[2:], func(n *Node) bool { return n.Status.Term == 3 }) })
}

// delayPongs stretches some voters' deadlines, by holding up the answers that they get from all but the first two leaders.
func (s scene) delayPongs(voters []*Node) {
	s.t.Helper()
	s.Network.Filter = func(from, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if !slices.Contains(voters, to) || m.GetPong() == nil || slices.Contains(s.Nodes[:2], from) {
			return m
		}
		s.After(60*time.Millisecond, func() { to.Deliver(replica.Received{From: from.Signer.ID, Message: m}) })
		return nil
	}
	s.run(200 * time.Millisecond)
	if got := voters[0].Status.Deadline; got < 120*time.Millisecond {
		s.t.Fatalf("its deadline is only %v", got)
	}
}

func TestAControllerThatIsLongDeadDoesNotShortenALeadersHiccup(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.Nodes[1].CutPower()
	s.run(200 * ms)
	s.Nodes[0].Pause()
	s.run(60 * ms)
	s.Nodes[0].Resume()
	s.run(300 * ms)
	s.wantTerm(1)
}

func TestASiteThatIsCutOffComplainsOfNoLaterTerm(t *testing.T) {
	t.Parallel()
	s := storm(t)
	later := s.sent(Complaints, func(m *pb.PeerMessage) bool { return m.GetVote().Term > 1 })
	s.Network.Isolate(s.Nodes[5:]...)
	if s.run(promise); *later > 0 {
		t.Errorf("%d such complaints", *later)
	}
}

func TestALeaderKeepsItsTermWhileAllHostsStallByTurns(t *testing.T) {
	t.Parallel()
	s := storm(t)
	stall := func(n *Node, length time.Duration) {
		n.Pause()
		s.run(length)
		n.Resume()
		s.run(200 * ms)
	}
	for _, n := range s.Nodes[1:] {
		stall(n, 80*ms)
	}
	stall(s.Nodes[0], 160*ms)
	s.wantTerm(1)
}

// The hosts stall as in the test above, but the leader's turn comes first.
func TestALeaderKeepsItsTermWhenItsHostIsTheFirstToStall(t *testing.T) {
	t.Parallel()
	s := storm(t)
	s.Nodes[0].Pause()
	s.run(160 * ms)
	s.Nodes[0].Resume()
	s.run(200 * ms)
	s.wantNoWaitOver(promise)
	known.Bug(t, "boot-deposes-leader", "honest leaders replaced", int(s.Oracle.Top.Header.Term)-1, 1)
}
