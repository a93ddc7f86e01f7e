package standin

import (
	"net/netip"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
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
	for name, port := range map[string]string{"leak": "4", "local": "", "tail": Sample().Links[4].APort} {
		s, planned := c.Plan.Service(name)
		if !planned {
			continue
		}
		row, label := c.Plan.ServiceRow(s), rule.NewLabel(s.ID, false, rule.Cleared, 1, 0)
		door := rule.Rule{Service: s.ID, Match: rule.Match{Prefix: row.Prefix}, Action: rule.Action{Deliver: true}}
		if port != "" {
			c.SetFlow(row.To, rule.Rule{Service: s.ID, Match: rule.Match{Label: label}, Action: door.Action}.Flow())
			door.Action = rule.Action{Port: port, Next: label}
		}
		c.SetFlow(row.From, door.Flow())
	}
	for _, sw := range Sample().Switches {
		c.SetFlow(sw.Name, rule.BypassEnd())
	}
}
