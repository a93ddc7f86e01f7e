package accuse_test

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const falsePardon = 12345

// pardonedEarlier returns a network whose liar an earlier release has pardoned, and left its key.
func pardonedEarlier(t *testing.T) *vt.Net {
	n := vt.New(t, vt.Ring(3, 1))
	n.Rules = evidence.Rules1
	n.Boot()
	var wire pb.PlanChange
	must.Pass(t, wire.UnmarshalVT(must.Get(n.Plan.NewChange(&pb.PlanEdit{Promise: plan.WirePromise(plan.DefaultLatency, 1)}, "")).Body))
	wire.Edit = must.Get((&pb.PlanEdit{Pardons: []uint32{liar}}).MarshalVT())
	pardon := n.Entry(evidence.Wrap(evidence.KindChange, (&plan.Signed{Body: must.Get(wire.MarshalVT())}).Bytes()))
	ed := n.View.Edit()
	must.Pass(t, ed.Apply(pardon, n.View.Time()))
	n.View, n.Rules = ed.Finish(n.View.Version(), n.View.Time()), evidence.CurrentRules
	if n.Commit(); n.View.Plan().Pardon(liar) == 0 {
		t.Fatal("the stored pardon has left no nonce")
	}
	return n
}

func stampedReplay(n *vt.Net) *evidence.Entry {
	b := batch(n, n.Blocks[0].Entries[1])
	b.Stamp = &pb.Stamp{Pardon: falsePardon}
	return must.Get(accuse.BadBatch(n.View, n.Signer(liar).SignBatch(b, cert.EntryIDs(b.Entries)), 0))
}

func cuts(n *vt.Net, sign func(header []byte) []byte) *evidence.Entry {
	cut := func(stamp uint64) *pb.Block {
		h := must.Get(cert.ParseHeader(n.Propose(liar, ident.Hash{}).Header))
		h.Incarnation, h.Pardon = stamp, stamp
		return &pb.Block{Header: h.Bytes(), Signature: sign(h.Bytes())}
	}
	return accuse.DoubleProposal(cut(falsePardon), cut(falsePardon+1))
}

func votes(n *vt.Net, change func(*pb.Vote)) *evidence.Entry {
	return accuse.DoubleVote(vote(n, 1, change), vote(n, 2, change))
}

func TestAFalseStampConvictsAllTheSame(t *testing.T) {
	for name, lie := range map[string]func(n *vt.Net) *evidence.Entry{
		"a batch":  stampedReplay,
		"two cuts": func(n *vt.Net) *evidence.Entry { return cuts(n, n.Signer(liar).SignHeader) },
		"two votes": func(n *vt.Net) *evidence.Entry {
			return votes(n, func(v *pb.Vote) { v.Stamp.Pardon = v.Stamp.Counter })
		},
	} {
		for past, n := range map[string]*vt.Net{"never pardoned": network(t), "pardoned by a nonce": pardonedEarlier(t)} {
			proof := lie(n)
			if err := n.Try(proof); err != nil || !n.View.Standing(liar).Convicted {
				t.Errorf("%s, %s: it is not convicted: %v", name, past, err)
			}
			if n.Pardon(liar); !errors.Is(n.Try(proof), view.ErrNotEnrolled) {
				t.Errorf("%s, %s: the pardoned lie convicts again", name, past)
			}
		}
	}
}

func TestALieInAnEarlierReleasesFormConvictsNobodyAgain(t *testing.T) {
	n := pardonedEarlier(t)
	for name, proof := range map[string]*evidence.Entry{
		"two cuts": cuts(n, func(header []byte) []byte {
			return n.Signer(liar).Key.Sign(keys.Proposal, n.Plan.Cluster(), ident.Sum(header))
		}),
		"two votes": votes(n, func(v *pb.Vote) { v.Roster, v.Stamp.Pardon = nil, n.View.Plan().Pardon(liar) }),
	} {
		if _, err := accuse.Verify(n.Plan, proof); err != nil {
			t.Errorf("%s, as a stored proof: %v", name, err)
		}
		if n.Try(proof) == nil {
			t.Errorf("%s convict again", name)
		}
	}
}

func TestEntriesThatProveNothingShieldNoLie(t *testing.T) {
	n := network(t)
	emptyProof, tooLong := evidence.Wrap(evidence.KindProof, nil), make([]byte, accuse.MaxProofSize)
	proof, err := accuse.BadBatch(n.View, batch(n, emptyProof, tooLong, n.Blocks[0].Entries[1]), 0, 1, 2)
	must.Pass(t, err)
	wantConviction(t, n, proof, accuse.Replayed)
}
