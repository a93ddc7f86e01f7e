package mirror_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestARoutesHistoryHasEveryChangeAndACauseForEach(t *testing.T) {
	cluster, rng := sample(t), rand.New(rand.NewPCG(4, 4))
	m := follow(t, cluster, true)
	for i := range 150 {
		if stir(cluster, rng); i%5 == 0 {
			cluster.LinkUp("hub", "3", "fw", "1", 3+rng.Uint32N(2))
			cluster.LinkUp("hub", "4", "e", "1", 1)
			cluster.LinkUp("w", "1", "hub", "1", 1+rng.Uint32N(3))
		}
		if i%50 == 49 { // Each start opens a new log.
			m.await(cluster.Head.Header.Version(), false)
			m.stop()
			m.start()
		}
	}
	m.await(cluster.Head.Header.Version(), false)
	var routes []client.Route
	for version := range cluster.Head.Header.Version() {
		routes = append(routes, must.Get(m.Route(t.Context(), "w", "e", client.At(version+1))))
	}
	total := 0
	for range 12 {
		first := 1 + rng.IntN(len(routes)-2)
		last := first + 1 + rng.IntN(len(routes)-first-1)
		want := []uint64{routes[first-1].Version}
		for i := first; i < last; i++ {
			if r, old := routes[i], routes[i-1]; r.Cost != old.Cost || !slices.Equal(r.Ports, old.Ports) {
				want = append(want, r.Version)
			}
		}
		var got []uint64
		for e, err := range m.RouteHistory(t.Context(), "w", "e", routes[first].Time, routes[last].Time) {
			must.Pass(t, err)
			if got = append(got, e.Version); e.Route.GetCost() != routes[e.Version-1].Cost || e.Kind == pb.RouteEvent_KIND_CHANGED != (len(e.Causes) > 0) {
				t.Errorf("version %d has cost %d, and the history %v", e.Version, routes[e.Version-1].Cost, e)
			}
		}
		if total += len(want) - 1; !slices.Equal(got, append(want, routes[last-1].Version)) {
			t.Errorf("from version %d up to %d the history lists %v, want %v and the last", first+1, last+1, got, want)
		}
	}
	if total < 100 {
		t.Errorf("there were only %d changes", total)
	}
}

func TestWhyNamesTheReportOrThePlanChange(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	cluster.Publish(cluster.Pause(time.Minute))
	at := time.UnixMicro(cluster.Head.Header.Time + 1000).UTC().Format(time.RFC3339Nano)
	cluster.PortDown("e", "xe-0/0/1 <a&b>")
	cluster.PortDown("hub", "1")
	change := must.Get(cluster.Head.View.Plan().NewChange(&pb.PlanEdit{
		Policies: []*pb.PlanPolicy{{FromRegion: "west", ToRegion: "east"}},
		Drains:   []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: 1, Port: "4"}, Until: cluster.Head.Header.Time + 5000, Reason: "splicing"}},
	}, "ticket 4711"))
	for _, key := range cluster.Operators {
		change.Sign(key)
	}
	cluster.Certify(change.Entry())
	cluster.Certify()
	cluster.Certify()
	cluster.Publish(cluster.Pause(time.Second))
	m.await(8, false)
	signed := "change " + change.Digest().String()[:16] + " of the plan\n        note: ticket 4711\n        signed by " + cluster.Operators[0].Public().String()
	for command, wants := range map[string][]string{
		"why w e " + at: {
			"2 was cost 8 by w:1 hub:3 fw:1 hub:4 e\n",
			"4 now cost 9 by w:2 hub:3 fw:1 hub:4 e\n    link w port 1 to hub port 1: was usable at cost 1, now down",
			"    hub signed, in boot 1, report 2: port 1 is down\n",
			"5 now no route\n    policy from west to east: was via firewall, now none\n", signed,
			"7 now cost 3 by w:2 hub:4 e\n    link hub port 4 to e port 1: was drained", "changes: 3",
		},
		"why w e " + at + " --json":     {`"kind": "KIND_CHANGED"`, `"note": "ticket 4711"`},
		"why w e " + at + " --for 2h":   {"at most 1h"},
		"why w e 2001-01-01T00:00Z":     {"does not hold the version from before 2001-01-01T00:01:00Z"},
		"why w e 2101-01-01T00:00Z":     {"8 was cost 3", "NOT SEARCHED: the archive has no version between", "changes: 0"},
		"why w nowhere " + at:           {`no switch named "nowhere"`},
		"history":                       {"5 plan\n", signed, "        remove the policy from west to east\n        drain hub port 4 until"},
		"history hub 4 --before 6":      {signed, ": splicing"},
		"history --before 5 --limit 10": {"no such change"},
	} {
		var out bytes.Buffer
		cli.Run(t.Context(), append(strings.Fields(command), "--config", cluster.Config, "--mirror", m.address), nil, &out, &out)
		for _, want := range wants {
			if !strings.Contains(out.String(), want) || strings.Contains(out.String(), "xe-0") || strings.Contains(out.String(), "NOT SEARCHED") != strings.Contains(command, "2101") {
				t.Errorf("%s: no %q, or too much, in:\n%s", command, want, &out)
			}
		}
	}
}
