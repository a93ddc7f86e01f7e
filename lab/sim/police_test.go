package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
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

func TestAPardonEndsABan(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	holds := s.cutOff(s.Nodes[1], s.Nodes[6])
	s.Operators.Pardon(s.Nodes[6])
	s.await("it is read again", promise, func() bool { return !holds() })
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
		if !slices.Contains(witness.Status.Silent, forger.Signer.ID) && !witness.Head.View.Standing(forger.Signer.ID).Convicted {
			t.Fatal("its switches are not told to leave")
		}
		s.run(5 * time.Millisecond)
	}
	s.wantConvicted(forger)
	s.Nodes[5].Kill()
	s.Nodes[6].Kill()
	s.save(200 * time.Millisecond)
}
