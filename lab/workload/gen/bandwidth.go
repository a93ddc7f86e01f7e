package gen

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

const (
	megabit netfile.Rate = 1_000_000
	// A link that is not full has at least this capacity, and headroom times its load.
	leastCapacity, headroom = 10_000 * megabit, 2
	// One in so many of the links in use is full.
	fullEvery = 10
)

// sell gives each service a bandwidth from 1M to 1G, each power of two as likely as the next. It returns each link's load
// in its busier direction, with every service on its cheapest route.
func sell(n *netfile.Network, rng *rand.Rand) ([]netfile.Rate, error) {
	index := n.Index()
	// Routes break ties by the numbers of links, which a plan gives in the order of their lower ends.
	lower := func(link int) netfile.Port {
		ends := n.Links[link].Ends()
		return slices.MinFunc(ends[:], func(a, b netfile.Port) int { return index[a.Switch] - index[b.Switch] })
	}
	order := make([]int, len(n.Links))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int {
		x, y := lower(a), lower(b)
		return cmp.Or(index[x.Switch]-index[y.Switch], cmp.Compare(x.Name, y.Name))
	})
	router, err := routerOf(n, index, order)
	if err != nil {
		return nil, err
	}
	loads := make([][2]netfile.Rate, len(n.Links))
	for i := range n.Services {
		s, least := &n.Services[i], netfile.Rate(1)<<rng.IntN(10)
		s.Bandwidth = (least + netfile.Rate(rng.Uint64N(uint64(least)))) * megabit
		r, _ := router.Route(uint32(index[s.From]), uint32(index[s.To]))
		for k, id := range r.Links {
			link := order[id]
			for side, end := range n.Links[link].Ends() {
				if s.Line || index[end.Switch] == int(r.Switches[k]) {
					loads[link][side] += s.Bandwidth
				}
			}
		}
	}
	busier := make([]netfile.Rate, len(loads))
	for link, both := range loads {
		busier[link] = max(both[0], both[1])
	}
	return busier, nil
}

// fillTenth gives each link a capacity, so that a tenth of those in use are exactly full.
func (t *topology) fillTenth(loads []netfile.Rate, rng *rand.Rand) {
	for link, load := range loads {
		l := &t.net.Links[link]
		if l.Capacity = min(max(leastCapacity, headroom*load), netfile.MaxRate); load > 0 && rng.IntN(fullEvery) == 0 {
			l.Capacity = min(load, netfile.MaxRate)
		}
	}
}

func routerOf(n *netfile.Network, index map[string]int, order []int) (*route.Router, error) {
	var t route.Topology
	regions, table := map[string]uint32{}, costs.New(len(n.Links)).Edit()
	role := func(r netfile.Role) route.Role { return route.Role(slices.Index(netfile.Roles, r)) }
	for _, s := range n.Switches {
		if _, known := regions[s.Region]; !known {
			regions[s.Region] = uint32(len(regions))
		}
		t.Switches = append(t.Switches, route.Switch{Region: regions[s.Region], Role: role(s.Role)})
	}
	for id, link := range order {
		l := n.Links[link]
		t.Links = append(t.Links, route.Link{A: uint32(index[l.A]), B: uint32(index[l.B])})
		table.Set(uint32(id), l.Cost)
	}
	for _, p := range n.Policies { // Those that are generated name one role.
		t.Policies = append(t.Policies, route.Policy{From: regions[p.FromRegion], To: regions[p.ToRegion], Via: role(p.Via)})
	}
	graph, err := route.New(t)
	if err != nil {
		return nil, err
	}
	return graph.At(table.Table()), nil
}
