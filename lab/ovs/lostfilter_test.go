//go:build unported

package ovs

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// shut waits until the firewall has its rules and drops what they hand to its empty table, and demands that nothing passes meanwhile.
func (c *checkpoint) shut() {
	c.t.Helper()
	must.Pass(c.t, testbed.Until(c.t.Context(), func() error {
		if _, barred := c.try(); barred {
			c.t.Fatal("a packet passed a firewall that has lost its filter")
		}
		trace, err := c.cairnctl("trace", "a", c.Hosts["b"].Address.String())
		if !has("to_filter")(trace) || !has("no flow matches at "+firewall)(trace) {
			return errors.Join(err, errors.New(trace))
		}
		return nil
	}))
	c.await(false, false)
	c.awaitAudit(false, "NO FILTER at "+firewall)
	c.awaitAudit(false, "2 black holes")
}

// remake deletes a bridge and adds it again with its ports, as ifdown and ifup do.
func (c *checkpoint) remake(sw string) {
	b, ctx := c.Bridges[sw], c.t.Context()
	ports := strings.Fields(must.Get(b.Output(ctx, "ovs-vsctl list-ports br0")))
	slices.Reverse(ports)
	must.Pass(c.t, b.Configure(ctx, "del-br br0"))
	must.Pass(c.t, b.Configure(ctx, "add-br br0 -- set Bridge br0 datapath_type=netdev fail_mode=secure"))
	for _, port := range ports {
		must.Pass(c.t, b.Plug(ctx, port))
	}
}

func TestAWaypointThatLosesItsFilterPassesNothing(t *testing.T) {
	c, ctx := newCheckpoint(t, unfiltered(small(t))), t.Context()
	fw := c.Bridges[firewall]
	restart := func() {
		fw.Crash()
		awaitUsable(t, c.Testbed, "a", firewall, false)
		must.Pass(t, c.Reboot(ctx, firewall))
	}
	t.Log("one that never had a filter")
	must.Pass(t, fw.AddFlow(ctx, "table=1,reg13=0,actions=drop"))
	must.Pass(t, fw.AddFlow(ctx, "table=1,ip,nw_dst=192.0.2.1,actions=LOCAL"))
	c.shut()

	for name, lose := range map[string]func(){
		"the bridge restarts": restart,
		"its flows are deleted by their cookie": func() {
			c.filter(firewall)
			must.Get(fw.Ask(ctx, "revalidator/purge"))
		},
		"the bridge is made again": func() { c.remake(firewall) },
		"the table is emptied": func() {
			must.Pass(t, fw.Exec(ctx, "ovs-ofctl del-flows br0 table=1"))
			must.Get(fw.Ask(ctx, "revalidator/purge"))
		},
		"the agent restarts too": func() {
			must.Pass(t, c.StopAgent(firewall))
			fw.Crash()
			must.Pass(t, errors.Join(c.Reboot(ctx, firewall), c.StartAgent(firewall)))
		},
	} {
		t.Log(name)
		c.filter(firewall, dropBarred, passRest)
		c.await(true, false)
		lose()
		c.shut()
	}
}

func TestALostIngressFilterPassesNoMissUntilItIsWhole(t *testing.T) {
	c, ctx := newCheckpoint(t, small(t)), t.Context()
	a := c.Bridges["a"]
	first, second := "table=250,cookie=7,priority=5,in_port=host,tcp,actions=drop", "table=250,cookie=7,"+dropBarred
	must.Pass(t, errors.Join(a.AddFlow(ctx, "%s", first), a.AddFlow(ctx, "%s", second)))
	for name, lose := range map[string]func(){
		"its flows are deleted by their cookie": func() { must.Pass(t, a.Exec(ctx, "ovs-ofctl -O OpenFlow14 del-flows br0 table=250,cookie=7/-1")) },
		"the table is emptied":                  func() { must.Pass(t, a.Exec(ctx, "ovs-ofctl del-flows br0 table=250")) },
		"the bridge is made again":              func() { c.remake("a") },
	} {
		t.Log(name)
		c.await(true, false)
		lose()
		c.says(c.trace(), true, "goto_table:250", "no flow matches at a")
		awaitFlows(t, a, "table=0,ip,nw_dst=10.0.1.0/24", has("push_mpls"))
		c.await(false, false)
		must.Pass(t, a.AddFlow(ctx, "%s", first))
		for range 8 {
			if _, barred := c.try(); barred {
				t.Fatal("half a filter passed a packet")
			}
		}
		must.Pass(t, a.AddFlow(ctx, "%s", second))
	}
	c.await(true, false)
}

func TestNoSettingForMissesOpensAFilter(t *testing.T) {
	c, ctx := newCheckpoint(t, small(t)), t.Context()
	c.await(true, true)
	for _, sw := range []string{"a", firewall} {
		must.Pass(t, c.Bridges[sw].Exec(ctx, "ovs-ofctl -O OpenFlow12 mod-table br0 all continue"))
	}
	c.filter(firewall, strings.Replace(dropBarred, "drop", "goto_table:2", 1))
	c.await(true, false)
	must.Pass(t, c.Bridges["a"].Configure(ctx, "set Bridge br0 external_ids:cairn-had-ingress-filter=true"))
	c.await(false, false)
	c.says(c.trace(), true, "no flow matches at a")
}

func TestAServiceBetweenTwoDeadBridgesIsDown(t *testing.T) {
	c := newCheckpoint(t, small(t))
	c.says("service status", true, "down 0")
	for _, b := range c.Bridges {
		must.Get(b.Pause())
	}
	for _, b := range c.Bridges {
		b.Crash()
	}
	c.says("service status", true, "carrying 0")
}

func TestAFullTableLeadsToAFirstIngressFilter(t *testing.T) {
	c, ctx := newCheckpoint(t, small(t)), t.Context()
	c.await(true, true)
	a := c.Bridges["a"]
	must.Pass(t, a.Configure(ctx, "-- --id=@t create Flow_Table flow_limit=1 overflow_policy=refuse -- set Bridge br0 flow_tables=0=@t"))
	must.Pass(t, a.AddFlow(ctx, "table=250,%s", dropBarred))
	c.await(true, false)
}

func TestAFirstIngressFilterThatAnAgentFindsPassesItsMisses(t *testing.T) {
	c := newCheckpoint(t, small(t))
	c.await(true, true)
	a := c.Bridges["a"]
	must.Pass(t, errors.Join(c.StopAgent("a"), a.AddFlow(t.Context(), "table=250,%s", dropBarred), c.StartAgent("a")))
	awaitFlows(t, a, "cookie=0xca12000800000000/-1", func(listing string) bool {
		leads := has("resubmit(,250)")(listing)
		if leads && !has("goto_table:251")(listing) {
			t.Fatalf("the misses are dropped:\n%s", listing)
		}
		return leads
	})
	c.await(true, false)
}

// Each of these sends the packet back to a, whose first rule takes it again.
func TestAuditNamesAFilterThatLoopsAPacket(t *testing.T) {
	c := newCheckpoint(t, small(t))
	c.await(true, true)
	for _, address := range []string{"set_field:06:00:00:00:00:09->eth_dst", "mod_dl_dst:06:00:00:00:00:09", "load:0->eth_dst[40]", "set_field:00:00:00:00:00:00/01:00:00:00:00:00->eth_dst"} {
		t.Log(address)
		c.filter(firewall, fmt.Sprintf("priority=900,udp,tp_dst=%d,actions=%s,in_port", barredPort, address))
		c.awaitAudit(false, "2 loops")
		c.filter(firewall)
		c.awaitAudit(true, "0 loops")
	}
}
