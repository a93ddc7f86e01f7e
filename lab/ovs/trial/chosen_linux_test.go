package trial

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// CI runs this on both datapaths.
func TestNothingGoesByBytesThatACustomerChooses(t *testing.T) {
	newNetwork(t).try(t, []trial{
		{"a line at the ingress filter", givesALineItsPortsVerdict},
		{"tags and labels at the waypoint", dropsWhatTheFilterCannotRead},
		{"a bridge that learns and snoops", keepsTenantsApartAtALearningBridge},
		{"packets whose IP length is wrong", cachesNoVerdictOnAMisreadPacket},
		{"tags of 802.1ad and of priority", tellsKindsOfTagsApart},
	})
}

var (
	// atFirewall is a line that starts and ends at the waypoint, by a port with an ingress filter.
	atFirewall = service{number: 20, from: end{"fw.red", 100}, to: end{"fw.red", 101}, way: "fw*"}
	labelled   = outside.Ethernet(openflow.TypeMPLS, append(outside.Words(1, 0x0140), telnet.Frame()[14:]...))
)

func fromPort(name string) string {
	address := pipeline.SourceAtFilter(name)
	return "dl_src=" + net.HardwareAddr(address[:]).String()
}

func givesALineItsPortsVerdict(n *network) {
	local := service{number: 20, from: end{"a.red", 201}, to: end{"a.blue", 21}, way: "a"}
	unread := service{number: 21, from: end{"a.red", 202}, to: end{"a.blue", 22}, way: "a"}
	n.add(red, subLine, local, unread)
	n.apply()
	own, admin := fromPort("red"), fromPort("admin")
	filter := []string{"priority=9," + admin + ",actions=in_port", "priority=1," + own + ",dl_vlan=202,actions=in_port"}
	for _, vlan := range []int{100, 200, 201} {
		in := fmt.Sprintf("%s,dl_vlan=%d", own, vlan)
		filter = append(filter, "priority=3,"+in+",udp,tp_dst=23,actions=drop", "priority=2,"+in+",ip,actions=ct(commit,"+inZone+",table=1)", "priority=1,"+in+",actions=in_port")
	}
	n.operate("a", "filter", append(filter, "table=1,"+own+",ct_state=+trk,actions=in_port")...)
	probes := []probe{red.carries(web.Frame()), red.drops(telnet.Frame()), local.drops(telnet.Frame().Tagged(7)), local.drops(labelled), unread.carries(telnet.Frame().Tagged(7))}
	for _, source := range [][6]byte{outside.SenderMAC, pipeline.SourceAtFilter("admin"), pipeline.SourceAtFilter("red"), cairnMAC, {0x0c, 1, 2, 3, 4, 5}, {0xf8, 1, 2, 3, 4, 5}} {
		from := func(f frame) frame { return f.Addressed(outside.GatewayMAC, source) }
		for _, s := range []service{subLine, local} {
			probes = append(probes, s.carries(from(web.Frame())), s.carries(from(arp)), s.drops(from(telnet.Frame())))
		}
	}
	n.expect(probes...)

	// A filter that is loaded anew passes no line until it has been given Cairn's flows again.
	n.operate("a", "filter", pass, "priority=3,"+own+",udp,tp_dst=23,actions=drop")
	a := n.switches["a"]
	n.check(a.Exec(n.Context(), "ovs-ofctl del-flows filter cookie=0xca12000000000000/-1"))
	n.check(a.sweep(n.Context()))
	n.expect(red.carries(web.Frame()), local.drops(telnet.Frame()), local.drops(web.Frame()))
}

func dropsWhatTheFilterCannotRead(n *network) {
	n.add(line, atFirewall)
	n.apply()
	fw := n.switches["fw"]
	screened := fw.Ports["red"]
	defer func() { fw.Ports["red"] = screened }()
	fw.Ports["red"] = pipeline.Port{Number: screened.Number, MTU: screened.MTU}
	n.apply()
	f := telnet.Frame()
	pppoe := outside.Ethernet(0x8864, append(outside.Words(0x1100, 1, 102, 0x21), f[14:]...))
	hidden := []frame{f.TaggedAs(outside.Dot1Q, 0).TaggedAs(outside.Dot1Q, 0), f.Tagged(7).TaggedAs(outside.Dot1AD, 8), f.TaggedAs(outside.Dot1AD, 8).Tagged(7), f.Tagged(1, 2, 3), labelled, labelled.Tagged(7), pppoe}
	var all []probe
	for _, s := range []service{line, atFirewall} {
		for _, f := range hidden {
			all = append(all, s.carries(f))
		}
	}
	n.expect(all...)

	const deny = "priority=9,udp,tp_dst=23,actions=drop"
	n.operate("fw", "filter", pass, deny)
	var read []probe
	for _, s := range []service{line, atFirewall} {
		read = append(read, s.carries(web.Frame()), s.carries(arp), s.carries(web.Frame().Tagged(7)), s.carries(web.Frame().TaggedAs(outside.Dot1AD, 7)),
			s.drops(f), s.drops(f.Tagged(7)), s.drops(f.TaggedAs(outside.Dot1AD, 7)), s.drops(f.TaggedAs(outside.Dot1Q, 0)))
	}
	n.expect(read...)
	n.expect(append(dropped(all...), read...)...)

	n.operate("fw", "filter", pass, "priority=9,dl_vlan=20,actions=drop")
	n.expect(line.carries(f.Tagged(21, 20)), line.carries(labelled), line.drops(f.Tagged(20)), line.drops(f.Tagged(20).TaggedAs(outside.Dot1Q, 0)))

	n.operate("fw", "filter", pass, deny, "priority=1,mpls,actions=in_port", "priority=1,dl_type=0x8864,actions=drop")
	n.expect(line.carries(labelled), atFirewall.carries(labelled), atFirewall.drops(pppoe), atFirewall.drops(hidden[0]))
}

func keepsTenantsApartAtALearningBridge(n *network) {
	fw, lineBack := n.switches["fw"], line.reversed("")
	was := fw.Waypoint
	defer func() { fw.Waypoint = was }()
	fw.Waypoint = pipeline.Waypoint{ToAppliance: fw.appliance[0], FromAppliance: fw.appliance[1], MTU: was.MTU}
	n.add(red, line, lineBack, subLine, atFirewall)
	n.apply()
	destinations := map[[6]byte]bool{}
	n.divert("fw.to", func(f frame) { destinations[[6]byte(f)] = true })
	n.divert("", func(frame) {}) // The bridge itself gets what is broadcast.
	n.check(ip(n.outside.Space, []string{
		"link add name wall type bridge mcast_query_response_interval 1", "link set dev wall addrgenmode none", "link set dev wall up", "link set dev fw.to master wall", "link set dev fw.from master wall",
	}))
	defer func() { n.check(ip(n.outside.Space, []string{"link delete dev wall"})) }()
	to := func(address [6]byte, f frame) frame { return f.Addressed(address, outside.SenderMAC) }
	victims := []probe{
		red.carries(web.Frame()), subLine.carries(web.Frame()), line.carries(web.Frame()), lineBack.carries(web.Reply().Frame().Addressed(outside.SenderMAC, outside.GatewayMAC)),
		subLine.carries(to([6]byte{1, 0, 0x5e, 1, 1, 1}, outside.To("239.1.1.1", 443).Frame())), subLine.carries(to([6]byte{0x33, 0x33, 0, 0, 0, 9}, outside.To("ff05::9", 443).Frame())),
		subLine.carries(to(pipeline.LinkFrameAddress, outside.Ethernet(0x88cc, outside.Payload(60)))), subLine.carries(to([6]byte{1, 0x80, 0xc2, 0, 0, 2}, outside.Ethernet(0x8809, outside.Payload(60)))),
		atFirewall.carries(web.Frame().Tagged(7)), atFirewall.carries(web.Sized(1500).Frame().Tagged(7, 8)), atFirewall.carries(labelled),
	}
	n.expect(victims...)

	// The line sends from every address that the appliance has seen as a destination, and asks for multicast listeners.
	n.divert("fw.to", func(frame) {})
	const igmp, headers = 2, 14 + 20
	query := outside.To("224.0.0.1", 0).Sized(28)
	query.Protocol = igmp
	asking := slices.Concat(query.Frame()[:headers], outside.Words(0x1101, 0xeefe, 0, 0), outside.Payload(30))
	attacks := []probe{line.carries(to([6]byte{1, 0, 0x5e, 0, 0, 1}, asking)), line.carries(to([6]byte{1, 1, 1, 1, 1, 1}, asking))}
	for address := range destinations {
		if address[0]&1 == 0 {
			attacks = append(attacks, line.carries(arp.Addressed([6]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}, address)))
		}
	}
	n.expect(attacks...)
	n.expect(victims...)

	// A priority tag would hide the packet from the appliance, and not from the far host.
	bared := atFirewall.carries(web.Frame())
	bared.frame = atFirewall.drops(web.Frame().TaggedAs(outside.Dot1Q, 5<<13)).frame
	n.expect(bared, atFirewall.drops(web.Frame().TaggedAs(outside.Dot1Q, 0).TaggedAs(outside.Dot1Q, 0)))
}

func tellsKindsOfTagsApart(n *network) {
	tagged := service{number: 7, from: end{"a.blue", 7}, to: end{"e.red", 17}, prefix: red.prefix, way: usualWay}
	local := service{number: 8, from: end{"a.blue", 8}, to: end{"a.red", 18}, way: "a"}
	native := service{number: 9, from: end{"a.shared", segment.Untagged}, to: end{"e.red", 19}, prefix: red.prefix, way: usualWay}
	screened := service{number: 10, from: end{"a.red", segment.Untagged}, to: end{"e.red", 20}, prefix: red.prefix, way: usualWay}
	if a := n.switches["a"]; !testbed.InUserSpace() { // The agent's tables do this.
		n.check(a.Exec(n.Context(), "nft add table netdev cairn"))
		for port := range a.Ports {
			n.check(a.Exec(n.Context(), "nft add chain netdev cairn on_%s { type filter hook ingress device %[1]s priority 0 ; }", port))
			n.check(a.Exec(n.Context(), "nft add rule netdev cairn on_%s ether type 8021ad meta mark set %d", port, pipeline.Dot1ADMark))
		}
	}
	n.add(blue, tagged, local, native, screened, red)
	n.apply()
	n.operate("a", "br0", fmt.Sprintf("in_port=%d,dl_vlan=%d,udp,tp_dst=443,actions=output:%d", sharedTwin, sharedVLAN, uplinkPort))
	defer n.operate("a", "br0")
	// This is as many passes as the manual leaves to a filter.
	fourTimes := []string{pass, "table=4,actions=in_port"}
	for table := range 4 {
		fourTimes = append(fourTimes, fmt.Sprintf("table=%d,priority=1,ip,actions=ct(%s,table=%d)", table, inZone, table+1))
	}
	n.operate("a", "filter", fourTimes...)
	f := web.Frame()
	own := f.Tagged(sharedVLAN)
	probes := []probe{
		blue.carries(f), tagged.carries(f), red.carries(f), local.carries(f), local.carries(arp), local.carries(labelled), local.carries(f.Tagged(5, 6)), local.carries(f.TaggedAs(outside.Dot1AD, 5)),
		{"a.shared", own, "a.uplink", own},
	}
	for _, s := range []service{blue, screened} {
		p := s.carries(f)
		p.frame = f.TaggedAs(outside.Dot1Q, 5<<13)
		probes = append(probes, p)
	}
	n.expect(probes...)
	n.expect(append(probes,
		probe{from: "a.blue", frame: f.TaggedAs(outside.Dot1AD, 7)}, probe{from: "a.blue", frame: f.TaggedAs(outside.Dot1AD, 8)}, probe{from: "a.blue", frame: labelled.TaggedAs(outside.Dot1AD, 8)},
		probe{from: "a.blue", frame: f.Tagged(5).TaggedAs(outside.Dot1AD, 8)}, probe{from: "a.red", frame: f.TaggedAs(outside.Dot1AD, 100)}, probe{from: "a.shared", frame: f.TaggedAs(outside.Dot1AD, sharedVLAN)})...)
}

// dropsOnlyWhatIsTooLarge sends each small frame straight after one that is too large for the first link, or for the last port.
func dropsOnlyWhatIsTooLarge(n *network) {
	if !testbed.InUserSpace() {
		n.Skip("the kernel's datapath sends each frame by itself")
	}
	a, e := n.switches["a"], n.switches["e"]
	wide := e.Ports["blue"]
	resize := func(first, last int) {
		n.check(set(a.Space, fmt.Sprint("mtu ", first), "blue"))
		n.check(set(n.outside.Space, fmt.Sprint("mtu ", first), "a.blue"))
		n.check(set(e.Space, fmt.Sprint("mtu ", last), "blue"))
		e.Ports["blue"] = pipeline.Port{Number: wide.Number, MTU: pipeline.MTU(last)}
	}
	resize(9000, 1500)
	defer resize(pipeline.LinkMTU, pipeline.LinkMTU)
	large := service{number: 7, from: end{"a.blue", 7}, to: end{"e.blue", 7}, way: "a x e"}
	small := service{number: 8, from: end{"a.blue", 8}, to: end{"e.blue", 8}, way: "a x e"}
	n.add(large, small)
	n.apply()
	n.expect(large.carries(web.Sized(1500).Frame()), small.carries(web.Frame()), large.drops(web.Sized(1501).Frame()))
	amid := func(oversize probe, small service) {
		var probes []probe
		for range 10 {
			probes = append(probes, oversize, small.carries(web.Frame()))
		}
		for range 5 {
			journeys := n.send(probes...)
			n.expect(small.carries(web.Frame()))
			if got := n.arrived(journeys...); got != len(probes)/2 {
				n.Fatalf("among frames of %d bytes, %d of %d small ones arrived", len(oversize.frame), got, len(probes)/2)
			}
		}
	}
	for _, oversize := range []frame{web.Sized(2000).Frame(), web.Sized(1600).Frame(), slices.Concat(web.Frame(), outside.Payload(1500))} {
		amid(large.drops(oversize), small)
	}

	// The operator's bridge sends a shared VLAN over the twin of the same link.
	beside := service{number: 9, from: end{"a.shared", 9}, to: end{"e.blue", 9}, way: "a x e"}
	n.add(beside)
	n.apply()
	n.operate("a", "br0", fmt.Sprintf("in_port=%d,actions=output:%d", sharedTwin, linkTwin))
	defer n.operate("a", "br0")
	resizeShared := func(mtu int) {
		n.check(cmp.Or(set(a.Space, fmt.Sprint("mtu ", mtu), "shared"), set(n.outside.Space, fmt.Sprint("mtu ", mtu), "a.shared")))
	}
	resizeShared(9000)
	defer resizeShared(pipeline.LinkMTU)
	n.expect(beside.carries(web.Frame()))
	amid(probe{from: "a.shared", frame: web.Sized(2000).Frame().Tagged(sharedVLAN)}, beside)
}

// misstated returns the packet's frame with another length in its IP header, as a size of its payload.
func misstated(p outside.Packet, payload uint16) frame {
	f := p.Frame()
	if p.To.Is6() {
		be.PutUint16(f[18:], payload)
	} else {
		be.PutUint16(f[16:], 20+payload)
	}
	return f
}

// cachesNoVerdictOnAMisreadPacket has a sound packet go first, so that the cache takes the other as far as the filter.
func cachesNoVerdictOnAMisreadPacket(n *network) {
	const icmp, icmpv6, echo, echoV6, unreachable = 1, 58, 8 << 8, 128 << 8, 3 << 8
	local := service{number: 7, from: end{"fw.red", 1}, to: end{"fw.red", 2}, way: "fw*"}
	other := service{number: 8, from: end{"fw.red", 3}, to: end{"fw.red", 4}, way: "fw*"}
	n.add(local, other)
	n.apply()
	var rules []string
	for _, barred := range []string{"udp,tp_dst=161", "tcp,tp_dst=161", "udp6,tp_dst=161", "tcp6,tp_dst=161", "icmp,icmp_type=8", "icmp6,icmp_type=128"} {
		rules = append(rules, "priority=9,"+barred+",actions=drop")
	}
	inFirst := append([]string{pass}, rules...)
	inSecond := []string{"ip,actions=ct(" + inZone + ",table=1)", "ipv6,actions=ct(" + inZone + ",table=1)"}
	for _, rule := range inFirst {
		inSecond = append(inSecond, "table=1,"+rule)
	}
	var first, barred, open []probe
	var malformed [2][]probe
	for _, address := range []string{"10.2.0.2", "fd02::2"} {
		for _, protocol := range []uint8{outside.UDP, outside.TCP, icmp} {
			sound, bad := outside.To(address, 200), outside.To(address, 161)
			if sound.Protocol, bad.Protocol = protocol, protocol; protocol == icmp {
				sound.FromPort, bad.FromPort = unreachable, echo
				if bad.To.Is6() {
					sound.Protocol, bad.Protocol, bad.FromPort = icmpv6, icmpv6, echoV6
				}
			}
			first, open = append(first, local.carries(sound.Frame())), append(open, other.carries(sound.Frame()))
			barred = append(barred, local.drops(bad.Frame()), other.drops(bad.Frame()))
			malformed[0], malformed[1] = append(malformed[0], local.drops(misstated(bad, 3))), append(malformed[1], local.drops(misstated(bad, 1000)))
		}
	}
	for _, filter := range [][]string{inFirst, inSecond} {
		for _, attack := range malformed {
			n.operate("fw", "filter", filter...)
			n.expect(first...)
			// No host takes these, so it is of no account whether they come out.
			n.reach(attack...)
			n.takeStrays()
			n.expect(slices.Concat(barred, open)...)
		}
	}
}
