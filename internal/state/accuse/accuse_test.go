package accuse_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const liar = 3

func network(tb testing.TB) *vt.Net { return vt.New(tb, vt.Ring(6, 2)).Boot().Connect() }

func batch(n *vt.Net, entries ...[]byte) *pb.Batch {
	root := n.View.Root()
	return n.Signer(liar).SignBatch(&pb.Batch{Version: n.View.Version(), Root: root[:], Entries: entries}, cert.EntryIDs(entries))
}

// wantConviction checks a proof offline, and that no change to it convicts anyone of anything else.
func wantConviction(t *testing.T, n *vt.Net, proof *evidence.Entry, lie accuse.Lie) {
	t.Helper()
	keys := accuse.LineageKeys(n.Lineage())
	verdict, err := accuse.Verify(keys, proof)
	if accused, _ := accuse.Accused(proof); err != nil || verdict.Member != liar || accused != liar || verdict.Lie != lie {
		t.Fatalf("got %+v, %v; want a %s", verdict, err, lie)
	}
	for i := 1; i < len(proof.Raw); i += 1 + len(proof.Raw)/400 {
		raw := bytes.Clone(proof.Raw)
		raw[i] ^= 1
		if other, err := accuse.Verify(keys, n.Entry(raw)); err == nil && other != verdict {
			t.Fatalf("with byte %d changed it shows %+v", i, other)
		}
	}
}

func TestLiesInBlocksAndBatchesConvict(t *testing.T) {
	n := network(t)
	thief, stranger, future := *n.S[1], *n.S[1], *n.S[1]
	thief.Key, stranger.ID, future.Generation = n.S[0].Key, 77, 2
	good, _ := vt.Handshake(n.S[0], "e1", n.S[1], "w1", 10)
	shortCut, _ := vt.Handshake(n.S[0], "e0", &thief, "w0", 1)
	altered := bytes.Clone(n.S[2].Report(n.S[2].Down("e0")).Raw)
	altered[len(altered)-1]++
	app := n.Grant(&pb.PlanGrant{Name: "a"})
	saved := app.Sign()
	n.Commit(saved)
	write := func(name string, generation uint32) []byte {
		return evidence.SignWrite(n.Plan.Cluster(), app.Secret, &pb.Write{Application: name, Generation: generation, Number: 2})
	}
	n.Grant(&pb.PlanGrant{Name: "b"})
	for name, c := range map[string]struct {
		entry []byte
		lie   accuse.Lie
	}{
		"wrong key":               {thief.Report().Raw, accuse.Forged},
		"unknown switch":          {stranger.Report().Raw, accuse.Forged},
		"unknown generation":      {future.Report().Raw, accuse.Forged},
		"altered":                 {altered, accuse.Forged},
		"forged countersignature": {n.S[0].Report(good, shortCut).Raw, accuse.Forged},
		"replayed up":             {n.Blocks[1].Entries[0], accuse.Replayed},
		"replayed boot":           {n.Blocks[0].Entries[1], accuse.Replayed},
		"forged contest":          {evidence.SignContest(n.Plan.Cluster(), thief.Key, thief.ID, 1), accuse.Forged},
		"another's write":         {write("b", 1), accuse.Forged},
		"write with no grant":     {write("c", 1), accuse.Forged},
		"write by no key":         {write("a", 2), accuse.Forged},
		"replayed write":          {saved.Raw, accuse.Replayed},
		"junk":                    {[]byte{1, 2, 3}, accuse.Malformed},
		"empty":                   {nil, accuse.Malformed},
	} {
		t.Run(name, func(t *testing.T) {
			entries := [][]byte{n.S[4].Report().Raw, c.entry}
			byBlock, blockErr := accuse.BadBlock(n.View, n.Propose(liar, ident.Hash{}, entries...), 1)
			byBatch, batchErr := accuse.BadBatch(n.View, batch(n, entries...), 1)
			if err := errors.Join(blockErr, batchErr); err != nil {
				t.Fatal(err)
			}
			wantConviction(t, n, byBlock, c.lie)
			wantConviction(t, n, byBatch, c.lie)
		})
	}
}

func TestTheLargestLieFitsInTheView(t *testing.T) {
	n := network(t)
	report := slices.Concat(n.S[0].Report().Raw, []byte{0x7a, 0x80, 0xfe, 0x01}, make([]byte, 0x7f00)) // An unknown field.
	entries := append(slices.Repeat([][]byte{{0}}, evidence.MaxBlockEntries-1), report)
	proof, err := accuse.BadBlock(n.View, n.Propose(liar, ident.Hash{}, entries...), len(entries)-1)
	if err != nil {
		t.Fatal(err)
	}
	wantConviction(t, n, proof, accuse.Forged)
	if n.Commit(proof); !n.View.Standing(liar).Convicted {
		t.Error("the proof did not convict")
	}
}

func TestHonestSendersAreNeverConvicted(t *testing.T) {
	n := network(t)
	up, _ := vt.Handshake(n.S[0], "e0", n.S[1], "w0", 1)
	committed := n.S[0].Report(up)
	n.S[2].Report()
	app := n.Grant(&pb.PlanGrant{Name: "a"})
	refused := app.Sign(vt.Remove("no such name"))
	entries := [][]byte{refused.Raw, app.Sign().Raw, committed.Raw, n.S[2].Report().Raw, n.S[1].Report().Raw, n.S[3].Report().Raw, n.Change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}}).Raw}
	sent, then := batch(n, entries...), n.View

	// The batch arrives late: one report has committed, one key is retired and one revoked.
	n.Commit(committed, refused)
	n.Grant(&pb.PlanGrant{Name: "a"})
	n.Rekey(n.S[1])
	n.Revoke(n.S[3])
	for i := range entries {
		for _, at := range []accuse.Prover{then, n.View} {
			if _, err := accuse.BadBatch(at, sent, i); !errors.Is(err, accuse.ErrNoLie) {
				t.Errorf("entry %d: %v", i, err)
			}
		}
	}

	// An accuser takes a true proof of a replay, and pins it on the honest batch.
	lie, err := accuse.BadBatch(n.View, batch(n, entries...), 0)
	if err != nil {
		t.Fatal(err)
	}
	enrolment := func(sw ident.Switch) []byte {
		_, proof := fact.Prove(then.Tree(), func(r *fact.Reader) *plan.Switch { return r.Enrolment(sw) })
		return proof
	}
	for name, frame := range map[string]func(p *pb.BadEntryProof){
		"newer facts":      func(*pb.BadEntryProof) {},
		"newer root":       func(p *pb.BadEntryProof) { root := n.View.Root(); p.GetBatch().Root = root[:] },
		"no facts":         func(p *pb.BadEntryProof) { p.Facts = nil },
		"unlisted entry":   func(p *pb.BadEntryProof) { p.Entry = []byte{0} },
		"another list":     func(p *pb.BadEntryProof) { id := ident.Sum(nil); p.Entry, p.Ids = nil, id[:] },
		"no such signer":   func(p *pb.BadEntryProof) { p.Signer = 2 },
		"another's key":    func(p *pb.BadEntryProof) { p.Facts = enrolment(5); p.Signer = 1 },
		"a false absence":  func(p *pb.BadEntryProof) { p.Facts = enrolment(1 << 20) },
		"a true signature": func(p *pb.BadEntryProof) { p.Facts = enrolment(1); p.Signer = 1 },
	} {
		var wire pb.LieProof
		if err := wire.UnmarshalVT(lie.Body); err != nil {
			t.Fatal(err)
		}
		wire.GetBadEntry().Carrier = &pb.BadEntryProof_Batch{Batch: &pb.Batch{Member: liar, Version: sent.Version, Root: sent.Root, Signature: sent.Signature}}
		frame(wire.GetBadEntry())
		body, _ := wire.MarshalVT()
		if err := n.Try(n.Entry(evidence.Wrap(evidence.KindProof, body))); err == nil {
			t.Fatalf("%s: an honest controller is convicted", name)
		}
	}
}

func vote(n *vt.Net, block byte, change func(*pb.Vote)) *pb.Vote {
	v := &pb.Vote{Kind: cert.Prepare, Member: liar, Epoch: 1, Roster: n.Plan.Roster().Hash[:], Term: 2, Height: 3, Block: bytes.Repeat([]byte{block}, 32), Stamp: &pb.Stamp{Counter: uint64(block)}}
	change(v)
	return n.Signer(ident.Member(v.Member)).SignVote(v)
}

func TestOnlyTrueDoubleVotesConvict(t *testing.T) {
	n, same := network(t), func(*pb.Vote) {}
	a, b := vote(n, 1, same), vote(n, 2, same)
	b.ProtoReflect().SetUnknown(make([]byte, 2*evidence.MaxEntrySize))
	wantConviction(t, n, accuse.DoubleVote(a, b), accuse.VotedTwice)
	if accuse.DoubleVote(a, b).ID != accuse.DoubleVote(b, a).ID {
		t.Error("two witnesses make different proofs")
	}
	handover := func(v *pb.Vote) { v.Kind = cert.Handover }
	unsigned := vote(n, 2, same)
	unsigned.Signature = a.Signature
	for name, pair := range map[string][2]*pb.Vote{
		"same block":  {a, vote(n, 1, func(v *pb.Vote) { v.Stamp.Counter++ })},
		"kind":        {a, vote(n, 2, func(v *pb.Vote) { v.Kind = cert.Commit })},
		"member":      {a, vote(n, 2, func(v *pb.Vote) { v.Member++ })},
		"epoch":       {a, vote(n, 2, func(v *pb.Vote) { v.Epoch++ })},
		"term":        {a, vote(n, 2, func(v *pb.Vote) { v.Term++ })},
		"height":      {a, vote(n, 2, func(v *pb.Vote) { v.Height++ })},
		"incarnation": {a, vote(n, 2, func(v *pb.Vote) { v.Stamp.Incarnation++ })},
		"handovers":   {vote(n, 1, handover), vote(n, 2, handover)},
		"unsigned":    {a, unsigned},
	} {
		if _, err := accuse.Verify(n.Plan, accuse.DoubleVote(pair[0], pair[1])); err == nil {
			t.Errorf("%s: the votes convict", name)
		}
	}
}

func TestOnlyTrueDoubleProposalsConvict(t *testing.T) {
	n := network(t)
	a := n.Propose(liar, ident.Hash{1})
	wantConviction(t, n, accuse.DoubleProposal(a, n.Propose(liar, ident.Hash{2})), accuse.ProposedTwice)
	for name, change := range map[string]func(*cert.Header){
		"same block": func(*cert.Header) {},
		"epoch":      func(h *cert.Header) { h.Epoch++ },
		"term":       func(h *cert.Header) { h.Term++ },
		"height":     func(h *cert.Header) { h.Height++ },
		"proposer":   func(h *cert.Header) { h.Proposer++ },
	} {
		h, _ := cert.ParseHeader(a.Header)
		change(&h)
		b := &pb.Block{Header: h.Bytes(), Signature: n.Signer(h.Proposer).SignHeader(h.Bytes())}
		if _, err := accuse.Verify(n.Plan, accuse.DoubleProposal(a, b)); err == nil {
			t.Errorf("%s: the proposals convict", name)
		}
	}
}

func FuzzVerify(f *testing.F) {
	n, same := network(f), func(*pb.Vote) {}
	replay, err := accuse.BadBatch(n.View, batch(n, n.Blocks[0].Entries[1:]...), 0)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(replay.Body)
	f.Add(accuse.DoubleVote(vote(n, 1, same), vote(n, 2, same)).Body)
	f.Add(accuse.DoubleProposal(n.Propose(liar, ident.Hash{1}), n.Propose(liar, ident.Hash{2})).Body)
	f.Fuzz(func(t *testing.T, body []byte) {
		e, err := evidence.Parse(evidence.Wrap(evidence.KindProof, body))
		if err != nil {
			return
		}
		if verdict, err := accuse.Verify(n.Plan, e); err == nil && verdict.Member != liar {
			t.Errorf("controller %d is convicted, and signed nothing", verdict.Member)
		}
	})
}
