package ovs

import (
	"errors"
	"fmt"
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

func TestAWaypointThatLosesItsFilterPassesNothing(t *testing.T) {
	c, ctx := newCheckpoint(t, small(t)), t.Context()
	fw := c.Bridges[firewall]
	restart := func() {
		fw.Crash()
		awaitUsable(t, c.Testbed, "a", firewall, false)
		must.Pass(t, c.Reboot(ctx, firewall))
	}
	t.Log("one that never had a filter goes on")
	must.Pass(t, fw.AddFlow(ctx, "table=1,reg13=0,actions=drop"))
	must.Pass(t, fw.AddFlow(ctx, "table=1,ip,nw_dst=192.0.2.1,actions=LOCAL"))
	c.await(true, true)
	c.says("audit", true, "NO FILTER at fw")
	restart()
	c.await(true, true)

	for name, lose := range map[string]func(){
		"the bridge restarts": restart,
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
		c.filter(firewall, dropBarred)
		c.await(true, false)
		must.Pass(t, fw.Configure(ctx, "wait-until Bridge br0 external_ids:cairn-had-filter=true"))
		lose()
		c.shut()
	}

	t.Log("the operator gives the filter up")
	must.Pass(t, fw.Configure(ctx, "remove Bridge br0 external_ids cairn-had-filter"))
	c.await(true, true)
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
