package convergence_test

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/check/convergence"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const sec = time.Second

type (
	reports = []convergence.Report
	events  = []workload.Event
	waits   = []time.Duration
)

var (
	prefix                = netip.MustParsePrefix("10.0.0.0/8")
	first, filtered, last = rule.NewLabel(1, false, 0, 3, 0), rule.NewLabel(1, false, 0, 2, 0), rule.NewLabel(1, false, 0, 1, 0)
)

// guarded is a ring with a service from s0 to s2, which must pass s1.
func guarded(switches, parallel int) *netfile.Network {
	n := viewtest.Ring(switches, parallel)
	n.Switches[1].Role = netfile.Firewall
	n.Policies = []netfile.Policy{{FromRegion: "r", ToRegion: "r", Via: netfile.Firewall}}
	n.Services = []netfile.Service{{Name: "web", Prefix: prefix, From: "s0", To: "s2"}}
	return n
}

func say(at int, sw int, o *pb.Observation) convergence.Report {
	return convergence.Report{At: time.Duration(at) * sec, Switch: sw, Observations: func() []*pb.Observation { return []*pb.Observation{o} }}
}

func set(at int, sw int, r interface{ Flow() *pb.Flow }) convergence.Report {
	return say(at, sw, viewtest.Set(r.Flow()))
}

func boot(at int, sw int) convergence.Report {
	r := say(at, sw, viewtest.Heartbeat())
	r.Boot = true
	return r
}

func door(at int, port string, next rule.Label) convergence.Report {
	return set(at, 0, rule.Rule{Service: 1, Match: rule.Match{Prefix: prefix}, Action: rule.Action{Port: port, Next: next}})
}

func swap(at int, sw int, label rule.Label, action rule.Action) convergence.Report {
	return set(at, sw, rule.Rule{Service: 1, Match: rule.Match{Label: label}, Action: action})
}

func exit(at int) convergence.Report { return swap(at, 2, last, rule.Action{Deliver: true}) }

func event(at int, kind workload.Kind, sw, port string) workload.Event {
	return workload.Event{At: time.Duration(at) * sec, Kind: kind, Switch: sw, Port: port, Cost: viewtest.Floor}
}

func measure(n *netfile.Network, e events, later reports) convergence.Record {
	laid := reports{exit(-3), swap(-2, 1, filtered, rule.Action{Port: "e0", Next: last}), swap(-2, 1, first, rule.Action{Filter: true, Next: filtered}), door(-1, "e0", first)}
	return convergence.Measure(&workload.Workload{Network: n, Events: e}, append(laid, later...))
}

func TestOutagesAreTimedByCause(t *testing.T) {
	got := measure(guarded(3, 2), events{
		event(10, workload.LinkDown, "s1", "w0"),
		event(20, workload.LinkDown, "s1", "e0"), event(22, workload.LinkUp, "s1", "e0"),
		event(30, workload.SwitchDown, "s2", ""), event(31, workload.SwitchUp, "s2", ""),
	}, reports{
		door(17, "e1", first), boot(32, 2), exit(35),
		door(40, "", 0), door(41, "e1", first),
		boot(45, 1), // It has kept its power, and so its table.
		door(46, "e0", first), door(49, "e1", first),
	})
	want := convergence.Record{
		Waits: waits{7 * sec, 2 * sec, 4 * sec, sec, 3 * sec}, Mended: waits{7 * sec}, Repaired: waits{2 * sec}, Restarted: waits{5 * sec},
		Unprovoked: []string{"web at 40.000 s: s0 has no rule that forwards it", "web at 46.000 s: s0 sends it to a dark link with no bypass"},
		Changes:    6, StormChanges: 1, End: convergence.End{Unprotected: 1},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

func TestBypassesAreFollowed(t *testing.T) {
	const ring = rule.MinRing
	protect := func(at int, sw int, hops uint8) convergence.Report {
		return set(at, sw, rule.Protection{Port: "e0", Via: "w0", Ring: ring, Hops: hops})
	}
	laid := reports{protect(-1, 0, 3), protect(-1, 1, 3)}
	for sw := range 4 {
		laid = append(laid, say(-9, sw, viewtest.Set(rule.BypassEnd())), set(-2, sw, rule.Transit{Ring: ring, Port: "w0"}))
	}
	cut, mend := event(10, workload.LinkDown, "s0", "e0"), event(20, workload.LinkUp, "s0", "e0")
	leftOut := func(why string) string {
		return "1 services that have a route are out at the end, such as web (" + why + ")"
	}
	type (
		record = convergence.Record
		end    = convergence.End
	)
	for name, c := range map[string]struct {
		events
		reports
		want record
	}{
		"a cut and its repair": {events{cut, mend}, nil, record{Bypassed: 1, End: end{Protected: 1, Settled: new(0 * sec)}}},
		"a cut that stays":     {events{cut}, nil, record{Bypassed: 1, End: end{OffRoute: 1}}},
		"a late protection": {
			events{cut, mend}, reports{protect(5, 1, 2), protect(27, 1, 3)},
			record{Bypassed: 1, Changes: 2, StormChanges: 1, End: end{Protected: 1, Settled: new(7 * sec)}},
		},
		"a far end that has restarted": {
			events{event(1, workload.SwitchDown, "s2", ""), event(2, workload.SwitchUp, "s2", "")},
			reports{boot(3, 2), exit(4), set(5, 2, rule.Transit{Ring: ring, Port: "w0"})},
			record{Waits: waits{2 * sec}, Restarted: waits{3 * sec}, Changes: 2, End: end{Protected: 1, Settled: new(3 * sec)}},
		},
		"no route, which is not counted": {
			events{cut, event(12, workload.LinkDown, "s0", "w0")}, nil, record{Bypassed: 1, End: end{Out: 1, Settled: new(0 * sec)}},
		},
		"a bypass taken away in use": {
			events{cut}, reports{say(11, 3, viewtest.Delete(rule.Transit{Ring: ring}.Flow()))},
			record{
				Bypassed: 1, Changes: 1, Unprovoked: []string{"web at 11.000 s: s3 has no rule for its bypass"},
				End: end{Out: 1, LeftOut: 1}, Violations: []string{leftOut("s3 has no rule for its bypass")},
			},
		},
		"a loop in a bypass": {
			events{cut, mend}, reports{protect(1, 0, 9), set(1, 2, rule.Transit{Ring: ring, Port: "e0"})},
			record{
				Waits: waits{10 * sec}, Repaired: waits{10 * sec}, Changes: 2, StormChanges: 2,
				End: end{Unprotected: 1}, Violations: []string{"the rules of service web formed a loop in a bypass"},
			},
		},
		"a bypass that ends past the firewall": {
			events{cut}, reports{protect(11, 0, 2), door(11, "e0", last)},
			record{
				Bypassed: 1, Changes: 2, Unprovoked: []string{"web at 11.000 s: s2 has no rule that forwards it"}, End: end{Out: 1, LeftOut: 1},
				Violations: []string{"the rules of service web delivered packets that had passed no firewall", leftOut("s2 has no rule that forwards it")},
			},
		},
	} {
		if c.want.Bypassed > 0 {
			c.want.Harmless = convergence.Failure{At: cut.At, Services: 1}
		}
		if got := measure(guarded(4, 1), c.events, slices.Concat(laid, c.reports)); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v\nwant %+v", name, got, c.want)
		}
	}

	n := guarded(4, 1)
	n.Switches[3].Region = "open"
	n.Services = append(n.Services, netfile.Service{Name: "unprotected", Prefix: prefix, From: "s3", To: "s2"})
	direct := set(-1, 3, rule.Rule{Service: 1, Match: rule.Match{Prefix: prefix}, Action: rule.Action{Port: "x", Next: last}})
	n.Links = append(n.Links, netfile.Link{A: "s3", APort: "x", B: "s2", BPort: "x", Cost: viewtest.Floor})
	if got := measure(n, events{cut, event(10, workload.LinkDown, "s3", "x")}, append(laid, direct)); got.Bypassed != 1 || got.Harmless.Services != 0 {
		t.Errorf("a failure that stops one of two services gives %+v", got)
	}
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
			if slices.Contains(reached, 1) && slices.Contains(reached, 2) {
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
		if got := measure(n, schedule, reports{door(0, "", 0)}).Waits; !slices.Equal(got, waits{want}) {
			t.Fatalf("seed %d: it waited %v; want %v", seed, got, want)
		}
	}
}

func TestOnlyARecentLossOfPowerExcusesATurnIntoNothing(t *testing.T) {
	spare := rule.NewLabel(1, false, 0, 4, 0)
	for _, c := range []struct {
		name    string
		later   reports
		excused int
	}{
		{"a second after the loss", reports{door(11, "w0", spare)}, 1},
		{"three seconds after it", reports{door(13, "w0", spare)}, 0},
		{"into a rule that was never there", reports{door(11, "w0", spare+1)}, 0},
	} {
		power := events{event(10, workload.SwitchDown, "s3", ""), event(10, workload.SwitchUp, "s3", "")}
		got := measure(guarded(4, 1), power, append(reports{swap(1, 3, spare, rule.Action{Port: "w0", Next: first}), boot(10, 3)}, c.later...))
		if got.Overtaken != c.excused || len(got.Unprovoked) != 1-c.excused {
			t.Errorf("a turn %s: %d overtaken, and unprovoked %v", c.name, got.Overtaken, got.Unprovoked)
		}
	}
}
