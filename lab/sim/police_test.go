package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/replica/police"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// cutOff has a node hold so many offences against a liar that it stops reading it.
func (s scene) cutOff(witness, liar *Node) (holds func() bool) {
	s.t.Helper()
	liar.Faulty = true
	for range 20 {
		witness.Deliver(replica.Abused{From: liar.Signer.ID, Err: errors.New("junk")})
	}
	holds = func() bool { return slices.Equal(witness.Status.CutOff, []ident.Member{liar.Signer.ID}) }
	if s.run(2 * time.Second); !holds() {
		s.t.Fatal("it is not cut off for long")
	}
	return holds
}

func TestAStaleControllerHearsItsBannedPeersAgain(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	holds := s.cutOff(s.Nodes[1], s.Nodes[6])
	s.Nodes[4].Kill()
	s.Nodes[5].Kill()
	s.Network.Cut(s.Nodes[3], s.Nodes[1])
	s.await("it is read again", 1700*time.Millisecond, func() bool { return !holds() })
}

// Five honest controllers are connected, which is all that the promise asks for.
func TestFormerFloodersAreHeardAsSoonAsTheyAreNeeded(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.Load(200)
	for _, flooder := range s.Nodes[3:5] {
		flooder.Faulty = true
		for range 20 {
			each(where(s.Nodes, func(n *Node) bool { return !slices.Contains(s.Nodes[3:5], n) }), func(n *Node) { n.Deliver(replica.Abused{From: flooder.Signer.ID, Err: errors.New("junk")}) })
		}
	}
	if s.run(time.Second); len(s.Nodes[0].Status.CutOff) != 2 {
		t.Fatalf("only %v are cut off", s.Nodes[0].Status.CutOff)
	}
	for _, sw := range s.Switches {
		sw.Slowest = 0
	}
	each(s.Nodes[5:], (*Node).CutPower)
	if s.run(3 * time.Second); s.slowest() > promise || !every(s.Nodes[:5], (*Node).Fresh) {
		t.Errorf("a report waited for %v:%s", s.slowest(), s.Summary())
	}
	t.Log(s.slowest())
}

// A liar's own word on its freshness is worth nothing, so it is the honest homes that send its switches away: at once by
// calling it silent, and for good by the record of its conviction.
func TestForgersSwitchesAreSentAwayAndItsVotesStillCount(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1})
	forger, witness := s.Nodes[3], s.Nodes[1]
	gang := NewGang(forger)
	s.boot().Load(60)
	caught := offences(witness)
	gang.Lie(forger, lieOf(workload.Forge))
	s.await("it is caught", promise, func() bool { return *caught > 0 })
	for range 200 {
		if !slices.Contains(witness.Status.Unable, forger.Signer.ID) && !witness.Head.View.Standing(forger.Signer.ID).Convicted {
			t.Fatal("its switches are not told to leave")
		}
		s.run(5 * time.Millisecond)
	}
	s.wantConvicted(forger)
	s.Nodes[5].Kill()
	s.Nodes[6].Kill()
	for _, sw := range s.Switches {
		sw.Slowest = 0
		sw.Report()
	}
	// The load goes on, so there may be no moment at which nothing waits.
	if s.run(400 * time.Millisecond); s.slowest() > 200*time.Millisecond {
		t.Errorf("a report waited for %v", s.slowest())
	}
}

// These lies leave dead branches, or batches that follow nothing, in the liar's lane. So does an owner that keeps restarting.
func TestALaneWorksAgainOnceItsOwnerStopsLying(t *testing.T) {
	t.Parallel()
	for _, kind := range []workload.LieKind{workload.Jam, workload.Rival, workload.Gaps, workload.Stuff, workload.Echo, workload.Replay, workload.Accuse} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			s := besiege(t, 5, 6)
			s.gang.Steal(s.Switches[0])
			s.endure(kind)
			for _, n := range s.Nodes[5:] {
				s.gang.Honest(n)
			}
			s.run(police.MostDebt + 2*promise)
			for _, n := range s.Nodes[5:] {
				named := s.sent(Cuts, func(m *pb.PeerMessage) bool {
					cut, err := lanes.ParseCut(s.Oracle.Roster(), m.GetLane().GetCut().GetCut())
					return err == nil && slices.ContainsFunc(cut.Batches, func(id lanes.ID) bool { return id.Owner == n.Signer.ID })
				})
				s.await("a cut names a batch of "+n.String(), promise, func() bool { return *named > 0 })
			}
			s.wantTerm(1)
		})
	}
}

func TestAWindowOfForgeriesCostsItsSenderSeconds(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1})
	gang := NewGang(s.Nodes[6])
	refused := offences(s.boot().Nodes[1])
	gang.Lie(s.Nodes[6], lieOf(workload.Swamp))
	s.run(5 * time.Second)
	if s.wantConvicted(); gang.Acts()["swamp/batch"] < 8 || *refused != 2 {
		t.Errorf("%d of these batches were checked: %v", *refused, gang.Acts())
	}
}

func TestALeaderThatCramsItsCutsDelaysLittle(t *testing.T) {
	t.Parallel()
	s := besiege(t, 0, 1)
	s.gang.Steal(s.Switches[0])
	checked := 0
	s.Nodes[6].Watch = func(e *replica.Effects) {
		s.committed(e)
		for _, job := range e.Jobs {
			checked += job.Entries
		}
	}
	if s.endure(workload.Cram, "report"); checked < 10_000 || slices.Max(s.waits) > 200*time.Millisecond {
		t.Errorf("a voter checked %d entries, and a report waited for %v", checked, slices.Max(s.waits))
	}
}

// The voters stand still for most of the time, which their clocks leave out, and their slow answers stretch the deadline.
func TestARushingLeaderIsDeposedByStarvedVoters(t *testing.T) {
	t.Parallel()
	s := besiege(t, 0)
	s.starve(s.Nodes[1:], 20*time.Millisecond)
	s.run(time.Second)
	s.gang.Lie(s.Nodes[0], lieOf(workload.Rush))
	s.awaitTerm(2, promise)
}
