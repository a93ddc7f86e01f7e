package ovs

import (
	"fmt"
	"net/netip"
	"os/exec"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// throughEither has flows filter the packets that a match takes, and then an appliance.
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
	file, _ := c.draft("--service", "six,2001:db8:1::/64,a,b,from_port=host,to_port=host,to_mac="+testbed.HostMAC)
	must.Get(c.cairnctl("plan", "apply", file))
	for sw, lines := range map[string][]string{
		"a": {"address add 2001:db8:2::2/64 dev eth0 nodad", "neighbour add 2001:db8:2::1 lladdr 06:00:00:00:00:01 dev eth0", "route add default via 2001:db8:2::1"},
		"b": {"address add 2001:db8:1::2/64 dev eth0 nodad"},
	} {
		for _, line := range lines {
			must.Get(c.Hosts[sw].Run(exec.CommandContext(t.Context(), "ip", strings.Fields("-6 "+line)...)))
		}
	}
	c.Hosts["b"].Address = netip.MustParseAddr("2001:db8:1::2")
	c.open("udp6")
	c.throughEither("udp6")
	c.says("trace six", true, "other:appliance", "appliance, and arrive at b")
}

func TestAFilterMayTrackConnections(t *testing.T) {
	c := newCheckpoint(t, small(t))
	const zone = "zone=NXM_NX_PKT_MARK[0..15]"
	c.filter(firewall, "priority=1,actions=drop", "priority=5,ip,actions=ct("+zone+",table=2)",
		fmt.Sprintf("table=2,ct_state=+trk-inv,udp,tp_dst=%d,actions=ct(commit,%s),in_port", openPort, zone))
	c.await(true, false)
	c.addAppliance(firewall).forward("accept")
	c.await(true, false)
	c.awaitAudit(false, "could not be followed")
}

// Whichever table has no room for the agent's flows, the waypoint passes nothing, and audit does not call that sound.
func TestAWaypointWithAFullTablePassesNothing(t *testing.T) {
	for _, stage := range []pipeline.Stage{pipeline.Claim, pipeline.Arrive, pipeline.Inspect} {
		t.Run(stage.String(), func(t *testing.T) {
			c := newCheckpoint(t, small(t))
			fw := c.Bridges[firewall]
			c.await(true, true)
			fill(t, fw, stage)
			ofctl(t, fw, "del-flows %s table=%d", ovs.Bridge, stage)
			c.await(false, false)
			c.awaitAudit(false, "0 bypasses, 0 loops, 2 black holes")
			unfill(t, fw)
			c.await(true, true)
		})
	}
}
