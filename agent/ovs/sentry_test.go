package ovs_test

import (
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
