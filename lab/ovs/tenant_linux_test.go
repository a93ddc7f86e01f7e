package ovs

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// All tenants use these prefixes.
var tenantPrefix, tenantPrefix6 = netip.MustParsePrefix("10.9.0.0/24"), netip.MustParsePrefix("2001:db8:9::/64")

// A circuit is written SWITCH:PORT, and then :VLAN for each tag. The tenants' ports are t1 and t2, at a and at b.
func parseCircuit(circuit string) (sw, port string, vlans []uint16) {
	parts := append(strings.Split(circuit, ":"), "")
	for _, text := range parts[2:] {
		var vlan uint16
		if _, err := fmt.Sscan(text, &vlan); err == nil {
			vlans = append(vlans, vlan)
		}
	}
	return parts[0], parts[1], vlans
}

func lease(n *netfile.Network, name string, prefix netip.Prefix, from, to string) {
	s := netfile.Service{Name: name, Prefix: prefix}
	var in, out []uint16
	s.From, s.FromPort, in = parseCircuit(from)
	s.To, s.ToPort, out = parseCircuit(to)
	s.FromVLAN, s.ToVLAN = uint32(append(in, 0)[0]), uint32(append(out, 0)[0])
	if s.ToPort != "" {
		s.ToMAC = testbed.HostMAC
	}
	n.Services = append(n.Services, s)
}

// estate is the small network with a machine on all the tenants' ports. It notes each frame that a bridge sends there.
type estate struct {
	*checkpoint
	machine *outside.Machine
	mu      sync.Mutex
	// probes has the circuit that each was sent into, and those that it came out of.
	probes [][]string
}

// newEstate adopts the tenants' ports, but for those that are listed, which stay in the operator's bridge.
func newEstate(t *testing.T, o fleet.Options, operators ...string) *estate {
	e := &estate{checkpoint: newCheckpoint(t, o), machine: must.Get(outside.New())}
	t.Cleanup(func() { must.Pass(t, e.machine.Close()) })
	for _, sw := range []string{"a", "b"} {
		for _, port := range []string{"t1", "t2"} {
			must.Pass(t, testbed.Wire(t.Context(), e.machine.Space, sw+"."+port, e.Bridges[sw].Space, port))
			appliance{e.machine.Space, t}.run("ip", "link", "set", "dev", sw+"."+port, "up")
			if must.Pass(t, e.Bridges[sw].Plug(t.Context(), port)); !slices.Contains(operators, sw+":"+port) {
				adopt(t, e.Fleet, sw, port, tenant)
			}
		}
		stop := must.Get(e.Hosts[sw].Tap(false, func(s netns.Sighting) { e.see(sw+"."+testbed.HostPort, s.Head) }))
		t.Cleanup(func() {
			if missed := must.Get(stop()); missed > 0 {
				t.Errorf("%d frames at %s were not seen", missed, sw)
			}
		})
	}
	must.Pass(t, e.machine.Listen(e.see))
	return e
}

var tenant = ovs.Use{Role: ovs.Tenant}

func (e *estate) see(port string, f outside.Frame) {
	number, ours := f.Number()
	if !ours {
		return
	}
	circuit := strings.Replace(port, ".", ":", 1)
	for _, tag := range f.Tags() {
		circuit += fmt.Sprint(":", tag)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.probes[number] = append(e.probes[number], circuit)
}

// probe is a kind of frame, and the circuit that it must come out of, or none.
type probe struct {
	in, out string
	ipv6    bool
	barred  bool
	source  string
}

func (e *estate) send(p probe) (number int) {
	e.mu.Lock()
	number, e.probes = len(e.probes), append(e.probes, []string{p.in})
	e.mu.Unlock()
	sw, port, vlans := parseCircuit(p.in)
	address := map[bool]netip.Prefix{false: tenantPrefix, true: tenantPrefix6}[p.ipv6].Addr().Next()
	frame := outside.To(address.String(), map[bool]uint16{false: openPort, true: barredPort}[p.barred]).Frame().Tagged(vlans...)
	if p.source != "" {
		frame = from(frame, p.source)
	}
	must.Pass(e.t, e.machine.Put(sw+"."+port, frame.Numbered(number)))
	return number
}

func (e *estate) exits(number int) string {
	e.mu.Lock()
	defer e.mu.Unlock()
	return strings.Join(e.probes[number][1:], " ")
}

// expect waits until each probe ends as it should, three times in a row.
func (e *estate) expect(probes ...probe) {
	e.t.Helper()
	must.Pass(e.t, testbed.Until(e.t.Context(), func() error {
		for range 3 {
			var numbers []int
			for _, p := range probes {
				numbers = append(numbers, e.send(p))
			}
			time.Sleep(200 * time.Millisecond)
			for i, p := range probes {
				if got := e.exits(numbers[i]); got != p.out {
					return fmt.Errorf("%+v came out at %q", p, got)
				}
			}
		}
		return nil
	}))
}

// neverElsewhere demands of every frame that was ever sent that it was lost, or came out where its circuit's probe must.
func (e *estate) neverElsewhere(probes ...probe) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, circuits := range e.probes {
		if len(circuits) > 2 || len(circuits) == 2 && !slices.ContainsFunc(probes, func(p probe) bool { return p.in == circuits[0] && p.out == circuits[1] }) {
			e.t.Errorf("a frame from %s came out at %v", circuits[0], circuits[1:])
		}
	}
}

func TestTenantsWithOnePrefixStayApartWhileTwoControllersLie(t *testing.T) {
	o := small(t)
	o.Controllers = 7
	lease(o.Network, "red", tenantPrefix, "a:t1:100", "b:t1:200")
	lease(o.Network, "red6", tenantPrefix6, "a:t1:100", "b:t1:200")
	lease(o.Network, "blue", tenantPrefix, "a:t1:200", "b:t2")
	lease(o.Network, "green", tenantPrefix, "a:t2", "b:t1:100")
	lease(o.Network, "hairpin", tenantPrefix, "a:t2:5", "a:t2:6")
	probes := []probe{
		{in: "a:t1:100", out: "b:t1:200"}, {in: "a:t1:100", out: "b:t1:200", ipv6: true}, {in: "a:t1:200", out: "b:t2"},
		{in: "a:t2", out: "b:t1:100"}, {in: "a:t2:5", out: "a:t2:6"},
		{in: "a:t1"}, {in: "a:t2:100"}, {in: "a:t1:200:100"}, {in: "a:t1:200", ipv6: true}, {in: "a:t2", source: "02:ca:12:00:00:01"},
	}
	e, ctx := newEstate(t, o), t.Context()
	defer e.neverElsewhere(probes...)
	e.expect(probes...)
	e.says("trace red", true, "set_vlan:200", "delivered at b")
	e.says("trace a 10.9.0.1 --in-port t1 --vlan 200", true, "service blue", "output:t2")
	e.says("trace a 10.9.0.1 --in-port t2", true, "service green")

	t.Log("two of the first switch's homes push rules that swap the tenants")
	must.Pass(t, e.Lie(e.Homes("a")[:2], workload.BadRoute))
	must.Pass(t, testbed.Until(ctx, func() error {
		for lie, count := range e.Acts() {
			if strings.Contains(lie, "rule") && count > 0 {
				return nil
			}
		}
		return fmt.Errorf("no rule has been pushed: %v", e.Acts())
	}))
	e.expect(probes...)

	t.Log("through an appliance")
	e.addAppliance(firewall)
	probes = append(probes, probe{in: "a:t1:100", barred: true}, probe{in: "a:t2", barred: true})
	e.expect(probes...)
	e.awaitSoundButForAppliances()

	t.Log("the paths move")
	must.Get(e.Cut(ctx, netfile.Port{Switch: "a", Name: firewall}, testbed.Dark))
	e.expect(probes...)

	t.Log("the tenants' ports exchange their numbers")
	for _, sw := range []string{"a", "b"} {
		b := e.Bridges[sw]
		first, second := numberOf(t, b, "t1"), numberOf(t, b, "t2")
		must.Pass(t, b.Configure(ctx, "del-port t1 -- del-port t2"))
		for _, number := range []int{first, second} {
			awaitFlows(t, b, fmt.Sprint("in_port=", number), empty)
			awaitFlows(t, b, sending(number), empty)
		}
		e.says("service status", true, "down ", "t1")
		must.Pass(t, b.Configure(ctx, "add-port %s t1 -- set Interface t1 ofport_request=%d -- add-port %[1]s t2 -- set Interface t2 ofport_request=%[3]d", ovs.Bridge, second, first))
		e.expect(probe{in: "a:t1:100"}, probe{in: "a:t1:200"}, probe{in: "a:t2"})
		must.Pass(t, e.Adopt(ctx, sw, map[string]ovs.Use{"t1": tenant, "t2": tenant}))
		e.expect(probes...)
	}
}

func TestAnApplicationHandsAPortToAnotherTenant(t *testing.T) {
	e, dir := newEstate(t, small(t)), t.TempDir()
	must.Get(e.cairnctl("keygen", "application", "shop", dir))
	e.replan("--add", filepath.Join(dir, "shop.pub"), "--grant", "shop,anywhere")
	put := func(rows string) {
		file := filepath.Join(dir, "services.csv")
		must.Pass(t, os.WriteFile(file, []byte("name,prefix,from,from_port,from_vlan,to,to_port,to_vlan,to_mac\n"+rows), 0o600))
		must.Get(e.cairnctl("service", "put", file, "--key", filepath.Join(dir, "application.key")))
	}
	put("red,10.9.0.0/24,a,t1,100,b,t1,310,06:00:00:00:00:0a\nblue,10.9.0.0/24,a,t1,200,b,t2,,06:00:00:00:00:0b\n")
	e.expect(probe{in: "a:t1:100", out: "b:t1:310"}, probe{in: "a:t1:200", out: "b:t2"})
	e.says("trace shop/red", true, "service shop/red", "address_to:06:00:00:00:00:0a", "delivered at b")
	put("red,10.9.0.0/24,a,t1,100,b,t2,7,06:00:00:00:00:0a\n")
	e.expect(probe{in: "a:t1:100", out: "b:t2:7"}, probe{in: "a:t1:200", out: "b:t2"})
	e.awaitAudit(true, "0 bypasses")

	t.Log("a flow of the operator's from one tenant to another is undone")
	const stolen = "cookie=7/-1"
	ofctl(t, e.Bridges["a"], "add-flow %s cookie=7,priority=61000,in_port=t1,dl_vlan=100,ip,actions=load:0->in_port,output:t2", ovs.Bridge)
	awaitFlows(t, e.Bridges["a"], stolen, empty)
	e.expect(probe{in: "a:t1:100", out: "b:t2:7"})
}

func (e *estate) parseTwoTags() {
	for _, b := range e.Bridges {
		must.Pass(e.t, b.Configure(e.t.Context(), "set Open_vSwitch . other_config:vlan-limit=2"))
	}
}

// Each frame with two tags follows one with a single tag, whose entry in the cache it may meet.
func TestASendersTagsDoNotChooseTheLastVLAN(t *testing.T) {
	o := small(t)
	lease(o.Network, "any", tenantPrefix, "a", "b:t1")
	lease(o.Network, "any6", tenantPrefix6, "a", "b:t1:7")
	lease(o.Network, "red", netip.MustParsePrefix("10.0.0.0/8"), "a:t1:100", "b:t2:100")
	lease(o.Network, "local", tenantPrefix, "a:t1:5", "a:t1")
	lease(o.Network, "local6", tenantPrefix6, "a:t1:5", "a:t1:6")
	e := newEstate(t, o, "a:t2")
	e.parseTwoTags()
	must.Pass(t, e.Bridges["a"].AddFlow(t.Context(), "in_port=t2,actions=output:%s", ovs.HandoverPort))
	e.expect(
		probe{in: "a:t2", out: "b:t1"}, probe{in: "a:t2", out: "b:t1:7", ipv6: true}, probe{in: "a:t2:100"}, probe{in: "a:t2:100:200"}, probe{in: "a:t2:100:200", ipv6: true},
		probe{in: "a:t1:100", out: "b:t2:100"}, probe{in: "a:t1:100:200", out: "b:t2:100"}, probe{in: "a:t1:5", out: "a:t1"}, probe{in: "a:t1:5:200", out: "a:t1"},
		probe{in: "a:t1:5", out: "a:t1:6", ipv6: true}, probe{in: "a:t1:5:200", out: "a:t1:6", ipv6: true},
	)
}

func TestHostsTalkOverTCPThroughTheHandOver(t *testing.T) {
	s := busyWith(t, portless(small(t)))
	must.Pass(t, s.talking(t.Context()))
}

func TestTheIngressFilterComesBeforeEveryService(t *testing.T) {
	o := small(t)
	lease(o.Network, "red", tenantPrefix, "a:t1:100", "b:t1:100")
	lease(o.Network, "blue", tenantPrefix, "a:t1:200", "b:t1:200")
	e, ctx := newEstate(t, o), t.Context()
	a := e.Bridges["a"]
	e.await(true, true)
	e.screen("host t1", dropBarred, passRest)
	e.await(true, false)
	e.expect(probe{in: "a:t1:100", out: "b:t1:100"}, probe{in: "a:t1:100", barred: true})
	e.says("trace red", true, "dropped by the filter at a", "delivered at b")
	e.awaitAudit(true, "0 loops")

	t.Log("a list of what may pass")
	e.screen("", "priority=0,actions=drop", "priority=5,dl_vlan=200,actions=in_port")
	e.await(false, false)
	e.expect(probe{in: "a:t1:100"}, probe{in: "a:t1:200", out: "b:t1:200"})
	e.says("trace red", false, "delivered")
	e.says("trace blue", false, "dropped")

	t.Log("a bridge that has lost its filter passes nothing")
	a.Crash()
	awaitUsable(t, e.Fleet, "a", firewall, false)
	must.Pass(t, e.Reboot(ctx, "a"))
	awaitFlows(t, a, "", func(listing string) bool {
		if open, _ := e.try(); open {
			t.Fatal("a packet passed")
		}
		return has("encap(nsh")(listing)
	})
	e.await(false, false)
	e.says(e.trace(), true, "BLACK HOLE", "filter")
	e.screen("", dropBarred, passRest)
	e.await(true, false)

	t.Log("the operator gives the filter up")
	e.screen("")
	e.await(false, false)
	adopt(t, e.Fleet, "a", testbed.HostPort, tenant)
	e.await(true, true)

	t.Log("a waypoint's ingress filter does not see the packets that pass through")
	must.Pass(t, errors.Join(e.Bridges[firewall].Reload(ctx, ovs.IngressBridge, "actions=drop"), e.Switch(firewall).FilterHandover(ctx, true)))
	awaitFlows(t, e.Bridges[firewall], "table=0,in_port="+ovs.FilterCables[0][0], has("actions"))
	e.await(true, true)
}
