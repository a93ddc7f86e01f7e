package decision_test

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const boot = 3

type cluster struct {
	*viewtest.Net
	gate    decision.ReplayGuard
	checker decision.Cache
}

func newCluster(tb testing.TB) *cluster { return &cluster{Net: viewtest.New(tb, viewtest.Ring(3, 1))} }

// decide returns the decision that sends a flow of switch 1 out of a port.
func (c *cluster) decide(version uint64, port string, signers ...ident.Member) *pb.Decision {
	set := decision.NewSet(map[ident.Switch]*pb.RuleChange{
		0: {Boot: boot}, 1: {Boot: boot, Set: []*pb.Flow{viewtest.Flow(1, port)}},
	})
	root := set.Root()
	certificate := &pb.DecisionSeal{Epoch: 1, Version: version, Root: root[:], Rules: uint32(decision.Rules)}
	for _, m := range signers {
		certificate.Signatures = append(certificate.Signatures, decision.Sign(c.Signer(m), 1, version, root).Signatures...)
	}
	return set.Prove(1, certificate)
}

func (c *cluster) admit(d *pb.Decision) (*pb.RuleChange, error) {
	return c.gate.Admit(&c.checker, c.Plan.Roster(), 1, boot, d)
}

func TestTwoLiarsCannotMakeADecision(t *testing.T) {
	c := newCluster(t)
	honest := func(change func(*pb.Decision)) *pb.Decision {
		d := c.decide(5, "e0", 3, 4, 5)
		change(d)
		return d
	}
	lie := c.decide(5, "w0", 1, 2)
	for name, d := range map[string]*pb.Decision{
		"two signatures":    lie,
		"one of them twice": c.decide(5, "w0", 1, 2, 2),
		"twice, unordered":  c.decide(5, "w0", 1, 2, 1),
		"a third of another root": honest(func(d *pb.Decision) {
			d.Change, d.Proof, d.Seal.Root = lie.Change, lie.Proof, lie.Seal.Root
			copy(d.Seal.Signatures, lie.Seal.Signatures)
		}),
		"a stranger":         honest(func(d *pb.Decision) { d.Seal.Signatures[2].Member = 8 }),
		"a later version":    honest(func(d *pb.Decision) { d.Seal.Version++ }),
		"another change":     honest(func(d *pb.Decision) { d.Change = lie.Change }),
		"a neighbour's":      honest(func(d *pb.Decision) { d.Change, _ = (&pb.RuleChange{Boot: boot}).MarshalVT() }),
		"no proof":           honest(func(d *pb.Decision) { d.Proof = nil }),
		"no root":            honest(func(d *pb.Decision) { d.Seal.Root = nil }),
		"a port of no name":  c.decide(6, "", 3, 4, 5),
		"an empty signature": honest(func(d *pb.Decision) { d.Seal.Signatures[0] = new(pb.DecisionSignature) }),
	} {
		if change, err := c.admit(d); change != nil || err == nil {
			t.Errorf("%s: got %v, %v", name, change, err)
		}
	}
	if change, err := c.admit(c.decide(5, "e0", 3, 4, 5)); len(change.GetSet()) != 1 || err != nil {
		t.Errorf("after the lies, the true decision gives %v, %v", change, err)
	}
}

func TestAnOlderDecisionNeverFollowsANewer(t *testing.T) {
	c := newCluster(t)
	for _, step := range []struct {
		version  uint64
		admitted bool
	}{{7, true}, {6, false}, {7, false}, {9, true}, {8, false}} {
		if change, err := c.admit(c.decide(step.version, "e0", 1, 2, 3)); (change != nil) != step.admitted || err != nil {
			t.Errorf("version %d gives %v, %v", step.version, change, err)
		}
	}
	var restarted decision.ReplayGuard
	if change, err := restarted.Admit(&c.checker, c.Plan.Roster(), 1, boot+1, c.decide(7, "e0", 1, 2, 3)); change != nil || err != nil {
		t.Errorf("after a restart, a decision of the boot before gives %v, %v", change, err)
	}
}

// Either release takes a seal whose signatures fail for its home's lie, so each must pass over the other's.
func TestADecisionOfOtherRulesIsIgnored(t *testing.T) {
	c := newCluster(t)
	d := c.decide(5, "e0", 3, 4, 5)
	seal := must.Get(d.Seal.MarshalVT())
	formerField := protowire.AppendBytes(protowire.AppendTag(nil, 3, protowire.BytesType), seal)
	if bytes.Contains(must.Get(d.MarshalVT()), formerField) {
		t.Error("an agent of rules 3 would read the seal")
	}
	former, later := &pb.Decision{Change: d.Change, Proof: d.Proof}, proto.CloneOf(d)
	must.Pass(t, former.UnmarshalVT(formerField))
	later.Seal.Rules++
	for _, other := range []*pb.Decision{former, later} {
		if change, err := c.admit(other); change != nil || err != nil {
			t.Errorf("%v gives %v, %v", other, change, err)
		}
	}
	if decision.Signed(c.Plan.Roster(), later.Seal, later.Seal.Signatures[0]) {
		t.Error("the signatures do not cover the rules")
	}
}

func FuzzAdmit(f *testing.F) {
	c := newCluster(f)
	raw, _ := c.decide(5, "e0", 3, 4, 5).MarshalVT()
	f.Add(raw)
	f.Fuzz(func(t *testing.T, raw []byte) {
		d := new(pb.Decision)
		if c.gate = (decision.ReplayGuard{}); d.UnmarshalVT(raw) != nil {
			return
		}
		if change, _ := c.admit(d); change != nil && (d.Seal.Version != 5 || change.Set[0].Actions[0].GetOutput() != "e0") {
			t.Errorf("admitted %v", d)
		}
	})
}
