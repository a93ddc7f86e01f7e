package ovs_test

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// runAlone runs an agent that has no controllers in reach, until the test ends.
func runAlone(t *testing.T, c ovs.Config) {
	cluster := must.Get(bootstrap.New(&netfile.Network{Switches: []netfile.Switch{{Name: "s", Region: "r", Role: netfile.Edge}}}, bootstrap.Options{Seed: 1}))
	c.Agent = agent.Config{Key: cluster.Switches[0], Trust: cluster.Lineage(), Dial: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }}
	ended := make(chan error)
	go func() { ended <- ovs.Run(t.Context(), c) }()
	t.Cleanup(func() { must.Pass(t, <-ended) })
}

func (b *bridge) records(t *testing.T, entries int) {
	t.Helper()
	must.Await(t, "the database has just the ledger's entries", func() bool {
		ids, err := b.Output(t.Context(), "ovs-vsctl get Open_vSwitch . external_ids")
		return err == nil && strings.Count(ids, "cairn-shuts-br0/") == entries
	})
}

func TestABridgeThatLosesItsFlowsShutsItsServicesWithNoQuorum(t *testing.T) {
	t.Parallel()
	b, ctx := newBridge(t), t.Context()
	b.cable(t, "red", "guest", "uplink")
	a, tenants := attach(t, ovs.Config{Socket: b.Socket()}), netip.MustParsePrefix("10.3.0.0/16")
	flows := []*pb.Flow{
		entrance(1, "uplink"), successor("2001:db8::/32"), rule.Admission(3, rule.Attachment{Port: "red", VLAN: 7}, tenants, 9).Flow(), rule.Bar(rule.Attachment{Port: `a "b"`}, shared).Flow(),
		entrance(4, "uplink"), rule.Admission(5, rule.Attachment{Port: "guest", VLAN: 7}, tenants, 8).Flow(),
	}
	a.Install(flows, nil)
	b.records(t, 6)
	a.Install(nil, flows[4:])
	b.records(t, 4)
	a.stop()
	restart := func() error { b.Crash(); return b.Boot(ctx) }
	remake := func() error {
		return errors.Join(b.Configure(ctx, "del-br br0"),
			b.Configure(ctx, "add-br br0 -- set Bridge br0 datapath_type=netdev fail_mode=secure -- add-port br0 uplink -- add-port br0 guest -- add-port br0 red"))
	}
	for i, lose := range []func() error{remake, restart, func() error { return b.Exec(ctx, "ovs-ofctl del-flows br0") }} {
		if must.Pass(t, errors.Join(lose(), b.AddFlow(ctx, "priority=1,actions=output:uplink"))); i == 0 {
			runAlone(t, ovs.Config{Socket: b.Socket()})
		}
		for _, packet := range []string{"in_port=guest,ip,nw_dst=10.1.0.1", "in_port=guest,ipv6,ipv6_dst=2001:db8::1", "in_port=red,dl_vlan=7,ip,nw_dst=10.3.0.1"} {
			b.sends(t, packet, dropped)
		}
		for _, packet := range []string{"in_port=guest,ip,nw_dst=10.4.0.1", "in_port=guest,dl_vlan=7,ip,nw_dst=10.3.0.1"} {
			b.sends(t, packet, `Datapath actions: \d`)
		}
	}
}

func TestAnAgentThatOnlyReportsErasesTheRecord(t *testing.T) {
	t.Parallel()
	b, a := carrying(t)
	b.records(t, 1)
	a.stop()
	runAlone(t, ovs.Config{Socket: b.Socket(), ReportOnly: true})
	b.records(t, 0)
}

func TestADamagedEntryKeepsNoOtherOut(t *testing.T) {
	t.Parallel()
	b, a := carrying(t)
	b.records(t, 1)
	a.stop()
	must.Pass(t, errors.Join(b.Exec(t.Context(), "ovs-ofctl del-flows br0"), b.Configure(t.Context(), "set Open_vSwitch . external_ids:cairn-shuts-br0/10.9=x")))
	runAlone(t, ovs.Config{Socket: b.Socket()})
	b.sends(t, servicePacket, "priority 60016")
	b.records(t, 1)
}

func TestTheLedgersDropsLeaveRoomForTheFence(t *testing.T) {
	t.Parallel()
	const services = 30
	b := newBridge(t)
	a := attach(t, ovs.Config{Socket: b.Socket()})
	for service := range uint32(services) {
		a.Install([]*pb.Flow{entrance(service+1, "")}, nil)
	}
	b.records(t, services)
	a.stop()
	must.Pass(t, errors.Join(b.Exec(t.Context(), "ovs-ofctl del-flows br0"),
		b.Configure(t.Context(), "-- --id=@t create Flow_Table flow_limit=%d overflow_policy=refuse -- set Bridge br0 flow_tables=0=@t", services+5)))
	runAlone(t, ovs.Config{Socket: b.Socket()})
	b.sends(t, "dl_src=02:ca:12:00:00:01", "priority 65530")
}

func TestADropThatHasNoRoomIsReportedUntilItIsInOrRemoved(t *testing.T) {
	t.Parallel()
	b := newBridge(t)
	a, drops := attach(t, ovs.Config{Socket: b.Socket()}), []*pb.Flow{entrance(1, ""), entrance(2, "")}
	a.Install(drops, nil)
	a.await(t, rule.Cookie|2, ":0")
	b.fill(t)
	must.Pass(t, b.Exec(t.Context(), "ovs-ofctl del-flows br0 table=0,ip,nw_dst=10.0.0.0/8"))
	a.await(t, rule.TraitCookie, "has no room to drop: 10.1.0.0/16:0", "has no room to drop: 10.2.0.0/16:0")
	a.Install(nil, drops[:1])
	a.await(t, rule.TraitCookie, "has no room to drop: 10.2.0.0/16:0")
	b.records(t, 1)
	must.Pass(t, b.Configure(t.Context(), "clear Bridge br0 flow_tables"))
	a.await(t, rule.TraitCookie)
	a.await(t, rule.Cookie|2, ":0")
	a.await(t, rule.Cookie|1)
}
