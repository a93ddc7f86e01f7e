package gen

import (
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

var national = Preset{Name: "national", About: "a national carrier's rings, in a hurricane and a failure of the grid",
	Regions: 30, Switches: 120_000, Links: 300_000, Flows: 10_000_000, Services: 200_000, Queries: 2000, Rate: 20_000, Seconds: 80, Bursts: true,
	burst: 10_000, rings: true, steps: []func(*topology){transportNetwork},
	disasters: map[time.Duration]disaster{15 * time.Second: hurricane, 45 * time.Second: gridFailure}}

// nationalGrid comes to the failure of the grid at once.
func nationalGrid() Preset {
	p := national
	p.Name, p.About, p.Seconds = "national-grid", "the same network, and only the failure of the grid", 40
	p.disasters = map[time.Duration]disaster{5 * time.Second: gridFailure}
	return p
}

const (
	townSize          = 343 // switches under one pair of cores
	switchesPerAgg    = 9.2 // in a town, for each aggregation switch
	townsPerBare      = 7   // one town in so many has no firewall
	aggRingSize       = 6
	smallestRing      = 3 // access switches
	largestRing       = 10
	accessPerSpur     = 20
	expressLinks      = 5  // from each region's hub to far hubs
	dataCentres       = 10 // the busiest ends of services
	bundleOfAccess    = 1  // how likely a duct of that tier is to get a spare fibre
	bundleOfAggregate = 3
	bundleOfCore      = 6
)

// transportNetwork hangs rings of access switches, with some spurs, on rings of aggregation switches, and those
// on a mesh of cores. Spare links run beside the others, in the same ducts.
func transportNetwork(t *topology) {
	p := t.preset
	var hubs []*pop
	for region := range p.Regions {
		towns := t.addRegion(region, townSize, t.fillTown)
		t.joinNearest(towns)
		for _, town := range towns[1:] {
			t.joinTowns(town, towns[0])
		}
		hubs = append(hubs, towns[0])
	}
	t.joinNearest(hubs)
	for _, hub := range hubs {
		for range expressLinks {
			t.joinTowns(hub, pick(t.rng, hubs))
		}
	}
	var lottery []int
	for link, ends := range t.ends {
		tickets := bundleOfCore
		for _, sw := range ends {
			switch t.net.Switches[sw].Role {
			case netfile.Edge:
				tickets = bundleOfAccess
			case netfile.Aggregation:
				tickets = min(tickets, bundleOfAggregate)
			}
		}
		lottery = append(lottery, slices.Repeat([]int{link}, tickets)...)
	}
	for len(t.net.Links) < p.Links {
		ends := t.ends[pick(t.rng, lottery)]
		t.link(ends[0], ends[1])
	}
	t.ducts = map[[2]int][]int{}
	for link, ends := range t.ends {
		t.ducts[ends] = append(t.ducts[ends], link)
	}
}

func (t *topology) fillTown(p *pop, region string, number, size int) {
	add := func(role netfile.Role, short string) int {
		return t.addSwitch(p, netfile.Switch{
			Name:     fmt.Sprintf("%s-p%02d-%s%d", region, number+1, short, len(p.byRole[role])+1),
			Region:   region,
			Role:     role,
			Position: new(t.scatter(p.at, 0.1, 0.12)),
		})
	}
	// ring runs from one switch to another through new ones.
	ring := func(from, to int, role netfile.Role, short string, count int) {
		for range count {
			next := add(role, short)
			t.link(from, next)
			from = next
		}
		t.link(from, to)
	}
	left, right := add(netfile.Core, "core"), add(netfile.Core, "core")
	t.link(left, right)
	if number%townsPerBare != townsPerBare-1 {
		ring(left, right, netfile.Firewall, "fw", 1)
	}
	if number == 0 && len(t.dataCentres) < dataCentres {
		ring(left, right, netfile.Edge, "dc", 1)
		t.dataCentres = append(t.dataCentres, p.byRole[netfile.Edge][0])
	}
	for rest := max(2, int(float64(size)/switchesPerAgg)); rest > 0; rest -= aggRingSize {
		ring(left, right, netfile.Aggregation, "agg", min(rest, aggRingSize))
	}
	aggs := p.byRole[netfile.Aggregation]
	for i, ringed := 0, size-size/accessPerSpur; len(p.switches) < ringed; i++ {
		count := smallestRing + t.rng.IntN(largestRing-smallestRing+1)
		ring(aggs[i%len(aggs)], aggs[(i+1)%len(aggs)], netfile.Edge, "edge", min(count, ringed-len(p.switches)))
	}
	for len(p.switches) < size {
		t.link(pick(t.rng, p.byRole[netfile.Edge]), add(netfile.Edge, "edge"))
	}
	t.edges = append(t.edges, p.byRole[netfile.Edge]...)
}
