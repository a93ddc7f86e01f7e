package trial

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// end is a port outside and a VLAN. The port "uplink" stands for the hand-over, to which the operator's flows join it.
type end struct {
	port string
	vlan segment.VLAN
}

func (e end) circuit() segment.Circuit {
	_, port, _ := strings.Cut(e.port, ".")
	if port == "uplink" {
		port = ""
	}
	return segment.Circuit{Port: port, VLAN: e.vlan}
}

func (e end) tag(f frame) frame {
	if e.vlan == segment.WholePort {
		return f
	}
	return f.Tagged(uint16(e.vlan))
}

type service struct {
	number   uint32
	from, to end
	// prefix is empty for one direction of a line.
	prefix string
	// way lists switches. A star marks a waypoint, and a plus the end of a leg that is none.
	way        string
	class      segment.Class
	translated bool
}

const (
	usualWay = "a b fw* d e"
	wayBack  = "e d fw* b a"
)

func (s service) leg(index uint8) segment.Leg {
	sum := sha256.Sum256(fmt.Append(nil, s.number, s.from, s.to, index))
	return segment.Leg{Service: s.number, Index: index, Tag: be.Uint64(sum[:]) >> (64 - segment.TagBits)}
}

func (s service) payload() (p segment.Payload) {
	if s.prefix != "" {
		p.Prefix = netip.MustParsePrefix(s.prefix)
	}
	return p
}

// carries returns the probe that a service is to deliver, and drops one that it is not to. The frame lacks the circuit's tag.
func (s service) carries(f frame) probe {
	p := s.drops(f)
	if s.prefix != "" {
		f = f.Addressed(receiverMAC, cairnMAC)
	}
	p.to, p.as = s.to.port, s.to.tag(f)
	return p
}

func (s service) drops(f frame) probe { return probe{from: s.from.port, frame: s.from.tag(f)} }

func (n *network) hops(way ...string) (hops segment.Hops) {
	n.Helper()
	for i, name := range way[1:] {
		if hops = append(hops, n.switches[way[i]].towards[name]); hops[i] == 0 {
			n.Fatalf("%s has no link to %s", way[i], name)
		}
	}
	return hops
}

// add puts services' rules in the switches' tables.
func (n *network) add(services ...service) {
	n.Helper()
	for _, s := range services {
		n.outside.open(s.from.port, s.to.port)
		ends := []string{fmt.Sprint(s.from), fmt.Sprint(s.to)}
		slices.Sort(ends)
		sum := sha256.Sum256(fmt.Append(nil, ends))
		inspection := &segment.Inspection{Tenant: [16]byte(sum[:]), Translated: s.translated}
		rule := segment.Rule{Service: s.number, Payload: s.payload(), Ingress: new(s.from.circuit()), Screen: inspection}
		var way []string
		words, index := strings.Fields(s.way), uint8(0)
		for i, word := range words {
			name := strings.TrimRight(word, "*+")
			if way = append(way, name); i > 0 && (name != word || i == len(words)-1) {
				rule.Send = &segment.Send{Leg: s.leg(index), Class: s.class, Hops: n.hops(way...)}
				n.switches[way[0]].Table.Rules = append(n.switches[way[0]].Table.Rules, rule)
				rule, way, index = segment.Rule{Service: s.number, Payload: s.payload(), Arrival: new(s.leg(index))}, []string{name}, index+1
			}
			if strings.HasSuffix(word, "*") {
				rule.Filter = inspection
			}
		}
		rule.Deliver = &segment.Delivery{Circuit: s.to.circuit(), MAC: receiverMAC}
		n.switches[way[0]].Table.Rules = append(n.switches[way[0]].Table.Rules, rule)
	}
}

// protect adds a backup. What it stands in for is "a b" for a link, or "a b fw" for the switch b.
func (n *network) protect(class segment.Class, standsFor, way string) {
	n.Helper()
	names := strings.Fields(standsFor)
	failed, s := append(n.hops(names...), 0), n.switches[names[0]]
	s.Table.Backups = append(s.Table.Backups, segment.Backup{Failed: failed[0], Next: failed[1], Class: class, Hops: n.hops(strings.Fields(way)...)})
}

// protectAll has x stand in for every other link and switch.
func (n *network) protectAll() {
	for name, s := range n.switches {
		for next := range s.towards {
			if name == "x" || next == "x" || next == "stranger" {
				continue
			}
			n.protect(segment.Unconstrained, name+" "+next, name+" x "+next)
			for after := range n.switches[next].towards {
				if after != name && after != "x" && after != "stranger" {
					n.protect(segment.Unconstrained, name+" "+next+" "+after, name+" x "+after)
				}
			}
		}
	}
}

// reset empties the tables, has the filters pass everything, and waits for the links.
func (n *network) reset() {
	n.Helper()
	n.awaitLinks()
	n.outside.nextTrial()
	for _, s := range n.switches {
		s.Table = segment.Table{}
	}
	for name := range tenantPorts {
		n.operate(name, "filter", pass)
	}
}

const (
	pass = "priority=0,actions=in_port"
	// passWrapped passes the frames that have more tags than the bridge reads.
	passWrapped = "priority=1,dl_type=0x8100,actions=in_port"
	inZone      = "zone=NXM_NX_PKT_MARK[0..15]"
)
