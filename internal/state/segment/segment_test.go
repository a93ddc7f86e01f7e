package segment_test

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	. "github.com/cairn-sdn/cairn/internal/state/segment" //nolint:revive // The tables would be twice as wide.
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func payload(prefix string) Payload { return Payload{netip.MustParsePrefix(prefix)} }

func sample() Table {
	chain := Chain{From: Circuit{"in", 7}, Stops: []Stop{{1, false}, {70000, true}, {3, false}}, Serial: 9, Terms: 1 << 63, Shape: 5}
	in := &Inspection{Tenant: [16]byte{1, 15: 2}, Translated: true}
	return Table{
		Rules: []Rule{
			{Service: 5, Payload: payload("10.0.0.0/8"), Ingress: &Circuit{"in", 7}, Screen: in, Send: &Send{Leg{5, 0, 1<<TagBits - 1}, 77, Hops{1, MaxAdjacency}}, Chain: chain, Retired: 9},
			{Service: 5, Payload: payload("::ffff:0:0/96"), Arrival: &Leg{5, 0, 3}, Filter: in, Send: &Send{Leg{5, 1, 4}, 0, Hops{2}}, Chain: chain},
			{Service: 6, Arrival: &Leg{6, 31, 4}, Deliver: &Delivery{Circuit{"out", WholePort}, [6]byte{2, 5: 1}}, Reserved: []Way{{1, Turn{1, 2}, Hops{3}}}},
		},
		Backups: []Backup{{1, 0, 0, Hops{2, 3}}, {1, 2, 1 << 31, Hops{3}}},
		Members: []Members{{4, []string{"a", "b"}}, {Adjacency: 5}},
		Nested:  []Claim{{Circuit{"in", 7}, payload("10.1.0.0/16")}},
	}
}

func adding(items ...Item) *pb.RuleChange {
	var steps []Step
	for _, item := range items {
		steps = append(steps, Step{Entry: item.Entry()})
	}
	return Change(1, steps)
}

func TestATableSurvivesADecisionAndAReport(t *testing.T) {
	want, d := sample(), Decided{}
	if err := want.Check(); err != nil {
		t.Fatal(err)
	}
	taken, err := d.Apply(adding(want.Items()...))
	if got := d.Table(); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("%v, %+v", err, got)
	}
	n, reported := viewtest.New(t, viewtest.Ring(3, 1)).Boot(), Decided{}
	for _, step := range taken {
		n.Commit(n.S[0].Report(viewtest.Set(step.Flow())))
	}
	n.Commit(n.S[0].Report(viewtest.Delete(Entry{Key: taken[0].Key}.Flow())))
	delete(d, taken[0].Key)
	for f := range n.View.Flows(0) {
		e, _ := EntryOf(f)
		if reported[e.Key] = e.Value; evidence.CheckFlow(f) != nil {
			t.Errorf("%v cannot be reported again", f)
		}
	}
	if !reflect.DeepEqual(reported, d) {
		t.Errorf("the view has %q, and the switch %q", reported, d)
	}
}

func TestToEarlierRulesAnEntryIsAnOrdinaryFlow(t *testing.T) {
	var flows []*pb.Flow
	for _, f := range []*pb.Flow{Condition{Kind: Forwards}.Entry().Flow(), {Table: evidence.MaxTable}} {
		n := viewtest.New(t, viewtest.Ring(3, 1))
		n.Rules = evidence.Rules3
		n.Boot().Commit(n.S[0].Report(viewtest.Set(f)))
		flows = slices.AppendSeq(flows, n.View.Flows(0))
	}
	if len(flows) != 2 || !proto.Equal(flows[0], flows[1]) {
		t.Error(flows)
	}
}

// A proof that a report is malformed holds under any rules, so the field of an entry may not make one so.
func TestOtherBytesInAnEntrysFieldLeaveAnOrdinaryFlow(t *testing.T) {
	for _, raw := range []string{"\x30\x01", "\x32\x00", "\x32\x01\x00", "\x32\x02\x05a", "\x32\x02\x01a\x38\x01", "\x32\x02\xff\xff"} {
		f, n := &pb.Flow{Table: evidence.MaxTable}, viewtest.New(t, viewtest.Ring(3, 1)).Boot()
		f.ProtoReflect().SetUnknown([]byte(raw))
		n.Commit(n.S[0].Report(viewtest.Set(f)))
		flows := slices.Collect(n.View.Flows(0))
		if _, isEntry := EntryOf(flows[0]); isEntry {
			t.Errorf("%q is an entry", raw)
		}
	}
}

func TestAStepTakesEffectOnlyOnWhatItExpects(t *testing.T) {
	first, second, d := Backup{1, 0, 0, Hops{2}}.Entry(), Backup{1, 0, 0, Hops{3}}.Entry(), Decided{}
	for i, c := range []struct {
		step Step
		want string
	}{
		{Step{second, false, first.Fingerprint()}, ""},
		{Step{first, false, 0}, first.Value},
		{Step{second, false, 0}, first.Value},
		{Step{second, false, first.Fingerprint()}, second.Value},
		{Step{first, true, first.Fingerprint()}, second.Value},
		{Step{second, true, second.Fingerprint()}, ""},
	} {
		before := d[first.Key]
		if taken, err := d.Apply(Change(1, []Step{c.step})); err != nil || d[first.Key] != c.want || (len(taken) == 1) != (before != c.want) {
			t.Errorf("step %d: %v, %q, %v", i, err, d, taken)
		}
	}
}

func TestAMalformedChangeIsRefusedWhole(t *testing.T) {
	good := Backup{1, 0, 0, Hops{2}}
	unexpecting := adding(good)
	unexpecting.Expect = nil
	for name, change := range map[string]*pb.RuleChange{
		"a condition":    adding(good, Condition{Kind: Forwards}),
		"no hops":        adding(good, Backup{Failed: 2}),
		"no expectation": unexpecting,
		"another flow":   {Set: []*pb.Flow{good.Entry().Flow(), viewtest.Flow(1, "a")}, Expect: []uint32{0, 0}},
	} {
		if d := (Decided{}); func() error { _, err := d.Apply(change); return err }() == nil || len(d) > 0 {
			t.Errorf("%s: taken", name)
		}
	}
}

func TestCheckRefusesEachFlaw(t *testing.T) {
	for name, spoil := range map[string]func(*Table){
		"a leg that leads back":   func(t *Table) { t.Rules[1].Send.Leg.Index = 0 },
		"another service's leg":   func(t *Table) { t.Rules[0].Send.Leg.Service = 6 },
		"a wide tag":              func(t *Table) { t.Rules[1].Arrival.Tag = 1 << TagBits },
		"two ways in":             func(t *Table) { t.Rules[1].Ingress = &Circuit{} },
		"no way on":               func(t *Table) { t.Rules[0].Send = nil },
		"a screen at a waypoint":  func(t *Table) { t.Rules[1].Screen = &Inspection{} },
		"host bits":               func(t *Table) { t.Rules[0].Payload = payload("10.0.0.1/8") },
		"IP from a whole port":    func(t *Table) { t.Rules[0].Ingress.VLAN = WholePort },
		"a long leg":              func(t *Table) { t.Rules[0].Send.Hops = make(Hops, MaxLegSize+1) },
		"a backup into its fault": func(t *Table) { t.Backups[0].Hops[0] = 1 },
		"an unprotected backup":   func(t *Table) { t.Backups[0].Class = Unprotected },
		"a rule twice":            func(t *Table) { t.Rules = append(t.Rules, t.Rules[1]) },
	} {
		table := sample()
		if spoil(&table); table.Check() == nil {
			t.Errorf("%s passes", name)
		}
	}
}

func TestCovers(t *testing.T) {
	on := func(vlan VLAN, p Payload) Claim { return Claim{Circuit{"p", vlan}, p} }
	nested := []Claim{on(WholePort, Payload{}), on(5, Payload{}), on(5, payload("10.0.0.0/8")), on(5, payload("10.1.0.0/16"))}
	for i, wide := range nested {
		for j, narrow := range nested {
			if wide.Covers(narrow) != (i < j) {
				t.Errorf("%v and %v", wide, narrow)
			}
		}
		if wide.Covers(on(6, payload("10.1.0.0/24"))) != (i == 0) || wide.Covers(on(5, payload("11.0.0.0/24"))) != (i < 2) {
			t.Errorf("%v covers a stranger", wide)
		}
	}
}

func FuzzEntry(f *testing.F) {
	table := sample()
	for _, item := range append(table.Items(), Condition{NoRoom, "eth0"}) {
		f.Add(item.Entry().Key, item.Entry().Value)
	}
	f.Fuzz(func(t *testing.T, key, value string) {
		e := Entry{key, value}
		if item, err := e.Item(); err == nil && item.Entry() != e {
			t.Errorf("%+v has a second encoding", item)
		}
	})
}
