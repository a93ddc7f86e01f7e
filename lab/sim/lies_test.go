package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// promise is the latency that the simulated clusters promise.
const promise = 500 * time.Millisecond

// attack has the first nodes of a busy cluster tell one lie each, and checks that they really did.
func attack(t *testing.T, first int, length time.Duration, lies ...workload.Lie) (scene, *Gang) {
	t.Helper()
	s := stage(t, Config{Seed: 1})
	liars := s.Nodes[first : first+len(lies)]
	gang := NewGang(liars...)
	s.boot().Load(60)
	s.run(100 * time.Millisecond)
	for i, lie := range lies {
		gang.Lie(liars[i], lie)
	}
	s.run(length)
	if acts := gang.Acts(); acts[string(lies[0].Kind)] == 0 {
		t.Errorf("the attack never took place: %v", acts)
	}
	if s.slowest() > promise {
		t.Errorf("a report waited for %v", s.slowest())
	}
	return s, gang
}

func lieOf(kind workload.LieKind) workload.Lie {
	return workload.Lie{Kind: kind, Every: 2 * time.Second}
}

var provable = map[workload.LieKind]bool{workload.Forge: true, workload.Replay: true, workload.Equivocate: true}

// Each lie is told by the leader alone, with the next leader, and with the next leader telling another.
func TestEveryLieConvictsOnlyWhatIsProvable(t *testing.T) {
	t.Parallel()
	for i, kind := range Lies {
		other := Lies[(i+4)%len(Lies)]
		for _, kinds := range [][]workload.LieKind{{kind}, {kind, kind}, {kind, other}} {
			t.Run(fmt.Sprint(kinds), func(t *testing.T) {
				t.Parallel()
				var lies []workload.Lie
				for _, k := range kinds {
					lies = append(lies, lieOf(k))
				}
				s, _ := attack(t, 0, 800*time.Millisecond, lies...)
				var guilty []*Node
				for i, k := range kinds {
					if provable[k] {
						guilty = append(guilty, s.Nodes[i])
					}
				}
				s.wantConvicted(guilty...)
			})
		}
	}
}

func TestLyingFollowersAreConvictedAndDeposeNobody(t *testing.T) {
	t.Parallel()
	for _, kind := range []workload.LieKind{workload.Forge, workload.Replay, workload.Equivocate} {
		s, _ := attack(t, 3, 500*time.Millisecond, lieOf(kind), lieOf(workload.Accuse))
		s.wantConvicted(s.Nodes[3])
		s.wantTerm(1)
	}
}

func TestBadLeadersAreReplacedInTime(t *testing.T) {
	t.Parallel()
	slow, censor := lieOf(workload.Slow), lieOf(workload.Censor)
	for name, c := range map[string]struct {
		lies            []workload.Lie
		length, longest time.Duration
	}{
		"slow":             {[]workload.Lie{slow}, 600 * time.Millisecond, 250 * time.Millisecond},
		"censor":           {[]workload.Lie{censor}, time.Second, 250 * time.Millisecond},
		"censor one":       {[]workload.Lie{{Kind: workload.Censor, OneSwitch: true}}, 1500 * time.Millisecond, 250 * time.Millisecond},
		"two slow":         {[]workload.Lie{slow, slow}, time.Second, 400 * time.Millisecond},
		"slow then censor": {[]workload.Lie{slow, censor}, time.Second, 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := attack(t, 0, c.length, c.lies...)
			s.wantTerm(uint64(len(c.lies)) + 1)
			if t.Log(s.slowest()); s.slowest() > c.longest {
				t.Errorf("a report waited for more than %v", c.longest)
			}
		})
	}
}

func TestStarvedOrMisledPeersKeepUp(t *testing.T) {
	t.Parallel()
	for _, kind := range []workload.LieKind{workload.Dark, workload.Equivocate} {
		s, _ := attack(t, 0, 500*time.Millisecond, lieOf(kind))
		for _, victim := range s.Nodes[1:3] {
			s.awaitVote(victim, 150*time.Millisecond)
			top := s.Oracle.Top.Header.Height
			s.await("it keeps up", 50*time.Millisecond, func() bool { return victim.Head.Header.Height >= top })
		}
	}
}

// The oracle checks each lane's order. No switch has to send a report again, and no controller its batch.
func TestChangeOfLeaderLosesNoBatchAndMovesNoData(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Switches: 30}).boot()
	s.Network.Impose(Rule{Kinds: Prepares, For: 70 * time.Millisecond})
	copies, stop := s.copies(nil), s.Load(500)
	s.run(40 * time.Millisecond)
	stop()
	s.run(15 * time.Millisecond)
	s.Nodes[0].Crash()
	inFlight := 0
	for _, b := range s.Oracle.batches {
		if !b.named {
			inFlight++
		}
	}
	s.await("all is saved before any is sent again", resendEvery-55*time.Millisecond, s.Saved)
	if s.wantTerm(2); inFlight < 10 || *copies > 0 {
		t.Errorf("%d batches were in flight, and %d entries were sent again", inFlight, *copies)
	}
}

// It is not listened to, so there may be no proof. Its forgeries stay out, and all know who sent the junk.
func TestFloodingIsNoShelterForAForger(t *testing.T) {
	t.Parallel()
	s, gang := attack(t, 3, 100*time.Millisecond, lieOf(workload.Flood))
	s.wantConvicted()
	gang.Lie(s.Nodes[3], lieOf(workload.Forge))
	s.run(400 * time.Millisecond)
	s.wantConvicted(s.Nodes[3])
}

// Nothing removes a leader that stays inside the deadline, so that must cost little however long it lasts.
func TestALeaderThatCreepsStaysWithinTheTarget(t *testing.T) {
	t.Parallel()
	s, _ := attack(t, 0, 10*time.Second, lieOf(workload.Creep), lieOf(workload.Creep))
	if t.Log(s.slowest(), s.Nodes[6].Status.Term); s.slowest() < 75*time.Millisecond {
		t.Error("it never came near the deadline")
	}
	s.wantNoWaitOver(250 * time.Millisecond)
}

func TestAReplayUnderAnOldRootIsRecordedAndConvictsNobody(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	stop, late, witness := s.Load(300), s.Nodes[3], s.Nodes[1]
	var old lanes.ID
	var batch *pb.Batch
	s.sent(Batches, func(m *pb.PeerMessage) bool {
		if ids, _ := lanes.ParseIDs(m.GetLane().GetBatch().Id); ids[0].Owner == late.Signer.ID {
			old, batch = ids[0], m.GetLane().GetBatch().Batch
		}
		return true
	})
	s.run(100 * time.Millisecond)
	stop()
	s.run(2500 * time.Millisecond)
	// The oracle fails the run if the record is more than doubtful, as the sender is honest.
	count := offences(witness)
	old.From = old.To()
	witness.Deliver(replica.Received{From: late.Signer.ID, Message: lanes.BatchMessage(1, 1, old, batch)})
	if s.run(100 * time.Millisecond); *count != 1 {
		t.Errorf("it is recorded %d times", *count)
	}
	s.wantConvicted()
}

// A certificate for a height does not make final the cut that one voter admitted there. The oracle checks the lane's order.
func TestOwnerKeepsABatchThatOnlyARivalCutNamed(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Switches: 30}).boot()
	leader, owner := s.Nodes[0], s.Nodes[3]
	leader.Faulty = true
	var rival *pb.PeerMessage
	var height uint64
	s.Network.Filter = func(from, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
		cut, err := lanes.ParseCut(s.Oracle.Roster(), m.GetLane().GetCut().GetCut())
		switch {
		case KindOf(m) != Cuts || m.GetLane().Term > 1:
		case rival != nil && (from == owner || to == owner || from == leader && (err != nil || cut.Wire.Height > height)):
			return nil
		case from == leader && to != owner && rival != nil:
			return rival
		case from == leader && slices.ContainsFunc(cut.Batches, func(id lanes.ID) bool { return id.Owner == owner.Signer.ID }):
			empty := proto.CloneOf(cut.Wire)
			empty.Batches = nil
			rival, height = signedCut(leader.Signer, empty), empty.Height
			s.After(5*time.Millisecond, func() { owner.Deliver(replica.Received{From: 1, Message: m}) })
			return rival
		}
		return m
	}
	s.Network.Impose(Rule{Kinds: Cuts, From: s.Nodes[1:], To: s.Nodes[:1], For: time.Hour})
	// Voters that held the batch would put it back themselves.
	s.Network.Impose(Rule{Kinds: Batches, From: []*Node{owner}, To: s.Nodes[1:], For: 100 * time.Millisecond})
	s.Load(500)
	s.await("the next leader commits", time.Second, func() bool { return s.Oracle.Top.Header.Term > 1 })
	s.run(200 * time.Millisecond)
}
