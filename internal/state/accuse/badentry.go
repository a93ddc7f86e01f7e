package accuse

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ErrNoLie reports an entry that, bad or not, proves nothing against its sender.
var ErrNoLie = errors.New("the entry is not provably malformed, forged or replayed")

// Prover is the view that a batch names. A *view.View is one.
type Prover interface {
	Tree() merkle.Tree
	Plan() *plan.Plan
}

// BadBatch returns the proof that a batch is a lie by its owner, from the first of the suspect entries that gives one.
// It fails with ErrNoLie if none does. The proof that it returns has been verified.
func BadBatch(at Prover, b *pb.Batch, suspects ...int) (*evidence.Entry, error) {
	bare := &pb.Batch{Member: b.Member, Version: b.Version, Root: b.Root, Stamp: bareStamp(b.Stamp), Signature: b.Signature}
	p, owner, root := &pb.BadEntryProof{Carrier: &pb.BadEntryProof_Batch{Batch: bare}}, ident.Member(b.Member), at.Tree().Root()
	// Otherwise each suspect of an unsigned batch would be made into a proof, and checked in vain.
	if key := at.Plan().ControllerKey(owner); key == nil || cert.VerifyBatch(at.Plan().Cluster(), key, b, cert.EntryIDs(b.Entries)) != nil {
		return nil, ErrNoLie
	}
	return build(at, bytes.Equal(b.Root, root[:]), p, b.Entries, suspects)
}

// build completes a proof. Only the view that its carrier names can show that a well-formed entry is a lie.
func build(at Prover, named bool, p *pb.BadEntryProof, entries [][]byte, suspects []int) (*evidence.Entry, error) {
	for _, id := range cert.EntryIDs(entries) {
		p.Ids = append(p.Ids, id[:]...)
	}
	for _, i := range suspects {
		p.Entry, p.Signer, p.Facts = entries[i], 0, nil
		if e, err := evidence.Parse(p.Entry); err == nil && (!named || !findLie(at, e, p)) || p.SizeVT() > MaxProofSize {
			continue
		}
		proof, err := entryOf(&pb.LieProof{Kind: &pb.LieProof_BadEntry{BadEntry: p}})
		if err == nil {
			err = VerifyNew(at.Plan(), proof)
		}
		if err == nil {
			return proof, nil
		}
	}
	return nil, ErrNoLie
}

// findLie fills in the first signer of e that shows a lie, and the facts about it.
func findLie(at Prover, e *evidence.Entry, p *pb.BadEntryProof) bool {
	for signer := range signers(e) {
		if found, facts := fact.Prove(at.Tree(), examine(at.Plan().Cluster(), e, signer)); found.lie != "" {
			p.Signer, p.Facts = signer, facts
			return true
		}
	}
	return false
}

// signers counts the signatures of switches or applications in an entry.
func signers(e *evidence.Entry) uint32 {
	switch {
	case e.Report != nil:
		return uint32(1 + len(e.Report.Links))
	case e.Contest != nil || e.Write != nil:
		return 1
	}
	return 0
}

// A finding is empty if there is no lie.
type finding struct {
	lie    Lie
	detail string
}

// examine asks whether one signer's part of a report, a write or a contest is a lie. A true signature
// by a key since retired or revoked is none.
func examine(cluster ident.Cluster, e *evidence.Entry, signer uint32) fact.Query[finding] {
	if e.Write != nil {
		return examineWrite(cluster, e)
	}
	report := e.Report
	sw, generation, purpose, digest, signature := ident.Switch(e.Contest.GetSwitch()), e.Contest.GetGeneration(), keys.Contest, e.Digest, e.Signature
	what := "a contest of the key"
	if report != nil {
		sw, generation, purpose = report.Switch, report.Generation, keys.Report
		what = fmt.Sprintf("report %d of boot %d", report.Seq, report.Boot)
	}
	if signer > 0 {
		l := report.Links[signer-1]
		sw, generation, purpose, digest, signature = ident.Switch(l.Peer.Switch), l.Peer.Generation, keys.LinkStatement, l.Digest, l.Countersignature
		what = fmt.Sprintf("a link-up at %s on port %q", l.CostText(), l.Peer.Port)
	}
	return func(r *fact.Reader) finding {
		enrolled := r.Enrolment(sw)
		switch {
		case enrolled == nil:
			return finding{Forged, fmt.Sprintf("%s of switch number %d, which is not enrolled", what, sw)}
		case !enrolled.Key(generation).LibraryOnly().Verify(purpose, cluster, digest, signature):
			return finding{Forged, fmt.Sprintf("%s of switch %s, which that switch did not sign", what, enrolled.Name)}
		case signer == 0 && report != nil && report.Compare(r.Stream(sw).Position) <= 0:
			return finding{Replayed, fmt.Sprintf("%s of switch %s, whose stream had already passed it", what, enrolled.Name)}
		}
		return finding{}
	}
}

func examineWrite(cluster ident.Cluster, e *evidence.Entry) fact.Query[finding] {
	w := e.Write
	what := fmt.Sprintf("write %d of application %.80q", w.Number, w.Application)
	return func(r *fact.Reader) finding {
		switch g := r.Grant(w.Application); {
		case g == nil:
			return finding{Forged, what + ", which has no grant"}
		case !g.Key(w.Generation).LibraryOnly().Verify(keys.Write, cluster, e.Digest, e.Signature):
			return finding{Forged, what + ", which that application did not sign"}
		case w.Number <= r.Writer(r.Head(), g.ID).Position:
			return finding{Replayed, what + ", whose stream had already passed it"}
		}
		return finding{}
	}
}

type badEntry struct {
	*pb.BadEntryProof
	header cert.Header // if the carrier is a block
}

func parseBadEntry(wire *pb.BadEntryProof) (_ proof, err error) {
	p := badEntry{BadEntryProof: wire}
	if len(wire.GetIds())%len(ident.Hash{}) != 0 {
		return nil, errors.New("the list of ids is cut short")
	}
	if wire.GetBatch() == nil {
		p.header, err = cert.ParseHeader(wire.GetBlock().GetHeader())
	}
	return p, err
}

func (p badEntry) accused() ident.Member {
	if b := p.GetBatch(); b != nil {
		return ident.Member(b.Member)
	}
	return p.header.Proposer
}

// verifyCarrier checks that the accused sent the entry, and returns the root that it named.
func (p badEntry) verifyCarrier(f forms, cluster ident.Cluster, key *keys.Verifier[keys.Controller]) (root ident.Hash, sent string, err error) {
	var ids []ident.Hash
	for id := range slices.Chunk(p.Ids, len(root)) {
		ids = append(ids, ident.Hash(id))
	}
	if !slices.Contains(ids, ident.Sum(p.Entry)) {
		return root, "", errors.New("the entry is not in the list")
	}
	if b := p.GetBatch(); b != nil {
		root, err = ident.HashOf(b.Root)
		return root, fmt.Sprintf("forwarded, as of version %d,", b.Version), cmp.Or(err, f.batch(cluster, key, b, ids))
	}
	if cert.ListHash(ids) != p.header.Entries {
		return root, "", errors.New("the list is not the block's")
	}
	sent = fmt.Sprintf("proposed, at height %d of term %d,", p.header.Height, p.header.Term)
	return p.header.ParentRoot, sent, f.header(cluster, key, p.GetBlock().Header, p.GetBlock().Signature)
}

func (p badEntry) verify(f forms, cluster ident.Cluster, key *keys.Verifier[keys.Controller]) (Lie, string, error) {
	root, sent, err := p.verifyCarrier(f, cluster, key)
	if err != nil {
		return "", "", err
	}
	e, flaw := evidence.Parse(p.Entry)
	if flaw != nil {
		return Malformed, fmt.Sprintf("%s an entry that is malformed: %v", sent, flaw), nil
	}
	if p.Signer >= signers(e) {
		return "", "", ErrNoLie
	}
	found, err := fact.Verify(root, p.Facts, examine(cluster, e, p.Signer))
	if err == nil && found.lie == "" {
		err = ErrNoLie
	}
	return found.lie, sent + " " + found.detail, err
}
