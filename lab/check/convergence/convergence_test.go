package convergence_test

import (
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/check/convergence"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestOutagesAreTimedByCause(t *testing.T) {
	n, prefix := viewtest.Ring(3, 2), netip.MustParsePrefix("10.0.0.0/8")
	n.Switches[1].Role = netfile.Firewall
	n.Policies = []netfile.Policy{{FromRegion: "r", ToRegion: "r", Via: netfile.Firewall}}
	n.Services = []netfile.Service{{Name: "web", Prefix: prefix, From: "s0", To: "s2"}}
	first, filtered, last := rule.NewLabel(1, false, 0, 3, 0), rule.NewLabel(1, false, 0, 2, 0), rule.NewLabel(1, false, 0, 1, 0)
	set := func(at time.Duration, sw int, match rule.Match, action rule.Action) convergence.Report {
		return convergence.Report{At: at, Switch: sw, Observations: []*pb.Observation{viewtest.Set(rule.Rule{Service: 1, Match: match, Action: action}.Flow())}}
	}
	door := func(at time.Duration, port string, next rule.Label) convergence.Report {
		return set(at, 0, rule.Match{Prefix: prefix}, rule.Action{Port: port, Next: next})
	}
	exit := func(at time.Duration) convergence.Report {
		return set(at, 2, rule.Match{Label: last}, rule.Action{Deliver: true})
	}
	got := convergence.Measure(n, []workload.Event{
		{At: 10, Kind: workload.LinkDown, Switch: "s1", Port: "w0"},
		{At: 20, Kind: workload.LinkDown, Switch: "s1", Port: "e0"},
		{At: 22, Kind: workload.LinkUp, Switch: "s1", Port: "e0", Cost: 10},
		{At: 30, Kind: workload.SwitchDown, Switch: "s2"},
		{At: 31, Kind: workload.SwitchUp, Switch: "s2"},
	}, []convergence.Report{
		exit(-3), set(-2, 1, rule.Match{Label: filtered}, rule.Action{Port: "e0", Next: last}),
		set(-2, 1, rule.Match{Label: first}, rule.Action{Filter: true, Next: filtered}), door(-1, "e0", first),
		door(17, "e1", first), exit(35),
		door(40, "", 0), door(41, "e1", first),
		{At: 45, Switch: 1, Boot: true}, // It has kept its power, and so its table.
		door(50, "w0", last),
	})
	want := convergence.Record{
		Mended: []time.Duration{7}, Repaired: []time.Duration{2}, Restarted: []time.Duration{5}, Unprovoked: []time.Duration{1},
		Out: 1, Changes: 5, Violations: []string{"the rules of service web delivered packets that had passed no firewall"},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}
