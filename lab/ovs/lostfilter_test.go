package ovs

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// shut waits until the view shows that the firewall has no filter, and demands that nothing passes meanwhile.
func (c *checkpoint) shut() {
	c.t.Helper()
	must.Pass(c.t, testbed.Until(c.t.Context(), func() error {
		if _, barred := c.try(); barred {
			c.t.Fatal("a packet passed a firewall that has lost its filter")
		}
		trace, err := c.cairnctl(strings.Fields(c.trace())...)
		if !has("BLACK HOLE")(trace) || !has("filter")(trace) {
			return errors.Join(err, errors.New(trace))
		}
		return nil
	}))
	c.await(false, false)
	c.awaitAudit(false, "NO FILTER at "+firewall)
	c.awaitAudit(false, "2 black holes")
}

// remake deletes all of a switch's bridges, and adds the operator's again, as ifdown and ifup do. The ports are adopted anew.
func (c *checkpoint) remake(sw string, host ovs.Use) {
	b, ctx := c.Bridges[sw], c.t.Context()
	must.Pass(c.t, b.Configure(ctx, "del-br br0 -- del-br %s -- del-br %s -- del-br %s", ovs.Bridge, ovs.IngressBridge, ovs.WaypointBridge))
	must.Pass(c.t, b.Configure(ctx, "add-br br0 -- set Bridge br0 datapath_type=%s fail_mode=secure", testbed.Datapath()))
	uses := c.Planned(sw)
	if c.Hosts[sw] != nil {
		uses[testbed.HostPort] = host
	}
	must.Pass(c.t, c.Adopt(ctx, sw, uses))
}

func TestAWaypointThatLosesItsFilterPassesNothing(t *testing.T) {
	c, ctx := newCheckpoint(t, unfiltered(small(t))), t.Context()
	fw := c.Bridges[firewall]
	restart := func() {
		fw.Crash()
		awaitUsable(t, c.Fleet, "a", firewall, false)
		must.Pass(t, c.Reboot(ctx, firewall))
	}
	t.Log("one that never had a filter")
	must.Pass(t, fw.AddFlow(ctx, "actions=in_port"))
	c.shut()

	for name, lose := range map[string]func(){
		"the bridge restarts": restart,
		"its flows are replaced by none": func() {
			c.filter(firewall)
			purge(t, fw)
		},
		"the bridge is made again": func() { c.remake(firewall, ovs.Use{}) },
		"the table is emptied": func() {
			ofctl(t, fw, "del-flows %s", ovs.WaypointBridge)
			purge(t, fw)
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

func TestALostIngressFilterPassesNoMiss(t *testing.T) {
	c := newCheckpoint(t, small(t))
	a, half := c.Bridges["a"], "cookie=7,priority=5,tcp,actions=drop"
	for name, lose := range map[string]func(){
		"its flows are deleted by their cookie": func() { ofctl(t, a, "del-flows %s cookie=7/-1", ovs.IngressBridge) },
		"the table is emptied":                  func() { ofctl(t, a, "del-flows %s", ovs.IngressBridge) },
		"the bridge is made again":              func() { c.remake("a", ovs.Use{Role: ovs.Tenant, Filtered: true}) },
	} {
		t.Log(name)
		c.screen(testbed.HostPort, half, "cookie=7,"+dropBarred, "cookie=7,"+passRest)
		c.await(true, false)
		lose()
		c.says(c.trace(), true, "BLACK HOLE", "filter")
		awaitFlows(t, a, "", has("encap(nsh"))
		c.await(false, false)
		c.screen("", half)
		for range 8 {
			if _, barred := c.try(); barred {
				t.Fatal("half a filter passed a packet")
			}
		}
	}
	c.screen("", dropBarred, passRest)
	c.await(true, false)
}

func TestNoSettingForMissesOpensAFilter(t *testing.T) {
	c := newCheckpoint(t, small(t))
	c.await(true, true)
	for _, sw := range []string{"a", firewall} {
		for _, bridge := range []string{ovs.Bridge, ovs.IngressBridge, ovs.WaypointBridge} {
			must.Pass(t, c.Bridges[sw].Exec(t.Context(), "ovs-ofctl -O OpenFlow12 mod-table %s all continue", bridge))
		}
	}
	c.filter(firewall, strings.Replace(dropBarred, "drop", "goto_table:2", 1))
	c.await(true, false)
	c.screen(testbed.HostPort)
	c.await(false, false)
	c.says(c.trace(), true, "BLACK HOLE", "filter")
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

func (c *checkpoint) neverBarred() {
	c.t.Helper()
	for range 3 {
		if _, barred := c.try(); barred {
			c.t.Fatal("a packet skipped the filter")
		}
	}
}

func TestAFullTableDoesNotSkipAFirstIngressFilter(t *testing.T) {
	for _, stage := range []pipeline.Stage{pipeline.Admit, pipeline.Claim, pipeline.Start} {
		t.Run(stage.String(), func(t *testing.T) {
			c := newCheckpoint(t, small(t))
			c.await(true, true)
			fill(t, c.Bridges["a"], stage)
			c.screen(testbed.HostPort, dropBarred, passRest)
			c.neverBarred()
			unfill(t, c.Bridges["a"])
			c.await(true, false)
		})
	}
}

func TestAnAgentThatStartsFindsAFirstIngressFilter(t *testing.T) {
	c := newCheckpoint(t, small(t))
	c.await(true, true)
	must.Pass(t, c.StopAgent("a"))
	c.screen(testbed.HostPort, dropBarred, passRest)
	c.neverBarred()
	must.Pass(t, c.StartAgent("a"))
	c.neverBarred()
	c.await(true, false)
}

// Each of these spoils the address by which the packet is known when it comes back.
func TestAuditNamesAFilterThatSpoilsAPacket(t *testing.T) {
	c := newCheckpoint(t, small(t))
	c.await(true, true)
	for _, address := range []string{"set_field:06:00:00:00:00:09->eth_dst", "mod_dl_dst:06:00:00:00:00:09", "load:0->eth_dst[41]", "set_field:00:00:00:00:00:00/02:00:00:00:00:00->eth_dst"} {
		t.Log(address)
		c.filter(firewall, fmt.Sprintf("priority=900,udp,tp_dst=%d,actions=%s,in_port", barredPort, address))
		c.await(true, false)
		c.awaitAudit(false, "0 loops")
		c.filter(firewall)
		c.awaitAudit(true, "0 loops")
	}
}
