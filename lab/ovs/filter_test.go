package ovs

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/tools"
	"github.com/cairn-sdn/cairn/lab/ovs/census"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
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
	// source is the only address whose packets count as arrived, if it is set.
	source netip.Addr
	// passing says that the filters pass what no flow of the test's takes.
	passing bool
}

func newCheckpoint(t *testing.T, o fleet.Options) *checkpoint {
	bed := must.Get(fleet.New(t.Context(), o))
	t.Cleanup(func() { must.Pass(t, bed.Close()) })
	awaitGates(t, bed)
	c := &checkpoint{worksite: &worksite{scene: &scene{Fleet: bed}, t: t}, receiver: map[int]*net.UDPConn{}, passing: !o.NoFilter}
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
	const patience = 200 * time.Millisecond
	return c.arrived(openPort, patience), c.arrived(barredPort, patience)
}

// arrived waits for the latest packet for a port.
func (c *checkpoint) arrived(port int, patience time.Duration) bool {
	must.Pass(c.t, c.receiver[port].SetReadDeadline(time.Now().Add(patience)))
	for got := make([]byte, 32); ; {
		if n, from, err := c.receiver[port].ReadFromUDPAddrPort(got); err != nil || string(got[:n]) == fmt.Sprint(c.sent) {
			return err == nil && (!c.source.IsValid() || from.Addr() == c.source)
		}
	}
}

// await waits until three tries in a row end so.
func (c *checkpoint) await(open, barred bool) {
	c.t.Helper()
	must.Pass(c.t, testbed.Until(c.t.Context(), func() error {
		for range 3 {
			if o, b := c.try(); o != open || b != barred {
				trace, _ := c.cairnctl(strings.Fields(c.trace())...)
				return fmt.Errorf("the packet for the open port arrived: %v; for the barred one: %v\n%s", o, b, trace)
			}
		}
		return nil
	}))
}

// says waits until a command's output has all of some texts, or with none of them wanted, lacks them.
func (c *worksite) says(command string, wanted bool, texts ...string) {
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

func (c *checkpoint) trace() string {
	return "trace a " + c.Hosts["b"].Address.String() + " --in-port host"
}

// filter replaces a waypoint's flows.
func (c *checkpoint) filter(sw string, flows ...string) {
	if c.passing {
		flows = append([]string{fleet.PassAll}, flows...)
	}
	must.Pass(c.t, c.Bridges[sw].Reload(c.t.Context(), ovs.WaypointBridge, flows...))
}

// screen replaces the flows of a's ingress filter, and sends some ports' packets through it.
func (c *checkpoint) screen(ports string, flows ...string) {
	must.Pass(c.t, c.Bridges["a"].Reload(c.t.Context(), ovs.IngressBridge, flows...))
	for port := range strings.FieldsSeq(ports) {
		adopt(c.t, c.Fleet, "a", port, ovs.Use{Role: ovs.Tenant, Filtered: true})
	}
}

var dropBarred = fmt.Sprintf("priority=900,udp,tp_dst=%d,actions=drop", barredPort)

const passRest = fleet.PassAll

func unfiltered(o fleet.Options) fleet.Options {
	o.NoFilter = true
	return o
}

func TestTheOperatorsFlowsFilterAPolicysTraffic(t *testing.T) {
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
	c.filter(firewall, "priority=0,actions=drop", fmt.Sprintf("priority=5,udp,tp_dst=%d,actions=in_port", openPort))
	c.await(true, false)

	t.Log("a filter that rewrites the source address and registers gives the packet no other path")
	c.filter(firewall, dropBarred, "priority=5,actions=set_field:02:00:00:02:e0:00->eth_src,load:9->reg1,load:9->reg3,load:1->reg5,in_port")
	c.await(true, false)

	t.Log("a miss drops")
	c.filter(firewall, dropBarred)
	c.await(false, false)
}

// Each of these would bring the packet to a's rule again, or to b with no verdict.
func TestAFilterThatSendsAPacketElsewhereLosesIt(t *testing.T) {
	c := newCheckpoint(t, small(t))
	c.await(true, true)
	// The filter gets a way to the operator's bridge, which hands over all that it gets.
	fw := c.Bridges[firewall]
	must.Pass(t, fw.Configure(t.Context(), `add-port %s out -- set Interface out type=patch options:peer=in
		-- add-port br0 in -- set Interface in type=patch options:peer=out`, ovs.WaypointBridge))
	must.Pass(t, fw.AddFlow(t.Context(), "actions=output:%s", ovs.HandoverPort))
	var cameBack atomic.Int64
	stop := must.Get(c.Bridges["a"].Tap(false, func(s netns.Sighting) {
		if _, packet := census.Unwrap(s.Head); packet != nil && s.Interface != testbed.HostPort {
			cameBack.Add(1)
		}
	}))
	// The header is that of a packet which has passed, with the token of the link from a.
	rule := regexp.MustCompile(`decap\(\),encap\(nsh\S*encap\(ethernet\),[^,]*`).FindString(ofctl(t, fw, "dump-flows %s", ovs.Bridge))
	if rule == "" {
		t.Fatal("the firewall adds no header")
	}
	headed := fmt.Sprintf("%s,set_field:%s->eth_src", rule, tokenAt(t, fw, "a"))
	for _, actions := range []string{
		"output:out", "flood", "normal", "resubmit(,0)", headed + ",in_port", headed + ",output:out", "load:0->NXM_NX_PKT_MARK[],in_port",
		"set_field:06:00:00:00:00:09->eth_dst,in_port", "load:0->eth_dst[41],in_port", "set_field:07:00:00:00:00:00->eth_dst,in_port",
	} {
		t.Log(actions)
		c.filter(firewall, fmt.Sprintf("priority=900,udp,tp_dst=%d,actions=%s", barredPort, actions))
		c.await(true, false)
		c.filter(firewall)
		c.await(true, true)
	}
	if must.Get(stop()); cameBack.Load() > 0 {
		t.Errorf("%d packets came back to a", cameBack.Load())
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

var appliancePorts = map[string]ovs.Use{"to": {Role: ovs.ToAppliance}, "from": {Role: ovs.FromAppliance, Filtered: true}}

func (c *checkpoint) addAppliance(sw string) appliance {
	tools.Need(c.t, "nft")
	ctx, a := c.t.Context(), appliance{must.Get(netns.New()), c.t}
	c.t.Cleanup(func() { must.Pass(c.t, a.Close()) })
	a.run("ip", "link", "add", "name", "wall", "up", "type", "bridge")
	for _, port := range []string{"to", "from"} {
		must.Pass(c.t, testbed.Wire(ctx, a.Space, "eth-"+port, c.Bridges[sw].Space, port))
		a.run("ip", "link", "set", "dev", "eth-"+port, "master", "wall", "up")
	}
	must.Pass(c.t, c.Bridges[sw].Plug(ctx, "to", "from"))
	a.forward(fmt.Sprintf("udp dport %d drop", barredPort))
	must.Pass(c.t, c.Adopt(ctx, sw, appliancePorts))
	return a
}

func TestAnApplianceFiltersAPolicysTraffic(t *testing.T) {
	c := newCheckpoint(t, small(t))
	c.await(true, true)
	a := c.addAppliance(firewall)
	c.await(true, false)
	c.says(c.trace(), true, "other:appliance", "appliance, and arrive at b")
	c.awaitSoundButForAppliances()
	c.says("status", false, "NO FILTER")

	// The tag and the destination address say whose the packet is, and how far it has come.
	for _, rewrite := range []string{"vlan id set 9", "@ll,112,16 set @ll,112,16 ^ 0x2000", "@ll,40,8 set @ll,40,8 ^ 0x01", "@ll,16,16 set @ll,16,16 ^ 0x4000", "ether daddr set 06:00:00:00:00:02"} {
		t.Log(rewrite)
		a.forward("accept")
		c.await(true, true)
		a.forward(fmt.Sprintf("udp dport %d %s", barredPort, rewrite))
		c.await(true, false)
	}

	t.Log("the filter comes after the appliance")
	a.forward("accept")
	c.await(true, true)
	c.filter(firewall, dropBarred)
	c.await(true, false)

	t.Log("a port of the appliance goes, and comes back")
	must.Pass(t, c.Bridges[firewall].Configure(t.Context(), "del-port to"))
	c.says("service status", true, "down 2")
	c.await(false, false)
	must.Pass(t, c.Adopt(t.Context(), firewall, appliancePorts))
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
			c.filter(sw, passRest)
			c.await(true, true)
			c.filter(sw, dropBarred, passRest)
			c.await(true, false)
			c.filter(sw, passRest)
			c.await(true, true)
			c.addAppliance(sw)
			c.await(true, false)
			c.says(c.trace(), true, "other:appliance", "appliance, and arrive at b")
		})
	}
}

func TestATablesMissSettingIsFollowed(t *testing.T) {
	c := newCheckpoint(t, portless(small(t)))
	c.await(true, true)
	adopt(t, c.Fleet, "a", "c", ovs.Use{Role: ovs.Link, Twin: true})
	adopt(t, c.Fleet, "c", "a", ovs.Use{Role: ovs.Link, Twin: true})
	ctx, a, b := t.Context(), c.Bridges["a"], c.Bridges["b"]
	// No flow of a's table 0 takes this address.
	must.Pass(t, errors.Join(a.AddFlow(ctx, "table=1,ip,nw_dst=192.0.2.1,actions=output:%s", ovs.TwinName("c")), c.Bridges["c"].AddFlow(ctx, "ip,nw_dst=192.0.2.1,actions=drop")))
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
