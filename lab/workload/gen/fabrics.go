package gen

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// equalCost is the cost of every link of a fabric whose links are all alike.
const equalCost = 10

// addSwitches makes the preset's switches, and deals them in order to regions and towns.
func (t *topology) addSwitches(place func(sw int) netfile.Position, role func(sw int) netfile.Role) {
	perRegion := t.preset.Switches / t.preset.Regions
	for sw := range perRegion * t.preset.Regions {
		if sw%perRegion == 0 {
			t.regions = append(t.regions, fmt.Sprintf("r%02d", len(t.regions)+1))
		}
		at, region := place(sw), t.regions[sw/perRegion]
		if sw%perRegion%popSize == 0 {
			t.pops = append(t.pops, &pop{at: at, byRole: map[netfile.Role][]int{}})
		}
		town := t.pops[len(t.pops)-1]
		t.addSwitch(town, netfile.Switch{Name: fmt.Sprintf("%s-s%d", region, sw%perRegion+1), Region: region, Role: role(sw), Position: &at})
		if role(sw) == netfile.Edge {
			t.edges = append(t.edges, sw)
		}
	}
}

// flatRole makes one switch in 200 a firewall, as on the carrier's network.
func flatRole(sw int) netfile.Role {
	if sw%200 == 107 {
		return netfile.Firewall
	}
	return netfile.Edge
}

// onMap returns the position so far across the map, in each direction.
func onMap(x, y float64) netfile.Position {
	return netfile.Position{Lat: math.Round((south+y*(north-south))*1e4) / 1e4, Lon: math.Round((west+x*(east-west))*1e4) / 1e4}
}

// leafSpine makes a site of each region. Every leaf has a link to half of the site's spines, and every
// spine to each of four border switches, which join the sites in a ring with chords.
func leafSpine(t *topology) {
	const borders, firewalls = 4, 2
	sites, size := t.preset.Regions, t.preset.Switches/t.preset.Regions
	uplinks := min(t.preset.Links/t.preset.Switches, size/8)
	firstLeaf := borders + 2*uplinks
	t.addSwitches(func(sw int) netfile.Position {
		y, x := math.Sincos(2 * math.Pi * float64(sw/size) / float64(sites))
		return t.scatter(onMap(0.5+x/2, 0.5+y/2), 0.04, 0.05)
	}, func(sw int) netfile.Role {
		switch i := sw % size; {
		case i < borders:
			return netfile.Core
		case i < firstLeaf:
			return netfile.Aggregation
		case i < firstLeaf+firewalls:
			return netfile.Firewall
		}
		return netfile.Edge
	})
	for site := range sites {
		first := site * size
		for border := range borders {
			for spine := borders; spine < firstLeaf; spine++ {
				t.wire(first+border, first+spine, equalCost)
			}
			t.wire(first+border, (site+1)%sites*size+border, equalCost)
			t.wire(first+border, (site+4)%sites*size+border, equalCost)
		}
		for leaf := firstLeaf; leaf < size; leaf++ {
			for _, spine := range t.rng.Perm(2 * uplinks)[:uplinks] {
				t.wire(first+leaf, first+borders+spine, equalCost)
			}
		}
	}
}

// lattice joins each switch of a square to its four neighbours.
func lattice(t *topology) {
	side := int(math.Ceil(math.Sqrt(float64(t.preset.Switches))))
	t.addSwitches(func(sw int) netfile.Position {
		return onMap(float64(sw/side)/float64(side), float64(sw%side)/float64(side))
	}, flatRole)
	for sw := range t.net.Switches {
		if sw%side > 0 {
			t.wire(sw-1, sw, equalCost)
		}
		if sw >= side {
			t.wire(sw-side, sw, equalCost)
		}
	}
}

// grid is a lattice in which each link has become a bundle.
func grid(t *topology) {
	lattice(t)
	for i := 0; len(t.ends) < t.preset.Links; i++ {
		t.wire(t.ends[i][0], t.ends[i][1], equalCost)
	}
}

// strew places the switches at random, in order from west to east.
func (t *topology) strew() {
	t.addSwitches(func(sw int) netfile.Position { return onMap(float64(sw)/float64(t.preset.Switches), t.rng.Float64()) }, flatRole)
}

// mesh joins the nearest pairs of switches, at a cost that follows their distance.
func mesh(t *topology) {
	t.strew()
	type pair struct {
		a, b int
		km   float64
	}
	var pairs []pair
	all := t.net.Switches
	// Switches further apart than this in the order are not among each other's nearest.
	window := 6 * int(math.Sqrt(float64(len(all))))
	for a := range all {
		for b := a + 1; b < min(a+window, len(all)); b++ {
			if math.Abs(all[a].Position.Lat-all[b].Position.Lat) < (north-south)*float64(2*window)/float64(len(all)) {
				pairs = append(pairs, pair{a, b, all[a].Position.Kilometers(*all[b].Position)})
			}
		}
	}
	slices.SortStableFunc(pairs, func(p, q pair) int { return cmp.Compare(p.km, q.km) })
	for i, p := range pairs {
		// A switch in an empty corner gets a longer link, rather than none.
		if i < t.preset.Links || t.ports[p.a] == 0 || t.ports[p.b] == 0 {
			t.wire(p.a, p.b, 10+uint32(10*p.km))
		}
	}
}

// random joins switches with no regard to where they are, at costs from 10 to 100.
func random(t *topology) {
	t.strew()
	for n := len(t.net.Switches); len(t.ends) < t.preset.Links; {
		a := len(t.ends) % n
		t.wire(a, (a+1+t.rng.IntN(n-1))%n, 10+t.rng.Uint32N(91))
	}
}
