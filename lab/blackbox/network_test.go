package blackbox

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strconv"
	"strings"
)

// slots is how many flows each switch has to change.
const slots = 8

// network has a west and an east, and a policy that sends the traffic from west to east through a firewall.
// Switch i is named si, and both ports of link i are named pi. The objects are its links, and then its switches' slots.
type network struct {
	Links []link
	// LinksAt has each switch's links.
	LinksAt [][]int
}

type link struct {
	Ends  [2]int
	Floor uint64
}

func (l link) beyond(sw int) int { return l.Ends[0] + l.Ends[1] - sw }

// newNetwork makes a ring, with a chord from each switch.
func newNetwork(rng *rand.Rand, switches int) network {
	n := network{LinksAt: make([][]int, switches)}
	for sw := range switches {
		n.wire(sw, (sw+1)%switches, 1+rng.Uint64N(20))
		n.wire(sw, (sw+2+rng.IntN(switches-2))%switches, 1+rng.Uint64N(20))
	}
	return n
}

func (n *network) wire(a, b int, floor uint64) {
	n.LinksAt[a], n.LinksAt[b] = append(n.LinksAt[a], len(n.Links)), append(n.LinksAt[b], len(n.Links))
	n.Links = append(n.Links, link{[2]int{a, b}, floor})
}

func (n *network) slot(sw, slot int) (object int) { return len(n.Links) + sw*slots + slot }

func (n *network) describe(object int) string {
	if i := object - len(n.Links); i >= 0 {
		return fmt.Sprintf("flow %d of s%d", i%slots, i/slots)
	}
	return fmt.Sprintf("link p%d between %v", object, n.Links[object].Ends)
}

func switchName(sw int) string { return "s" + strconv.Itoa(sw) }
func portName(link int) string { return "p" + strconv.Itoa(link) }
func region(sw int) string     { return [...]string{"west", "east"}[sw%2] }
func isFirewall(sw int) bool   { return sw%7 == 2 }

func needsFirewall(src, dst int) bool { return region(src) == "west" && region(dst) == "east" }

// number undoes switchName and portName. It gives -1 for any other name.
func number(name string) int {
	if n, err := strconv.Atoi(strings.TrimLeft(name, "sp")); err == nil {
		return n
	}
	return -1
}

func (n *network) files() map[string]string {
	switches, links := []string{"name,region,role"}, []string{"a,a_port,b,b_port,cost"}
	for sw := range n.LinksAt {
		role := "edge"
		if isFirewall(sw) {
			role = "firewall"
		}
		switches = append(switches, fmt.Sprintf("s%d,%s,%s", sw, region(sw), role))
	}
	for i, l := range n.Links {
		links = append(links, fmt.Sprintf("s%d,p%d,s%d,p%d,%d", l.Ends[0], i, l.Ends[1], i, l.Floor))
	}
	return map[string]string{
		"switches.csv": strings.Join(switches, "\n"), "links.csv": strings.Join(links, "\n"),
		"policies.csv": "from_region,to_region,via_role\nwest,east,firewall",
	}
}

type grant struct {
	name                string
	regions             []string
	prefix              netip.Prefix
	services, perSwitch int
	// holders is how many clients write with its key.
	holders int
}

// The two grants' prefixes overlap in contested.
var (
	grants = []grant{
		{"shop", []string{"west", "east"}, netip.MustParsePrefix("10.0.0.0/8"), 24, 7, 2},
		{"bank", []string{"west"}, netip.MustParsePrefix("10.1.0.0/16"), 10, 5, 1},
	}
	contested = "10.1.255.0/24"
)

func (g grant) terms() string {
	return fmt.Sprintf("%s,region=%s,hand-over,prefix=%v,services=%d,per_switch=%d", g.name, strings.Join(g.regions, ",region="), g.prefix, g.services, g.perSwitch)
}
