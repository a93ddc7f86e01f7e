package view_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var put, remove = viewtest.Put, viewtest.Remove

func with(op *pb.Operation, change func(*pb.ServiceSpec)) *pb.Operation {
	change(op.Put)
	return op
}

func atPort(op *pb.Operation, port string, vlan uint32) *pb.Operation {
	return with(op, func(s *pb.ServiceSpec) { s.From.Port, s.From.Vlan = port, vlan })
}

func constrained(op *pb.Operation, c *pb.ServiceConstraints) *pb.Operation {
	return with(op, func(s *pb.ServiceSpec) { s.Constraints = c })
}

func ifRevision(op *pb.Operation, revision uint64) *pb.Operation {
	op.IfRevision = &revision
	return op
}

func writes(t *testing.T, a *viewtest.Application, want plan.Refusal, operations ...*pb.Operation) {
	t.Helper()
	if got := a.Write(operations...); got.Refusal != want || got.Number != a.At {
		t.Fatalf("write %d gave %+v, want %q", a.At, got, want)
	}
}

func serviceOf(n *viewtest.Net, a *viewtest.Application, name string) plan.Service {
	s, _ := n.View.Service(a.ID, name)
	return s
}

func TestAWriteNeedsItsKeyAndItsTurn(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(4, 1))
	a, other := n.Grant(&pb.PlanGrant{Name: "a"}), n.Grant(&pb.PlanGrant{Name: "b"})
	refused := func(e *evidence.Entry, want error) {
		t.Helper()
		if err := n.Try(e); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	forger := *a
	forger.Secret = other.Secret
	first, second := a.Sign(put("x", "10.0.0.0/8", "s0", "s1")), a.Sign(remove("x"))
	refused(forger.Sign(), view.ErrForged)
	refused(second, view.ErrGap)
	n.Commit(first)
	refused(first, view.ErrReplayed)

	n.Commit(n.Change(&pb.PlanEdit{Grants: []*pb.PlanGrant{{Name: "a", Revoked: true}}}))
	n.Commit(n.Change(&pb.PlanEdit{Grants: []*pb.PlanGrant{{Name: "a", Rate: 5}}}))
	refused(second, view.ErrNotEnrolled)
	if serviceOf(n, a, "x").ID == 0 {
		t.Error("revoking a key took its service away")
	}
	a = n.Grant(&pb.PlanGrant{Name: "a"})
	refused(second, view.ErrNotEnrolled)
	if writes(t, a, 0, remove("x")); n.View.NumServices() != 0 {
		t.Error("the next key could not remove the service")
	}
}

func TestARefusedWriteIsSavedAndChangesNothingElse(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(6, 1)).Boot()
	a := n.Grant(&pb.PlanGrant{
		Name: "a", Services: 4, ServicesPerSwitch: 2, Prefixes: [][]byte{{10, 0, 0, 0, 8}},
		Sites: []*pb.PlanSite{{Switch: "s0"}, {Switch: "s1"}, {Switch: "s2"}, {Switch: "s3"}, {Switch: "s4", Port: "p", FirstVlan: 10, LastVlan: 20}},
	})
	writes(t, n.Grant(&pb.PlanGrant{Name: "b"}), 0, put("theirs", "10.9.0.0/16", "s2", "s0"))
	writes(t, a, 0, put("kept", "10.1.0.0/16", "s0", "s1"), put("gone", "10.2.0.0/16", "s3", "s3"))
	good := func() *pb.Operation { return put("y", "10.4.0.0/16", "s2", "s3") }
	for i, c := range []struct {
		want plan.Refusal
		ops  []*pb.Operation
	}{
		{plan.BadOperation, []*pb.Operation{{}}},
		{plan.BadName, []*pb.Operation{remove("a b")}},
		{plan.BadPrefix, []*pb.Operation{put("y", "10.4.0.1/16", "s2", "s3")}},
		{plan.UnknownSwitch, []*pb.Operation{put("y", "10.4.0.0/16", "s2", "nowhere")}},
		{plan.BadAttachment, []*pb.Operation{atPort(good(), "", 7)}},
		{plan.BadAttachment, []*pb.Operation{atPort(good(), "p", 1<<16+7)}},
		{plan.BadMAC, []*pb.Operation{with(good(), func(s *pb.ServiceSpec) { s.To.Port, s.ToMac = "p", "ff:ff:ff:ff:ff:ff" })}},
		{plan.BadConstraint, []*pb.Operation{constrained(good(), &pb.ServiceConstraints{AvoidDucts: []string{"none"}})}},
		{plan.BadConstraint, []*pb.Operation{constrained(good(), &pb.ServiceConstraints{AvoidSwitches: []string{"s3"}})}},
		{plan.Unpaired, []*pb.Operation{constrained(good(), &pb.ServiceConstraints{DiverseFrom: "kept"})}},
		{plan.WrongRevision, []*pb.Operation{ifRevision(remove("kept"), 2)}},
		{plan.WrongRevision, []*pb.Operation{ifRevision(put("kept", "10.1.0.0/16", "s0", "s1"), 0)}},
		{plan.TrafficTaken, []*pb.Operation{atPort(put("y", "10.9.9.0/24", "s2", "s3"), "p", 0)}},
		{plan.TrafficTaken, []*pb.Operation{good(), put("z", "10.4.0.0/16", "s2", "s3")}},
		{plan.EndOutOfScope, []*pb.Operation{put("y", "10.4.0.0/16", "s2", "s5")}},
		{plan.EndOutOfScope, []*pb.Operation{put("y", "10.4.0.0/16", "s4", "s2")}},
		{plan.EndOutOfScope, []*pb.Operation{atPort(put("y", "10.4.0.0/16", "s4", "s2"), "p", 21)}},
		{plan.PrefixOutOfScope, []*pb.Operation{put("y", "10.0.0.0/7", "s2", "s3")}},
		{plan.TooManyAtSwitch, []*pb.Operation{put("y", "10.4.0.0/16", "s2", "s1")}},
		{plan.TooManyServices, []*pb.Operation{good(), atPort(put("z", "10.4.0.0/16", "s4", "s2"), "p", 20), put("w", "10.5.0.0/16", "s3", "s3")}},
	} {
		before := n.View.Tree()
		got := a.Write(append([]*pb.Operation{remove("gone"), put("x", "10.3.0.0/16", "s0", "s1")}, c.ops...)...)
		if got.Refusal != c.want || got.Operation != 1+len(c.ops) || got.Reason == "" || got.Result <= pb.WriteResult_WRITE_RESULT_APPLIED {
			t.Errorf("case %d gave %+v, want %q", i, got, c.want)
		}
		if changed := slices.Collect(merkle.Diff(before, n.View.Tree(), merkle.Range{})); len(changed) != 3 {
			t.Errorf("case %d changed more than its position, run and outcome: %q", i, changed)
		}
	}
}

func TestRevisionsAndNumbersChangeOnlyWithTheService(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(4, 1))
	a := n.Grant(&pb.PlanGrant{Name: "a"})
	x := func() *pb.Operation { return put("x", "10.0.0.0/8", "s0", "s1") }
	writes(t, a, 0, ifRevision(x(), 0))
	first := serviceOf(n, a, "x")
	if writes(t, a, 0, x()); serviceOf(n, a, "x") != first || first.Revision != 1 {
		t.Errorf("a put that changed nothing turned %+v into %+v", first, serviceOf(n, a, "x"))
	}
	writes(t, a, 0, ifRevision(constrained(x(), &pb.ServiceConstraints{MaxCost: 50}), 1))
	if s := serviceOf(n, a, "x"); s.ID != first.ID || s.Revision != 3 {
		t.Errorf("a constraint turned %+v into %+v", first, s)
	}
	if writes(t, a, 0, atPort(x(), "p", 5)); serviceOf(n, a, "x").ID == first.ID {
		t.Error("a service kept its number at another port")
	}
}

func overlap(a, b plan.Service) bool {
	return a.From == b.From && a.Prefix.Overlaps(b.Prefix) && (a.In == b.In || a.In.Port == "" || b.In.Port == "")
}

// Two applications and the operators put and remove services at random. A list of all services is the judge.
func TestNoOwnerTakesAnothersTraffic(t *testing.T) {
	n, random := viewtest.New(t, viewtest.Ring(4, 1)).Boot(), rand.New(rand.NewPCG(1, 1))
	shared := []*pb.PlanSite{{}, {Port: "p"}, {Port: "pp"}}
	apps := []*viewtest.Application{n.Grant(&pb.PlanGrant{Name: "a", Sites: shared}), n.Grant(&pb.PlanGrant{Name: "b", Sites: shared})}
	var refusals, displaced int
	for range 4000 {
		address := netip.AddrFrom4([4]byte{byte(random.Int()), byte(random.Int())})
		if random.IntN(4) == 0 {
			address = netip.AddrFrom16([16]byte{byte(random.Int()), byte(random.Int())})
		}
		a, name := apps[random.IntN(2)], fmt.Sprint(random.IntN(60))
		op := put(name, netip.PrefixFrom(address, random.IntN(10)).Masked().String(), fmt.Sprint("s", random.IntN(2)), "s3")
		if random.IntN(3) > 0 {
			atPort(op, []string{"p", "pp"}[random.IntN(2)], random.Uint32N(2))
		}
		s, _ := n.View.Plan().FromSpec(a.Grant, op.Put)
		before := slices.Collect(n.View.Services())
		switch random.IntN(40) {
		case 0:
			wire := &pb.PlanService{Name: "own", Prefix: evidence.PrefixBytes(s.Prefix), From: uint32(s.From), FromPort: s.In.Port, FromVlan: uint32(s.In.VLAN)}
			n.Commit(n.Change(&pb.PlanEdit{Services: []*pb.PlanService{wire}}))
			for _, was := range before {
				if was.Owner != 0 && overlap(was, s) {
					was.ID, displaced = 0, displaced+1
				}
				if is, _ := n.View.Service(was.Owner, was.Name); was.Owner != 0 && is != was {
					t.Fatalf("the operators' %+v left %+v, want %+v", s, is, was)
				}
			}
		case 1, 2, 3, 4:
			writes(t, a, 0, remove(name))
		default:
			var want plan.Refusal
			if slices.ContainsFunc(before, func(o plan.Service) bool {
				return !o.Displaced() && overlap(o, s) && (o.Owner != s.Owner || o.Name != name && o.Prefix == s.Prefix && o.In == s.In)
			}) {
				want, refusals = plan.TrafficTaken, refusals+1
			}
			writes(t, a, want, op)
		}
	}
	if refusals < 500 || refusals > 3000 || displaced < 50 {
		t.Errorf("%d refusals and %d displaced services test too little", refusals, displaced)
	}
	must.Get(view.Replay(view.Genesis(n.Plan), n.Blocks))
	if again := must.Get(view.FromTree(n.View.Tree(), 1, 1, nil)).Plan(); again.Content() != n.View.Plan().Content() || again.GrantNamed("b") == nil {
		t.Error("the plan's records give another plan")
	}
}

func TestNoOwnerUsesAnothersCircuitUnlessItsGrantNamesThePort(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(4, 1))
	a, thief := n.Grant(&pb.PlanGrant{Name: "a"}), n.Grant(&pb.PlanGrant{Name: "thief"})
	from := func(sw string, vlan uint32) *pb.Operation { return atPort(put("x", "11.0.0.0/8", sw, "s3"), "p", vlan) }
	into := func(sw string, vlan uint32) *pb.Operation {
		return with(put("x", "11.0.0.0/8", "s3", sw), func(s *pb.ServiceSpec) { s.To.Port, s.To.Vlan = "p", vlan })
	}
	n.Commit(n.Change(&pb.PlanEdit{Services: []*pb.PlanService{{Name: "own", Prefix: []byte{10, 0, 0, 0, 8}, From: 3, To: 2, ToPort: "p", ToVlan: 7}}}))
	writes(t, a, 0, with(into("s1", 7), func(s *pb.ServiceSpec) { s.Prefix, s.From = "10.0.0.0/8", from("s0", 7).Put.From }))
	for _, sw := range []string{"s0", "s1", "s2"} {
		writes(t, thief, plan.CircuitTaken, from(sw, 7))
		writes(t, thief, plan.CircuitTaken, into(sw, 7))
		writes(t, thief, 0, from(sw, 8), into(sw, 0), remove("x"))
	}
	guest := n.Grant(&pb.PlanGrant{Name: "guest", Sites: []*pb.PlanSite{{}, {Switch: "s1", Port: "p"}}})
	writes(t, guest, plan.CircuitTaken, into("s0", 7))
	writes(t, guest, 0, into("s1", 7), remove("x"))
	writes(t, a, 0, remove("x"))
	writes(t, thief, 0, into("s1", 7))
}

func TestLongSearchesForConflictsAreRationed(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(4, 1))
	a := n.Grant(&pb.PlanGrant{Name: "a"})
	writes(t, n.Grant(&pb.PlanGrant{Name: "b"}), 0, put("x", "11.0.0.0/8", "s0", "s1"))
	var small, wide []*pb.Operation
	for i := range 250 {
		small = append(small, put(fmt.Sprint(i), fmt.Sprintf("10.%d.0.0/16", i), "s0", "s1"))
		wide = append(wide, put("wide", "10.0.0.0/8", "s0", fmt.Sprint("s", i%4)))
	}
	writes(t, a, 0, small...)
	writes(t, a, plan.TooManyOverlaps, wide...)
	writes(t, a, 0, put("narrow", "10.251.0.0/16", "s0", "s1"))
	n.Pass(time.Second)
	writes(t, a, 0, wide[0])
}

// fullCircle moves the ring on, so that the first number that it gave is next.
func fullCircle(n *viewtest.Net) {
	b := n.View.Tree().Edit()
	b.Put(fact.RingKey(), fact.Ring{Passed: plan.RingSize}.Record())
	n.View = must.Get(view.FromTree(b.Commit(), n.View.Version(), n.View.Time(), n.View))
}

func underRules3(t *testing.T) *viewtest.Net {
	return viewtest.Of(t, must.Get(bootstrap.New(viewtest.Ring(4, 1), bootstrap.Options{Seed: 1, Rules: evidence.Rules3}))).Boot()
}

func TestUnderRules3ANumberIsUsedAgainOnlyOnceItsFirstSwitchIsRidOfIt(t *testing.T) {
	for _, ruleGoesFirst := range []bool{false, true} {
		n := underRules3(t)
		a := n.Grant(&pb.PlanGrant{Name: "a"})
		writes(t, a, 0, put("old", "10.0.0.0/8", "s0", "s1"), put("stays", "11.0.0.0/8", "s0", "s1"))
		old := serviceOf(n, a, "old")
		ingress := &pb.Flow{Priority: 60008, Cookie: 0xca12<<48 | uint64(old.ID), Match: &pb.Match{Prefix: evidence.PrefixBytes(old.Prefix)}}
		n.Commit(n.S[0].Report(viewtest.Set(ingress)))
		writes(t, a, 0, remove("old"))
		n.Pass(time.Minute)
		steps := []*pb.Observation{{Kind: &pb.Observation_Acknowledged{Acknowledged: n.View.Time()}}, viewtest.Delete(ingress)}
		if ruleGoesFirst {
			slices.Reverse(steps)
		}
		for i, step := range steps {
			n.Commit(n.S[0].Report(step))
			fullCircle(n)
			writes(t, a, 0, put(fmt.Sprint(i), "10.0.0.0/8", fmt.Sprint("s", 2+i), "s1"))
			if got := serviceOf(n, a, fmt.Sprint(i)).ID; (got == old.ID) != (i == 1) || got == serviceOf(n, a, "stays").ID {
				t.Errorf("after %v a service takes %d, and the removed one had %d", steps[:i+1], got, old.ID)
			}
		}
	}
}

func TestUnderRules4ADeadSwitchHoldsNoNumber(t *testing.T) {
	n := underRules3(t)
	a := n.Grant(&pb.PlanGrant{Name: "a", Services: 1, Rate: 1})
	churn := slices.Repeat([]*pb.Operation{put("x", "10.0.0.0/8", "s0", "s1"), remove("x")}, 100)
	writes(t, a, 0, churn...)
	n.Commit(n.Change(&pb.PlanEdit{Rules: uint32(evidence.Rules4)}))
	n.Rules = evidence.Rules4
	for range 3 {
		n.Pass(5 * time.Minute)
		writes(t, a, 0, churn...)
	}
	if held := n.View.Tree().Count(merkle.Prefix(fact.NumbersPrefix())); held != 0 {
		t.Errorf("%d numbers are held", held)
	}
}

func TestTombstonesAtADeadSwitchAreBounded(t *testing.T) {
	n := underRules3(t)
	a := n.Grant(&pb.PlanGrant{Name: "a", Services: 1, Rate: 1})
	churn := slices.Repeat([]*pb.Operation{put("x", "10.0.0.0/8", "s0", "s1"), remove("x")}, 100)
	writes(t, a, 0, churn...)
	n.Pass(time.Minute)
	writes(t, a, plan.TooManyRemoved, churn...)
	n.Revoke(n.S[0])
	a.Write(churn...) // The sweep starts again from the oldest.
	writes(t, a, 0, put("y", "10.0.0.0/8", "s1", "s2"))
}

func TestARecoveryGivesNoLostNumberOrTurnAgain(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(4, 1))
	a, given := n.Grant(&pb.PlanGrant{Name: "a"}), map[uint32]bool{}
	for epoch := range 200 {
		kept := n.View
		lost := a.Sign(put("x", "10.0.0.0/8", "s0", "s1"))
		n.Commit(lost)
		theirs := serviceOf(n, a, "x").ID

		next := kept.Plan().NextRoster()
		next.LastRecovery, next.Terms = next.Epoch, &pb.RecoveryTerms{Founders: make([]byte, 32), LossUntil: 1}
		n.View = must.Get(kept.Recover(must.Get(next.MarshalVT())))
		if err := n.View.Screen(lost); !errors.Is(err, view.ErrReplayed) {
			t.Fatalf("a lost write gives %v", err)
		}
		a.At = n.View.Writer(a.ID).Position
		n.Commit(n.Change(&pb.PlanEdit{Services: []*pb.PlanService{{Name: "own", Prefix: []byte{11, 0, 0, 0, 8}, To: uint32(epoch % 2)}}}))
		own, _ := n.View.Service(0, "own")
		for _, id := range []uint32{theirs, own.ID} {
			if given[id] || id == 0 || id >= 1<<segment.ServiceBits {
				t.Fatalf("after %d recoveries a service takes %d", epoch, id)
			}
			given[id] = true
		}
	}
}

// BenchmarkWrite times blocks of 50 writes, each of which adds one service at a random place, with their hashing.
func BenchmarkWrite(b *testing.B) {
	const switches, writers, perBlock = 4096, 16, 50
	for _, services := range []int{1000, 1_000_000} {
		b.Run(fmt.Sprint(services), func(b *testing.B) {
			n, random, count := viewtest.New(b, viewtest.Ring(switches, 1)), rand.New(rand.NewPCG(1, 1)), uint32(0)
			next := func() *pb.Operation {
				count++
				end := func() string { return n.Plan.Switch(ident.Switch(random.IntN(switches))).Name }
				prefix, _ := evidence.ParsePrefix(viewtest.Flow(count, "").Match.Prefix)
				return put(fmt.Sprint(random.Uint64()), prefix.String(), end(), end())
			}
			var apps []*viewtest.Application
			for i := range writers {
				a := n.Grant(&pb.PlanGrant{Name: fmt.Sprint("a", i), Services: 1 << 20})
				for left := services / writers; left > 0; left -= evidence.MaxOperations {
					ops := make([]*pb.Operation, min(left, evidence.MaxOperations))
					for k := range ops {
						ops[k] = next()
					}
					ed := n.View.Edit()
					must.Pass(b, ed.Apply(a.Sign(ops...), n.View.Time()))
					n.View = ed.Finish(n.View.Version()+1, n.View.Time())
				}
				apps = append(apps, a)
			}
			blocks := make([][]*evidence.Entry, 400)
			for i := range blocks {
				for _, a := range apps {
					a.At = n.View.Writer(a.ID).Position
				}
				for k := range perBlock {
					blocks[i] = append(blocks[i], apps[k%writers].Sign(next()))
				}
			}
			for i := 0; b.Loop(); i++ {
				ed := n.View.Edit()
				ed.Expect(slices.Values(blocks[i%len(blocks)]))
				for _, e := range blocks[i%len(blocks)] {
					must.Pass(b, ed.Apply(e, n.View.Time()))
				}
				if got := ed.Finish(n.View.Version()+1, n.View.Time()).NumServices() - n.View.NumServices(); got != perBlock {
					b.Fatalf("a block added %d services", got)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*perBlock), "µs/write")
		})
	}
}
