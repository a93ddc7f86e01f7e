//go:build unported

package ovs

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// The UDP ports that the filters tell apart.
const openPort, barredPort = 7001, 7002

// checkpoint is the small network with no traffic but a test's own, from a's host to b's.
type checkpoint struct {
	*worksite
	sender   *net.UDPConn
	receiver map[int]*net.UDPConn
	sent     int
}

func newCheckpoint(t *testing.T, o testbed.Options) *checkpoint {
	bed := must.Get(testbed.New(t.Context(), o))
	t.Cleanup(func() { must.Pass(t, bed.Close()) })
	awaitGates(t, bed)
	c := &checkpoint{worksite: &worksite{scene: &scene{Testbed: bed}, t: t}, receiver: map[int]*net.UDPConn{}}
	c.open("udp4")
	return c
}

// open makes the sockets, for one family.
func (c *checkpoint) open(network string) {
	listen := func(sw string, port int) (conn *net.UDPConn) {
		must.Pass(c.t, c.Hosts[sw].Do(func() (err error) {
			conn, err = net.ListenUDP(network, &net.UDPAddr{Port: port})
			return err
		}))
		c.t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	c.sender, c.receiver[openPort], c.receiver[barredPort] = listen("a", 0), listen("b", openPort), listen("b", barredPort)
}

// try sends a packet to each port, and says which arrived. The one for the open port goes last, and the same way, so if it
// arrives the other has been judged.
func (c *checkpoint) try() (open, barred bool) {
	c.sent++
	text := fmt.Sprint(c.sent)
	for _, port := range []uint16{barredPort, openPort} {
		must.Get(c.sender.WriteToUDPAddrPort([]byte(text), netip.AddrPortFrom(c.Hosts["b"].Address, port)))
	}
	arrived := func(port int) bool {
		must.Pass(c.t, c.receiver[port].SetReadDeadline(time.Now().Add(200*time.Millisecond)))
		for got := make([]byte, 32); ; {
			if n, err := c.receiver[port].Read(got); err != nil || string(got[:n]) == text {
				return err == nil
			}
		}
	}
	return arrived(openPort), arrived(barredPort)
}

// await waits until three tries in a row end so.
func (c *checkpoint) await(open, barred bool) {
	c.t.Helper()
	must.Pass(c.t, testbed.Until(c.t.Context(), func() error {
		for range 3 {
			if o, b := c.try(); o != open || b != barred {
				trace, _ := c.cairnctl("trace", "a", c.Hosts["b"].Address.String())
				return fmt.Errorf("the packet for the open port arrived: %v; for the barred one: %v\n%s", o, b, trace)
			}
		}
		return nil
	}))
}

// says waits until a command's output has all of some texts, or with none of them wanted, lacks them.
func (c *checkpoint) says(command string, wanted bool, texts ...string) {
	c.t.Helper()
	must.Pass(c.t, testbed.Until(c.t.Context(), func() error {
		out, err := c.cairnctl(strings.Fields(command)...)
		for _, text := range texts {
			if strings.Contains(out, text) != wanted {
				return errors.Join(err, fmt.Errorf("%q is there: %v\n%s", text, !wanted, out))
			}
		}
		return err
	}))
}

func (c *checkpoint) awaitSoundButForAppliances() {
	c.t.Helper()
	must.Pass(c.t, testbed.Until(c.t.Context(), func() error {
		out, err := c.cairnctl("audit")
		counts := regexp.MustCompile(`(\d+) could not be followed to the end\n(\d+) of those`).FindStringSubmatch(out)
		if counts == nil || counts[1] != counts[2] || strings.Contains(out, "NO FILTER") || !strings.Contains(fmt.Sprint(err), "ended with 3") {
			return errors.Join(err, errors.New("audit said:\n"+out))
		}
		return nil
	}))
}

func (c *checkpoint) trace() string { return "trace a " + c.Hosts["b"].Address.String() }

func (c *checkpoint) filter(sw string, flows ...string) {
	must.Pass(c.t, c.Bridges[sw].Exec(c.t.Context(), "ovs-ofctl -O OpenFlow14 del-flows br0 table=1,cookie=7/-1"))
	for _, f := range flows {
		must.Pass(c.t, c.Bridges[sw].AddFlow(c.t.Context(), "table=1,cookie=7,%s", f))
	}
}

func (c *checkpoint) restart(sw string, f ovs.Filter) {
	must.Pass(c.t, c.StopAgent(sw))
	c.Filters = map[string]ovs.Filter{sw: f}
	must.Pass(c.t, c.StartAgent(sw))
}

var dropBarred = fmt.Sprintf("priority=900,udp,tp_dst=%d,actions=drop", barredPort)

const passRest = "priority=0,reg13=1,actions=goto_table:251"

func unfiltered(o testbed.Options) testbed.Options {
	o.NoFilter = true
	return o
}

func TestTheOperatorsTableFiltersAPolicysTraffic(t *testing.T) {
	c := newCheckpoint(t, unfiltered(small(t)))
	c.shut()
	c.says("status", true, "NO FILTER at fw")
	c.says("service status", true, "NO FILTER at fw")
	c.says("service status a-b", true, "NO FILTER at fw")

	c.filter(firewall, dropBarred, passRest)
	c.await(true, false)
	c.says(c.trace(), true, "dropped by the filter at fw", "delivered at b")
	c.says("audit", false, "NO FILTER")
	c.says("status", false, "NO FILTER")
	c.says("service status", false, "NO FILTER")

	t.Log("a default of the operator's")
	c.filter(firewall, "priority=0,actions=drop")
	c.await(false, false)
	c.says(c.trace(), false, "delivered")
	c.filter(firewall, "priority=0,actions=drop", fmt.Sprintf("priority=5,udp,tp_dst=%d,actions=goto_table:251", openPort))
	c.await(true, false)

	t.Log("a filter that rewrites the addresses and registers gives the packet no other label")
	c.filter(firewall, dropBarred, "priority=5,actions=set_field:07:00:00:02:e0:00->eth_dst,load:9->reg12,load:9->reg14,goto_table:251")
	c.await(true, false)

	t.Log("a miss drops")
	c.filter(firewall, dropBarred)
	c.await(false, false)
}

// Each of these would bring the packet to a's first rule again, or to b with no verdict.
func TestAFilterThatSendsAPacketElsewhereLosesIt(t *testing.T) {
	c := newCheckpoint(t, small(t))
	c.await(true, true)
	must.Pass(t, c.Bridges["b"].AddFlow(t.Context(), "priority=5,ip,actions=goto_table:1"))
	cameBack := fmt.Sprintf("priority=61000,in_port=%s,udp,tp_dst=%d", firewall, barredPort)
	must.Pass(t, c.Bridges["a"].AddFlow(t.Context(), "%s,actions=drop", cameBack))
	// The destination address is still that of the packet's label, so these flows put the whole of it on again.
	rules := must.Get(c.Bridges[firewall].Output(t.Context(), "ovs-ofctl -O OpenFlow14 dump-flows br0 table=0"))
	relabel := "push_mpls:0x8847," + regexp.MustCompile(`(set_field:\d+->mpls_label),\S+goto_table:250`).FindStringSubmatch(rules)[1]
	for _, actions := range []string{
		"in_port", "output:b", "flood,in_port", "resubmit(,0)", relabel + ",resubmit(,0)", relabel + ",goto_table:250", relabel + ",output:b",
	} {
		c.filter(firewall, fmt.Sprintf("priority=900,udp,tp_dst=%d,actions=%s", barredPort, actions))
		c.await(true, false)
		c.filter(firewall)
		c.await(true, true)
	}
	must.Get(c.Bridges["a"].Ask(t.Context(), "revalidator/wait"))
	if counts := must.Get(c.Bridges["a"].Output(t.Context(), "ovs-ofctl dump-flows br0 udp,in_port=%s", firewall)); !strings.Contains(counts, "n_packets=0,") {
		t.Errorf("packets came back to a:\n%s", counts)
	}
}

// appliance is a Linux bridge with nftables, on the ports "to" and "from" of a switch.
type appliance struct {
	*netns.Space
	t *testing.T
}

func (a appliance) run(program string, args ...string) string {
	a.t.Helper()
	out, err := a.Run(exec.CommandContext(a.t.Context(), program, args...))
	must.Pass(a.t, err)
	return out
}

func (a appliance) forward(rules string) {
	a.run("nft", "flush ruleset; table bridge wall { chain through { type filter hook forward priority 0; "+rules+"; }; }")
}

func (c *checkpoint) addAppliance(sw string) appliance {
	if _, err := exec.LookPath("nft"); err != nil {
		c.t.Skip("skipped: an appliance needs nft, from Debian's nftables")
	}
	ctx, a := c.t.Context(), appliance{must.Get(netns.New()), c.t}
	c.t.Cleanup(func() { must.Pass(c.t, a.Close()) })
	a.run("ip", "link", "add", "name", "wall", "up", "type", "bridge")
	for _, port := range []string{"to", "from"} {
		must.Pass(c.t, testbed.Wire(ctx, a.Space, "eth-"+port, c.Bridges[sw].Space, port))
		a.run("ip", "link", "set", "dev", "eth-"+port, "master", "wall", "up")
	}
	must.Pass(c.t, c.Bridges[sw].Plug(ctx, "to", "from"))
	a.forward(fmt.Sprintf("udp dport %d drop", barredPort))
	c.restart(sw, ovs.Filter{ToAppliance: "to", FromAppliance: "from"})
	return a
}

func TestAnApplianceFiltersAPolicysTraffic(t *testing.T) {
	c := newCheckpoint(t, small(t))
	c.await(true, true)
	a := c.addAppliance(firewall)
	c.await(true, false)
	c.says(c.trace(), true, "to_appliance,output:to", "appliance, and arrive at b")
	c.awaitSoundButForAppliances()
	c.says("status", false, "NO FILTER")

	// The fifth byte of the destination starts with the stage. Awaiting would loop, and Passed or Cleared skip the table.
	for _, rewrite := range []string{"@ll,32,3 set 5", "@ll,32,3 set 7", "@ll,32,3 set 0", "@ll,16,16 set @ll,16,16 ^ 0x5a00", "ether daddr set 06:00:00:00:00:02"} {
		t.Log(rewrite)
		a.forward("accept")
		c.await(true, true)
		a.forward(fmt.Sprintf("udp dport %d %s", barredPort, rewrite))
		c.await(true, false)
	}

	t.Log("the table comes after the appliance")
	a.forward("accept")
	c.await(true, true)
	c.filter(firewall, dropBarred)
	c.await(true, false)

	t.Log("a port of the appliance goes, and comes back")
	must.Pass(t, c.Bridges[firewall].Configure(t.Context(), "del-port br0 to"))
	awaitFlows(t, c.Bridges[firewall], "table=250", func(listing string) bool {
		return strings.Count(listing, "actions") == strings.Count(listing, "actions=drop")
	})
	c.await(false, false)
	must.Pass(t, c.Bridges[firewall].Plug(t.Context(), "to"))
	c.await(true, false)
}

func TestAServicesEndCanBeItsWaypoint(t *testing.T) {
	for _, sw := range []string{"a", "b"} {
		t.Run(sw, func(t *testing.T) {
			o := small(t)
			roles := o.Network.Index()
			end, middle := &o.Network.Switches[roles[sw]], &o.Network.Switches[roles[firewall]]
			end.Role, middle.Role = middle.Role, end.Role
			c := newCheckpoint(t, unfiltered(o))
			c.awaitAudit(false, "NO FILTER at "+sw)
			must.Pass(t, c.Bridges[sw].AddFlow(t.Context(), testbed.PassAll))
			c.await(true, true)
			c.filter(sw, strings.Replace(dropBarred, "900", "40000,reg13=1", 1))
			c.await(true, false)
			c.filter(sw)
			c.await(true, true)
			c.addAppliance(sw)
			c.await(true, false)
			c.says(c.trace(), true, "to_appliance", "appliance, and arrive at b")
		})
	}
}

func TestATablesMissSettingIsFollowed(t *testing.T) {
	c := newCheckpoint(t, small(t))
	c.await(true, true)
	ctx, a, b := t.Context(), c.Bridges["a"], c.Bridges["b"]
	// No flow of a's table 0 takes this address.
	must.Pass(t, errors.Join(a.AddFlow(ctx, "table=1,ip,nw_dst=192.0.2.1,actions=output:c"), c.Bridges["c"].AddFlow(ctx, "ip,nw_dst=192.0.2.1,actions=drop")))
	c.says("trace a 192.0.2.1", true, "no flow matches at a")
	must.Pass(t, a.Exec(ctx, "ovs-ofctl -O OpenFlow12 mod-table br0 0 continue"))
	c.says("trace a 192.0.2.1", true, "dropped at c")
	must.Pass(t, a.Exec(ctx, "ovs-ofctl -O OpenFlow12 mod-table br0 0 drop"))
	c.says("trace a 192.0.2.1", true, "no flow matches at a")

	c.says("audit", true, "0 bypasses")
	must.Pass(t, b.AddFlow(ctx, "ip,nw_dst=192.0.2.1,actions=normal"))
	must.Pass(t, testbed.Until(ctx, func() error {
		if _, err := c.cairnctl("audit"); err == nil || !strings.Contains(err.Error(), "ended with 3") {
			return errors.Join(errors.New("audit is not in doubt"), err)
		}
		return nil
	}))
}
