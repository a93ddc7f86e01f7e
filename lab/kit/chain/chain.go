// Package chain makes certified blocks of real, signed reports without running
// consensus, for tests of what stores, serves and follows them. It is
// deterministic, and panics on failure.
package chain

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// blockEvery is the block time from one block to the next.
const blockEvery = 2 * time.Millisecond

// Chain is a cluster of seven, and its history so far.
type Chain struct {
	*bootstrap.Cluster
	// Lineage and Head are the newest. A test may set them, to start a new epoch or a fork.
	Lineage *cert.Lineage
	Head    durable.Head
	// Term is the term of the next block.
	Term uint64

	rng *rand.Rand
}

// Step is one block, and the version that it makes final.
type Step struct {
	Block *pb.Block
	Lock  *pb.Certificate
	Head  durable.Head
}

// New founds a cluster whose switches lie in a line.
func New(switches int, seed uint64) *Chain {
	return Found(line(switches), bootstrap.Options{Seed: seed})
}

// Earlier is New, with the founding plan that earlier releases made for the seed.
func Earlier(switches int, seed uint64) *Chain {
	return Found(line(switches), bootstrap.Options{Seed: seed, Earlier: true})
}

func line(switches int) *netfile.Network {
	net := new(netfile.Network)
	for i := range switches {
		net.Switches = append(net.Switches, netfile.Switch{Name: fmt.Sprint("s", i), Region: "r", Role: netfile.Edge})
		if i > 0 {
			net.Links = append(net.Links, netfile.Link{A: fmt.Sprint("s", i-1), APort: "1", B: fmt.Sprint("s", i), BPort: "2", Cost: 1})
		}
	}
	return net
}

// Found founds a cluster on any network.
func Found(network *netfile.Network, o bootstrap.Options) *Chain {
	c := Of(must.Get(bootstrap.New(network, o)))
	c.rng = rand.New(rand.NewPCG(o.Seed, 0))
	return c
}

// Of starts the history of a cluster that has been founded.
func Of(cluster *bootstrap.Cluster) *Chain {
	c := &Chain{Cluster: cluster, Term: 1, rng: rand.New(rand.NewPCG(0, 0))}
	c.Head, c.Lineage = durable.Founding(c.Plan)
	return c
}

// Genesis returns the founding state, in the form that a store asks for.
func (c *Chain) Genesis() (durable.Head, *cert.Lineage, error) {
	head, lineage := durable.Founding(c.Plan)
	return head, lineage, nil
}

// Next certifies a block of reports by random switches, each of which adds the
// given number of flows. A switch that has not booted does so first.
func (c *Chain) Next(reports, flows int) Step {
	var entries [][]byte
	at := map[ident.Switch]evidence.Position{}
	for range reports {
		id := ident.Switch(c.rng.IntN(len(c.Switches)))
		if _, seen := at[id]; !seen {
			at[id] = c.Head.View.Position(id)
		}
		sign := func(r *pb.Report) {
			r.Switch, r.Generation = uint32(id), 1
			entries = append(entries, evidence.SignReport(c.Plan.Cluster(), c.Switches[id], r))
			at[id] = evidence.Position{Boot: r.Boot, Seq: r.Seq}
		}
		if at[id].Seq == 0 {
			sign(&pb.Report{Boot: at[id].Boot + 1, Nonce: make([]byte, evidence.NonceSize)})
		}
		r := &pb.Report{Boot: at[id].Boot, Seq: at[id].Seq + 1}
		for range flows {
			r.Observations = append(r.Observations, &pb.Observation{Kind: &pb.Observation_FlowSet{FlowSet: c.flow()}})
		}
		sign(r)
	}
	return c.Commit(entries...)
}

func (c *Chain) flow() *pb.Flow {
	n := c.rng.Uint32()
	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(n >> 16), byte(n >> 8), byte(n), 0}), 24)
	return &pb.Flow{
		Priority: 100, Match: &pb.Match{Prefix: evidence.PrefixBytes(prefix)},
		Actions: []*pb.Action{{Kind: &pb.Action_Output{Output: "1"}}},
	}
}

// Commit certifies a block of the given entries.
func (c *Chain) Commit(entries ...[]byte) Step { return c.commitAfter(0, entries) }

// Pause certifies an empty block that comes so much later than the next would.
func (c *Chain) Pause(d time.Duration) Step { return c.commitAfter(d, nil) }

func (c *Chain) commitAfter(pause time.Duration, entries [][]byte) Step {
	editor, at := c.Head.View.Edit(), c.Head.Header.Time+(blockEvery+pause).Microseconds()
	for _, raw := range entries {
		if err := editor.Apply(must.Get(evidence.Parse(raw)), at); err != nil {
			panic(err)
		}
	}
	return c.Append(editor.Finish(c.Head.Header.Height+1, at), entries)
}

// Append certifies the block whose entries lead from the head to the given view.
func (c *Chain) Append(v *view.View, entries [][]byte) Step {
	parent, roster := &c.Head.Header, c.Lineage.Roster()
	h := cert.Header{
		Epoch: parent.Epoch, Term: c.Term, Height: v.Version(), Time: v.Time(),
		Proposer: roster.Leader(c.Term), Parent: parent.Hash(), ParentRoot: parent.Root,
		Entries: cert.ListHash(cert.EntryIDs(entries)), Root: v.Root(),
	}
	if next := v.Plan().Roster(); next.Epoch != h.Epoch {
		h.NextRoster = next.Hash
	}
	c.Head = durable.Head{View: v, Header: h, Certificate: Certify(c.Cluster, roster, cert.Commit, &h)}
	block := &pb.Block{Header: h.Bytes(), Entries: entries}
	return Step{block, Certify(c.Cluster, roster, cert.Prepare, &h), c.Head}
}

// Version returns a step in the form that a server gives out.
func (s Step) Version() *versions.Version {
	return &versions.Version{View: s.Head.View, Header: s.Head.Header, Block: s.Block, Proof: &pb.VersionProof{Certificate: s.Head.Certificate}}
}

// DoubleVote returns an entry that proves that a member voted twice.
func (c *Chain) DoubleVote(m ident.Member) []byte {
	standing := c.Head.View.Standing(m)
	vote := func(block ident.Hash) *pb.Vote {
		stamp := &pb.Stamp{Incarnation: standing.Incarnation}
		return c.Signer(m).SignVote(&pb.Vote{Kind: cert.Prepare, Epoch: c.Head.Header.Epoch, Roster: c.Head.View.Plan().Roster().Hash[:], Term: 1, Height: 1, Block: block[:], Stamp: stamp})
	}
	return accuse.DoubleVote(vote(ident.Hash{1}), vote(ident.Hash{2})).Raw
}

// Vote returns a founding member's vote for a block. Its counter follows from the height.
func (c *Chain) Vote(member ident.Member, kind pb.VoteKind, h *cert.Header) *pb.Vote {
	return vote(c.Cluster, c.Plan.Roster(), member, kind, h)
}

func vote(c *bootstrap.Cluster, roster *cert.Roster, member ident.Member, kind pb.VoteKind, h *cert.Header) *pb.Vote {
	hash := h.Hash()
	stamp := &pb.Stamp{Incarnation: roster.Member(member).FirstIncarnation, Counter: 2*h.Height + uint64(kind)}
	return c.Signer(member).SignVote(&pb.Vote{Kind: kind, Epoch: h.Epoch, Roster: roster.Hash[:], Term: h.Term, Height: h.Height, Block: hash[:], Stamp: stamp})
}

// Certify returns the lock or certificate that a roster's first members would give a header.
func Certify(c *bootstrap.Cluster, roster *cert.Roster, kind pb.VoteKind, h *cert.Header) *pb.Certificate {
	votes := make([]*pb.Vote, roster.Quorum())
	for i := range votes {
		votes[i] = vote(c, roster, roster.Members[i].ID, kind, h)
	}
	return cert.Certify(h.Bytes(), votes)
}

// Records returns what a member stores for a step: the block, its prepare vote,
// the lock, its commit vote, and the certificate.
func (c *Chain) Records(member ident.Member, s Step) []*pb.Record {
	return []*pb.Record{
		{Kind: &pb.Record_Block{Block: s.Block}},
		{Kind: &pb.Record_Vote{Vote: c.Vote(member, cert.Prepare, &s.Head.Header)}},
		{Kind: &pb.Record_Lock{Lock: s.Lock}},
		{Kind: &pb.Record_Vote{Vote: c.Vote(member, cert.Commit, &s.Head.Header)}},
		{Kind: &pb.Record_Commit{Commit: s.Head.Certificate}},
	}
}

// Remove certifies the removal of a member, and moves on to the next epoch.
func (c *Chain) Remove(member ident.Member) (Step, *pb.EpochChange) {
	p := c.Head.View.Plan()
	next := p.NextRoster()
	next.Members = slices.DeleteFunc(next.Members, func(m *pb.Member) bool { return m.Id == uint32(member) })
	roster := must.Get(next.MarshalVT())
	last := c.Commit(must.Get(c.Sign(p, &pb.PlanEdit{Roster: roster})).Entry())
	return last, c.NextEpoch()
}

// NextEpoch moves on to the roster that the head's block names.
func (c *Chain) NextEpoch() *pb.EpochChange {
	change := &pb.EpochChange{Roster: c.Head.View.Plan().Roster().Raw, Proof: &pb.EpochChange_Certificate{Certificate: c.Head.Certificate}}
	c.Lineage = must.Get(c.Lineage.Follow(change))
	c.Head, c.Term = c.Head.Enter(c.Lineage), 1
	return change
}

// Recover starts the next epoch, with the same members, on the operators' order to go on from a view of this one.
func (c *Chain) Recover(kept *view.View) *pb.EpochChange {
	change, v := c.order(kept, math.MaxInt64, nil)
	c.Lineage = must.Get(c.Lineage.Follow(change))
	c.Head, c.Term = durable.Head{View: v, Header: cert.Anchor(v.Plan().Roster().Epoch, v.Version(), v.Time(), v.Root())}, 1
	return change
}

// Abandoned returns the lineage after an order to go on from a view and lose nothing. The chain does not follow it.
func (c *Chain) Abandoned(kept *view.View) *cert.Lineage { return c.Drafted(kept, 0) }

// Drafted is Abandoned, for an order that accepts the loss of what is dated up to a time, and may remove members.
func (c *Chain) Drafted(kept *view.View, lossUntil int64, removed ...ident.Member) *cert.Lineage {
	change, _ := c.order(kept, lossUntil, removed)
	return must.Get(c.Lineage.Follow(change))
}

func (c *Chain) order(kept *view.View, lossUntil int64, removed []ident.Member) (*pb.EpochChange, *view.View) {
	next := kept.Plan().NextRoster()
	next.Terms = &pb.RecoveryTerms{LossUntil: lossUntil}
	next.Members = slices.DeleteFunc(next.Members, func(m *pb.Member) bool { return slices.Contains(removed, ident.Member(m.Id)) })
	return c.Order(kept, next)
}

// Order returns a signed order to go on from a view with a roster, and the view that it starts with.
func (c *Chain) Order(kept *view.View, next *pb.Roster, rivals ...*cert.Lineage) (*pb.EpochChange, *view.View) {
	if err := c.Lineage.Order(next, kept.Version(), time.UnixMicro(kept.Time()), rivals...); err != nil {
		panic(err)
	}
	v := must.Get(kept.Recover(must.Get(next.MarshalVT())))
	roster, root := v.Plan().Roster(), v.Root()
	order := &pb.Recovery{Version: v.Version(), Root: root[:], Time: v.Time()}
	for _, key := range c.Operators {
		signature := key.Sign(keys.Recovery, roster.Cluster, cert.RecoveryDigest(roster.Hash, order))
		order.Signatures = append(order.Signatures, &pb.OperatorSignature{Key: key.Public().Bytes(), Signature: signature})
	}
	if first := roster.Members[0].ID; int(first) <= len(c.Controllers) { // An order that rests on no survivor takes one member's consent.
		consent := c.Signer(first).Key.Sign(keys.Consent, roster.Cluster, cert.RecoveryDigest(roster.Hash, order))
		order.Decision = &pb.OrderDecision{Consents: []*pb.Word{{Member: uint32(first), Signature: consent}}}
	}
	return &pb.EpochChange{Roster: roster.Raw, Proof: &pb.EpochChange_Recovery{Recovery: order}}, v
}
