//go:build unported

package ovs

import (
	"fmt"
	"net/netip"
	"regexp"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAPacketComesToTheFilterAndToDeliveryWithNoTagAndIsMarkedThere(t *testing.T) {
	o := small(t)
	lease(o.Network, "any", tenantPrefix, "a", "b")
	e := newEstate(t, o)
	for _, b := range e.Bridges {
		must.Pass(t, b.Configure(t.Context(), "set Open_vSwitch . other_config:vlan-limit=2"))
	}
	e.filter(firewall, "priority=9,vlan_tci=0x1000/0x1000,actions=drop")
	must.Pass(t, e.Bridges["b"].AddFlow(t.Context(), "table=1,dl_src=%s,ip,nw_dst=%s,actions=set_field:06:00:00:00:00:02->eth_dst,output:t1", rule.Departed, tenantPrefix))
	probes := []probe{{in: "a:t2", out: "b:t1"}, {in: "a:t2:100", out: "b:t1"}, {in: "a:t2:100:200", out: "b:t1"}}
	defer e.neverElsewhere(probes...)
	e.expect(probes...)
	e.addAppliance(firewall).forward("ether type vlan drop")
	e.expect(probes...)
}

func TestATenantWithoutItsRuleGivesAPortlessServiceNothing(t *testing.T) {
	o := small(t)
	lease(o.Network, "red", tenantPrefix, "a:t1:100", "a:t2")
	lease(o.Network, "rest", tenantPrefix, "a", "b:t2")
	e, ctx := newEstate(t, o), t.Context()
	probes := []probe{{in: "a:t1:100", out: "a:t2"}, {in: "a:t1:200", out: "b:t2"}}
	defer e.neverElsewhere(probes...)
	e.expect(probes...)
	e.Bridges["a"].Crash()
	must.Pass(t, e.Reboot(ctx, "a"))
	e.expect(probes...)
	must.Pass(t, e.StopControllers())
	must.Pass(t, e.Bridges["a"].Configure(ctx, "del-port br0 t1"))
	must.Pass(t, e.Bridges["a"].Plug(ctx, "t1"))
	e.expect(probe{in: "a:t1:100"}, probes[1])
}

func TestAPacketComesBackFromAFilterInItsOwnServiceOrNotAtAll(t *testing.T) {
	o := small(t)
	lease(o.Network, "red", tenantPrefix, "a:t1", "b:t1")
	lease(o.Network, "blue", netip.MustParsePrefix("10.8.0.0/24"), "a:t2", "b:t2")
	e := newEstate(t, o)
	probes := []probe{{in: "a:t1", out: "b:t1"}, {in: "a:t1", barred: true}}
	defer e.neverElsewhere(probes...)
	e.says("trace blue", true, "delivered at b")
	blue, _ := e.Cluster.Plan.Service("blue")
	rules := must.Get(e.Bridges[firewall].Output(t.Context(), "ovs-ofctl -O OpenFlow14 dump-flows br0 cookie=%#x/-1", rule.Cookie|uint64(blue.ID)))
	label := regexp.MustCompile(`set_field:(\d+)->mpls_label,set_field:(\S+)->eth_dst,goto_table:250`).FindStringSubmatch(rules)

	t.Log("with another packet's stack, as a fragment may have")
	e.filter(firewall, fmt.Sprintf("priority=9,udp,tp_dst=%d,actions=pop:reg0,pop:eth_dst,set_field:%s->eth_dst,push:eth_dst,set_field:%s->reg0,push:reg0,goto_table:251", barredPort, label[2], label[1]))
	e.expect(probes...)

	t.Log("with another packet's port")
	must.Pass(t, e.Bridges["a"].AddFlow(t.Context(), "table=250,priority=9,udp,tp_dst=%d,actions=set_field:t2->in_port,set_field:10.8.0.1->ip_dst,goto_table:251", barredPort))
	awaitFlows(t, e.Bridges["a"], "table=0", has("resubmit(,250)"))
	e.expect(probes...)
	must.Pass(t, e.Bridges["a"].Exec(t.Context(), "ovs-ofctl -O OpenFlow14 mod-flows br0 table=250,udp,actions=goto_table:251"))

	t.Log("with another's addresses from an appliance")
	e.filter(firewall)
	e.addAppliance(firewall).forward(fmt.Sprintf("udp dport %d ether daddr set %s @ll,64,32 set 0x12000000 | %s", barredPort, label[2], label[1]))
	awaitFlows(t, e.Bridges[firewall], "table=252", has("10.8.0.0"))
	e.expect(probes...)
}

func TestAPortThatLeavesItsIngressFilterBehindIsShut(t *testing.T) {
	o := small(t)
	lease(o.Network, "red", tenantPrefix, "a:t1", "b:t1")
	lease(o.Network, "blue", tenantPrefix, "a:t2", "b:t2")
	e, ctx := newEstate(t, o), t.Context()
	a := e.Bridges["a"]
	for _, agentAway := range []bool{false, true} {
		must.Pass(t, a.AddFlow(ctx, "table=250,in_port=t1,%s", dropBarred))
		e.expect(probe{in: "a:t1", out: "b:t1"}, probe{in: "a:t1", barred: true})
		if agentAway {
			must.Pass(t, e.StopAgent("a"))
		}
		must.Pass(t, a.Configure(ctx, "del-port br0 t1"))
		if must.Pass(t, a.Plug(ctx, "t1")); agentAway {
			must.Pass(t, e.StartAgent("a"))
		}
		e.says("trace red", true, "BLACK HOLE: dropped at a", "65534")
		e.says("service status", true, "down 1", "has not followed its port")
		e.expect(probe{in: "a:t1"}, probe{in: "a:t1", barred: true}, probe{in: "a:t2", out: "b:t2"})
	}
}
