//go:build unported

package ovs

import (
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// throughEither has the table filter the packets that a match takes, and then an appliance.
func (c *checkpoint) throughEither(match string) {
	c.await(true, true)
	c.filter(firewall, fmt.Sprintf("priority=900,%s,tp_dst=%d,actions=drop", match, barredPort))
	c.await(true, false)
	c.filter(firewall)
	c.await(true, true)
	c.addAppliance(firewall)
	c.await(true, false)
}

func TestIPv6MeetsTheFilter(t *testing.T) {
	c := newCheckpoint(t, small(t))
	file, _ := c.draft("--service", "six,2001:db8:1::/64,a,b")
	must.Get(c.cairnctl("plan", "apply", file))
	for sw, lines := range map[string][]string{
		"a": {"address add 2001:db8:2::2/64 dev eth0 nodad", "neighbour add 2001:db8:2::1 lladdr 06:00:00:00:00:01 dev eth0", "route add default via 2001:db8:2::1"},
		"b": {"address add 2001:db8:1::2/64 dev eth0 nodad"},
	} {
		for _, line := range lines {
			must.Get(c.Hosts[sw].Run(exec.CommandContext(t.Context(), "ip", strings.Fields("-6 "+line)...)))
		}
	}
	must.Pass(t, c.Bridges["b"].AddFlow(t.Context(), "table=1,ipv6,actions=set_field:06:00:00:00:00:02->eth_dst,output:host"))
	c.Hosts["b"].Address = netip.MustParseAddr("2001:db8:1::2")
	c.open("udp6")
	c.throughEither("udp6")
	c.says("trace six", true, "to_appliance", "appliance, and arrive at b")
}

func TestTaggedPacketsMeetTheFilterAndAreDeliveredWithoutTheirTag(t *testing.T) {
	c, ctx := newCheckpoint(t, small(t)), t.Context()
	c.await(true, true)
	// The host's packets are tagged as they come in, and only those that no longer are get to the other.
	must.Pass(t, errors.Join(
		c.Bridges["a"].AddFlow(ctx, "priority=60100,in_port=host,ip,vlan_tci=0/0x1000,actions=push_vlan:0x8100,set_field:4103->vlan_vid,resubmit(,0)"),
		c.Bridges["b"].AddFlow(ctx, "table=1,priority=40001,vlan_tci=0/0x1000,actions=set_field:06:00:00:00:00:02->eth_dst,output:host"),
		c.Bridges["b"].AddFlow(ctx, "table=1,priority=40000,actions=drop")))
	c.throughEither("vlan_tci=0/0x1000,udp")
}

func TestAFilterMayTrackConnections(t *testing.T) {
	c := newCheckpoint(t, small(t))
	tracking := []string{"priority=1,actions=drop", "priority=5,ip,actions=ct(table=2)"}
	must.Pass(t, c.Bridges[firewall].AddFlow(t.Context(), "table=2,ct_state=+trk-inv,udp,tp_dst=%d,actions=ct(commit),goto_table:251", openPort))
	c.filter(firewall, tracking...)
	c.await(true, false)
	c.addAppliance(firewall).forward("accept")
	c.await(true, false)
	c.awaitAudit(false, "could not be followed")
}

// Whichever table has no room for the agent's flows, the waypoint passes nothing, and audit does not call that sound.
func TestAWaypointWithAFullTablePassesNothing(t *testing.T) {
	for _, table := range []int{1, 250, 251} {
		t.Run(fmt.Sprint(table), func(t *testing.T) {
			c, ctx := newCheckpoint(t, small(t)), t.Context()
			fw := c.Bridges[firewall]
			c.await(true, true)
			must.Pass(t, fw.Configure(ctx, "-- --id=@t create Flow_Table flow_limit=0 overflow_policy=refuse -- set Bridge br0 flow_tables=%d=@t", table))
			must.Pass(t, fw.Exec(ctx, "ovs-ofctl del-flows br0 table=%d", table))
			c.await(false, false)
			c.awaitAudit(false, "0 bypasses, 0 loops, 2 black holes")
			must.Pass(t, fw.Configure(ctx, "clear Bridge br0 flow_tables"))
			must.Pass(t, fw.AddFlow(ctx, testbed.PassAll))
			c.await(true, true)
		})
	}
}
