package ovs_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestNoFlowOfTheOperatorsTakesATenantsPacket(t *testing.T) {
	const leaves = `Datapath actions: \d`
	for name, full := range map[string]bool{"with room": false, "in a full table": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBridge(t)
			b.cable(t, "red", "guest", "uplink")
			must.Pass(t, b.AddFlow(t.Context(), "priority=1,ip,actions=output:uplink"))
			a, admission := attach(t, ovs.Config{Socket: b.Socket()}), []*pb.Flow{rule.Admission(1, rule.Attachment{Port: "red"}, shared, 7).Flow()}
			b.fenceHas(t, withOneGate-perGate+1)
			if a.await(t, rule.SentryCookie, ":1"); full {
				b.fill(t)
			}
			a.Install(append(admission, rule.Bar(rule.Attachment{Port: "guest"}, shared).Flow()), nil)
			b.sends(t, "in_port=red,ip,nw_dst=10.1.0.1", dropped)
			for _, packet := range []string{"in_port=red,ip,nw_dst=10.2.0.1", "in_port=red,dl_vlan=7,ip,nw_dst=10.1.0.1", "in_port=guest,ip,nw_dst=10.1.0.1", "in_port=controller,ip,nw_dst=10.1.0.1", "ip,nw_dst=10.1.0.1"} {
				b.sends(t, packet, leaves)
			}
			a.stop()
			must.Pass(t, b.Configure(t.Context(), "del-port br0 red -- add-port br0 red -- set Interface red ofport_request=77"))
			b.sends(t, "in_port=77,ip,nw_dst=10.1.0.1", dropped)
			a = attach(t, ovs.Config{Socket: b.Socket()})
			a.Install(nil, admission)
			b.sends(t, "in_port=77,ip,nw_dst=10.1.0.1", leaves)
			a.await(t, rule.SentryCookie, ":1")
		})
	}
}

func TestSentriesGiveTheirRoomToRules(t *testing.T) {
	t.Parallel()
	const services = 4
	b := newBridge(t)
	b.cable(t, "red", "uplink")
	must.Pass(t, b.AddFlow(t.Context(), "priority=1,ip,actions=output:uplink"))
	var admissions, rules []*pb.Flow
	for i := range byte(services) {
		m := rule.Match{Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, i}), 16), From: rule.Attachment{Port: "red"}}
		admissions, rules = append(admissions, rule.Admission(1, m.From, m.Prefix, 7).Flow()), append(rules, rule.Rule{Service: 1, Match: m}.Flow())
	}
	a, allWithRelief := attach(t, ovs.Config{Socket: b.Socket()}), append(slices.Repeat([]string{"vlan_vid=0x0000/0x0fff:1"}, services), ":1")
	a.Install(admissions, nil)
	a.await(t, rule.SentryCookie, allWithRelief...)
	flows := strings.Count(must.Get(b.Output(t.Context(), "ovs-ofctl -O OpenFlow14 dump-flows br0 table=0")), "actions=")
	must.Pass(t, b.Configure(t.Context(), "-- --id=@t create Flow_Table flow_limit=%d overflow_policy=refuse -- set Bridge br0 flow_tables=0=@t", flows))
	a.Install(rules, nil)
	a.await(t, rule.Cookie|1, slices.Repeat([]string{"vlan_vid=0x0000:0"}, services)...)
	a.stop()
	must.Pass(t, b.Configure(t.Context(), "del-port br0 red -- add-port br0 red -- set Interface red ofport_request=77"))
	for i := range services {
		b.sends(t, fmt.Sprintf("in_port=77,ip,nw_dst=10.%d.0.1", i), dropped)
	}
	a = attach(t, ovs.Config{Socket: b.Socket()}) // It removes the rules of the old number, which makes room.
	a.await(t, rule.SentryCookie, allWithRelief...)
}
