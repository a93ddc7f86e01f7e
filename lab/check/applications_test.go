package check_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func keyOf(name string) keys.Private[keys.Application] {
	return keys.FromSeed[keys.Application](ident.Sum([]byte(name)))
}

func (d *drill) grant(g *pb.PlanGrant) {
	g.Key = keyOf(g.Name).Public().Bytes()
	d.commit(d.change(&pb.PlanEdit{Grants: []*pb.PlanGrant{g}}))
}

func (d *drill) nextWrite(app string, operations ...*pb.Operation) *pb.Write {
	return &pb.Write{Application: app, Generation: 1, Number: d.view.Writer(d.view.Plan().GrantNamed(app).ID).Position + 1, Operations: operations}
}

// call commits a write, and records its receipt.
func (d *drill) call(app string, operations ...*pb.Operation) (*history.Wrote, plan.Refusal) {
	w := d.nextWrite(app, operations...)
	d.commit(evidence.SignWrite(d.Plan.Cluster(), keyOf(app), w))
	outcome := fact.Read(d.view.Tree(), func(r *fact.Reader) fact.Outcome {
		o, _ := r.Outcome(d.view.Plan().GrantNamed(app).ID, w.Number)
		return o
	})
	root := d.view.Root()
	wrote := &history.Wrote{Asked: d.now, Write: w, Result: outcome.Result, Version: d.view.Version(), Root: root[:]}
	d.add(party{history.Writers, "0"}, &history.Record_Wrote{Wrote: wrote})
	return wrote, outcome.Refusal
}

// anyOperation is mostly sound, and drawn from so few names and prefixes that it often meets another.
func (d *drill) anyOperation(rng *rand.Rand) *pb.Operation {
	pick := func(from ...string) string { return from[rng.IntN(len(from))] }
	name := func() string { return fmt.Sprint("s", rng.IntN(7)) }
	sw := func() string { return d.Plan.Switch(ident.Switch(rng.Uint32N(4))).Name }
	end := func() *pb.ServiceEnd {
		port := pick("", "p")
		return &pb.ServiceEnd{Switch: sw(), Port: port, Vlan: uint32(len(port)) * rng.Uint32N(2)}
	}
	s := &pb.ServiceSpec{Name: name(), Prefix: pick("10.0.0.0/8", "10.1.0.0/16", "10.1.1.0/24", "10.2.0.0/16", "10.3.0.0/16", "fd00::/8"), From: end(), To: end()}
	o := &pb.Operation{Put: s}
	twists := []func(){
		func() { o.Remove = "both" }, func() { s.Name, s.Prefix = "a b", strings.Repeat("padding", 99) }, func() { s.Prefix = "10.0.0.1/8" }, func() { s.To = nil }, func() { s.From.Vlan = 4095 },
		func() { s.ToMac = pick("02:00:00:00:00:01", "03:00:00:00:00:01") }, func() { o.IfRevision = new(rng.Uint64N(2)) },
		func() { s.Constraints = &pb.ServiceConstraints{AvoidSwitches: []string{sw(), sw()}, MaxCost: 7} },
		func() { s.Constraints = &pb.ServiceConstraints{DiverseFrom: name()} },
	}
	if i := rng.IntN(50); i < len(twists) {
		twists[i]()
	} else if i < 20 {
		o.Put, o.Remove = nil, s.Name
	}
	return o
}

func TestCheckerAndViewAgreeOnWrites(t *testing.T) {
	d, rng := smallDrill(t, 1, 1), rand.New(rand.NewPCG(1, 1))
	d.grant(&pb.PlanGrant{Name: "a", Services: 4})
	d.grant(&pb.PlanGrant{Name: "b", ServicesPerSwitch: 2, Prefixes: [][]byte{evidence.PrefixBytes(netip.MustParsePrefix("10.0.0.0/9"))}})
	d.grant(&pb.PlanGrant{Name: "c", Sites: []*pb.PlanSite{{FirstVlan: 1, LastVlan: 1}, {Switch: d.Plan.Switch(0).Name}, {Switch: d.Plan.Switch(1).Name, Port: "p"}}})
	seen, swept, displaced := map[plan.Refusal]bool{}, false, false
	held := func() int { return d.view.Tree().Count(merkle.Prefix(fact.NumbersPrefix())) }
	for i := range 400 {
		before := held()
		_, refusal := d.call(string("aabbc"[i%5]), []*pb.Operation{d.anyOperation(rng), d.anyOperation(rng)}[rng.IntN(2):]...)
		if seen[refusal], swept = true, swept || held() < before; i%40 != 39 {
			continue
		}
		d.wait(20 * time.Second)
		own := &pb.PlanService{Name: "own", Prefix: evidence.PrefixBytes(netip.MustParsePrefix("10.0.0.0/15")), From: rng.Uint32N(4)}
		d.commit(d.report(rng.IntN(4), &pb.Observation{Kind: &pb.Observation_Acknowledged{Acknowledged: d.now}}))
		d.commit(d.change(&pb.PlanEdit{Services: []*pb.PlanService{own}}))
		for s := range d.view.Services() {
			displaced = displaced || s.Displaced()
		}
	}
	if d.expectClean(d.checkIn(d.write())); len(seen) != int(plan.TooManyAtSwitch)+2 || !swept || !displaced {
		t.Errorf("the writes showed too little: %d outcomes, swept %v, displaced %v", len(seen), swept, displaced)
	}
}

func TestCheckerCatchesFalseWrites(t *testing.T) {
	remove := &pb.Operation{Remove: "s"}
	for want, doctor := range map[string]func(*drill, *history.Wrote){
		"whose signature is false": func(d *drill, _ *history.Wrote) {
			d.commit(evidence.SignWrite(d.Plan.Cluster(), keyOf("thief"), d.nextWrite("a")))
		},
		"right after write 1": func(d *drill, w *history.Wrote) { d.commit(evidence.SignWrite(d.Plan.Cluster(), keyOf("a"), w.Write)) },
		"repeats a call": func(d *drill, _ *history.Wrote) {
			d.commit(evidence.SignWrite(d.Plan.Cluster(), keyOf("a"), d.nextWrite("a", remove)))
		},
		"said to have changed nothing": func(_ *drill, w *history.Wrote) { w.Error = "no quorum" },
		"which the log does not hold":  func(_ *drill, w *history.Wrote) { w.Write.Number++ },
		"which should be":              func(_ *drill, w *history.Wrote) { w.Result = pb.WriteResult_WRITE_RESULT_CONFLICT },
	} {
		d := smallDrill(t, 1, 1)
		d.grant(&pb.PlanGrant{Name: "a"})
		wrote, _ := d.call("a", remove)
		doctor(d, wrote)
		if report := d.checkIn(d.write()); !strings.Contains(report.String(), want) {
			t.Errorf("want %q, got %v", want, report.Violations)
		}
	}
}

func TestCheckerAndViewAgreeOnLines(t *testing.T) {
	d, rng := smallDrill(t, 1, 1), rand.New(rand.NewPCG(2, 1))
	d.grant(&pb.PlanGrant{Name: "a"})
	d.grant(&pb.PlanGrant{Name: "b", Sites: []*pb.PlanSite{{FirstVlan: 0, LastVlan: 1}, {Switch: d.Plan.Switch(0).Name, Port: "p"}}})
	seen, displaced := map[plan.Refusal]bool{}, false
	for i := range 600 {
		o := d.anyOperation(rng)
		if o.Put != nil && rng.IntN(2) == 0 {
			o.Put.Prefix = "e-line"
			for _, end := range []*pb.ServiceEnd{o.Put.From, o.Put.To} {
				if end != nil && rng.IntN(9) > 0 {
					end.Port = string("pqr"[rng.IntN(3)])
				}
			}
		}
		_, refusal := d.call(string("ab"[i%2]), o)
		if seen[refusal] = true; i%30 != 29 {
			continue
		}
		own := &pb.PlanService{Name: "own", Line: true, From: rng.Uint32N(4), FromPort: "p", FromVlan: rng.Uint32N(2), To: rng.Uint32N(4), ToPort: "q"}
		if rng.IntN(3) == 0 {
			own.Line, own.Prefix = false, evidence.PrefixBytes(netip.MustParsePrefix("11.0.0.0/8"))
		}
		d.commit(d.change(&pb.PlanEdit{Services: []*pb.PlanService{own}}))
		for s := range d.view.Services() {
			displaced = displaced || s.Displaced() && s.Line
		}
	}
	if d.expectClean(d.checkIn(d.write())); !seen[plan.BadLine] || !seen[plan.LineOverlaps] || !displaced {
		t.Errorf("the writes showed too little: %v, displaced %v", seen, displaced)
	}
}

func TestCheckerAndViewAgreeOnBandwidths(t *testing.T) {
	d, rng := smallDrill(t, 1, 1), rand.New(rand.NewPCG(3, 1))
	d.grant(&pb.PlanGrant{Name: "a"})
	d.grant(&pb.PlanGrant{Name: "b", Bandwidth: 100e6})
	l := d.Plan.Link(0)
	d.commit(d.change(&pb.PlanEdit{
		Unwire:   []*pb.PlanPort{{Switch: uint32(l.A), Port: l.APort}},
		Wire:     []*pb.PlanLink{{A: uint32(l.B), APort: l.BPort, B: uint32(l.A), BPort: l.APort, Floor: l.Floor, Capacity: 1e9}},
		Services: []*pb.PlanService{{Name: "own", Prefix: evidence.PrefixBytes(netip.MustParsePrefix("11.0.0.0/8")), To: 1, Bandwidth: 5e6}},
	}))
	seen := map[plan.Refusal]bool{}
	for i := range 400 {
		operations := []*pb.Operation{d.anyOperation(rng), d.anyOperation(rng)}[rng.IntN(2):]
		for _, o := range operations {
			if o.Put != nil {
				o.Put.Prefix += []string{"", " 10M", " 30M", " 70 Mbit/s", " 7"}[rng.IntN(5)]
			}
		}
		_, refusal := d.call(string("ab"[i%2]), operations...)
		seen[refusal] = true
	}
	if d.expectClean(d.checkIn(d.write())); !seen[plan.BadBandwidth] || !seen[plan.NoBandwidth] || !seen[plan.TooMuchBandwidth] {
		t.Errorf("the writes showed too little: %v", seen)
	}
}
