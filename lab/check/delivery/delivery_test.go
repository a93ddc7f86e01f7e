package delivery_test

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/check/delivery"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const sec = time.Second

type (
	reports = []delivery.Report
	events  = []workload.Event
	waits   = []time.Duration
	record  = delivery.Record
	end     = delivery.End
	hops    = segment.Hops
)

// These are the numbers on a ring, of a link or a bundle. With two links between neighbours, e0 has 3 and e1 has 4.
const east, west = 1, 2

var (
	prefix   = netip.MustParsePrefix("10.0.0.0/8")
	forwards = segment.Condition{Kind: segment.Forwards}
)

// guarded is a ring with a service from s0 to s3, which must pass s2.
func guarded(switches, parallel int) *netfile.Network {
	n := viewtest.Ring(switches, parallel)
	n.Switches[2].Role = netfile.Firewall
	n.Policies = []netfile.Policy{{FromRegion: "r", ToRegion: "r", Via: netfile.Firewall}}
	n.Services = []netfile.Service{{Name: "web", Prefix: prefix, From: "s0", To: "s3"}}
	return n
}

func leg(index uint8) *segment.Leg { return &segment.Leg{Service: 1, Index: index, Tag: 1 << 40} }

func ingress(next uint8, h ...segment.Adjacency) segment.Rule {
	return segment.Rule{Service: 1, Payload: segment.Payload{Prefix: prefix}, Ingress: &segment.Circuit{}, Screen: &segment.Inspection{}, Send: &segment.Send{Leg: *leg(next), Hops: h}}
}

func waypoint(next uint8, h ...segment.Adjacency) segment.Rule {
	return segment.Rule{Service: 1, Payload: segment.Payload{Prefix: prefix}, Arrival: leg(0), Filter: &segment.Inspection{}, Send: &segment.Send{Leg: *leg(next), Hops: h}}
}

func egress() segment.Rule {
	return segment.Rule{Service: 1, Payload: segment.Payload{Prefix: prefix}, Arrival: leg(1), Deliver: &segment.Delivery{}}
}

func with(r segment.Rule, change func(*segment.Rule)) segment.Rule {
	change(&r)
	return r
}

func say(at, sw int, o *pb.Observation) delivery.Report {
	return delivery.Report{At: time.Duration(at) * sec, Switch: sw, Observations: func() []*pb.Observation { return []*pb.Observation{o} }}
}

func set(at, sw int, item segment.Item) delivery.Report {
	return say(at, sw, viewtest.Set(item.Entry().Flow()))
}

func remove(at, sw int, item segment.Item) delivery.Report {
	return say(at, sw, viewtest.Delete(segment.Entry{Key: item.Entry().Key}.Flow()))
}

func boot(at, sw int) delivery.Report {
	r := set(at, sw, forwards)
	r.Boot = true
	return r
}

func event(at int, kind workload.Kind, sw, port string) workload.Event {
	return workload.Event{At: time.Duration(at) * sec, Kind: kind, Switch: sw, Port: port, Cost: viewtest.Floor}
}

func measure(n *netfile.Network, e events, later reports, writes ...delivery.Written) record {
	r := measureAll(n, e, later, writes...)
	r.Slowest = nil
	return r
}

func TestTheSlowestWaitsAreExplained(t *testing.T) {
	got := measureAll(guarded(4, 2), events{event(30, workload.SwitchDown, "s3", ""), event(31, workload.SwitchUp, "s3", "")}, reports{boot(32, 3), set(35, 3, egress())})
	if want := []string{"1 waits of up to 4000 ms ended at 35s with a report of the egress s3"}; !slices.Equal(got.Slowest, want) {
		t.Error(got.Slowest)
	}
}

func measureAll(n *netfile.Network, e events, later reports, writes ...delivery.Written) record {
	var laid reports
	for sw := range n.Switches {
		laid = append(laid, boot(-9, sw))
	}
	laid = append(laid, set(-3, 3, egress()), set(-2, 2, waypoint(1, east)), set(-1, 0, ingress(0, east, east)))
	return delivery.Measure(&workload.Workload{Network: n, Events: e}, append(laid, later...), writes...)
}

func path(switches string) []delivery.Path { return []delivery.Path{{Name: "web", Path: switches}} }

func TestOutagesAreTimedByCause(t *testing.T) {
	got := measure(guarded(4, 2), events{
		event(10, workload.LinkDown, "s1", "w0"),
		event(20, workload.LinkDown, "s2", "e0"), event(20, workload.LinkDown, "s2", "e1"), event(22, workload.LinkUp, "s2", "e0"),
		event(30, workload.SwitchDown, "s3", ""), event(31, workload.SwitchUp, "s3", ""),
	}, reports{
		set(1, 0, ingress(0, 3, east)), set(17, 0, ingress(0, 4, east)), boot(32, 3), set(35, 3, egress()),
		remove(40, 0, ingress(0)), set(41, 0, ingress(0, east, east)),
		boot(45, 2), // It has kept its power, and so its table.
		set(46, 0, ingress(0, 3, east)), set(49, 0, ingress(0, 4, east)),
	})
	want := record{
		Waits: waits{7 * sec, 2 * sec, 4 * sec, sec, 3 * sec}, Mended: waits{7 * sec}, Repaired: waits{2 * sec}, Restarted: waits{5 * sec},
		Unprovoked: []string{"web at 40.000 s: s0 has no rule that forwards it", "web at 46.000 s: s0 sends it to a dark link with no backup path"},
		Needless:   []string{"web at 40.000 s: s0 has no rule that forwards it"},
		Changes:    7, StormChanges: 2, End: end{Unprotected: 1}, Paths: path("s0 s1 s2 s3"), Followed: waits{49 * sec},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

func TestBackupsAreFollowed(t *testing.T) {
	roundSwitch, roundLink := segment.Backup{Failed: east, Next: east, Hops: hops{west, west, west}}, segment.Backup{Failed: east, Hops: hops{west, west, west, west}}
	laid := reports{set(-1, 0, roundSwitch), set(-1, 1, roundLink), set(-1, 2, roundLink)}
	cut, mend := event(10, workload.LinkDown, "s0", "e0"), event(20, workload.LinkUp, "s0", "e0")
	leftOut := func(why string) []string {
		return []string{"1 services that have a route are out at the end, such as web (" + why + ")"}
	}
	const direct = "s0 s1 s2 s3"
	for name, c := range map[string]struct {
		events
		reports
		want record
	}{
		"a cut and its repair": {events{cut, mend}, nil, record{FailedOver: 1, End: end{Protected: 1, Settled: new(0 * sec)}, Paths: path(direct)}},
		"a dead switch": {
			events{event(10, workload.SwitchDown, "s1", "")}, nil, record{FailedOver: 1, End: end{OffRoute: 1}, Paths: path("s0 s4 s3 s2 s3")},
		},
		"a switch that is lit before it forwards": {
			events{event(10, workload.SwitchDown, "s1", ""), event(12, workload.SwitchUp, "s1", "")}, reports{boot(13, 1), set(15, 1, roundLink)},
			record{FailedOver: 1, Relapses: 1, Waits: waits{sec}, Mended: waits{sec}, Changes: 1, End: end{Protected: 1, Settled: new(3 * sec)}, Paths: path(direct)},
		},
		"a backup round the link, for want of the other": {
			events{cut}, reports{set(1, 0, roundLink), remove(2, 0, roundSwitch)},
			record{FailedOver: 1, Changes: 2, StormChanges: 2, End: end{OffRoute: 1}, Paths: path("s0 s4 s3 s2 s1 s2 s3")},
		},
		"a backup of another class": {
			events{cut, mend}, reports{set(1, 0, with(ingress(0, east, east), func(r *segment.Rule) { r.Send.Class = 7 }))},
			record{Waits: waits{10 * sec}, Repaired: waits{10 * sec}, Changes: 1, StormChanges: 1, End: end{Unprotected: 1}, Paths: path(direct)},
		},
		"a backup that ends elsewhere, until it is mended": {
			events{cut, mend}, reports{set(5, 1, segment.Backup{Failed: east, Hops: hops{west}}), set(27, 1, roundLink)},
			record{FailedOver: 1, Changes: 2, StormChanges: 1, End: end{Protected: 1, Settled: new(7 * sec)}, Paths: path(direct)},
		},
		"no backup of a backup, and no route": {
			events{cut, event(12, workload.LinkDown, "s4", "w0")}, reports{set(-1, 4, segment.Backup{Failed: west, Hops: hops{east}})},
			record{FailedOver: 1, End: end{Out: 1, Settled: new(0 * sec)}, Paths: path("")},
		},
		"a backup taken away in use": {
			events{cut}, reports{remove(11, 0, roundSwitch)},
			record{
				FailedOver: 1, Changes: 1, Unprovoked: []string{"web at 11.000 s: s0 sends it to a dark link with no backup path"},
				End: end{Out: 1, LeftOut: 1}, Violations: leftOut("s0 sends it to a dark link with no backup path"), Paths: path(""),
			},
		},
	} {
		if c.want.FailedOver > 0 {
			c.want.Harmless = delivery.Failure{At: cut.At, Services: 1}
		}
		got := measure(guarded(5, 1), c.events, slices.Concat(laid, c.reports))
		if got.Followed = nil; !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v\nwant %+v", name, got, c.want)
		}
	}
}

func TestABundleProtectsItselfOnlyInTwoDucts(t *testing.T) {
	n, cut := guarded(4, 2), events{event(10, workload.LinkDown, "s0", "e0")}
	if got := measure(n, cut, nil); got.FailedOver != 1 || got.End != (end{Unprotected: 1}) {
		t.Errorf("in one duct: %+v", got)
	}
	for i, l := range n.Links {
		n.Links[i].Ducts = netfile.Ducts(l.A + l.APort)
	}
	if got := measure(n, nil, nil); got.Protected != 1 {
		t.Errorf("in two ducts: %+v", got)
	}
	narrowed := segment.Members{Adjacency: east, Ports: []string{"e0"}}
	if got := measure(n, cut, reports{set(1, 0, narrowed), remove(14, 0, narrowed)}); got.FailedOver != 0 || !slices.Equal(got.Waits, waits{4 * sec}) {
		t.Errorf("with one member: %+v", got)
	}
}

func TestConditionsStopPackets(t *testing.T) {
	for c, sw := range map[segment.Condition]int{
		{Kind: segment.GateShut, Port: "w1"}: 1, {Kind: segment.NoRoom, Port: "e0"}: 1, {Kind: segment.PortMissing}: 0,
		{Kind: segment.PortDark}: 3, {Kind: segment.ApplianceCutOff, Port: "to"}: 2, {Kind: segment.FilterLost}: 2,
	} {
		if got := measure(guarded(5, 2), nil, reports{set(1, 4, c), set(2, sw, c), remove(5, sw, c)}); !slices.Equal(got.Waits, waits{3 * sec}) || got.Changes != 0 {
			t.Errorf("%+v: %+v", c, got)
		}
	}
}

func TestALinkWithNoMemberStopsPacketsBothWays(t *testing.T) {
	for _, shut := range []segment.Members{{Adjacency: east}, {Adjacency: west}} {
		if got := measure(guarded(5, 1), nil, reports{set(2, 1, shut), remove(5, 1, shut)}); len(got.Unprovoked) != 1 || got.Out != 0 {
			t.Errorf("%+v: %+v", shut, got)
		}
	}
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	cut := events{event(10, workload.LinkDown, "s0", "e0"), event(11, workload.LinkUp, "s0", "e0")}
	backup := func(h ...segment.Adjacency) reports {
		return reports{set(1, 0, segment.Backup{Failed: east, Next: east, Hops: h})}
	}
	exit := func(d segment.Delivery) reports {
		return reports{set(1, 3, with(egress(), func(r *segment.Rule) { r.Deliver = &d }))}
	}
	wide := with(ingress(0, segment.Nowhere), func(r *segment.Rule) { r.Payload.Prefix = netip.MustParsePrefix("8.0.0.0/5") })
	line := with(wide, func(r *segment.Rule) {
		r.Payload, r.Ingress = segment.Payload{}, &segment.Circuit{VLAN: segment.WholePort}
	})
	nested := func(prefix string) delivery.Report {
		return set(1, 0, segment.Claim{Payload: segment.Payload{Prefix: netip.MustParsePrefix(prefix)}})
	}
	type limits = netfile.Constraints
	for name, c := range map[string]struct {
		limits
		reports
		want string
	}{
		"none":                       {limits{AvoidSwitches: "s4", MaxCost: 30}, nil, ""},
		"a leg that starts itself":   {reports: reports{set(1, 2, waypoint(0, east, west))}, want: "formed a loop"},
		"a leg that goes round":      {reports: reports{set(1, 0, ingress(0, east, west, east, east))}, want: "formed a loop"},
		"a backup that goes round":   {reports: backup(west, east, west, west, west), want: "formed a loop in a backup path"},
		"a leg past the waypoint":    {reports: reports{set(1, 0, ingress(1, east, east, east))}, want: "passed no firewall"},
		"a waypoint with no filter":  {reports: reports{set(1, 2, with(waypoint(1, east), func(r *segment.Rule) { r.Filter = nil }))}, want: "passed no firewall"},
		"a backup to no firewall":    {reports: append(backup(west), set(1, 4, waypoint(1, west))), want: "passed no firewall"},
		"another switch":             {reports: reports{set(1, 4, egress()), set(2, 2, waypoint(1, east, east))}, want: "at another switch, s4"},
		"another port":               {reports: exit(segment.Delivery{Circuit: segment.Circuit{Port: "theirs"}}), want: "another port or VLAN"},
		"another VLAN":               {reports: exit(segment.Delivery{Circuit: segment.Circuit{VLAN: 9}}), want: "another port or VLAN"},
		"another MAC":                {reports: exit(segment.Delivery{MAC: [6]byte{2}}), want: "another MAC"},
		"a wider claim":              {reports: reports{remove(1, 0, ingress(0)), set(2, 0, wide)}, want: "wider claim"},
		"a whole port's claim":       {reports: reports{set(1, 0, line), remove(2, 0, ingress(0))}, want: "wider claim"},
		"a wider claim, held off":    {reports: reports{nested("10.0.0.0/8"), set(2, 0, wide), remove(3, 0, ingress(0))}},
		"a claim between":            {reports: reports{nested("8.0.0.0/6"), set(2, 0, wide), remove(3, 0, ingress(0))}},
		"an avoided switch":          {limits{AvoidSwitches: "s1"}, nil, "avoided switch s1"},
		"a backup by such a switch":  {limits{AvoidSwitches: "s4"}, backup(west, west, west), "avoided switch s4"},
		"a backup by such a link":    {limits{AvoidLinks: "s0:w0"}, backup(west, west, west), "avoided link s4:e0"},
		"a backup in such a duct":    {limits{AvoidDucts: "a;river"}, backup(west, west, west), "avoided link s3:e0"},
		"a path that costs too much": {limits{MaxCost: 29}, nil, "costs more than it may"},
		"an entry that is cut short": {reports: reports{say(1, 3, viewtest.Set(segment.Entry{Key: egress().Entry().Key, Value: egress().Entry().Value[:12]}.Flow()))}, want: "s3 reported a malformed"},
	} {
		n := guarded(5, 1)
		n.Services[0].Constraints, n.Links[3].Ducts = c.limits, "river"
		healed := reports{set(20, 3, egress()), set(20, 2, waypoint(1, east)), set(20, 0, ingress(0, east, east))}
		got := measure(n, cut, slices.Concat(c.reports, healed)).Violations
		if (len(got) == 0) != (c.want == "") || len(got) > 0 && !strings.Contains(got[0], c.want) {
			t.Errorf("%s: %q", name, got)
		}
	}
}

func TestEveryMemberOfABundleIsJudged(t *testing.T) {
	n := guarded(4, 2)
	n.Services[0].AvoidLinks = "s1:e1"
	if got := measure(n, nil, nil); got.Out != 1 || !strings.Contains(got.Violations[0], "avoided link s1:e1") {
		t.Errorf("by the bundle: %+v", got)
	}
	if got := measure(n, nil, reports{set(-5, 1, segment.Members{Adjacency: east, Ports: []string{"e0"}})}); got.Out+len(got.Violations) > 0 {
		t.Errorf("by its other member: %+v", got)
	}
}

func TestRolesArePassedInOrder(t *testing.T) {
	for via, want := range map[netfile.Role]string{"firewall;nat": "", "nat;firewall": "passed no firewall", "firewall;ids": "passed no ids"} {
		n := guarded(4, 1)
		n.Switches[3].Role, n.Policies[0].Via = netfile.NAT, via
		got := measure(n, nil, reports{set(-2, 3, with(egress(), func(r *segment.Rule) { r.Filter = &segment.Inspection{} }))})
		if text := strings.Join(got.Violations, "\n"); !strings.Contains(text, want) || (text == "") != (want == "") {
			t.Errorf("%s: %+v", via, got)
		}
	}
}

func TestAPairThatSharesARiskIsCaught(t *testing.T) {
	other := netip.MustParsePrefix("11.0.0.0/8")
	second := func(r *segment.Rule) { r.Payload.Prefix = other }
	for name, c := range map[string]struct {
		duct netfile.Ducts
		reports
		want string
	}{
		"apart":    {duct: "bridge"},
		"one duct": {duct: "river", want: "a risk of the link"},
		"a move":   {reports: reports{set(1, 0, with(ingress(5, east, east, east), second)), set(2, 0, with(ingress(5, west, west), second))}, want: "the switch s1"},
		"a backup": {reports: reports{set(1, 0, segment.Backup{Failed: east, Next: east, Hops: hops{west, west, west}})}, want: "the switch s4"},
	} {
		n := guarded(5, 1)
		n.Policies, n.Links[1].Ducts, n.Links[4].Ducts, n.Services[0].DiverseFrom = nil, "river", c.duct, "spare"
		n.Services = append(n.Services, netfile.Service{Name: "spare", Prefix: other, From: "s0", To: "s3", Constraints: netfile.Constraints{DiverseFrom: "web"}})
		laid := reports{set(-1, 3, with(egress(), func(r *segment.Rule) { r.Payload.Prefix, r.Arrival = other, leg(5) })), set(-1, 0, with(ingress(5, west, west), second))}
		got := measure(n, events{event(10, workload.LinkDown, "s0", "e0"), event(11, workload.LinkUp, "s0", "e0")}, append(laid, c.reports...)).Violations
		if len(got) != min(len(c.want), 1) || len(got) > 0 && !strings.Contains(got[0], "spare and web shared "+c.want) {
			t.Errorf("%s: %q", name, got)
		}
	}
}

func TestAWriteIsTimedUntilItCarriesAndItsFormerRulesAreNoFault(t *testing.T) {
	put := func(at int, to string) delivery.Written {
		return delivery.Written{At: time.Duration(at) * sec, Service: netfile.Service{Name: "app/web", Prefix: prefix, From: "s0", To: to}}
	}
	n := guarded(5, 1)
	n.Services = nil
	script := reports{remove(-1, 0, ingress(0)), set(3, 0, ingress(0, east, east)), set(12, 4, egress()), set(14, 2, waypoint(1, east, east))}
	got := measure(n, nil, script, put(1, "s3"), put(10, "s4"), put(20, "s4"))
	if !slices.Equal(got.Laid, waits{2 * sec, 4 * sec, 0}) || len(got.Violations) > 0 || !slices.Equal(got.Paths, []delivery.Path{{Name: "app/web", Path: "s0 s1 s2 s3 s4"}}) {
		t.Errorf("got %+v", got)
	}
	got = measure(n, nil, script, put(1, "s3"), put(10, "s1"), delivery.Written{At: 20 * sec, Service: netfile.Service{Name: "app/web"}})
	if !slices.Equal(got.Laid, waits{2 * sec, 10 * sec}) || len(got.Paths) > 0 || !slices.Equal(got.Violations, []string{"the rules of service app/web delivered packets at another switch, s4"}) {
		t.Errorf("with an end that it never had, got %+v", got)
	}
}

func TestOnlyARecentFailureExcusesATurnIntoNothing(t *testing.T) {
	power := events{event(10, workload.SwitchDown, "s4", ""), event(10, workload.SwitchUp, "s4", "")}
	cut := events{event(10, workload.LinkDown, "s0", "w0")}
	for name, c := range map[string]struct {
		events
		turn    delivery.Report
		excused int
	}{
		"a second after a loss of power":   {power, set(11, 0, ingress(0, west)), 1},
		"three seconds after it":           {power, set(13, 0, ingress(0, west)), 0},
		"into a rule that was never there": {power, set(11, 0, ingress(9, west)), 0},
		"a second after a cut":             {cut, set(11, 0, ingress(0, west)), 1},
		"three seconds after a cut":        {cut, set(13, 0, ingress(0, west)), 0},
	} {
		got := measure(guarded(5, 1), c.events, reports{set(1, 4, waypoint(1, west)), boot(10, 4), c.turn})
		if got.Overtaken != c.excused || len(got.Unprovoked) != 1-c.excused {
			t.Errorf("a turn %s: %d overtaken, and unprovoked %v", name, got.Overtaken, got.Unprovoked)
		}
	}
}

// The cheapest route is worked out again here, over all pairs.
func TestAPathIsOffItsRouteOnlyIfOneIsCheaper(t *testing.T) {
	var counts [2]int
	for seed := range uint64(300) {
		const size = 9
		n, rng := guarded(size, 1), rand.New(rand.NewPCG(seed, 1))
		n.Switches[4+rng.IntN(5)].Role = netfile.Firewall
		switch seed % 3 {
		case 0:
			n.Policies = nil
		case 1: // No switch is then set aside.
			n.Policies = append(n.Policies, netfile.Policy{FromRegion: "r", ToRegion: "far", Via: n.Switches[0].Role})
		}
		var cost [size][size]uint32
		for i := range size * size {
			if i/size != i%size {
				cost[i/size][i%size] = 1000
			}
		}
		for i := range 5 { // Their ports come last, and leave the ring its numbers.
			a, port := rng.IntN(size), string(rune('x'+i/3))+string(rune('0'+i))
			n.Links = append(n.Links, netfile.Link{A: n.Switches[a].Name, APort: port, B: n.Switches[(a+2+rng.IntN(size-3))%size].Name, BPort: port})
		}
		for i := range n.Links {
			l := &n.Links[i]
			l.Cost = 1 + rng.Uint32N(9)
			a, b := n.Index()[l.A], n.Index()[l.B]
			cost[a][b] = min(cost[a][b], l.Cost)
			cost[b][a] = cost[a][b]
		}
		for i := range size * size * size {
			via, a, b := i/size/size, i/size%size, i%size
			cost[a][b] = min(cost[a][b], cost[a][via]+cost[via][b])
		}
		want := 0
		for via, sw := range n.Switches {
			if (sw.Role == netfile.Firewall || n.Policies == nil) && cost[0][via]+cost[via][3] < n.Links[0].Cost+n.Links[1].Cost+n.Links[2].Cost {
				want = 1
			}
		}
		if got := measure(n, nil, nil); got.OffRoute != want || got.Out != 0 {
			t.Fatalf("seed %d: %+v; want %d off its route", seed, got.End, want)
		}
		counts[want]++
	}
	if min(counts[0], counts[1]) < 50 {
		t.Errorf("on and off their routes: %v", counts)
	}
}

func FuzzEntries(f *testing.F) {
	for _, item := range []segment.Item{ingress(0, east, east), waypoint(1, east), egress(), forwards, segment.Backup{Failed: east, Hops: hops{west}}, segment.Members{Adjacency: east, Ports: []string{"e0"}}} {
		f.Add(item.Entry().Key, item.Entry().Value, uint8(0))
	}
	f.Fuzz(func(t *testing.T, key, value string, sw uint8) {
		e := segment.Entry{Key: key, Value: value}
		got := measure(guarded(4, 1), events{event(2, workload.LinkDown, "s0", "e0")}, reports{say(1, int(sw%4), viewtest.Set(e.Flow()))})
		if _, err := e.Item(); err == nil && strings.Contains(strings.Join(got.Violations, "\n"), "malformed") {
			t.Errorf("the product reads it, and the judge says %q", got.Violations)
		}
	})
}

// A service that nobody repairs waits for just as long as a plain search finds a route.
func TestOnlyTimeWithARouteIsCounted(t *testing.T) {
	for seed := range uint64(200) {
		n, rng := guarded(7, 1), rand.New(rand.NewPCG(seed, 1))
		n.Links = append(n.Links, netfile.Link{A: "s0", APort: "x", B: "s4", BPort: "x", Cost: viewtest.Floor})
		truth, want := workload.NewState(n), 0*sec
		var schedule events
		for at := range 60 {
			reached := []int{0}
			for i := 0; i < len(reached); i++ {
				for _, link := range truth.LinksOf(reached[i]) {
					for _, sw := range truth.Ends(link) {
						if truth.Up(link) && !slices.Contains(reached, sw) {
							reached = append(reached, sw)
						}
					}
				}
			}
			if slices.Contains(reached, 2) && slices.Contains(reached, 3) {
				want += sec
			}
			l := n.Links[rng.IntN(len(n.Links))]
			e := event(at+1, workload.LinkUp, l.A, l.APort)
			switch draw := rng.IntN(12); {
			case !truth.Alive(n.Index()[l.A]):
				e = event(at+1, workload.SwitchUp, l.A, "")
			case draw == 0:
				e = event(at+1, workload.SwitchDown, l.A, "")
			case draw < 4:
				e.Kind = workload.LinkDown
			}
			truth.Apply(e)
			schedule = append(schedule, e)
		}
		if got := measure(n, schedule, reports{remove(0, 0, ingress(0))}).Waits; !slices.Equal(got, waits{want}) {
			t.Fatalf("seed %d: it waited %v; want %v", seed, got, want)
		}
	}
}

func TestAServiceIsLeftOutOnlyIfItsConstraintsAllowARoute(t *testing.T) {
	for name, c := range map[string]struct {
		netfile.Constraints
		leftOut int
	}{
		"one way avoided":   {netfile.Constraints{AvoidSwitches: "s1"}, 1},
		"both ways avoided": {netfile.Constraints{AvoidSwitches: "s1", AvoidLinks: "s4:e0"}, 0},
		"no firewall":       {netfile.Constraints{AvoidSwitches: "s2"}, 0},
		"cost enough":       {netfile.Constraints{MaxCost: 3 * viewtest.Floor}, 1},
		"cost too low":      {netfile.Constraints{MaxCost: 3*viewtest.Floor - 1}, 0},
		"a dear detour":     {netfile.Constraints{MaxCost: 3 * viewtest.Floor, AvoidSwitches: "s1"}, 0},
		"a partner's risks": {netfile.Constraints{DiverseFrom: "web"}, 0},
	} {
		n := guarded(5, 1)
		unlaid := netfile.Service{Name: "unlaid", Prefix: netip.MustParsePrefix("11.0.0.0/8"), From: "s0", To: "s3", Constraints: c.Constraints}
		if n.Services = append(n.Services, unlaid); c.DiverseFrom != "" {
			n.Services[0].DiverseFrom = unlaid.Name
		}
		if got := measure(n, nil, nil); got.Out != 1 || got.LeftOut != c.leftOut || len(got.Violations) != c.leftOut {
			t.Errorf("%s: %+v, %q", name, got.End, got.Violations)
		}
	}
}

// An agent that finds a rule in the view which its switch has lost removes it as the view has it.
func TestARemovalMayHaveAValue(t *testing.T) {
	got := measure(guarded(4, 1), nil, reports{say(1, 3, viewtest.Delete(egress().Entry().Flow())), set(2, 3, egress())})
	if len(got.Violations) > 0 || len(got.Unprovoked) != 1 {
		t.Errorf("%q; %q", got.Violations, got.Unprovoked)
	}
}

// Each way round the ring has a firewall, and the way by s2 is the dearer.
func TestAServiceIsOnItsRouteByTheFirewallThatItsReverseMustTake(t *testing.T) {
	for avoided, want := range map[netfile.List]int{"s4": 1, "": 2} {
		n := guarded(6, 1)
		n.Switches[4].Role, n.Links[0].Cost = netfile.Firewall, n.Links[0].Cost+1
		n.Services = append(n.Services, netfile.Service{Name: "replies", Prefix: prefix, From: "s3", To: "s0"})
		n.Services[1].AvoidSwitches = avoided
		back := func(sw int, r segment.Rule) reports {
			r.Service = 2
			if r.Arrival != nil {
				r.Arrival.Service = 2
			}
			return reports{set(0, sw, r)}
		}
		// The count takes no notice of the reverse's own constraints.
		got := measure(n, nil, append(append(back(0, egress()), back(2, waypoint(1, west, west))...), back(3, ingress(0, west))...))
		if got.OffRoute != want || got.Out != 0 {
			t.Errorf("with %q avoided: %+v", avoided, got.End)
		}
	}
}
