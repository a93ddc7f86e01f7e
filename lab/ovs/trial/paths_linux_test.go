package trial

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
)

func dropped(probes ...probe) (all []probe) {
	for _, p := range probes {
		all = append(all, probe{from: p.from, frame: p.frame})
	}
	return all
}

func goesRoundFailures(n *network) {
	n.add(red, red6, blue, line, subLine)
	n.protectAll()
	n.operate("fw", "filter", tracking...)
	n.apply()
	for _, what := range []string{"a-b", "b-fw", "fw-d", "d-e", "b", "d"} {
		repair := n.cut(what)
		n.expect(everyKind()...)
		repair()
	}
	// b has a backup round fw, which no leg that ends there may take.
	n.cut("fw")
	n.expect(dropped(everyKind()...)...)
}

func takesOneBackupALegUnderACost(n *network) {
	const many, once = 1<<32 - 2, 1<<32 - 1
	avoiding, costed := red, blue
	avoiding.class, costed.class = many, once
	n.add(avoiding, costed)
	for _, class := range []segment.Class{many, once} {
		n.protect(class, "a b", "a x b")
		n.protect(class, "b fw", "b x fw")
		n.protect(class, "d e", "d x e")
	}
	n.apply()
	all := []probe{avoiding.carries(web.Frame()), costed.carries(web.Frame())}
	n.cut("a-b")
	n.cut("d-e")
	n.expect(all...)
	n.cut("b-fw")
	n.expect(append(dropped(all[1]), all[0])...)
}

func takesOnlyItsClassesBackups(n *network) {
	const class = 1<<32 - 2
	avoiding, unprotected := red, red6
	avoiding.class, unprotected.class = class, segment.Unprotected
	n.add(avoiding, unprotected, blue)
	n.protect(class, "a b fw", "a x fw")
	n.protect(segment.Unconstrained, "d e", "d x e")
	n.protect(segment.Unconstrained, "x e", "x d e")
	n.protect(class, "x fw", "x d fw")
	n.apply()
	all := []probe{avoiding.carries(web.Frame()), blue.carries(web.Frame()), unprotected.carries(web6.Frame())}
	n.expect(all...)
	repair := n.cut("d-e")
	n.expect(append(dropped(all[0], all[2]), all[1])...)
	repair()
	n.cut("b")
	n.expect(append(dropped(all[1], all[2]), all[0])...)
	// A packet on a backup takes no other.
	n.cut("x-fw")
	n.expect(dropped(all...)...)
}

// findsTheNextHopInTheNextHeader has the innermost header start at each place near the failure in turn.
func findsTheNextHopInTheNextHeader(n *network) {
	var probes []probe
	for i := range 8 {
		s := service{number: uint32(i + 1), from: blue.from, to: blue.to, prefix: fmt.Sprintf("10.2.%d.0/24", i), way: "a x a b fw d" + strings.Repeat(" e d", 4+i) + " e"}
		n.add(s)
		probes = append(probes, s.carries(outside.To(fmt.Sprintf("10.2.%d.2", i), 443).Frame()))
	}
	n.protectAll()
	n.apply()
	n.expect(probes...)
	for _, what := range []string{"b", "fw"} {
		repair := n.cut(what)
		n.expect(probes...)
		repair()
	}
	// With no backup round the switch, the one round the link must leave the cursor where the neighbour expects it.
	for _, s := range n.switches {
		s.Table.Backups = slices.DeleteFunc(s.Table.Backups, func(b segment.Backup) bool { return b.Next != 0 })
	}
	n.apply()
	for _, what := range []string{"a-b", "b-fw", "fw-d"} {
		repair := n.cut(what)
		n.expect(probes...)
		repair()
	}
}

func fitsTheMTU(n *network) {
	way := "a b x b" + strings.Repeat(" x a", 13) + " x e"
	long, around := line.by(way), "a"+strings.Repeat(" x a", 7)+" x b"
	if leg, backup := n.hops(strings.Fields(way)...).Size(), n.hops(strings.Fields(around)...).Size(); leg != segment.MaxLegSize || backup != segment.MaxBackupSize {
		n.Fatalf("the leg has the size %d, and the backup %d", leg, backup)
	}
	n.add(long)
	n.protect(segment.Unconstrained, "a b", around)
	n.apply()
	n.cut("a-b")
	n.expect(long.carries(web.Sized(1500).Frame()), long.carries(web.Sized(1500).Frame().Tagged(7, 8)))
}

func (n *network) sentBy(name, port string) int {
	n.Helper()
	text, err := n.switches[name].Output(n.Context(), "ip -json -statistics link show dev %s", port)
	n.check(err)
	var links []struct {
		Stats64 struct{ TX struct{ Packets int } }
	}
	n.check(json.Unmarshal([]byte(text), &links))
	return links[0].Stats64.TX.Packets
}

// sharesLoadByFlow tries that at a leg's first switch, and at a later one after a waypoint.
func sharesLoadByFlow(n *network) {
	back := red.reversed("10.1.0.0/24")
	n.add(red, back, line)
	n.operate("fw", "filter", tracking...)
	n.apply()
	links := n.switches["a"].linksTo("b")
	shares := func(at string, probes ...probe) (counts []int) {
		counts = []int{-n.sentBy(at, links[0]), -n.sentBy(at, links[1])}
		n.expect(probes...)
		return []int{counts[0] + n.sentBy(at, links[0]), counts[1] + n.sentBy(at, links[1])}
	}
	flows := func(s service, p outside.Packet) (probes []probe) {
		p.Protocol = outside.TCP // In user space the hash leaves out UDP's ports.
		for p.FromPort = 1000; p.FromPort < 1064; p.FromPort++ {
			probes = append(probes, s.carries(p.Frame()))
		}
		return probes
	}
	if counts := shares("a", red.carries(web.Frame())); slices.Min(counts) != 0 {
		n.Errorf("the links carried %v packets of one flow", counts)
	}
	for _, try := range []struct {
		at     string
		probes []probe
	}{{"a", flows(red, web)}, {"a", flows(line, web6)}, {"b", flows(back, web.Reply())}} {
		if counts := shares(try.at, try.probes...); slices.Min(counts) == 0 {
			n.Errorf("at %s the links carried %v packets of 64 flows", try.at, counts)
		}
	}
	repair := n.cutPorts("a", links[0])
	n.expect(flows(red, web)...)
	repair()
	n.switches["a"].Table.Members = []segment.Members{{Adjacency: n.switches["a"].towards["b"], Ports: links[1:]}}
	n.apply()
	if counts := shares("a", flows(red, web)...); counts[0] != 0 {
		n.Errorf("a link that is no member carried %d packets", counts[0])
	}
}

// takesOnlyTheLegsTag sends the wrong tags while the right one is in the cache.
func takesOnlyTheLegsTag(n *network) {
	n.add(red)
	a := &n.switches["a"].Table
	probes := []probe{red.carries(web.Frame())}
	forge := func(way string, change func(*segment.Leg)) {
		forged, leg := a.Rules[0], red.leg(0)
		change(&leg)
		at := end{"a.blue", segment.VLAN(len(a.Rules))}
		forged.Service, forged.Ingress, forged.Send = leg.Service, new(at.circuit()), &segment.Send{Leg: leg, Hops: n.hops(strings.Fields(way)...)}
		a.Rules, probes = append(a.Rules, forged), append(probes, probe{from: at.port, frame: at.tag(web.Frame())})
	}
	for _, bit := range []int{0, 15, 16, segment.TagBits - 1} {
		forge("a b fw", func(l *segment.Leg) { l.Tag ^= 1 << bit })
	}
	forge("a b fw", func(l *segment.Leg) { l.Service++ })
	forge("a b fw", func(l *segment.Leg) { l.Index++ })
	// These go round the firewall.
	forge("a x e", func(*segment.Leg) {})
	forge("a b fw d e", func(l *segment.Leg) { l.Index++ })
	n.apply()
	n.expect(probes[0])
	n.expect(probes...)
}

// tellsLinksFromTenants plays a neighbour, and hosts that send what it does.
func tellsLinksFromTenants(n *network) {
	n.add(blue, line, service{number: 9, from: end{"e.red", 0}, to: end{"e.red", 5}, prefix: "0.0.0.0/0", way: "e"})
	n.apply()
	e, leg := n.switches["e"], blue.leg(1)
	link := e.Links["stranger"]
	header := slices.Concat(outside.Words(0x0fc6, 0x0101), be.AppendUint32(nil, leg.Service<<segment.IndexBits|uint32(leg.Index)), make([]byte, 8),
		outside.Words(uint16(leg.Tag), 0), be.AppendUint32(nil, uint32(leg.Tag>>16)))
	arriving := outside.Ethernet(openflow.TypeNSH, append(header, web.Frame()[14:]...)).Addressed([6]byte{pipeline.Mark}, link.Admit[0])
	hello := outside.Ethernet(pipeline.LinkFrameType, outside.Payload(60)).Addressed(pipeline.LinkFrameAddress, outside.SenderMAC)
	echo := hello.Addressed(pipeline.EchoAddress, link.Admit[0])
	n.expect(
		probe{"e.stranger", arriving, "e.blue", blue.carries(web.Frame()).as},
		probe{"e.stranger", echo, "e.stranger", echo.Addressed(pipeline.LinkFrameAddress, link.Stamp)},
		probe{from: "e.stranger", frame: arriving.Addressed([6]byte{pipeline.Mark}, link.Stamp)},
		probe{from: "e.stranger", frame: echo.Addressed(pipeline.EchoAddress, link.Stamp)},
		probe{from: "e.stranger", frame: web.Frame()},
		probe{from: "e.red", frame: arriving}, probe{from: "e.red", frame: echo}, probe{from: "e.red", frame: hello},
		line.carries(arriving), line.carries(echo), line.carries(hello))
	for name, s := range n.switches {
		if len(s.frames) > 0 {
			n.Errorf("the agent at %s got a frame that came by no link", name)
		}
	}

	// The flood goes on until it is well past what the meter lets by, however slow the machine. A frame that follows it marks its end.
	meter := must.Get(e.compile()).Meters[0]
	began, sent := time.Now(), 0
	allowed := func() int {
		return int(float64(meter.Burst) + time.Since(began).Seconds()*float64(meter.Rate))
	}
	for ; sent < 5*int(meter.Burst); sent++ {
		n.check(n.outside.Put("e.stranger", hello[:len(hello)-1]))
	}
	n.expect(probe{"e.stranger", echo, "e.stranger", echo.Addressed(pipeline.LinkFrameAddress, link.Stamp)})
	must.Await(n, "a link frame", func() bool { return len(e.frames) > 0 })
	if got := len(e.frames); got > allowed() || (<-e.frames).In != link.Number {
		n.Errorf("the agent got %d of %d link frames, or by another port, and the meter allows %d", got, sent, allowed())
	}
}
