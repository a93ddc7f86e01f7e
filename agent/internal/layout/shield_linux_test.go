package layout_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/tools"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// besieged is a switch with a daemon that listens on all addresses, and a customer at the far end of its cable.
type besieged struct {
	*rig
	customer *outside.Machine
	daemon   net.PacketConn
	sent     int
	// flooded says that a datagram has come to the customer by the cable.
	flooded atomic.Bool
}

func (r *rig) run(lines ...string) {
	r.Helper()
	for _, line := range lines {
		r.exec(line)
	}
}

func besiege(t *testing.T, datapath string) *besieged {
	tools.Need(t, "nft", "sysctl")
	s := &besieged{rig: newRig(t)}
	s.vsctl("set Bridge br0 datapath_type=" + datapath)
	s.run("sysctl net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0", "ip link set dev lo up")
	must.Pass(t, s.bridge.Do(func() (err error) {
		s.daemon, err = new(net.ListenConfig).ListenPacket(t.Context(), "udp4", ":7")
		return err
	}))
	t.Cleanup(func() { must.Pass(t, s.daemon.Close()) })
	return s
}

// cable makes the devices cable and own, which is never adopted, and then runs some commands.
func (s *besieged) cable(lines ...string) {
	customer := must.Get(outside.New())
	s.Cleanup(func() { must.Pass(s, customer.Close()) })
	for _, name := range []string{"cable", "own"} {
		must.Pass(s, testbed.Wire(s.Context(), s.bridge.Space, name, customer.Space, name))
		must.Get(customer.Run(exec.CommandContext(s.Context(), "ip", "link", "set", "dev", name, "up")))
	}
	s.run(append(lines, "ip link set dev own up", "ip link set dev cable up")...)
	must.Pass(s, customer.Listen(func(port string, f outside.Frame) {
		if _, ours := f.Number(); ours && port == "cable" {
			s.flooded.Store(true)
		}
	}))
	s.customer = customer
}

func (s *besieged) datagram() outside.Frame {
	s.sent++
	return outside.To("255.255.255.255", 7).Frame().Addressed([6]byte{255, 255, 255, 255, 255, 255}, outside.SenderMAC).Numbered(s.sent)
}

// hears reports whether the daemon gets a datagram that a function sends, before one that follows it by the device own.
func (s *besieged) hears(send func(outside.Frame)) (heard bool) {
	send(s.datagram())
	must.Pass(s, s.customer.Put("own", s.datagram()))
	for b := make([]byte, 200); ; {
		size, _, err := s.daemon.ReadFrom(b)
		must.Pass(s, err)
		number, _ := outside.Frame(b[:size]).Number()
		if heard = heard || number == s.sent-1; number == s.sent {
			return heard
		}
	}
}

func (s *besieged) wantOpen(when string, send func(outside.Frame)) {
	s.Helper()
	must.Await(s, "a datagram "+when, func() bool { return s.hears(send) })
}

func (s *besieged) wantClosed(when string, send func(outside.Frame)) {
	s.Helper()
	for range 10 {
		if s.hears(send) {
			s.Fatalf("the switch's Linux takes the port's frames %s", when)
		}
	}
}

// wantSwitched has Cairn's bridge count the port's frames.
func (s *besieged) wantSwitched(port layout.Port, send func(outside.Frame)) {
	s.Helper()
	must.Get(s.bridge.Flows(s.Context(), "add-flow cairn udp,in_port=%d,actions=drop", port.Number))
	must.Await(s, "frames in the bridge", func() bool {
		send(s.datagram())
		return !strings.Contains(must.Get(s.bridge.Flows(s.Context(), "dump-flows cairn in_port=%d", port.Number)), "n_packets=0,")
	})
}

// The emulated machine has both datapaths, and devices that a build machine's kernel may lack.
func TestTheSwitchsLinuxIsKeptOffAdoptedPorts(t *testing.T) {
	type kind struct {
		port  string
		role  layout.Role
		setUp []string
		vlan  uint16
		// diverted says that the kernel's datapath never gets those frames.
		diverted bool
	}
	vlan := []string{"ip link set dev cable up", "ip link add link cable name upper up type vlan id 7"}
	kinds := map[string]kind{
		"tenant": {port: "cable", role: layout.Tenant}, "link": {port: "cable", role: layout.Link}, "appliance": {port: "cable", role: layout.Appliance},
		"by another name": {port: "alias", role: layout.Tenant, setUp: []string{"ip link property add dev cable altname alias"}},
	}
	datapaths := []string{testbed.Datapath()}
	if !testbed.InUserSpace() {
		datapaths = append(datapaths, "netdev")
		kinds["VLAN"] = kind{port: "upper", role: layout.Tenant, setUp: vlan, vlan: 7}
		kinds["under a VLAN"] = kind{port: "cable", role: layout.Tenant, setUp: vlan, vlan: 7, diverted: true}
		kinds["bond"] = kind{port: "upper", role: layout.Tenant, setUp: []string{"ip link add name upper up type bond mode active-backup", "ip link set dev cable master upper"}}
	}
	for _, datapath := range datapaths {
		for name, k := range kinds {
			if k.port == "alias" && datapath != "netdev" { // The kernel's datapath takes no port by such a name.
				continue
			}
			t.Run(datapath+"/"+name, func(t *testing.T) {
				s := besiege(t, datapath)
				send := func(f outside.Frame) { must.Pass(t, s.customer.Put("cable", f.Tagged(k.vlan))) }
				s.cable(k.setUp...)
				s.wantOpen("before the adoption", send)
				port := s.adopt(k.port, layout.Use{Role: k.role})
				if s.wantClosed("after the adoption", send); !k.diverted {
					s.wantSwitched(port, send)
				}

				s.bridge.Crash()
				if k.port == "upper" {
					s.run("ip link del upper")
				}
				s.run("ip link del cable", "ip link del own")
				s.cable(k.setUp...)
				s.wantClosed("when its device is made anew, and nothing runs", send)
				s.run("nft flush ruleset")
				s.wantOpen("with no tables", send)
				must.Pass(t, s.bridge.Do(func() error { return s.ShieldAtBoot(t.Context()) }))
				s.wantClosed("at a boot", send)

				must.Pass(t, s.bridge.Boot(t.Context()))
				must.Pass(t, s.Release(t.Context(), k.port))
				s.wantOpen("after the release", send)
			})
		}
	}
}

// CI runs this on both datapaths.
func TestTheTablesAreMarkingTagsOf8021adJustForTheKernelsDatapath(t *testing.T) {
	s := besiege(t, testbed.Datapath())
	s.cable()
	number := s.adopt("cable", tenant).Number
	mark := pipeline.Dot1ADMark
	if testbed.InUserSpace() {
		mark = 0
	}
	f := s.datagram()
	for vlan, frame := range map[int]outside.Frame{7: f.TaggedAs(outside.Dot1AD, 7), 8: f.Tagged(8), 9: f.TaggedAs(outside.Dot1AD, 5).Tagged(9), 10: f.Tagged(5).TaggedAs(outside.Dot1AD, 10)} {
		match := fmt.Sprintf("in_port=%d,dl_vlan=%d,pkt_mark=%d", number, vlan, map[int]int{7: mark, 10: mark}[vlan])
		must.Get(s.bridge.Flows(t.Context(), "add-flow cairn %s,actions=drop", match))
		must.Await(t, match, func() bool {
			must.Pass(t, s.customer.Put("cable", frame))
			return !strings.Contains(must.Get(s.bridge.Flows(t.Context(), "dump-flows cairn %s", match)), "n_packets=0,")
		})
	}
}

func TestTheSwitchsLinuxIsKeptOffAnInternalPort(t *testing.T) {
	s := besiege(t, testbed.Datapath())
	s.cable()
	s.vsctl("add-port br0 inner -- set Interface inner type=internal")
	number := s.adopt("inner", tenant).Number
	s.run("ip link set dev inner up")
	send := func(f outside.Frame) {
		s.run(fmt.Sprintf("ovs-ofctl packet-out cairn in_port=controller,packet=%x,actions=output:%d", []byte(f), number))
	}
	s.wantClosed("by an internal port", send)
	s.run("nft flush ruleset")
	s.wantOpen("with no tables", send)
}

func TestABridgeOfLinuxGetsNothingOfATappedPort(t *testing.T) {
	s := besiege(t, "netdev")
	send := func(f outside.Frame) { must.Pass(t, s.customer.Put("cable", f)) }
	s.cable()
	s.adopt("cable", tenant)
	s.run("ip link add name lan up type bridge", "ip link set dev cable master lan", "ip link set dev own master lan")
	s.wantOpen("by the bridge's other member", func(f outside.Frame) { must.Pass(t, s.customer.Put("own", f)) })
	s.wantClosed("by way of a bridge", send)
	if s.flooded.Load() {
		t.Error("the bridge sends its frames by the port")
	}
	s.run("nft delete table bridge cairn")
	must.Await(t, "the bridge floods", func() bool { return !s.hears(send) && s.flooded.Load() })
}

func TestABridgeOfLinuxGetsNothingOfAPortsVLANDevice(t *testing.T) {
	if testbed.InUserSpace() {
		t.Skip("only the emulated machine is sure to have VLAN devices")
	}
	s := besiege(t, testbed.Datapath())
	send := func(f outside.Frame) { must.Pass(t, s.customer.Put("cable", f.Tagged(7))) }
	s.cable("ip link set dev cable up", "ip link add link cable name upper up type vlan id 7", "ip link add name lan up type bridge", "ip link set dev upper master lan")
	s.wantOpen("before the adoption", send)
	if err := s.Adopt(t.Context(), "cable", tenant); err == nil || !strings.Contains(err.Error(), "upper nomaster") {
		t.Errorf("the adoption gives %v", err)
	}
	s.run("ip link set dev upper nomaster")
	s.adopt("cable", tenant)
	s.run("ip link set dev upper master lan")
	s.wantClosed("by way of a bridge", send)
}

// CI runs this on the kernel's datapath.
func TestTheTablesAreKeepingMisreadFramesFromAFilter(t *testing.T) {
	if testbed.InUserSpace() {
		t.Skip("one parser reads each frame")
	}
	s := besiege(t, testbed.Datapath())
	s.cable()
	s.adopt("cable", tenant)
	snap := func(control uint16, f outside.Frame) outside.Frame {
		return outside.Ethernet(uint16(len(f)-6), slices.Concat(outside.Words(0xaaaa, control<<8, 0), f[12:]))
	}
	ping := outside.To("10.0.0.2", 0)
	ping.Protocol, ping.More = 1, true
	short, withOptions := ping.Frame(), ping.Frame()
	short[17], withOptions[14], withOptions[17] = 24, 0x4f, 64
	var sound, misread []outside.Frame
	for _, tags := range [][]uint16{nil, {7}, {7, 8}} {
		for _, f := range []outside.Frame{ping.Frame(), snap(3, ping.Frame()), outside.Ethernet(60, append([]byte{0x42, 0x42, 3}, outside.Payload(57)...))} {
			sound = append(sound, f.Tagged(tags...))
		}
		for _, f := range []outside.Frame{snap(0, ping.Frame()), short, withOptions, snap(3, short)} {
			misread = append(misread, f.Tagged(tags...))
		}
	}
	for bridge, number := range map[string]openflow.PortNumber{layout.IngressBridge: layout.IngressNumber, layout.WaypointBridge: layout.WaypointNumber} {
		must.Get(s.bridge.Flows(t.Context(), "add-flow %s dl_src=%s,actions=drop", bridge, net.HardwareAddr(outside.SenderMAC[:])))
		for _, f := range slices.Concat(misread, sound) {
			s.run(fmt.Sprintf("ovs-ofctl packet-out cairn in_port=controller,packet=%x,actions=output:%d", []byte(f), number))
		}
		must.Await(t, "just the sound frames", func() bool {
			return strings.Contains(must.Get(s.bridge.Flows(t.Context(), "dump-flows %s", bridge)), fmt.Sprintf("n_packets=%d, n_bytes=%d,", len(sound), len(slices.Concat(sound...))))
		})
	}
	handles := must.Get(s.bridge.Output(t.Context(), "nft --handle list ruleset"))
	if must.Pass(t, s.Shield(t.Context())); must.Get(s.bridge.Output(t.Context(), "nft --handle list ruleset")) != handles {
		t.Error("tables that were right have been written again")
	}
	saved := filepath.Join(t.TempDir(), "ruleset")
	must.Pass(t, os.WriteFile(saved, []byte(handles), 0o600))
	s.run("nft --check --file " + saved)
}

func TestTheTablesAreWrittenOnlyWhenTheyAreWrong(t *testing.T) {
	tools.Need(t, "nft")
	r := newRig(t, "red", "blue")
	r.run("ip link set dev red up", "ip link set dev blue up", "ip -6 route add default via fe80::1 dev red proto ra expires 900",
		"ip -6 route add 2001:db8:1::/64 dev red proto kernel expires 900", "ip -6 route add 2001:db8:2::/64 via fe80::1 dev blue proto ra")
	r.adopt("red", tenant)
	if left := must.Get(r.bridge.Output(t.Context(), "ip -6 route")); strings.Contains(left, "default") || strings.Contains(left, "db8:1") || !strings.Contains(left, "db8:2") {
		t.Errorf("of the advertised routes, these are left:\n%s", left)
	}
	list := func(flags string) string { return must.Get(r.bridge.Output(t.Context(), "nft %s list ruleset", flags)) }
	right, handles := len(list("")), list("--handle")
	if must.Pass(t, r.Shield(t.Context())); list("--handle") != handles {
		t.Error("tables that were right have been written again")
	}
	for _, harm := range []string{
		"delete table arp cairn", "flush chain inet cairn taken", "insert rule inet cairn sent accept", "delete element inet cairn sources { red }",
		"add table inet cairn { flags dormant ; }",
	} {
		r.run("nft " + harm)
		if must.Pass(t, r.Shield(t.Context())); len(list("")) != right {
			t.Errorf("after %q the tables are\n%s", harm, list(""))
		}
	}
}
