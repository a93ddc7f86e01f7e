//go:build unported

package ovs

import (
	"fmt"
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
	must.Pass(t, c.Bridges["b"].AddFlow(t.Context(), "table=1,priority=40000,ip,nw_src=%s,actions=drop", c.Hosts["a"].Address))
	c.await(false, false)
	c.filter("c", "ip,reg13=1,actions=set_field:"+public+"->ip_src,goto_table:251")
	c.await(true, false)

	t.Log("the path crosses the NAT on its way to the firewall")
	must.Get(c.Cut(t.Context(), netfile.Port{Switch: "a", Name: firewall}, testbed.Dark))
	awaitUsable(t, c.Testbed, "a", firewall, false)
	c.await(true, false)

	t.Log("the other order")
	c.replan("--policy", "west,east,NAT; firewall")
	c.says(c.trace(), true, "appliance, and arrive at b")
	c.await(false, false)
}
