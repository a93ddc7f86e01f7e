package read

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestBypassingNamesTheServicesThatStillMissTheirWaypoint(t *testing.T) {
	network, prefix := standin.Sample(), netip.MustParsePrefix("10.0.0.0/24")
	network.Services = []netfile.Service{
		{Name: "web", Prefix: prefix, From: "w", To: "e"}, {Name: "mail", Prefix: netip.MustParsePrefix("10.0.1.0/24"), From: "w", To: "e"},
	}
	cluster := standin.New(t, network)
	c := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial)))
	defer c.Close()
	route := func(sw string, actions ...*pb.Action) {
		cluster.SetFlow(sw, &pb.Flow{Priority: 100, Match: &pb.Match{Prefix: evidence.PrefixBytes(prefix)}, Actions: actions})
	}
	for sw, port := range map[string]string{"w": "1", "hub": "4", "e": "hosts"} {
		route(sw, &pb.Action{Kind: &pb.Action_Output{Output: port}})
	}
	bypassing := func() (names []string) {
		services, _, err := Bypassing(t.Context(), c, cluster.Plan, cluster.Plan.Services())
		must.Pass(t, err)
		for _, s := range services {
			names = append(names, s.Name)
		}
		return names
	}
	if got := bypassing(); strings.Join(got, " ") != "web" {
		t.Fatalf("the bypassing are %q", got)
	}
	route("hub")
	must.Await(t, "a service that is dropped on its way no longer counts", func() bool { return len(bypassing()) == 0 })
}

// In each case the certified flows show no way round the waypoint, and the switch may have one all the same.
func TestAServiceIsDoubtfulIfTheFlowsCannotTell(t *testing.T) {
	prefix := netip.MustParsePrefix("10.0.0.0/24")
	for name, fault := range map[string]func(*standin.Cluster){
		"contested": func(c *standin.Cluster) { c.Contest("w") },
		"late":      func(c *standin.Cluster) { c.Publish(c.Pause(20 * time.Second)) },
		"unfollowed": func(c *standin.Cluster) {
			c.SetFlow("w", &pb.Flow{Priority: 100, Match: &pb.Match{Prefix: evidence.PrefixBytes(prefix)}, Actions: []*pb.Action{{Kind: &pb.Action_Other{Other: "group:1"}}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			network := standin.Sample()
			network.Services = []netfile.Service{{Name: "web", Prefix: prefix, From: "w", To: "e"}}
			cluster := standin.New(t, network)
			c := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial)))
			defer c.Close()
			doubts := func(want int) func() bool {
				return func() bool {
					bypassing, doubtful, err := Bypassing(t.Context(), c, cluster.Plan, cluster.Plan.Services())
					return err == nil && len(bypassing) == 0 && len(doubtful) == want
				}
			}
			must.Await(t, "a service that carries nothing is in no doubt", doubts(0))
			fault(cluster)
			must.Await(t, "it is in doubt", doubts(1))
		})
	}
}

func TestBypassingFollowsAnApplicationsService(t *testing.T) {
	cluster := standin.New(t, standin.Sample())
	c := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial)))
	defer c.Close()
	w, _ := cluster.Plan.Named("w")
	e, _ := cluster.Plan.Named("e")
	// The second takes the first's lower half.
	written := []plan.Service{
		{ID: 1, Owner: 1, Prefix: netip.MustParsePrefix("10.0.0.0/23"), From: w, To: e},
		{ID: 2, Owner: 1, Prefix: netip.MustParsePrefix("10.0.0.0/24"), From: w, To: w},
	}
	upper := &pb.Match{Prefix: evidence.PrefixBytes(netip.MustParsePrefix("10.0.1.0/24"))}
	for sw, port := range map[string]string{"w": "1", "hub": "4", "e": "hosts"} {
		cluster.SetFlow(sw, &pb.Flow{Priority: 100, Match: upper, Actions: []*pb.Action{{Kind: &pb.Action_Output{Output: port}}}})
	}
	must.Await(t, "it is seen to go round its waypoint", func() bool {
		bypassing, _, err := Bypassing(t.Context(), c, cluster.Plan, written[:1], written...)
		return err == nil && len(bypassing) == 1
	})
}

// So many switches are read first by name, and then all at once.
func TestBypassingFollowsServicesAtManySwitches(t *testing.T) {
	const switches = piecemeal + 20
	network := viewtest.Ring(switches, 1)
	network.Switches[0].Role, network.Policies = netfile.Firewall, []netfile.Policy{{FromRegion: "r", ToRegion: "r", Via: netfile.Firewall}}
	for i := 0; i < switches; i += 23 {
		network.Services = append(network.Services, netfile.Service{Name: fmt.Sprint("web", i), Prefix: netip.MustParsePrefix("10.0.0.0/24"), From: fmt.Sprint("s", i), To: fmt.Sprint("s", i+22)})
	}
	cluster := standin.New(t, network)
	cluster.Certify(evidence.CurrentRules.Entry().Raw)
	for _, sw := range network.Switches {
		cluster.SetFlow(sw.Name, segment.Condition{Kind: segment.Forwards}.Entry().Flow())
	}
	for _, s := range network.Services {
		cluster.Lay(s.Name, slices.Repeat([]string{"e0"}, 22)...)
	}
	c := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial)))
	defer c.Close()
	if bypassing, _, err := Bypassing(t.Context(), c, cluster.Plan, cluster.Plan.Services()); err != nil || len(bypassing) != len(network.Services) {
		t.Errorf("%d of %d are bypassing: %v", len(bypassing), len(network.Services), err)
	}
}
