//go:build unported

package ovs

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/census"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

func certifiedFlows(t *testing.T, bed *testbed.Testbed, sw string, wanted func([]*client.Flow) bool) {
	t.Helper()
	must.Pass(t, testbed.Until(t.Context(), func() error {
		flows, _, err := bed.Client.Flows(t.Context(), sw)
		if err == nil && !wanted(flows) {
			err = fmt.Errorf("the certified flows are %v", flows)
		}
		return err
	}))
}

func TestReportOnlyReportsEveryFlowAndInstallsNone(t *testing.T) {
	o, ctx := small(t), t.Context()
	o.ReportOnly = true
	bed, err := testbed.New(ctx, o)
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
	awaitFlows(t, bed.Bridges["a"], "table=0", func(listing string) bool { return strings.Count(listing, "\n") == trap })
}

// inject hands a bridge a UDP packet for 10.0.1.2, as if from a port. The serial tells packets apart.
func inject(t *testing.T, b *testbed.Bridge, port string, serial int, actions string) {
	t.Helper()
	const ethernet, udp = "0600000000010600000000020800", "0009000900080000"
	ip := fmt.Sprintf("4500001c%04x000004110000c00002010a000102", serial)
	must.Pass(t, b.Exec(t.Context(), "ovs-ofctl -O OpenFlow14 packet-out br0 in_port=%s,packet=%s,actions=%sresubmit(,0)", port, ethernet+ip+udp, actions))
}

func TestHostCannotBringItsOwnLabel(t *testing.T) {
	s, err := newScene(t.Context(), small(t), [][2]string{{"a", "b"}})
	must.Pass(t, err)
	defer func() { must.Pass(t, s.close()) }()
	b := s.Bridges["b"]
	awaitFenced(t, b, "host")
	awaitReady(t, s)
	var label []string
	awaitFlows(t, b, "table=0,mpls", func(listing string) bool {
		label = regexp.MustCompile(`dl_dst=(\S+),mpls_label=(\d+) actions=pop_mpls`).FindStringSubmatch(listing)
		return label != nil && strings.Count(listing, "pop_mpls") == 1 // A spare rule could be swept before the frames come.
	})
	push := fmt.Sprintf("push_mpls:0x8847,set_field:%s->mpls_label,set_field:%s->eth_dst,set_field:%s->eth_src,", label[2], label[1], tokenAt(t, b, firewall))
	inject(t, b, testbed.HostPort, 1, push)
	// From a link the same frame is delivered, and the census sees that it skipped the firewall.
	inject(t, b, firewall, 2, push)
	must.Pass(t, s.taking(t.Context(), "b", direct))
	must.Pass(t, s.census.Stop())
	if c := census.Count(s.census.Journeys(), firewall); c.Bypassed != 1 {
		t.Errorf("only the frame from the link was to be delivered: %+v", c)
	}
}

func TestEveryPortWithoutALinkIsFenced(t *testing.T) {
	ctx := t.Context()
	bed, err := testbed.New(ctx, small(t))
	must.Pass(t, err)
	defer func() { must.Pass(t, bed.Close()) }()
	b := bed.Bridges["b"]
	awaitFenced(t, b, "host")
	add := func(name string, number int) {
		must.Pass(t, b.Configure(ctx, "add-port br0 %s -- set Interface %[1]s type=patch options:peer=none ofport_request=%d", name, number))
	}
	t.Run("its name is cut to another's", func(t *testing.T) {
		add("customer-tunnel-1", 50)
		add("customer-tunnel-2", 51)
		awaitFenced(t, b, "50")
		awaitFenced(t, b, "51")
	})
	t.Run("the table was full when it came", func(t *testing.T) {
		must.Pass(t, b.Configure(ctx, "-- --id=@t create Flow_Table flow_limit=1 overflow_policy=refuse -- set Bridge br0 flow_tables=0=@t"))
		add("late", 52)
		awaitFenced(t, b, "52")
	})
}

func TestAuditAndCensusBothSeeAnOperatorsLoop(t *testing.T) {
	s, err := newScene(t.Context(), small(t), [][2]string{{"a", "b"}})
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
		must.Pass(t, s.Bridges[hop[0]].AddFlow(t.Context(), "priority=65000,ip,nw_dst=10.0.1.2,actions=dec_ttl,output:%s", hop[1]))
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

func TestBridgeThatCanFloodCarriesNoServiceUntilItIsPutRight(t *testing.T) {
	o, ctx := small(t), t.Context()
	addLinks(o.Network, 4, "c-b")
	s := busyWith(t, o)
	// With a controller the bridge keeps its flows through a change of fail mode.
	c := s.Bridges["c"]
	must.Pass(t, c.Configure(ctx, "set-controller br0 unix:absent -- set Controller br0 connection_mode=out-of-band -- set-fail-mode br0 standalone"))
	awaitUsable(t, s.Testbed, "c", "b", false)
	must.Pass(t, testbed.Until(ctx, func() error {
		_, err := c.Output(ctx, "grep -rq set-fail-mode.br0.secure %s", s.Logs)
		return err
	}))
	must.Pass(t, c.Configure(ctx, "set-fail-mode br0 secure"))
	awaitUsable(t, s.Testbed, "c", "b", true)
	must.Pass(t, s.AwaitLinks(ctx))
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
