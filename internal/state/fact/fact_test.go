package fact_test

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// oddFlows differ in one part of their identity each, and use every field between them.
func oddFlows() []*pb.Flow {
	long := strings.Repeat("x", evidence.MaxText)
	return []*pb.Flow{
		{Match: &pb.Match{}},
		{Match: &pb.Match{}, Table: evidence.MaxTable},
		{Match: &pb.Match{}, Priority: 1<<32 - 1, Cookie: 1<<64 - 1},
		{Match: &pb.Match{Prefix: make([]byte, 5)}},
		{Match: &pb.Match{Prefix: make([]byte, 17)}},
		{Match: &pb.Match{InPort: "a"}},
		{Match: &pb.Match{Other: "a"}},
		{Match: &pb.Match{Label: 'a'}},
		{Match: &pb.Match{Prefix: make([]byte, 17), InPort: long[:evidence.MaxPortName], Other: long}, Actions: []*pb.Action{
			{Kind: &pb.Action_PopLabel{PopLabel: true}}, {Kind: &pb.Action_PushLabel{PushLabel: 1<<20 - 1}},
			{Kind: &pb.Action_SetLabel{}}, {Kind: &pb.Action_GotoTable{GotoTable: 3}},
			{Kind: &pb.Action_Other{Other: long}}, {Kind: &pb.Action_Output{Output: "é"}},
		}},
	}
}

func network(tb testing.TB) (*vt.Net, []*pb.Flow) {
	n, flows := vt.New(tb, vt.Ring(4, 2)).Boot().Connect(), oddFlows()
	for i := range uint32(100) {
		flows = append(flows, vt.Flow(i, "e0"))
	}
	for _, s := range n.S[:3] {
		var sets []*pb.Observation
		for _, f := range flows {
			sets = append(sets, vt.Set(f))
		}
		n.Commit(s.Report(sets...))
	}
	n.Commit(n.S[2].Report(n.S[2].Down("w1")))
	return n, flows
}

// proved runs a query as a client would, and checks that no damaged proof passes.
func proved[T any](t *testing.T, v *view.View, q fact.Query[T]) T {
	t.Helper()
	_, proof := fact.Prove(v.Tree(), q)
	result, err := fact.Verify(v.Root(), proof, q)
	if err != nil || !reflect.DeepEqual(result, fact.Read(v.Tree(), q)) {
		t.Fatalf("the proof gives %+v, %v", result, err)
	}
	for i := 0; i < len(proof); i += 1 + len(proof)/200 {
		flipped := bytes.Clone(proof)
		flipped[i] ^= 1
		for _, bad := range [][]byte{flipped, proof[:i], slices.Concat(proof, proof[:i+1])} {
			if _, err := fact.Verify(v.Root(), bad, q); err == nil {
				t.Fatalf("a proof that is damaged at byte %d passes", i)
			}
		}
	}
	if _, err := fact.Verify(ident.Hash{1}, proof, q); err == nil {
		t.Fatal("the proof passes under another root")
	}
	return result
}

func TestReceipt(t *testing.T) {
	n := vt.New(t, vt.Ring(4, 2))
	if s := proved(t, n.View, fact.StreamOf(1)); s != (fact.Stream{}) {
		t.Errorf("before the first boot: %+v", s)
	}
	n.Boot().Connect()
	boot, beat := n.S[1].Boot(), n.S[1].Report()
	n.Commit(boot, beat)
	want := fact.Stream{
		Generation: 1, Position: evidence.Position{Boot: 2, Seq: 1}, Nonce: [16]byte(boot.Report.Nonce),
		Hash: evidence.Chain(evidence.Chain(ident.Hash{}, boot.Digest), beat.Digest), Time: n.View.Time(), Padded: true,
	}
	if got, err := fact.VerifyStream(n.View.Root(), 1, n.View.ProveStream(1)); err != nil || got != want {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestFlowsComeBackWhole(t *testing.T) {
	n, flows := network(t)
	var listed []*pb.Flow
	for from := []byte(nil); ; {
		page := proved(t, n.View, fact.FlowsOf(1, from, 25))
		if listed, from = append(listed, page.Items...), page.Next; from == nil {
			break
		}
	}
	for _, f := range flows {
		if !slices.ContainsFunc(listed, func(g *pb.Flow) bool { return proto.Equal(f, g) }) || len(listed) != len(flows) {
			t.Fatalf("%v is not among the %d flows listed", f, len(listed))
		}
	}
	n.Commit(n.S[1].Report(vt.Clear()), n.S[2].Report(vt.Delete(&pb.Flow{}), vt.Set(vt.Flow(5, "w0"))))
	for sw, want := range []int{len(flows), 0, len(flows) - 1, 0} {
		if got := proved(t, n.View, fact.FlowsOf(ident.Switch(sw), nil, 0)); len(got.Items) != want {
			t.Errorf("switch %d has %d flows, not %d", sw, len(got.Items), want)
		}
	}
}

func TestPortsShowTheOtherEnd(t *testing.T) {
	n, _ := network(t)
	first := proved(t, n.View, fact.PortsOf(1, nil, 3))
	rest := proved(t, n.View, fact.PortsOf(1, first.Next, 3))
	up := map[string]bool{}
	for _, p := range append(first.Items, rest.Items...) {
		if up[p.Name] = p.Up; !p.SaysUp() || p.Port != proved(t, n.View, func(r *fact.Reader) fact.Port { return r.Port(1, p.Name) }) {
			t.Errorf("port %+v", p)
		}
	}
	if want := (map[string]bool{"e0": true, "e1": false, "w0": true, "w1": true}); !reflect.DeepEqual(up, want) || rest.Next != nil {
		t.Errorf("got %v", up)
	}
}

func TestPlanFacts(t *testing.T) {
	n, _ := network(t)
	named := func(name string) *plan.Switch {
		return proved(t, n.View, func(r *fact.Reader) *plan.Switch {
			if sw, ok := r.Named(name); ok {
				return r.Enrolment(sw)
			}
			return nil
		})
	}
	if s := named("s2"); s.Name != "s2" {
		t.Errorf("s2 is %+v", s)
	}
	if named(strings.Repeat("s", 999)) != nil || proved(t, n.View, fact.LinkAt(1, "none", 0)) != nil {
		t.Error("found what is not there")
	}
	if l := proved(t, n.View, fact.LinkAt(1, "e1", 0)); l.Status() != fact.Down || l.B.Switch != 2 || l.B.SaysUp() {
		t.Errorf("the cut link is %+v", l)
	}
	wiring := proved(t, n.View, func(r *fact.Reader) []plan.Wire { return r.Wiring(1) })
	if len(wiring) != 4 || proved(t, n.View, func(r *fact.Reader) fact.Standing { return r.Standing(r.Head(), 4) }) != n.View.Standing(4) {
		t.Error("wrong wiring or standing")
	}
}

// Roots are certified and stored, so no release may encode these otherwise.
func TestEncodingsAreStable(t *testing.T) {
	end := fact.End{Switch: 1, Name: "p", Counter: fact.Counter{Generation: 2, Boot: 3, N: 300}}
	stream := fact.Stream{Generation: 1, Position: evidence.Position{Boot: 2, Seq: 3}, Nonce: [16]byte{4}, Hash: ident.Hash{5}, Time: 6, Flows: 7, FlowBytes: 8}
	b := stream.Append(fact.AppendStreamKey(nil, 1))
	b = (&fact.Port{End: end, Cost: 9, Peer: end, Time: 10}).Append(fact.AppendPortKey(b, 1, "p"))
	b = fact.Controller{Incarnation: 1, Rejoins: 2, Convictions: 3, ConvictedUnder: 4}.Append(append(b, fact.ControllerKey(1)...))
	b = (&fact.Conviction{Time: 1, Pardon: 2, Entry: []byte{3}}).Append(append(b, fact.ConvictionKey(1, 2)...))
	for _, f := range oddFlows() {
		b = fact.AppendFlow(fact.AppendFlowKey(b, 1, f), f)
	}
	if got := ident.Sum(b).String(); got != "27809c1dff7217e8ca9e3797daa241ed3fa775eb703a46efa537f89e953d9980" {
		t.Errorf("the encodings hash to %s", got)
	}
}

// A lying controller may name a root of its own making, so records are outside bytes too.
func FuzzRecords(f *testing.F) {
	n, flows := network(f)
	for _, key := range [][]byte{fact.AppendStreamKey(nil, 1), fact.AppendPortKey(nil, 1, "e0"), fact.AppendFlowKey(nil, 1, flows[8])} {
		value, _ := n.View.Tree().Get(key)
		f.Add(key, value)
	}
	f.Add(fact.ConvictionKey(1, 1), []byte{1, 2, 3, 4})
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if s, err := fact.DecodeStream(value); err == nil {
			if again, err := fact.DecodeStream(s.Append(nil)); err != nil || again != s {
				t.Errorf("stream %+v does not survive", s)
			}
		}
		if p, err := fact.DecodePort(key, value); err == nil {
			if again, err := fact.DecodePort(key, p.Append(nil)); err != nil || again != p {
				t.Errorf("port %+v does not survive", p)
			}
		}
		_, _ = fact.DecodeFlow(key, value)
		_, _ = fact.DecodeController(value)
		_, _ = fact.DecodeConviction(key, value)
	})
}

func FuzzVerifyQuery(f *testing.F) {
	n, _ := network(f)
	q := fact.PortsOf(1, nil, 2)
	want, proof := fact.Prove(n.View.Tree(), q)
	f.Add(proof)
	f.Fuzz(func(t *testing.T, proof []byte) {
		if got, err := fact.Verify(n.View.Root(), proof, q); err == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("a false proof gives %+v", got)
		}
	})
}
