package gen

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// policies puts a firewall before all traffic into the first region, its own
// included, and between a fifth of the other ordered pairs of regions.
func (t *topology) policies(rng *rand.Rand) []netfile.Policy {
	var policies []netfile.Policy
	for _, from := range t.regions {
		for _, to := range t.regions {
			if to == t.regions[0] || from != to && rng.IntN(5) == 0 {
				policies = append(policies, netfile.Policy{FromRegion: from, ToRegion: to, Via: netfile.Firewall})
			}
		}
	}
	return policies
}

// services gives each service its own /28 of 100.64.0.0/10, which no flow uses.
func (t *topology) services(count int, rng *rand.Rand) []netfile.Service {
	var services []netfile.Service
	for i := range count {
		from, to := t.edgePair(rng)
		if len(t.dataCentres) > 0 && i%5 == 0 {
			from, to = t.toOrFromADataCentre(rng)
		}
		services = append(services, netfile.Service{
			Name: fmt.Sprintf("svc%d", i+1), Prefix: slash28(100<<24|64<<16, uint32(i)), From: from, To: to,
		})
	}
	return services
}

// lines gives each Ethernet line ports of its own. Half of them take one VLAN there.
func (t *topology) lines(count int, rng *rand.Rand) (lines []netfile.Service) {
	for i := range count {
		name := fmt.Sprintf("line%d", i+1)
		s := netfile.Service{Name: name, Line: true, FromPort: name, ToPort: name}
		if s.From, s.To = t.edgePair(rng); i%2 == 1 {
			s.FromVLAN, s.ToVLAN = 1+rng.Uint32N(netfile.MaxVLAN), 1+rng.Uint32N(netfile.MaxVLAN)
		}
		lines = append(lines, s)
	}
	return lines
}

func (t *topology) queries(count int, rng *rand.Rand) []workload.Query {
	queries := make([]workload.Query, count)
	for i := range queries {
		queries[i].Src, queries[i].Dst = t.edgePair(rng)
	}
	return queries
}

// edgePair names two different edge switches.
func (t *topology) edgePair(rng *rand.Rand) (from, to string) {
	a := rng.IntN(len(t.edges))
	b := (a + 1 + rng.IntN(len(t.edges)-1)) % len(t.edges)
	return t.net.Switches[t.edges[a]].Name, t.net.Switches[t.edges[b]].Name
}

func (t *topology) toOrFromADataCentre(rng *rand.Rand) (from, to string) {
	ends := [2]int{pick(rng, t.dataCentres), pick(rng, t.edges)}
	for slices.Contains(t.dataCentres, ends[1]) {
		ends[1] = pick(rng, t.edges)
	}
	side := rng.IntN(2)
	return t.net.Switches[ends[side]].Name, t.net.Switches[ends[1-side]].Name
}

// slash28 returns the nth /28 above an IPv4 address.
func slash28(base, n uint32) netip.Prefix {
	var addr [4]byte
	binary.BigEndian.PutUint32(addr[:], base+n<<4)
	return netip.PrefixFrom(netip.AddrFrom4(addr), 28)
}
