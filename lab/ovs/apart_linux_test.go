package ovs

import (
	"cmp"
	"fmt"
	"net/netip"
	"regexp"
	"strconv"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAPacketComesToTheFilterAndToDeliveryWithNoTagAndIsMarkedThere(t *testing.T) {
	o := small(t)
	lease(o.Network, "red", tenantPrefix, "a:t2:100", "b")
	e := newEstate(t, o, "b:t1")
	e.parseTwoTags()
	e.filter(firewall, "priority=9,vlan_tci=0x1000/0x1000,actions=drop", dropBarred)
	must.Pass(t, e.Bridges["b"].AddFlow(t.Context(), "in_port=%s,pkt_mark=0x80000000/0x80000000,actions=output:t1", ovs.HandoverPort))
	probes := []probe{{in: "a:t2:100", out: "b:t1"}, {in: "a:t2:100:200", out: "b:t1"}, {in: "a:t2:100", barred: true}, {in: "a:t2:100:200", barred: true}}
	defer e.neverElsewhere(probes...)
	e.expect(probes...)
	e.filter(firewall)
	// The appliance sees past the tag that it is given.
	e.addAppliance(firewall).forward(fmt.Sprintf("vlan type != ip drop; udp dport %d drop", barredPort))
	e.expect(probes...)
}

func TestATenantWithoutItsRuleGivesAPortlessServiceNothing(t *testing.T) {
	o := small(t)
	lease(o.Network, "red", tenantPrefix, "a:t1:100", "a:t2")
	lease(o.Network, "rest", tenantPrefix, "a", "b:t2")
	e, ctx := newEstate(t, o), t.Context()
	a, sharing := e.Bridges["a"], ovs.Use{Role: ovs.Tenant, Shared: []segment.VLAN{200}}
	handOverAll := func() { must.Pass(t, a.AddFlow(ctx, "actions=load:0->vlan_tci,output:%s", ovs.HandoverPort)) }
	adopt(t, e.Fleet, "a", "t1", sharing)
	handOverAll()
	probes := []probe{{in: "a:t1:100", out: "a:t2"}, {in: "a:t1:200", out: "b:t2"}}
	defer e.neverElsewhere(probes...)
	e.expect(probes...)
	a.Crash()
	must.Pass(t, e.Reboot(ctx, "a"))
	handOverAll()
	e.expect(probes...)
	must.Pass(t, e.StopControllers())
	must.Pass(t, a.Configure(ctx, "del-port t2"))
	e.expect(probe{in: "a:t1:100"}, probes[1])
	must.Pass(t, cmp.Or(a.Configure(ctx, "del-port t1"), a.Configure(ctx, "add-port %s t1", ovs.Bridge)))
	e.expect(probe{in: "a:t1:100"}, probe{in: "a:t1:200"})
	adopt(t, e.Fleet, "a", "t1", sharing)
	e.expect(probe{in: "a:t1:100"}, probes[1])
}

// ticket returns the destination address and the mark that a service's packets have in a switch's filter.
func (e *estate) ticket(sw, service string) (address, mark string) {
	s, _ := e.Cluster.Plan.Service(service)
	pattern := regexp.MustCompile(`set_field:(06:ca\S+)->eth_dst,(?:load|set_field):(\w+)->(?:NXM_NX_PKT_MARK|pkt_mark)`)
	awaitFlows(e.t, e.Bridges[sw], fmt.Sprintf("cookie=%#x/0xffffffff", s.ID), func(listing string) bool {
		found := pattern.FindStringSubmatch(listing)
		if found != nil {
			address, mark = found[1], found[2]
		}
		return found != nil
	})
	return address, mark
}

func TestAPacketComesBackFromAFilterInItsOwnServiceOrNotAtAll(t *testing.T) {
	o := small(t)
	lease(o.Network, "red", tenantPrefix, "a:t1", "b:t1")
	lease(o.Network, "blue", netip.MustParsePrefix("10.8.0.0/24"), "a:t2", "b:t2")
	e := newEstate(t, o)
	probes := []probe{{in: "a:t1", out: "b:t1"}, {in: "a:t1", barred: true}}
	defer e.neverElsewhere(probes...)
	e.says("trace blue", true, "delivered at b")
	barring := func(actions string, args ...any) string {
		return fmt.Sprintf("priority=9,udp,tp_dst=%d,actions=%s,in_port", barredPort, fmt.Sprintf(actions, args...))
	}

	t.Log("with another packet's mark and address")
	address, mark := e.ticket(firewall, "blue")
	e.filter(firewall, barring("set_field:%s->eth_dst,set_field:%s->pkt_mark", address, mark))
	e.expect(probes...)

	t.Log("with another packet's mark and prefix, from the ingress filter")
	e.screen("t1 t2", passRest)
	_, screenMark := e.ticket("a", "blue")
	e.screen("", passRest, barring("set_field:%s->pkt_mark,set_field:10.8.0.1->ip_dst", screenMark))
	e.filter(firewall)
	e.expect(probes...)
	e.screen("", passRest)

	t.Log("with another's tag and address from an appliance")
	const vlanBits = 0xfff
	e.addAppliance(firewall).forward(fmt.Sprintf("udp dport %d ether daddr set %s vlan id set %d", barredPort, address, must.Get(strconv.ParseUint(mark, 0, 32))&vlanBits))
	e.expect(probes...)
}

func TestAPortThatIsRepluggedByHandIsShutUntilItIsAdoptedAgain(t *testing.T) {
	o := small(t)
	lease(o.Network, "red", tenantPrefix, "a:t1", "b:t1")
	lease(o.Network, "blue", tenantPrefix, "a:t2", "b:t2")
	e, ctx := newEstate(t, o), t.Context()
	a := e.Bridges["a"]
	for _, agentAway := range []bool{false, true} {
		e.screen("t1", dropBarred, passRest)
		e.expect(probe{in: "a:t1", out: "b:t1"}, probe{in: "a:t1", barred: true})
		if agentAway {
			must.Pass(t, e.StopAgent("a"))
		}
		must.Pass(t, cmp.Or(a.Configure(ctx, "del-port t1"), a.Configure(ctx, "add-port %s t1", ovs.Bridge)))
		if agentAway {
			must.Pass(t, e.StartAgent("a"))
		}
		e.says("trace red", true, "BLACK HOLE: not taken by its in-port at a")
		e.says("service status", true, "down 1", "adopt")
		e.expect(probe{in: "a:t1"}, probe{in: "a:t1", barred: true}, probe{in: "a:t2", out: "b:t2"})
	}
}
