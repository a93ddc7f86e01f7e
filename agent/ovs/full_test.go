package ovs_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// leaveNoRoom takes the flows with some cookies out of table 0, and limits it to the rest.
func (b *bridge) leaveNoRoom(t *testing.T, cookies ...uint64) {
	for _, cookie := range cookies {
		must.Pass(t, b.Exec(t.Context(), "ovs-ofctl del-flows br0 table=0,cookie=%#x/-1", cookie))
	}
	flows := strings.Count(must.Get(b.Output(t.Context(), "ovs-ofctl -O OpenFlow14 dump-flows br0 table=0")), "actions=")
	must.Pass(t, b.Configure(t.Context(), "-- --id=@t create Flow_Table flow_limit=%d overflow_policy=refuse -- set Bridge br0 flow_tables=0=@t", flows))
}

func TestATableThatWasFullBeforeTheAgentCameGetsTheRelief(t *testing.T) {
	const leaves, toNarrow, toWide = `Datapath actions: .*\d`, ",ip,nw_dst=10.1.0.1", ",ip,nw_dst=10.2.0.1"
	for name, c := range map[string]struct {
		lacking []uint64
		wide    string
	}{
		"for a placeholder":   {[]uint64{rule.SentryCookie}, leaves},
		"for the widest rule": {[]uint64{rule.SentryCookie, rule.FilterCookie}, dropped},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBridge(t)
			b.cable(t, "red", "guest", "uplink")
			must.Pass(t, b.AddFlow(t.Context(), "priority=1,ip,actions=output:uplink"))
			a := attach(t, ovs.Config{Socket: b.Socket()})
			b.fenceHas(t, withOneGate-perGate+1)
			for i, prefix := range []string{"10.1.0.0/16", "10.0.0.0/8"} {
				r := rule.Rule{Service: uint32(i + 1), Match: rule.Match{Prefix: netip.MustParsePrefix(prefix), From: rule.Attachment{Port: "red"}}}
				r.Action = rule.Exit{Attachment: rule.Attachment{Port: "guest"}}.Action()
				a.Install([]*pb.Flow{rule.Admission(r.Service, r.From, r.Prefix, 7).Flow(), r.Flow()}, nil)
				a.await(t, rule.Cookie|uint64(r.Service), "vlan_vid=0x0000:3")
			}
			a.stop()
			b.leaveNoRoom(t, c.lacking...)
			a = attach(t, ovs.Config{Socket: b.Socket()})
			a.await(t, rule.SentryCookie, ":1")
			a.stop()
			b.sends(t, "in_port=red"+toNarrow, leaves)
			b.sends(t, "in_port=red"+toWide, c.wide)
			must.Pass(t, b.Configure(t.Context(), "del-port br0 red -- add-port br0 red -- set Interface red ofport_request=77"))
			b.sends(t, "in_port=77"+toNarrow, dropped)
			b.sends(t, "in_port=77"+toWide, dropped)
		})
	}
}

func TestFirstRulesDropWhileNoRoomLeadsToTheIngressFilter(t *testing.T) {
	t.Parallel()
	b, a := carrying(t)
	a.stop()
	b.leaveNoRoom(t, rule.FilterCookie)
	a = attach(t, ovs.Config{Socket: b.Socket()})
	a.Install([]*pb.Flow{rule.Bar(rule.Attachment{Port: "red"}, shared).Flow()}, nil)
	a.await(t, rule.GuardCookie, "vlan_vid=0x0000:0") // The filter's flows have been refused by now.
	a.await(t, rule.Cookie|1, ":2")
	must.Pass(t, b.AddFlow(t.Context(), "table=250,priority=10,udp,actions=drop"))
	a.await(t, rule.Cookie|1, ":0")
}

func TestLostRulesGoBeforeNewOnesAtAFullTable(t *testing.T) {
	tenant := func(service uint32, port string) rule.Rule {
		return rule.Rule{Service: service, Match: rule.Match{Prefix: shared, From: rule.Attachment{Port: "red", VLAN: uint16(service)}}, Action: rule.Action{Port: port, Next: rule.NewLabel(service, false, rule.Cleared, 9, 0)}}
	}
	// Two rules stand, with no sentry that could give way, and are then deleted.
	lose := func(t *testing.T, restart bool) (*bridge, *attached) {
		t.Parallel()
		b := newBridge(t)
		b.cable(t, "red", "east")
		a := attach(t, ovs.Config{Socket: b.Socket()})
		b.fenceHas(t, withOneGate-perGate)
		a.Install([]*pb.Flow{tenant(1, "east").Flow(), tenant(2, "east").Flow()}, nil)
		a.await(t, rule.Cookie|2, "vlan_vid=0x1002:3")
		if b.leaveNoRoom(t); restart {
			a.stop()
		}
		must.Pass(t, b.Exec(t.Context(), "ovs-ofctl del-flows br0 table=0,in_port=red"))
		if restart {
			a = attach(t, ovs.Config{Socket: b.Socket()})
		}
		a.await(t, rule.Cookie|1)
		a.await(t, rule.Cookie|2)
		return b, a
	}
	t.Run("a newcomer is asked for first", func(t *testing.T) {
		_, a := lose(t, false)
		a.Install([]*pb.Flow{rule.Admission(1, tenant(1, "").From, shared, 7).Flow(), rule.Admission(2, tenant(2, "").From, shared, 8).Flow()}, nil)
		a.await(t, rule.SentryCookie, ":1", "vlan_vid=0x1001:1", "vlan_vid=0x1002:1")
		a.Install([]*pb.Flow{tenant(3, "").Flow()}, nil)
		a.await(t, rule.Cookie|1, "vlan_vid=0x1001:0")
		a.await(t, rule.Cookie|2, "vlan_vid=0x1002:0")
		a.await(t, rule.Cookie|3)
	})
	t.Run("more come back than fit", func(t *testing.T) {
		_, a := lose(t, true)
		a.Install([]*pb.Flow{tenant(1, "east").Flow(), tenant(2, "east").Flow(), tenant(3, "east").Flow(), tenant(4, "east").Flow()}, nil)
		a.await(t, rule.Cookie|1, "vlan_vid=0x1001:0")
		a.await(t, rule.Cookie|2, "vlan_vid=0x1002:0")
	})
}
