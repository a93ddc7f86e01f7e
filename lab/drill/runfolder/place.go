package runfolder

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
)

// Host is a machine for switches, as the command line gives it: SITE=HOST.
type Host struct{ Site, Name string }

// ParseHost reads SITE=HOST.
func ParseHost(text string) (Host, error) {
	site, name, _ := strings.Cut(text, "=")
	if name == "" || !slices.Contains(wan.Sites[:], site) {
		return Host{}, fmt.Errorf("%q is not SITE=HOST, with a site among %v", text, wan.Sites)
	}
	return Host{site, name}, nil
}

// SpreadOver returns a host for each of that many controllers. The hosts are in the sites in which as
// many controllers would be, so seven are placed 3+2+2, and each site's controllers take its hosts in turn.
func SpreadOver(hosts []string, controllers int) []string {
	inSite := map[string][]string{}
	for i, c := range bootstrap.Local(len(hosts)) {
		inSite[c.Site] = append(inSite[c.Site], hosts[i])
	}
	var spread []string
	for _, c := range bootstrap.Local(controllers) {
		if turn := inSite[c.Site]; len(turn) > 0 {
			spread, inSite[c.Site] = append(spread, turn[0]), append(turn[1:], turn[0])
		}
	}
	return spread
}

// bySite deals the switches to the sites, in equal numbers and with few regions divided.
func bySite(n *netfile.Network) (sites [len(wan.Sites)][]int) {
	order, firstSeen := make([]int, len(n.Switches)), map[string]int{}
	for i, sw := range n.Switches {
		order[i] = i
		if _, seen := firstSeen[sw.Region]; !seen {
			firstSeen[sw.Region] = i
		}
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Compare(firstSeen[n.Switches[a].Region], firstSeen[n.Switches[b].Region])
	})
	copy(sites[:], divide(order, len(sites)))
	return sites
}

// divide cuts a list into that many parts of about one size.
func divide(list []int, parts int) [][]int {
	divided := make([][]int, parts)
	for i := range divided {
		divided[i] = list[i*len(list)/parts : (i+1)*len(list)/parts]
	}
	return divided
}

func address(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
