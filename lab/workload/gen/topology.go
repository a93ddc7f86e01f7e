package gen

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// The map, about 1,300 by 2,200 km.
const (
	south, north = 34.0, 46.0
	west, east   = -106.0, -80.0
)

const (
	popSize         = 40 // switches in a point of presence, if its region has enough for two
	popsPerFirewall = 8  // beyond the two firewalls that every region has
	conduitSize     = 24 // the most fibres in one conduit
)

// dark is the usual cost of a link that is down throughout.
const dark = 0

// pop is a point of presence: the switches in one town.
type pop struct {
	at         netfile.Position
	byRole     map[netfile.Role][]int
	switches   []int
	neighbours []*pop
}

// topology is a network, and what the files do not show of it.
type topology struct {
	preset   Preset
	net      *netfile.Network
	regions  []string
	pops     []*pop
	popOf    []*pop   // by switch
	ports    []int    // by switch: how many are wired, numbered from 1
	edges    []int    // the switches with the edge role
	conduits [][]int  // the links that one digger cuts together
	ends     [][2]int // by link
	usual    []uint32 // by link: its real cost before the storm, or dark
	// ducts has the links between each pair of switches, where those are cut together.
	ducts map[[2]int][]int
	// dataCentres are the switches at which a fifth of the services end, if there are any.
	dataCentres []int

	rng     *rand.Rand
	filling map[[2]*pop]int // the conduit that takes the next fibre between two towns
}

func buildTopology(p Preset, rng *rand.Rand) *topology {
	t := &topology{preset: p, net: new(netfile.Network), rng: rng, filling: map[[2]*pop]int{}}
	if p.steps == nil {
		carrier(t)
	}
	for _, step := range p.steps {
		step(t)
	}
	return t
}

// carrier lays equal regions on a grid, scatters towns round each one's
// hub, and wires a skeleton that survives any one cut. It then adds links at
// random, within towns and to their neighbours, until there are enough.
func carrier(t *topology) {
	p := t.preset
	var hubs []*pop
	for region := range p.Regions {
		pops := t.addRegion(region, popSize, t.fillPop)
		t.joinNearest(pops)
		hubs = append(hubs, pops[0])
	}
	t.joinNearest(hubs)
	for len(t.net.Links) < p.Links {
		t.addSpareLink(p.Links - len(t.net.Links))
	}
}

func (t *topology) addRegion(region, townSize int, fill func(p *pop, region string, number, size int)) []*pop {
	p := t.preset
	columns := int(math.Ceil(math.Sqrt(float64(p.Regions))))
	rows := (p.Regions + columns - 1) / columns
	height, width := (north-south)/float64(rows), (east-west)/float64(columns)
	hub := netfile.Position{
		Lat: south + height*(float64(region%rows)+0.3+0.4*t.rng.Float64()),
		Lon: west + width*(float64(region/rows)+0.3+0.4*t.rng.Float64()),
	}
	name := fmt.Sprintf("r%02d", region+1)
	t.regions = append(t.regions, name)

	size := p.Switches / p.Regions
	pops := make([]*pop, max(2, size/townSize))
	for i := range pops {
		at := hub
		if i > 0 {
			at = t.scatter(hub, height/4, width/4)
		}
		pops[i] = &pop{at: at, byRole: map[netfile.Role][]int{}}
		share := size / len(pops)
		if p.rings && i < size%len(pops) {
			share++
		}
		fill(pops[i], name, i, share)
	}
	t.pops = append(t.pops, pops...)
	return pops
}

func (t *topology) scatter(round netfile.Position, lat, lon float64) netfile.Position {
	near := func(centre, spread float64) float64 {
		return math.Round((centre+spread*t.rng.NormFloat64())*1e4) / 1e4
	}
	return netfile.Position{Lat: near(round.Lat, lat), Lon: near(round.Lon, lon)}
}

// fillPop gives a town its switches, and homes each one twice on the tier above.
func (t *topology) fillPop(p *pop, region string, number, size int) {
	add := func(role netfile.Role, short string, count int, above netfile.Role) {
		for i := range count {
			sw := t.addSwitch(p, netfile.Switch{
				Name:     fmt.Sprintf("%s-p%02d-%s%d", region, number+1, short, i+1),
				Region:   region,
				Role:     role,
				Position: new(t.scatter(p.at, 0.04, 0.05)),
			})
			if uplinks := p.byRole[above]; len(uplinks) > 0 {
				t.link(sw, uplinks[i%len(uplinks)])
				t.link(sw, uplinks[(i+1)%len(uplinks)])
			}
		}
	}
	add(netfile.Core, "core", 2, "")
	t.link(p.switches[0], p.switches[1])
	add(netfile.Aggregation, "agg", max(2, size/5), netfile.Core)
	if number < 2 || number%popsPerFirewall == 0 {
		add(netfile.Firewall, "fw", 1, netfile.Core)
	}
	add(netfile.Edge, "edge", size-len(p.switches), netfile.Aggregation)
	t.edges = append(t.edges, p.byRole[netfile.Edge]...)
}

func (t *topology) addSwitch(p *pop, s netfile.Switch) int {
	sw := len(t.net.Switches)
	t.net.Switches, t.popOf, t.ports = append(t.net.Switches, s), append(t.popOf, p), append(t.ports, 0)
	p.switches, p.byRole[s.Role] = append(p.switches, sw), append(p.byRole[s.Role], sw)
	return sw
}

func (t *topology) regionOf(sw int) int { return slices.Index(t.regions, t.net.Switches[sw].Region) }

// joinNearest joins each town to the two nearest of those before it, which
// connects them all, and to its two nearest overall.
func (t *topology) joinNearest(pops []*pop) {
	for i, p := range pops {
		for _, among := range [][]*pop{pops[:i], slices.Concat(pops[:i], pops[i+1:])} {
			for _, q := range nearestFirst(among, p.at)[:min(2, len(among))] {
				t.joinTowns(p, q)
			}
		}
	}
}

// joinTowns links the cores of two towns, unless they are neighbours already.
func (t *topology) joinTowns(p, q *pop) {
	if p == q || slices.Contains(p.neighbours, q) {
		return
	}
	p.neighbours, q.neighbours = append(p.neighbours, q), append(q.neighbours, p)
	for side, core := range p.byRole[netfile.Core] {
		t.link(core, q.byRole[netfile.Core][side])
	}
}

// duct returns the links that are cut whenever this one is.
func (t *topology) duct(link int) []int {
	if t.ducts == nil {
		return []int{link}
	}
	return t.ducts[t.ends[link]]
}

func nearestFirst(pops []*pop, to netfile.Position) []*pop {
	return slices.SortedStableFunc(slices.Values(pops), func(a, b *pop) int {
		return cmp.Compare(to.Kilometers(a.at), to.Kilometers(b.at))
	})
}

// spareLinks lists the kinds of link beyond the skeleton, with their shares in percent.
var spareLinks = []struct {
	share    int
	from, to netfile.Role
	leaves   bool // it runs to a neighbouring town
}{
	{30, netfile.Edge, netfile.Edge, false},
	{20, netfile.Edge, netfile.Aggregation, false},
	{15, netfile.Edge, netfile.Edge, true},
	{20, netfile.Edge, netfile.Aggregation, true},
	{7, netfile.Aggregation, netfile.Aggregation, true},
	{4, netfile.Aggregation, netfile.Core, false},
	{4, netfile.Core, netfile.Core, true},
}

// addSpareLink adds one link, or now and then a bundle of up to room parallel ones.
func (t *topology) addSpareLink(room int) {
	draw := t.rng.IntN(100)
	for _, kind := range spareLinks {
		if draw -= kind.share; draw >= 0 {
			continue
		}
		here := pick(t.rng, t.pops)
		there := here
		if kind.leaves {
			there = pick(t.rng, here.neighbours)
		}
		a, b := pick(t.rng, here.byRole[kind.from]), pick(t.rng, there.byRole[kind.to])
		// Only the backbone crosses a region's border.
		if a == b || kind.from != netfile.Core && t.net.Switches[a].Region != t.net.Switches[b].Region {
			return
		}
		for range min(room, pick(t.rng, []int{1, 1, 1, 1, 1, 1, 2, 4})) {
			t.link(a, b)
		}
		return
	}
}

// link wires two switches of the carrier. Cost follows length, and is
// higher off the backbone, so that long routes climb to the core.
func (t *topology) link(a, b int) {
	from, to := t.net.Switches[a], t.net.Switches[b]
	km := from.Position.Kilometers(*to.Position)
	if from.Role != netfile.Core || to.Role != netfile.Core {
		km *= 2
	}
	t.wire(a, b, 10+uint32(km))
}

// wire joins the next free ports of two switches.
func (t *topology) wire(a, b int, cost uint32) {
	from, to := t.net.Switches[a], t.net.Switches[b]
	t.ends, t.usual = append(t.ends, [2]int{a, b}), append(t.usual, cost)
	t.ports[a]++
	t.ports[b]++
	t.net.Links = append(t.net.Links, netfile.Link{
		A: from.Name, APort: strconv.Itoa(t.ports[a]), B: to.Name, BPort: strconv.Itoa(t.ports[b]), Cost: cost,
	})
	if t.popOf[a] == t.popOf[b] {
		return
	}
	path := [2]*pop{t.popOf[min(a, b)], t.popOf[max(a, b)]}
	conduit, ok := t.filling[path]
	if !ok || len(t.conduits[conduit]) == conduitSize {
		conduit, t.conduits = len(t.conduits), append(t.conduits, nil)
		t.filling[path] = conduit
	}
	t.conduits[conduit] = append(t.conduits[conduit], len(t.net.Links)-1)
}
