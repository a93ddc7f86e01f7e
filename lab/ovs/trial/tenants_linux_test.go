package trial

import (
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
)

// wide has all of red's circuit that is left, and takes it to blue's port with no filter on the way.
var wide = service{number: 6, from: red.from, to: end{"e.blue", 6}, prefix: "0.0.0.0/0", way: "a x e"}

func leavesOutNarrowerClaims(n *network) {
	n.add(wide, red)
	a := &n.switches["a"].Table
	a.Nested = []segment.Claim{pipeline.IDOf(&a.Rules[1]).Claim}
	n.apply()
	elsewhere := []probe{wide.carries(outside.To("10.2.1.0", 80).Frame()), wide.carries(outside.To("10.1.255.255", 80).Frame()), wide.drops(web6.Frame())}
	n.expect(append(elsewhere, red.carries(web.Frame()))...)
	a.Rules = a.Rules[:1]
	n.apply()
	n.expect(append(elsewhere, red.drops(web.Frame()))...)
}

func keepsTagsInTheirCircuit(n *network) {
	untagging := service{number: 7, from: end{"a.blue", 7}, to: end{"e.red", segment.Untagged}, way: usualWay}
	local := service{number: 8, from: end{"a.blue", 8}, to: end{"a.red", segment.Untagged}, way: "a"}
	retagging := service{number: 9, from: end{"a.blue", 9}, to: end{"a.red", 19}, way: "a"}
	n.add(untagging, local, retagging, red, line)
	n.apply()
	const priority5 = 5 << 13
	f, lldp := web.Frame(), outside.Ethernet(0x88cc, outside.Payload(60)).Addressed(pipeline.LinkFrameAddress, outside.SenderMAC)
	n.expect(
		untagging.carries(f), untagging.drops(f.Tagged(310)), untagging.drops(f.TaggedAs(outside.Dot1AD, 310)),
		local.carries(f), local.drops(f.Tagged(100)), local.drops(f.TaggedAs(outside.Dot1AD, 100)),
		retagging.carries(f), retagging.carries(f.Tagged(100, 101)),
		red.carries(f), red.drops(f.Tagged(7)), probe{from: "a.red", frame: f}, probe{from: "a.red", frame: f.Tagged(101)},
		line.carries(f.Tagged(priority5)), line.carries(f.Tagged(priority5|7).TaggedAs(outside.Dot1AD, 8)), line.carries(f.Tagged(1, 2, 3)),
		line.carries(lldp), line.carries(outside.Ethernet(openflow.TypeMPLS, append(outside.Words(1, 0x0140), f[14:]...))), line.carries(outside.Ethernet(60, outside.Payload(60))))
}

func keepsTenantsConnectionsApart(n *network) {
	redBack, blueBack, lineBack := red.reversed("10.1.0.0/24"), blue.reversed("10.1.0.0/24"), line.reversed("")
	n.add(red, redBack, blue, blueBack, line, lineBack)
	// The ingress filters commit everything, which the waypoint at the same switch must not see.
	local := service{number: 7, from: end{"fw.red", 1}, to: end{"fw.red", 2}, prefix: red.prefix, way: "fw*"}
	localBack := local.reversed("10.1.0.0/24").by("fw*")
	n.add(local, localBack)
	n.operate("fw", "filter",
		fmt.Sprintf("in_port=%d,ip,actions=ct(commit,%s),in_port", screenPort, inZone),
		fmt.Sprintf("in_port=%d,udp,tp_dst=53,actions=ct(commit,%s),in_port", waypointPort, inZone),
		fmt.Sprintf("in_port=%d,udp,tp_dst=999,actions=ct(%s,table=1)", waypointPort, inZone),
		"table=1,ct_state=+trk+est,actions=in_port")
	n.apply()
	query := outside.To("10.2.0.2", 53) // No other trial opens this connection.
	request, reply := query.Frame(), query.Reply().Frame()
	n.expect(red.carries(request), local.drops(telnet.Frame()))
	n.expect(redBack.carries(reply), blueBack.drops(reply), lineBack.drops(reply), localBack.drops(reply), localBack.drops(telnet.Reply().Frame()))
	n.expect(line.carries(request), local.carries(request))
	n.expect(lineBack.carries(reply), localBack.carries(reply), blueBack.drops(reply))

	// An agent can tell a filter that would mix them, and shuts it.
	fw := n.switches["fw"]
	for zone, mixes := range map[string]bool{inZone: false, "": true, "zone=7": true, "zone=NXM_NX_PKT_MARK[16..31]": true, "zone=NXM_NX_REG0[0..15]": true} {
		n.operate("fw", "filter", fmt.Sprintf("ip,actions=ct(commit,%s),in_port", zone))
		flows, err := fw.filters.List(0, nil)
		flows = slices.DeleteFunc(flows, pipeline.IsFilterFlow)
		if n.check(err); slices.ContainsFunc(flows[0].Actions, func(a openflow.Action) bool { return a.TracksOutside(pipeline.ZoneBits) }) != mixes {
			n.Errorf("ct(%s) is misjudged", zone)
		}
	}
	fw.Waypoint.Filter.Shut = true
	defer func() { fw.Waypoint.Filter.Shut = false }()
	n.apply()
	n.expect(red.drops(request), line.drops(request))
}

func letsNoFragmentSlipPast(n *network) {
	n.add(red, red6, line)
	var passing, portless, barred, firsts []probe
	for _, try := range []struct {
		service
		outside.Packet
	}{{red, web}, {red6, web6}, {line, web}, {line, web6}} {
		first, later := try.Sized(1004), try.Sized(1004)
		if try.To.Is6() {
			first = try.Sized(1008)
		}
		first.More, later.Offset = true, 2000
		passing = append(passing, try.carries(first.Frame()), try.carries(later.Frame()))
		// One bit of the port is hidden on the way to the filter. The ports of an echo are its type and code.
		even, echo, reply := first, first, first
		even.ToPort = 22
		echo.Protocol, echo.FromPort, reply.Protocol, reply.FromPort = 1, 8<<8, 1, 0
		if try.To.Is6() {
			echo.Protocol, echo.FromPort, reply.Protocol, reply.FromPort = 58, 128<<8, 58, 129<<8
		}
		udpLite := first
		udpLite.Protocol = 136
		passing = append(passing, try.carries(even.Frame()), try.carries(reply.Frame()))
		portless = append(portless, try.carries(udpLite.Frame()))
		firsts = append(firsts, try.drops(first.Frame()), try.drops(even.Frame()))
		first.ToPort = 23
		barred = append(barred, try.drops(first.Frame()), try.drops(echo.Frame()))
		// This one ends within TCP's header, after the ports.
		first.Protocol, first.Size = outside.TCP, 20+16
		if try.To.Is6() {
			first.Size = 48 + 16
		}
		barred = append(barred, try.drops(first.Frame()))
	}
	// Here options come first, which say that they are 2 kB long, and that UDP follows.
	const options = 60
	hiding := web6.Sized(1008)
	hiding.More, hiding.Protocol, hiding.FromPort = true, options, outside.UDP<<8|0xff
	barred = append(barred, red6.drops(hiding.Frame()), line.drops(hiding.Frame()))
	deny := []string{pass, "priority=9,icmp,icmp_type=8,actions=drop", "priority=9,icmp6,icmp_type=128,actions=drop"}
	for _, protocol := range []string{"udp", "udp6", "tcp", "tcp6"} {
		deny = append(deny, fmt.Sprintf("priority=9,%s,tp_dst=23,actions=drop", protocol))
	}
	n.operate("fw", "filter", deny...)
	n.apply()
	n.expect(slices.Concat(passing, portless, barred)...)

	// The filter's bridge is set to hide the ports, and then it loses Cairn's flows too.
	fw := n.switches["fw"]
	for _, command := range []string{"set-frags filter normal", "del-flows filter cookie=0xca12000000000000/-1"} {
		n.check(fw.Exec(n.Context(), "ovs-ofctl %s", command))
		n.check(fw.sweep(n.Context()))
		n.expect(slices.Concat(barred, firsts, []probe{red.carries(web.Frame())})...)
	}
	n.check(fw.filters.ShowFragmentsPorts())
	n.operate("fw", "filter", deny...)
	n.expect(slices.Concat(passing, barred)...)

	fw.Waypoint.Filter.Fragments = false
	defer func() { fw.Waypoint.Filter.Fragments = true }()
	n.apply()
	n.expect(append(dropped(slices.Concat(passing, barred)...), red.carries(web.Frame()))...)
}

func dropsWhatAFilterSpoils(n *network) {
	translated := red6
	translated.translated = true
	n.add(red, blue, translated)
	n.apply()
	n.expect(red.carries(web.Frame()), blue.carries(web.Frame()))
	var blues pipeline.Ticket
	for visit, ticket := range n.switches["fw"].Tickets.Held {
		if visit.Service == blue.number {
			blues = ticket
		}
	}
	n.operate("fw", "filter", fmt.Sprintf("actions=set_field:%d->pkt_mark,in_port", uint32(blues.Step)<<16|uint32(blues.Zone)))
	n.expect(red.drops(web.Frame()), blue.carries(web.Frame()))

	n.operate("fw", "filter", "ip,actions=set_field:10.3.0.2->nw_dst,in_port", "ipv6,actions=set_field:fd03::2->ipv6_dst,in_port")
	moved := translated.carries(outside.To("fd03::2", 443).Frame())
	moved.frame = translated.drops(web6.Frame()).frame
	n.expect(red.drops(web.Frame()), moved)

	n.operate("fw", "filter")
	n.expect(red.drops(web.Frame()), blue.drops(web.Frame()))
	n.operate("fw", "filter", pass)
	// The ingress filter sees the port and the tag, and blue's port has none.
	n.operate("a", "filter", fmt.Sprintf("in_port=%d,dl_vlan=100,ip,nw_src=10.1.0.0/24,actions=in_port", screenPort))
	spoofed := web
	spoofed.From = web.To
	n.expect(red.carries(web.Frame()), red.drops(spoofed.Frame()), blue.carries(spoofed.Frame()))
}

// crossesAnAppliance has a Linux bridge for one. It snoops multicast and learns addresses, as by default.
func crossesAnAppliance(n *network) {
	fw, lineBack := n.switches["fw"], line.reversed("")
	fw.Waypoint.ToAppliance, fw.Waypoint.FromAppliance = fw.appliance[0], fw.appliance[1]
	defer func() { fw.Waypoint.ToAppliance, fw.Waypoint.FromAppliance = 0, 0 }()
	n.add(red, red6, blue, line, lineBack, subLine)
	n.operate("fw", "filter", tracking...)
	n.apply()
	vlans := map[uint16]bool{}
	n.divert("fw.to", func(f frame) {
		if _, numbered := f.Number(); numbered {
			vlans[be.Uint16(f[14:])&0xfff] = true
		}
	})
	n.divert("wall", func(frame) {})
	n.expect(dropped(everyKind()...)...)

	n.check(ip(n.outside.Space, []string{
		"link add name wall type bridge", "link set dev wall addrgenmode none", "link set dev wall up", "link set dev fw.to master wall", "link set dev fw.from master wall",
	}))
	defer func() { n.check(ip(n.outside.Space, []string{"link delete dev wall"})) }()
	n.expect(append(everyKind(), lineBack.carries(web.Reply().Frame().Addressed(outside.SenderMAC, outside.GatewayMAC)))...)
	n.divert("fw.to", func(frame) {})
	if len(vlans) != 4 {
		n.Errorf("four tenants had the VLANs %v at the appliance", vlans)
	}
}

func handsOverOnce(n *network) {
	through := service{number: 7, from: end{"a.uplink", 0}, to: end{"e.uplink", 0}, prefix: red.prefix, way: usualWay}
	onward := service{number: 8, from: end{"e.uplink", 0}, to: end{"e.blue", 0}, prefix: red.prefix, way: "e"}
	n.add(through, onward)
	n.apply()
	n.expect(through.drops(web.Frame()))
	handOver := fmt.Sprintf("in_port=%d,actions=output:%d", uplinkPort, handoverPort)
	n.operate("a", "br0", handOver)
	n.operate("e", "br0", handOver, fmt.Sprintf("in_port=%d,actions=in_port,output:%d", handoverPort, uplinkPort))
	defer n.operate("a", "br0")
	defer n.operate("e", "br0")
	n.expect(through.carries(web.Frame()), onward.carries(web.Frame()))
}

func carriesTheOperatorsTraffic(n *network) {
	tenant := service{number: 7, from: end{"a.shared", 301}, to: blue.to, prefix: red.prefix, way: "a x e"}
	n.add(tenant, service{number: 8, from: end{"a.shared", sharedVLAN}, to: blue.to, prefix: red.prefix, way: "a x e"})
	n.apply()
	join := func(a, b int) []string {
		return []string{fmt.Sprintf("in_port=%d,actions=output:%d", a, b), fmt.Sprintf("in_port=%d,actions=output:%d", b, a)}
	}
	n.operate("a", "br0", join(sharedTwin, linkTwin)...)
	n.operate("x", "br0", join(uplinkPort, linkTwin)...)
	defer n.operate("a", "br0")
	defer n.operate("x", "br0")
	f, own := web.Frame(), web.Frame().Tagged(sharedVLAN)
	n.expect(probe{"a.shared", own, "x.uplink", own}, probe{"x.uplink", own, "a.shared", own}, tenant.carries(f),
		probe{from: "a.shared", frame: f}, probe{from: "a.shared", frame: f.Tagged(302)}, probe{from: "x.uplink", frame: f}, probe{from: "x.uplink", frame: f.Tagged(301)})

	// Cairn's frames do not cross a twin, and those of a link that is shut do not fall to it.
	a, x := n.switches["a"], n.switches["x"]
	n.operate("a", "br0", join(uplinkPort, linkTwin)...)
	port := x.linksTo("a")[0]
	open := x.Links[port]
	x.alter("a", func(l *pipeline.Link) { l.Admit = nil })
	defer func() { x.Links[port] = open }()
	n.apply()
	lldp, labelled := outside.Ethernet(0x88cc, outside.Payload(60)).Addressed(pipeline.LinkFrameAddress, outside.SenderMAC), outside.Ethernet(openflow.TypeMPLS, append(outside.Words(1, 0x0140), f[14:]...))
	hello := outside.Ethernet(pipeline.LinkFrameType, outside.Payload(60)).Addressed(pipeline.LinkFrameAddress, outside.SenderMAC)
	n.expect(probe{"a.uplink", lldp, "x.uplink", lldp}, probe{"x.uplink", labelled, "a.uplink", labelled}, tenant.drops(f),
		probe{from: "a.uplink", frame: hello}, probe{from: "x.uplink", frame: labelled.Addressed([6]byte{pipeline.Mark}, a.Links[port].Admit[0])})
	if len(x.frames) > 0 {
		n.Error("a frame from a twin reached the far agent")
	}
}
