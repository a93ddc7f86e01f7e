//go:build unported

package ovs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// All tenants use these prefixes.
var tenantPrefix, tenantPrefix6 = netip.MustParsePrefix("10.9.0.0/24"), netip.MustParsePrefix("2001:db8:9::/64")

// A circuit is written SWITCH:PORT, and then :VLAN for each tag. The tenants' ports are t1 and t2, at a and at b.
func parseCircuit(circuit string) (sw, port string, vlans []uint32) {
	parts := append(strings.Split(circuit, ":"), "")
	for _, text := range parts[2:] {
		var vlan uint32
		if _, err := fmt.Sscan(text, &vlan); err == nil {
			vlans = append(vlans, vlan)
		}
	}
	return parts[0], parts[1], vlans
}

func lease(n *netfile.Network, name string, prefix netip.Prefix, from, to string) {
	s := netfile.Service{Name: name, Prefix: prefix}
	var in, out []uint32
	s.From, s.FromPort, in = parseCircuit(from)
	s.To, s.ToPort, out = parseCircuit(to)
	s.FromVLAN, s.ToVLAN = append(in, 0)[0], append(out, 0)[0]
	if s.ToPort != "" {
		s.ToMAC = "06:00:00:00:00:02"
	}
	n.Services = append(n.Services, s)
}

// estate is the small network with a machine on all the tenants' ports. It notes each frame that a bridge sends there.
type estate struct {
	*checkpoint
	machine *netns.Space
	socket  int
	mu      sync.Mutex
	// probes has the circuit that each was sent into, and those that it came out of.
	probes [][]string
}

func newEstate(t *testing.T, o testbed.Options) *estate {
	e := &estate{checkpoint: newCheckpoint(t, o), machine: must.Get(netns.New())}
	must.Pass(t, e.machine.Do(func() (err error) {
		e.socket, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
		return err
	}))
	t.Cleanup(func() { must.Pass(t, errors.Join(unix.Close(e.socket), e.machine.Close())) })
	for _, sw := range []string{"a", "b"} {
		for _, port := range []string{"t1", "t2"} {
			must.Pass(t, testbed.Wire(t.Context(), e.machine, sw+port, e.Bridges[sw].Space, port))
			appliance{e.machine, t}.run("ip", "link", "set", "dev", sw+port, "up")
		}
		must.Pass(t, e.Bridges[sw].Plug(t.Context(), "t1", "t2"))
		stop := must.Get(e.Bridges[sw].Tap(true, func(s netns.Sighting) { e.see(sw, s) }))
		t.Cleanup(func() {
			if missed := must.Get(stop()); missed > 0 {
				t.Errorf("%d frames at %s were not seen", missed, sw)
			}
		})
	}
	return e
}

const probeMark = "probe #"

func (e *estate) see(sw string, s netns.Sighting) {
	_, number, ours := strings.Cut(string(s.Head), probeMark)
	if !ours || !s.Outgoing || !slices.Contains([]string{"t1", "t2", testbed.HostPort}, s.Interface) {
		return
	}
	circuit := sw + ":" + s.Interface
	for tags := s.Head[12:]; binary.BigEndian.Uint16(tags) == unix.ETH_P_8021Q; tags = tags[4:] {
		circuit += fmt.Sprint(":", binary.BigEndian.Uint16(tags[2:]))
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	n := binary.BigEndian.Uint32([]byte(number))
	e.probes[n] = append(e.probes[n], circuit)
}

// udpFrame has no UDP checksum, which no bridge looks at.
func udpFrame(source net.HardwareAddr, vlans []uint32, to netip.AddrPort, payload []byte) []byte {
	be := binary.BigEndian
	frame := append([]byte{6, 0, 0, 0, 0, 1}, source...)
	for _, vlan := range vlans {
		frame = be.AppendUint32(frame, unix.ETH_P_8021Q<<16|vlan)
	}
	udp := append(be.AppendUint32(be.AppendUint32(nil, 9<<16|uint32(to.Port())), uint32(8+len(payload))<<16), payload...)
	addresses := append(to.Addr().Next().AsSlice(), to.Addr().AsSlice()...)
	if to.Addr().Is6() {
		return slices.Concat(frame, []byte{0x86, 0xdd, 0x60, 0, 0, 0, 0, byte(len(udp)), unix.IPPROTO_UDP, 64}, addresses, udp)
	}
	header, sum := append([]byte{0x45, 0, 0, byte(20 + len(udp)), 0, 0, 0, 0, 64, unix.IPPROTO_UDP, 0, 0}, addresses...), 0
	for word := range slices.Chunk(header, 2) {
		sum += int(be.Uint16(word))
	}
	be.PutUint16(header[10:], ^uint16(sum%0xffff))
	return slices.Concat(frame, []byte{8, 0}, header, udp)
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
	source := net.HardwareAddr{6, 0, 0, 0, 0, 7}
	if p.source != "" {
		source = must.Get(net.ParseMAC(p.source))
	}
	to := netip.AddrPortFrom(address, map[bool]uint16{false: openPort, true: barredPort}[p.barred])
	frame := udpFrame(source, vlans, to, binary.BigEndian.AppendUint32([]byte(probeMark), uint32(number)))
	must.Pass(e.t, e.machine.Do(func() error {
		return unix.Sendto(e.socket, frame, 0, &unix.SockaddrLinklayer{Ifindex: must.Get(net.InterfaceByName(sw + port)).Index})
	}))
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
		must.Pass(t, b.Configure(ctx, "set Interface t1 ofport_request=41 -- set Interface t2 ofport_request=42"))
		e.expect(probes...)
		must.Pass(t, b.Configure(ctx, "del-port br0 t1 -- del-port br0 t2"))
		awaitFlows(t, b, "table=0", func(listing string) bool {
			return !regexp.MustCompile(`in_port=\S*(dl_vlan|vlan_tci)=|output:4[12]`).MatchString(listing)
		})
		e.says("service status", true, "a switch lacks its port")
		must.Pass(t, b.Configure(ctx, "add-port br0 t1 -- set Interface t1 ofport_request=42 -- add-port br0 t2 -- set Interface t2 ofport_request=41"))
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

	must.Pass(t, e.Bridges["a"].AddFlow(t.Context(), "priority=61000,in_port=t1,dl_vlan=100,ip,actions=output:t2"))
	e.expect(probe{in: "a:t1:100", out: "a:t2:100"})
	e.awaitAudit(false, "1 leaks between tenants")
}

func TestASendersTagsDoNotChooseTheLastVLAN(t *testing.T) {
	o := small(t)
	lease(o.Network, "any", tenantPrefix, "a", "b:t1")
	lease(o.Network, "any6", tenantPrefix6, "a", "b:t1:7")
	lease(o.Network, "red", netip.MustParsePrefix("10.0.0.0/8"), "a:t1:100", "b:t2:100")
	lease(o.Network, "local", tenantPrefix, "a:t1:5", "a:t2")
	e := newEstate(t, o)
	for _, b := range e.Bridges {
		must.Pass(t, b.Configure(t.Context(), "set Open_vSwitch . other_config:vlan-limit=2"))
	}
	e.expect(
		probe{in: "a:t2", out: "b:t1"}, probe{in: "a:t2:100", out: "b:t1"}, probe{in: "a:t2:100:200", out: "b:t1"},
		probe{in: "a:t2:100:200", out: "b:t1:7", ipv6: true}, probe{in: "a:t1:100", out: "b:t2:100"}, probe{in: "a:t1:100:200", out: "b:t2:100"},
		probe{in: "a:t1:5", out: "a:t2"}, probe{in: "a:t1:5:200", out: "a:t2"},
	)
}

func TestTenantsTalkOverTCPWithNoFlowOfTheOperators(t *testing.T) {
	o := small(t)
	for i := range o.Network.Services {
		s := &o.Network.Services[i]
		s.FromPort, s.ToPort, s.ToMAC = testbed.HostPort, testbed.HostPort, "06:00:00:00:00:02"
	}
	s := busyWith(t, o)
	for _, sw := range []string{"a", "b"} {
		must.Pass(t, s.Bridges[sw].Exec(t.Context(), "ovs-ofctl del-flows br0 table=1"))
		must.Get(s.Bridges[sw].Ask(t.Context(), "revalidator/purge"))
	}
	must.Get(s.flowing(t.Context(), "b"))
	must.Pass(t, s.talking(t.Context()))
}

func TestTheIngressFilterComesBeforeEveryService(t *testing.T) {
	o := small(t)
	lease(o.Network, "red", tenantPrefix, "a:t1:100", "b:t1:100")
	lease(o.Network, "blue", tenantPrefix, "a:t1:200", "b:t1:200")
	e, ctx := newEstate(t, o), t.Context()
	a := e.Bridges["a"]
	screen := func(flows ...string) {
		must.Pass(t, a.Exec(ctx, "ovs-ofctl -O OpenFlow14 del-flows br0 table=250,cookie=7/-1"))
		for _, f := range flows {
			must.Pass(t, a.AddFlow(ctx, "table=250,cookie=7,%s", f))
		}
	}
	e.await(true, true)
	screen(dropBarred)
	e.await(true, false)
	e.expect(probe{in: "a:t1:100", out: "b:t1:100"}, probe{in: "a:t1:100", barred: true})
	e.says("trace red", true, "dropped by the filter at a", "delivered at b")
	e.awaitAudit(true, "0 loops")

	t.Log("a list of what may pass")
	screen("priority=0,actions=drop", "priority=5,in_port=t1,dl_vlan=200,actions=goto_table:251")
	e.await(false, false)
	e.expect(probe{in: "a:t1:100"}, probe{in: "a:t1:200", out: "b:t1:200"})
	e.says("trace red", false, "delivered")
	e.says("trace blue", false, "dropped")

	t.Log("a bridge that has lost its filter passes nothing")
	must.Pass(t, a.Configure(ctx, "wait-until Bridge br0 external_ids:cairn-had-ingress-filter=true"))
	a.Crash()
	awaitUsable(t, e.Testbed, "a", firewall, false)
	must.Pass(t, e.Reboot(ctx, "a"))
	awaitFlows(t, a, "table=0,ip,nw_dst=10.0.1.0/24", func(listing string) bool {
		if open, _ := e.try(); open {
			t.Fatal("a packet passed")
		}
		return has("push_mpls")(listing)
	})
	e.await(false, false)
	e.says(e.trace(), true, "BLACK HOLE: no flow matches at a")
	screen(dropBarred, "priority=0,actions=goto_table:251")
	e.await(true, false)

	t.Log("the operator gives the filter up")
	must.Pass(t, a.Exec(ctx, "ovs-ofctl del-flows br0 table=250"))
	e.await(false, false)
	must.Pass(t, a.Configure(ctx, "remove Bridge br0 external_ids cairn-had-ingress-filter"))
	e.await(true, true)

	t.Log("a waypoint's ingress filter does not see the packets that pass through")
	must.Pass(t, e.Bridges[firewall].AddFlow(ctx, "table=250,priority=0,actions=drop"))
	awaitFlows(t, e.Bridges[firewall], "table=0", has("resubmit(,250)"))
	e.await(true, true)
}
