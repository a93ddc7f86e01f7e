package receipt_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	nationalSwitches = 120_000
	inTenYears       = 2_100_000_000_000_000
	// room is what a sealed datagram over IPv6 leaves for a receipt, at an MTU of 1,500.
	room = 1386
)

// national returns a tree of old streams. Switches have up to 14 ports, and every other one of the first half has no
// flows. One record stands for a switch's ports and one for its flows, since a proof shows only their size.
func national() merkle.Tree {
	b, rng := merkle.Tree{}.Edit(), rand.New(rand.NewPCG(1, 2))
	b.Put(fact.RulesKey(), []byte{byte(evidence.Rules2)})
	filler := slices.Repeat([]byte{1}, 600)
	for sw := range ident.Switch(nationalSwitches) {
		s := fact.Stream{
			Generation: 9, Position: evidence.Position{Boot: evidence.FirstBoot(3) + 1, Seq: 2_000_000}, Lapsed: 1_000_000,
			Hash: ident.Sum(fmt.Append(nil, sw)), Time: inTenYears, Surveyed: true, Padded: true,
		}
		if sw%2 == 0 || sw > nationalSwitches/2 {
			s.Flows, s.FlowBytes = 9, 1+rng.Int64N(600)
			b.Put(fact.AppendFlowPrefix(nil, sw), filler[:s.FlowBytes])
		}
		if ports := rng.IntN(15); ports > 0 {
			b.Put(fact.AppendPortKey(nil, sw, "p"), filler[:33*ports])
		}
		b.Put(fact.AppendStreamKey(nil, sw), s.Append(nil))
	}
	return b.Commit()
}

// aged returns a cluster, and its certificate for a root after ten years of a hundred blocks a second.
func aged(controllers int, root ident.Hash) (*chain.Chain, *pb.Certificate) {
	c := chain.Found(vt.Ring(3, 1), bootstrap.Options{Seed: 1, N: controllers})
	hash := ident.Sum(nil)
	h := cert.Header{
		Epoch: 1, Term: 2_000_000, Height: 3e10, Time: inTenYears, Proposer: 1, Incarnation: 1 << 63,
		Parent: hash, ParentRoot: hash, Entries: hash, Opening: hash, Root: root,
	}
	return c, chain.Certify(c.Cluster, c.Lineage.Roster(), cert.Commit, &h)
}

func open(cache *receipt.Cache, l *cert.Lineage, raw []byte) (ident.Switch, fact.Stream, error) {
	record, err := receipt.ReadPacked(raw)
	if err != nil {
		return 0, fact.Stream{}, err
	}
	facts, err := record.Check(cache, l)
	return record.Switch, facts.Stream, err
}

func streamIn(cache *receipt.Cache, l *cert.Lineage, record *pb.SwitchRecord) (fact.Stream, error) {
	c, err := check(cache, l, record.Certificate)
	if err != nil {
		return fact.Stream{}, err
	}
	facts, err := receipt.Verify(c.Header.Root, ident.Switch(record.Switch), nil, record.Proof)
	return facts.Stream, err
}

func plain(c *pb.Certificate, tree merkle.Tree, sw ident.Switch) *pb.SwitchRecord {
	return &pb.SwitchRecord{Certificate: encode(c), Switch: uint32(sw), Proof: receipt.AppendProof(nil, tree, sw, nil)}
}

func TestEveryReceiptOfANationalNetworkFitsOneDatagram(t *testing.T) {
	tree := national()
	for _, controllers := range []int{7, 9} {
		c, certificate := aged(controllers, tree.Root())
		prover := receipt.NewProver(certificate, tree)
		var raw, largest []byte
		for sw := range ident.Switch(nationalSwitches) {
			if raw = prover.Append(raw[:0], sw); len(raw) > len(largest) {
				largest = slices.Clone(raw)
			}
		}
		sw, stream, err := open(nil, c.Lineage, largest)
		if t.Logf("%d controllers: %d bytes, and %d as a record", controllers, len(largest), plain(certificate, tree, sw).SizeVT()); len(largest) > room {
			t.Errorf("there is room for only %d", room)
		}
		if err != nil || stream.Hash != ident.Sum(fmt.Append(nil, sw)) {
			t.Errorf("it proves %+v, %v", stream, err)
		}
	}
}

func TestAReceiptUnpacksToItsRecord(t *testing.T) {
	for _, rules := range []evidence.Rules{evidence.Rules1, evidence.Rules2} {
		n := vt.New(t, vt.Ring(9, 1))
		n.Rules = rules
		l := chain.Of(n.Cluster).Lineage
		for step, change := range []func(){func() {}, func() { n.Commit(n.S[4].Boot()) }, func() { n.Boot().Connect() }} {
			change()
			h := cert.Header{Epoch: 1, Term: 3, Height: 300, Time: -1, Proposer: 200, Root: n.View.Root()}
			if step == 1 {
				h.Closing, h.NextRoster = 2, ident.Hash{1}
			}
			c := chain.Certify(n.Cluster, l.Roster(), cert.Commit, &h)
			if rules == evidence.Rules1 {
				c.Roster, c.Votes[step].Stamp.Pardon = nil, 1<<60
			}
			for sw := range ident.Switch(len(n.S)) {
				got, err := receipt.Unpack(l, receipt.NewProver(c, n.View.Tree()).Append([]byte{7}, sw)[1:])
				if err != nil || !proto.Equal(got, plain(c, n.View.Tree(), sw)) {
					t.Errorf("rules %d, step %d, switch %d: got %v, %v", rules, step, sw, got, err)
				}
				if _, stream, err := open(nil, l, receipt.NewProver(c, n.View.Tree()).Append(nil, sw)); step != 1 && rules != evidence.Rules1 && (err != nil || stream != n.View.Stream(sw)) {
					t.Errorf("rules %d, step %d, switch %d: it proves %+v, %v", rules, step, sw, stream, err)
				}
			}
		}
	}
}

// booted returns a chain whose switches have reported under the current rules, and a receipt at its head.
func booted() (*chain.Chain, []byte) {
	c := chain.New(5, 1)
	c.Commit(evidence.CurrentRules.Entry().Raw)
	head := c.Next(30, 1).Head
	return c, receipt.NewProver(head.Certificate, head.View.Tree()).Append(nil, 2)
}

func provesNothingFalse(t *testing.T, c *chain.Chain, cache *receipt.Cache, raw []byte) {
	if sw, stream, err := open(cache, c.Lineage, raw); err == nil && stream != c.Head.View.Stream(sw) {
		t.Fatalf("%x proves %+v of switch %d", raw, stream, sw)
	}
}

func TestAChangedReceiptProvesNothingFalse(t *testing.T) {
	c, good := booted()
	cache := new(receipt.Cache)
	if _, stream, err := open(cache, c.Lineage, good); err != nil || stream.Seq == 0 {
		t.Fatalf("the true one proves %+v, %v", stream, err)
	}
	for bit := range 8 * len(good) {
		raw := slices.Clone(good)
		raw[bit/8] ^= 1 << (bit % 8)
		provesNothingFalse(t, c, cache, raw)
		if _, _, err := open(cache, c.Lineage, good[:bit/8]); err == nil {
			t.Fatalf("its first %d bytes pass", bit/8)
		}
	}
}

func FuzzReceipt(f *testing.F) {
	c, good := booted()
	f.Add(good)
	f.Fuzz(func(t *testing.T, raw []byte) { provesNothingFalse(t, c, nil, raw) })
}

func TestAStreamSaysWhichLinkUpsWereNotStored(t *testing.T) {
	n := vt.New(t, vt.Ring(3, 2)).Boot().Connect()
	a, b := n.S[0], n.S[1]
	expect := func(what string, lapsed uint64, entries ...*evidence.Entry) {
		t.Helper()
		if n.Commit(entries...); n.View.Stream(a.ID).Lapsed != lapsed {
			t.Errorf("after %s report %d has lapsed, not %d", what, n.View.Stream(a.ID).Lapsed, lapsed)
		}
	}
	up := func() *pb.Observation {
		o, _ := vt.Handshake(a, "e0", b, "w0", vt.Floor)
		return o
	}
	expect("a link-up that is stored", 0, a.Report(up()))
	outrun := a.Report(up())
	_, later := vt.Handshake(a, "e0", b, "w0", vt.Floor)
	expect("one that the neighbour's next has outrun", 3, b.Report(later), outrun)
	late := a.Report(up())
	expect("one from before the neighbour's boot, and then a good one", 4, b.Boot(), late, a.Report(up()))
	expect("a boot", 0, a.Boot())
}

func BenchmarkReceipt(b *testing.B) {
	tree, cache := national(), new(receipt.Cache)
	c, certificate := aged(7, tree.Root())
	prover, encoded := receipt.NewProver(certificate, tree), encode(certificate)
	var buffer, proof []byte
	raw, record := prover.Append(nil, 70_000), must.Get(plain(certificate, tree, 70_000).MarshalVT())
	for name, run := range map[string]func(sw ident.Switch){
		"MakePacked": func(sw ident.Switch) { buffer = prover.Append(buffer[:0], sw) },
		"MakeRecord": func(sw ident.Switch) {
			proof = receipt.AppendProof(proof[:0], tree, sw, nil)
			buffer = append(append(buffer[:0], encoded...), proof...)
		},
		"CheckPacked":      func(ident.Switch) { _, _, _ = open(cache, c.Lineage, raw) },
		"CheckPackedAlone": func(ident.Switch) { _, _, _ = open(nil, c.Lineage, raw) },
		"CheckRecord": func(ident.Switch) {
			var r pb.SwitchRecord
			_ = r.UnmarshalVT(record)
			must.Get(streamIn(cache, c.Lineage, &r))
		},
	} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				run(ident.Switch(i * 7919 % nationalSwitches))
			}
		})
	}
}
