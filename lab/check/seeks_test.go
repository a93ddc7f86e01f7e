package check_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestCheckerAndViewAgreeOnLongSearches(t *testing.T) {
	d, rng := smallDrill(t, 1, 1), rand.New(rand.NewPCG(1, 1))
	d.grant(&pb.PlanGrant{Name: "a"})
	d.grant(&pb.PlanGrant{Name: "b"})
	d.commit(d.change(&pb.PlanEdit{Services: []*pb.PlanService{{Name: "own", Prefix: []byte{12, 0, 0, 0, 8}, To: 1, FromPort: "q"}}}))
	put := func(name, prefix string, to int, vlan uint32) *pb.Operation {
		o := viewtest.Put(name, prefix, d.Plan.Switch(0).Name, d.Plan.Switch(ident.Switch(to%4)).Name)
		if vlan > 0 {
			o.Put.From.Port, o.Put.From.Vlan = "p", vlan
		}
		return o
	}
	var small, wide []*pb.Operation
	for i := range 250 {
		small, wide = append(small, put(fmt.Sprint(i), fmt.Sprintf("10.%d.0.0/16", i), 1, rng.Uint32N(20))), append(wide, put("wide", "10.0.0.0/8", i, 0))
	}
	_, _ = d.call("b", put("x", "11.0.0.0/8", 1, 30))
	_, _ = d.call("a", small...)
	seen := map[plan.Refusal]bool{}
	for i := range 120 {
		switch i {
		case 20, 100:
			_, _ = d.call("a", wide...)
		case 40:
			d.wait(time.Second)
		}
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(rng.Int())}), 4+rng.IntN(16)).Masked()
		_, refusal := d.call(string("aab"[i%3]), put(fmt.Sprint("more", i), prefix.String(), 2, rng.Uint32N(2)*rng.Uint32N(20)))
		seen[refusal] = true
	}
	if d.expectClean(d.checkIn(d.write())); !seen[0] || !seen[plan.TrafficTaken] || !seen[plan.TooManyOverlaps] || d.view.Writer(1).Searched == 0 {
		t.Errorf("the writes showed too little: %v, and %+v", seen, d.view.Writer(1))
	}
}

func TestCheckerAndViewAgreeOnPairsOnTooManyTombstonesAndOnNewKeys(t *testing.T) {
	agreeOnTombstones(t, evidence.Rules3)
	agreeOnTombstones(t, evidence.Rules4)
}

func agreeOnTombstones(t *testing.T, rules evidence.Rules) {
	d, rng := newDrillUnder(t, must.Get(gen.Generate("small", 1, gen.Overrides{Seconds: new(1)})), rules), rand.New(rand.NewPCG(1, 1))
	d.play(100*time.Millisecond, 20)
	d.grant(&pb.PlanGrant{Name: "a", Services: 3, Rate: 1})
	put := func(n int, partner string) *pb.Operation {
		o := viewtest.Put(fmt.Sprint(n), fmt.Sprintf("10.%d.0.0/16", n), d.Plan.Switch(ident.Switch(rng.IntN(4))).Name, d.Plan.Switch(0).Name)
		o.Put.Constraints = &pb.ServiceConstraints{DiverseFrom: partner}
		return o
	}
	seen := map[plan.Refusal]int{}
	for i := range 150 {
		operations := [][]*pb.Operation{
			slices.Repeat([]*pb.Operation{put(0, ""), viewtest.Remove("0")}, 1+rng.IntN(40)),
			{put(0, "")}, {put(1, "2"), put(2, "1")}, {put(1, "")}, {viewtest.Remove("2")},
		}[rng.IntN(5)]
		_, refusal := d.call("a", operations...)
		if seen[refusal]++; i%50 == 49 {
			d.wait(40 * time.Second)
			d.commit(d.report(i/50, &pb.Observation{Kind: &pb.Observation_Acknowledged{Acknowledged: d.now}}))
		}
	}
	first := d.Plan.Switch(0).Name
	d.grant(&pb.PlanGrant{Name: "b", Sites: []*pb.PlanSite{{Switch: first, Port: "hand-over"}}})
	if _, refusal := d.call("b", viewtest.Put("x", "11.0.0.0/8", first, first)); (refusal == 0) != (rules == evidence.Rules4) {
		t.Errorf("under rules %d a service at the granted hand-over gets %v", rules, refusal)
	}
	rekeyed := plan.WireSwitch(d.Plan.Switch(2).Row())
	rekeyed.Key = keyOf("new").Public().Bytes()
	d.commit(d.change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{rekeyed}}))
	_, _ = d.call("a", slices.Repeat([]*pb.Operation{put(0, "")}, 200)...)
	if d.expectClean(d.checkIn(d.write())); seen[0] == 0 || seen[plan.Unpaired] == 0 || (seen[plan.TooManyRemoved] == 0) != (rules == evidence.Rules4) || !d.view.Restored(2) {
		t.Errorf("the writes showed too little: %v", seen)
	}
}

func TestCheckerAndViewAgreeOnLinksThatAreWiredAfterARecovery(t *testing.T) {
	d := smallDrill(t, 1, 1)
	for i := range 6 {
		if i%2 == 1 {
			d.recover(2)
		}
		port := fmt.Sprint("new", i)
		d.commit(d.change(&pb.PlanEdit{Wire: []*pb.PlanLink{{APort: port, B: uint32(1 + i%3), BPort: port, Floor: 1000}}}))
	}
	if d.view.Adjacencies(0).Recovery == 0 {
		t.Error("no number has leapt")
	}
	for _, v := range d.checkIn(d.write()).Violations {
		t.Error(v)
	}
}

func TestCheckerAndViewAgreeOnSeedsAndLostNames(t *testing.T) {
	d := newDrillUnder(t, must.Get(gen.Generate("small", 1, gen.Overrides{Seconds: new(1)})), evidence.Rules3)
	d.play(100*time.Millisecond, 20)
	d.recover(2)
	d.commit(d.change(&pb.PlanEdit{Rules: uint32(evidence.Rules5)}))
	d.grant(&pb.PlanGrant{Name: "a"})
	revoked, rekeyed := d.view.Plan().GrantNamed("a").Wire(), plan.WireSwitch(d.Plan.Switch(2).Row())
	revoked.Revoked, rekeyed.Key = true, keyOf("new").Public().Bytes()
	link := func(port, ducts string) *pb.PlanLink {
		return &pb.PlanLink{APort: port, B: 1, BPort: port, Floor: 1000, Ducts: ducts}
	}
	for _, edit := range []*pb.PlanEdit{
		{Grants: []*pb.PlanGrant{revoked}}, {Switches: []*pb.PlanSwitchEdit{rekeyed}},
		{Wire: []*pb.PlanLink{link("p", "x;y"), link("q", "y"), link("r", "")}},
		{Unwire: []*pb.PlanPort{{Port: "p"}, {Port: "q"}}, Wire: []*pb.PlanLink{link("p", "z")}},
		{Wire: []*pb.PlanLink{link("s", "x")}},
	} {
		d.commit(d.change(edit))
	}
	if d.view.Renewals() != 2 || d.view.Adjacencies(0).Recovery == 0 {
		t.Errorf("the seed has had %d renewals, and the numbers are %v", d.view.Renewals(), d.view.Adjacencies(0))
	}
	for _, v := range d.checkIn(d.write()).Violations {
		t.Error(v)
	}
}
