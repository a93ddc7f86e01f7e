package client_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestRoutesAvoidWhatIsNamedAndKeepTheirPolicy(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		usual, err := c.Route(t.Context(), "w", "e")
		if err != nil {
			t.Fatal(err)
		}
		avoid := &client.Avoid{Links: []client.Port{{Switch: "w", Port: usual.Ports[0]}}}
		backup, err := c.RouteAround(t.Context(), "w", "e", avoid)
		if err != nil || !backup.Found || backup.Ports[0] == usual.Ports[0] || backup.Path[backup.Waypoint] != "fw" {
			t.Fatalf("got %+v, %v", backup, err)
		}
		if hop, err := c.NextHop(t.Context(), client.Packet{Src: "w", Dst: "e", Avoid: avoid}); err != nil || hop.Port != backup.Ports[0] {
			t.Errorf("got %+v, %v", hop, err)
		}
		if none, err := c.RouteAround(t.Context(), "w", "e", &client.Avoid{Switches: []string{"fw"}}); err != nil || none.Found {
			t.Errorf("got %+v, %v", none, err)
		}
		for _, unknown := range []*client.Avoid{
			{Switches: []string{"nowhere"}}, {Links: []client.Port{{Switch: "w", Port: "99"}}}, {Links: []client.Port{{Switch: "nowhere", Port: "1"}}},
		} {
			if _, err := c.RouteAround(t.Context(), "w", "e", unknown); !errors.Is(err, client.ErrNotFound) {
				t.Errorf("%v: got %v", unknown, err)
			}
		}
		if _, err := c.RouteAround(t.Context(), "w", "e", &client.Avoid{Switches: slices.Repeat([]string{"fw"}, 257)}); err == nil {
			t.Error("a question past the limit was answered")
		}
	})
}

func TestTablesAndEqualHopsAgreeWithNextHops(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		table, _, err := c.NextHopTable(t.Context(), "w", nil)
		if err != nil || len(table) < 4 {
			t.Fatalf("got %v, %v", table, err)
		}
		for _, e := range table {
			hops, err := c.NextHops(t.Context(), client.Packet{Src: "w", Dst: e.Dst})
			if err != nil || hops.Port != e.Hop.Port || hops.Target != e.Hop.Target || e.Dst != "w" && hops.EqualCost[0] != (client.Step{Port: hops.Port, Next: hops.Next}) {
				t.Errorf("the table has %v, and the next hops are %+v, %v", e, hops, err)
			}
		}
	})
}

// The route crosses the hub before the firewall, but only its second visit counts.
func TestHopsPassSeveralRolesInOrder(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.Change(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "west", ToRegion: "east", ViaRole: "firewall;core"}}})
		c := open(t, cluster)
		route := must.Get(c.Route(t.Context(), "w", "e"))
		if route.Waypoint != 2 || !slices.Equal(route.FurtherWaypoints, []int{3}) {
			t.Fatalf("got %+v", route)
		}
		p := client.Packet{Src: "w", Dst: "e", At: "w"}
		for i, segment := range []int{1, 1, 2, 3, 3} {
			hop := must.Get(c.NextHop(t.Context(), p))
			if p.At != route.Path[i] || hop.Segment != segment || hop.PastWaypoint != (segment == 3) {
				t.Fatalf("%+v gets %+v", p, hop)
			}
			p.At, p.Segment, p.PastWaypoint = hop.Next, hop.Segment, hop.PastWaypoint
		}
		if hop := must.Get(c.NextHop(t.Context(), client.Packet{Src: "w", Dst: "e", At: "hub"})); hop.Found {
			t.Errorf("an asker that counts no segments gets %+v", hop)
		}
		table, _, err := c.NextHopTable(t.Context(), "w", nil)
		if err != nil || table[3].Hop != nil || !slices.Equal(table[3].Waypoints, []string{"fw", "hub"}) || table[3].Cost != route.Cost {
			t.Errorf("got %v, %v", table, err)
		}
	})
}
