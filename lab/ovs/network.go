package ovs

import (
	"net/netip"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

const firewall = "fw"

// conversations are the switches whose hosts talk to each other.
var conversations = [][2]string{{"w1", "e1"}, {"w2", "e2"}}

// network returns the drill's 12 switches. Everything between west and east must pass fw, which lies
// off the way, so paths turn back there. The links w1-e1 and w2-e2 are the liars' short cuts.
//
//	w1 -+- wa ------ m1 ------ ea -+- e1
//	    |  |  \      |         |   |
//	    |  |   fw    m3        |   |
//	    |  |  /      |         |   |
//	w2 -+- wb ------ m2 ------ eb -+- e2
func network() *netfile.Network {
	n := &netfile.Network{Policies: []netfile.Policy{
		{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}, {FromRegion: "east", ToRegion: "west", Via: netfile.Firewall},
	}}
	addSwitches(n, "west", netfile.Edge, "w1 w2")
	addSwitches(n, "west", netfile.Aggregation, "wa wb")
	addSwitches(n, "west", netfile.Firewall, firewall)
	addSwitches(n, "middle", netfile.Core, "m1 m2 m3")
	addSwitches(n, "east", netfile.Aggregation, "ea eb")
	addSwitches(n, "east", netfile.Edge, "e1 e2")
	addLinks(n, 10, "w1-wa w2-wb wa-wb wa-fw wb-fw wa-m1 wb-m2 m1-m3 m3-m2 m1-ea m2-eb ea-eb ea-e1 eb-e2")
	addLinks(n, 12, "w1-wb w2-wa ea-e2 eb-e1")
	addLinks(n, 38, "w1-e1 w2-e2")
	for _, c := range conversations {
		addServices(n, c[0], c[1])
	}
	dropPorts(n) // The liars' rules deliver to the hand-over.
	return n
}

// dropPorts leaves the hosts in the operator's bridges, whose flows hand their packets over.
func dropPorts(n *netfile.Network) {
	for i, s := range n.Services {
		n.Services[i] = netfile.Service{Name: s.Name, Prefix: s.Prefix, From: s.From, To: s.To}
	}
}

func addSwitches(n *netfile.Network, region string, role netfile.Role, names string) {
	for name := range strings.FieldsSeq(names) {
		n.Switches = append(n.Switches, netfile.Switch{Name: name, Region: region, Role: role})
	}
}

// addLinks names each port after the switch that it leads to.
func addLinks(n *netfile.Network, cost uint32, links string) {
	for link := range strings.FieldsSeq(links) {
		a, b, _ := strings.Cut(link, "-")
		n.Links = append(n.Links, netfile.Link{A: a, APort: b, B: b, BPort: a, Cost: cost})
	}
}

// addServices carries traffic both ways between two switches' hosts.
func addServices(n *netfile.Network, a, b string) {
	for _, ends := range [][2]string{{a, b}, {b, a}} {
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(len(n.Services) + 1), 0}), 24)
		n.Services = append(n.Services, betweenHosts(ends[0]+"-"+ends[1], prefix, ends[0], ends[1]))
	}
}

func betweenHosts(name string, prefix netip.Prefix, from, to string) netfile.Service {
	return netfile.Service{Name: name, Prefix: prefix, From: from, To: to, FromPort: testbed.HostPort, ToPort: testbed.HostPort, ToMAC: testbed.HostMAC}
}
