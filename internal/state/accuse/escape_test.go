package accuse_test

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const falsePardon = 12345

func pardon(n *vt.Net) uint64 {
	n.Commit(n.Change(&pb.PlanEdit{Pardons: []uint32{liar}}))
	return n.View.Standing(liar).Pardon
}

func stampedReplay(n *vt.Net, pardon uint64) *evidence.Entry {
	b := batch(n, n.Blocks[0].Entries[1])
	b.Stamp = &pb.Stamp{Pardon: pardon}
	return must.Get(accuse.BadBatch(n.View, n.Signer(liar).SignBatch(b, cert.EntryIDs(b.Entries)), 0))
}

func stampedCuts(n *vt.Net, first, second uint64) *evidence.Entry {
	cut := func(incarnation, pardon uint64) *pb.Block {
		h := must.Get(cert.ParseHeader(n.Propose(liar, ident.Hash{}).Header))
		h.Incarnation, h.Pardon = incarnation, pardon
		return &pb.Block{Header: h.Bytes(), Signature: n.Signer(liar).SignHeader(h.Bytes())}
	}
	return accuse.DoubleProposal(cut(1, first), cut(2, second))
}

func stampedVotes(n *vt.Net, first, second uint64) *evidence.Entry {
	return accuse.DoubleVote(vote(n, 1, func(v *pb.Vote) { v.Stamp.Pardon = first }), vote(n, 2, func(v *pb.Vote) { v.Stamp.Pardon = second }))
}

func TestAFalseStampConvictsAllTheSameAndOnlyOnce(t *testing.T) {
	for name, lie := range map[string]func(n *vt.Net) *evidence.Entry{
		"a batch":                func(n *vt.Net) *evidence.Entry { return stampedReplay(n, falsePardon) },
		"a batch after a pardon": func(n *vt.Net) *evidence.Entry { pardon(n); return stampedReplay(n, falsePardon) },
		"an earlier pardon's":    func(n *vt.Net) *evidence.Entry { old := pardon(n); pardon(n); return stampedReplay(n, old) },
		"two cuts":               func(n *vt.Net) *evidence.Entry { return stampedCuts(n, falsePardon, falsePardon+1) },
		"cuts after a pardon":    func(n *vt.Net) *evidence.Entry { nonce := pardon(n); return stampedCuts(n, nonce, nonce) },
		"two votes":              func(n *vt.Net) *evidence.Entry { return stampedVotes(n, falsePardon, falsePardon+1) },
		"votes after a pardon":   func(n *vt.Net) *evidence.Entry { nonce := pardon(n); return stampedVotes(n, nonce, nonce) },
	} {
		t.Run(name, func(t *testing.T) {
			n := network(t)
			proof := lie(n)
			if err := n.Try(proof); err != nil || !n.View.Standing(liar).Convicted {
				t.Fatalf("it is not convicted: %v", err)
			}
			if pardon(n); !errors.Is(n.Try(proof), view.ErrReplayed) || n.View.Standing(liar).Convicted {
				t.Error("the pardoned lie convicts again")
			}
		})
	}
}

// The other message of the pair is then the honest controller's own.
func TestWhatWasSignedBeforeAPardonConvictsNobodyAfterIt(t *testing.T) {
	for name, pair := range map[string]func(*vt.Net, uint64, uint64) *evidence.Entry{"cuts": stampedCuts, "votes": stampedVotes} {
		n := network(t)
		old, latest := pardon(n), pardon(n)
		for _, stamps := range [][2]uint64{{0, latest}, {latest, 0}, {old, latest}, {latest, old}} {
			if err := n.Try(pair(n, stamps[0], stamps[1])); !errors.Is(err, view.ErrReplayed) || n.View.Standing(liar).Convicted {
				t.Fatalf("%s stamped %v: %v", name, stamps, err)
			}
		}
	}
}

func TestAPardonedBatchCannotBeDatedByALaterRoot(t *testing.T) {
	n := network(t)
	var old, later pb.LieProof
	must.Pass(t, old.UnmarshalVT(stampedReplay(n, 0).Body))
	pardon(n)
	must.Pass(t, later.UnmarshalVT(stampedReplay(n, 0).Body))
	old.GetBadEntry().Pardon = later.GetBadEntry().Pardon
	if err := n.Try(n.Entry(evidence.Wrap(evidence.KindProof, must.Get(old.MarshalVT())))); !errors.Is(err, accuse.ErrMalformed) {
		t.Errorf("it gives %v", err)
	}
}

func TestEntriesThatProveNothingShieldNoLie(t *testing.T) {
	n := network(t)
	emptyProof, tooLong := evidence.Wrap(evidence.KindProof, nil), make([]byte, accuse.MaxProofSize)
	proof, err := accuse.BadBatch(n.View, batch(n, emptyProof, tooLong, n.Blocks[0].Entries[1]), 0, 1, 2)
	must.Pass(t, err)
	wantConviction(t, n, proof, accuse.Replayed)
}
