package ovs

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// The NAT lies before the firewall, and the firewall knows the hosts only by their own addresses.
func TestPacketsPassAFirewallAndThenANAT(t *testing.T) {
	const public = "192.0.2.1"
	o := small(t)
	o.Network.Switches[o.Network.Index()["c"]].Role, o.Network.Policies[0].Via = netfile.NAT, "firewall;nat"
	c := newCheckpoint(t, unfiltered(o))
	c.awaitAudit(false, "NO FILTER at c, fw")
	c.filter("c", passRest)
	c.filter(firewall, passRest)
	c.await(true, true)
	c.says("route a b", true, "(waypoint 1 of 2)", "(waypoint 2 of 2)")

	c.addAppliance(firewall).forward(fmt.Sprintf("ip saddr %s drop; udp dport %d drop", public, barredPort))
	c.source = netip.MustParseAddr(public)
	c.await(false, false)
	c.filter("c", "ip,actions=set_field:"+public+"->ip_src,in_port")
	c.await(true, false)

	t.Log("the path crosses the NAT on its way to the firewall")
	must.Get(c.Cut(t.Context(), netfile.Port{Switch: "a", Name: firewall}, testbed.Dark))
	awaitUsable(t, c.Fleet, "a", firewall, false)
	c.await(true, false)

	t.Log("the other order")
	c.replan("--policy", "west,east,NAT; firewall")
	c.says(c.trace(), true, "appliance, and arrive at b")
	c.await(false, false)
}
