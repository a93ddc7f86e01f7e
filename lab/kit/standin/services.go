package standin

import (
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

// SampleWithServices is Sample with four services, for [Cluster.LayServices].
func SampleWithServices() *netfile.Network {
	n := Sample()
	for i, s := range [][3]string{{"leak", "hub", "e"}, {"local", "w", "w"}, {"tail", "e", "far"}, {"dark", "far", "w"}} {
		n.Services = append(n.Services, netfile.Service{Name: s[0], From: s[1], To: s[2], Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i)}), 16)})
	}
	return n
}

// LayServices has leak miss its firewall, local cross no link, and tail cross a spur. It gives dark no rule.
func (c *Cluster) LayServices() {
	c.Certify(evidence.CurrentRules.Entry().Raw)
	for _, sw := range Sample().Switches {
		c.SetFlow(sw.Name, entries.Forwards())
	}
	for name, ports := range map[string][]string{"leak": {"4"}, "local": nil, "tail": {Sample().Links[4].APort}} {
		if _, planned := c.Plan.Service(name); planned {
			c.Lay(name, ports...)
		}
	}
}

// DeleteEntry certifies that a switch no longer has one.
func (c *Cluster) DeleteEntry(sw, key string) {
	c.report(c.named(sw), viewtest.Delete(segment.Entry{Key: key}.Flow()))
}

// Lay certifies rules that take a service out of some ports in turn, in one leg, whatever its policy.
func (c *Cluster) Lay(service string, ports ...string) {
	p, f := c.Head.View.Plan(), fabric.New(c.Head.View)
	s, _ := p.Service(service)
	chain := segment.Chain{From: fabric.ClaimOf(&s).Circuit, Stops: []segment.Stop{{Switch: s.From}}, Serial: c.Head.View.Version()}
	var hops segment.Hops
	at := s.From
	for _, port := range ports {
		wires := c.Head.View.Adjacencies(at).Wires
		w := wires[slices.IndexFunc(wires, func(w adjacency.Wire) bool { return w.Port == port })]
		hops, at = append(hops, w.Own), w.Peer
	}
	if len(hops) > 0 {
		chain.Stops = append(chain.Stops, segment.Stop{Switch: at})
	}
	for i, stop := range chain.Stops {
		c.SetFlow(p.Switch(stop.Switch).Name, f.Terms(&s).Rule(&chain, i, hops).Entry().Flow())
	}
}
