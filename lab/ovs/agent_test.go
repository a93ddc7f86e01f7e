package ovs

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/census"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

func certifiedFlows(t *testing.T, bed *fleet.Fleet, sw string, wanted func([]*client.Flow) bool) {
	t.Helper()
	must.Pass(t, testbed.Until(t.Context(), func() error {
		flows, _, err := bed.Client.Flows(t.Context(), sw)
		flows = slices.DeleteFunc(flows, func(f *client.Flow) bool { return f.Entry != "" })
		if err == nil && !wanted(flows) {
			err = fmt.Errorf("the certified flows are %v", flows)
		}
		return err
	}))
}

func TestReportOnlyReportsEveryFlowAndInstallsNone(t *testing.T) {
	o, ctx := small(t), t.Context()
	o.Reporting = []string{"a", "b", "c", firewall}
	bed, err := fleet.New(ctx, o)
	must.Pass(t, err)
	defer func() { must.Pass(t, bed.Close()) }()
	c := bed.Bridges["c"]
	foreign := []string{
		"priority=5,ip,nw_dst=192.0.2.0/24,actions=output:fw",
		"priority=5,tcp,nw_dst=192.0.2.0/24,tp_dst=80,actions=dec_ttl,output:a",
		"priority=5,ip,nw_dst=192.0.2.0/255.0.255.0,actions=normal",
		"priority=6,in_port=a,ipv6,ipv6_dst=2001:db8::/32,actions=write_metadata:1,goto_table:3",
		"priority=7,mpls,mpls_label=77,actions=pop_mpls:0x0800,output:99",
		"table=3,ip,ct_state=+trk,reg0=1,actions=" + strings.Repeat("resubmit(,4),", 30) + "output:a",
	}
	for _, flow := range foreign {
		must.Pass(t, c.AddFlow(ctx, "%s", flow))
	}
	const trap = 1
	certifiedFlows(t, bed, "c", func(flows []*client.Flow) bool {
		return len(flows) == len(foreign)+trap && slices.ContainsFunc(flows, func(f *client.Flow) bool {
			return f.Prefix == "192.0.2.0/24" && f.OutPort == firewall
		})
	})
	must.Pass(t, c.Exec(ctx, "ovs-ofctl del-flows br0 ip"))
	certifiedFlows(t, bed, "c", func(flows []*client.Flow) bool { return len(flows) == 2+trap })
	a := bed.Bridges["a"]
	if listing, bridges := ofctl(t, a, "--no-stats dump-flows br0"), must.Get(a.Output(ctx, "ovs-vsctl list-br")); strings.Count(listing, "\n") != trap || bridges != "br0\n" {
		t.Errorf("the switch has the bridges %q, and the flows:\n%s", bridges, listing)
	}
}

func TestAuditAndCensusBothSeeAnOperatorsLoop(t *testing.T) {
	s, err := newScene(t.Context(), portless(small(t)), [][2]string{{"a", "b"}})
	must.Pass(t, err)
	defer func() { must.Pass(t, s.close()) }()
	audit := func(status int, text string) {
		t.Helper()
		must.Pass(t, testbed.Until(t.Context(), func() error {
			var out strings.Builder
			if got := cli.Run(t.Context(), []string{"--config", s.ClientConfig, "audit"}, nil, &out, &out); got != status || !strings.Contains(out.String(), text) {
				return fmt.Errorf("audit ended with %d:\n%s", got, &out)
			}
			return nil
		}))
	}
	audit(cli.OK, "0 bypasses, 0 loops, 0 black holes")
	for _, hop := range [][2]string{{"a", "c"}, {"c", firewall}, {firewall, "a"}} {
		adopt(t, s.Fleet, hop[0], hop[1], ovs.Use{Role: ovs.Link, Twin: true})
		adopt(t, s.Fleet, hop[1], hop[0], ovs.Use{Role: ovs.Link, Twin: true})
		must.Pass(t, s.Bridges[hop[0]].AddFlow(t.Context(), "priority=65000,ip,nw_dst=10.0.1.2,actions=dec_ttl,output:%s", ovs.TwinName(hop[1])))
	}
	must.Pass(t, testbed.Until(t.Context(), func() error {
		if c := census.Count(s.census.Journeys(), firewall); c.Looped == 0 {
			return fmt.Errorf("packets: %+v", c)
		}
		return nil
	}))
	must.Pass(t, s.traffic.stop())
	audit(cli.Failed, "10.0.1.2")
}

func TestABridgeThatIsSetToFloodLeaksNothingAndIsPutRight(t *testing.T) {
	o, ctx := small(t), t.Context()
	addLinks(o.Network, 100, "c-b a-b")
	s := busyWith(t, o)
	for _, sw := range []string{"a", "b"} {
		// With no controller the change of fail mode leaves one flow, which floods.
		must.Pass(t, errors.Join(s.StopAgent(sw), s.Bridges[sw].Configure(ctx, "set-fail-mode %s standalone", ovs.Bridge)))
		awaitFlows(t, s.Bridges[sw], "", has("NORMAL"))
	}
	awaitUsable(t, s.Fleet, "c", "b", false)
	for _, sw := range []string{"a", "b"} {
		must.Pass(t, errors.Join(s.StartAgent(sw), s.Bridges[sw].Configure(ctx, "wait-until Bridge %s fail_mode=secure", ovs.Bridge)))
	}
	awaitReady(t, s)
}

func TestFullSizePacketsCrossLinksOfTheUsualMTU(t *testing.T) {
	s := busy(t)
	var sender, receiver *net.UDPConn
	at := net.UDPAddrFromAddrPort(netip.AddrPortFrom(s.Hosts["b"].Address, 4000))
	must.Pass(t, errors.Join(
		s.Hosts["b"].Do(func() (err error) { receiver, err = net.ListenUDP("udp", at); return err }),
		s.Hosts["a"].Do(func() (err error) { sender, err = net.DialUDP("udp", nil, at); return err })))
	defer sender.Close()
	defer receiver.Close()
	const headers = 20 + 8
	payload := make([]byte, 1500-headers)
	must.Pass(t, testbed.Until(t.Context(), func() error {
		payload[0]++ // The census tells packets apart by their first bytes.
		_, sendErr := sender.Write(payload)
		_ = receiver.SetReadDeadline(time.Now().Add(time.Second))
		_, err := receiver.Read(payload)
		return errors.Join(sendErr, err)
	}))
}
