package importer

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// build makes a valid network of g, and adds to g's notes.
func build(g *graph, o Options) (*netfile.Network, error) {
	if err := g.dropGroups(); err != nil {
		return nil, err
	}
	g.noteLines("quarantined links left out, which the plan does not have", g.unplanned)
	g.noteLines("quarantined links given their floor, and not the lower cost that they claim", g.belowFloor)
	g.noteLines("links given their floor, and not their higher cost", g.aboveFloor)
	if len(g.nodes) == 0 {
		return nil, errors.New("the file holds no nodes")
	}
	metric, err := g.usesMetric()
	if err != nil {
		return nil, err
	}
	cables, err := wire(g, o, func(e edge) float64 {
		if metric {
			return e.metric
		}
		return e.km
	})
	if err != nil {
		return nil, err
	}
	neighbours := make([][]int, len(g.nodes))
	for _, c := range cables {
		a, b := c.ends[0].node, c.ends[1].node
		neighbours[a], neighbours[b] = append(neighbours[a], b), append(neighbours[b], a)
	}

	n := &netfile.Network{Switches: make([]netfile.Switch, len(g.nodes))}
	nameSwitches(g, n.Switches)
	for i, node := range g.nodes {
		if word := node.attrs["revoked"]; strings.EqualFold(word, "true") || word == "1" {
			n.MarkRevoked(n.Switches[i].Name)
		}
	}
	g.note("switches marked as revoked", len(n.Revoked))
	placeSwitches(g, n.Switches)
	assignRoles(g, n.Switches, neighbours)
	assignRegions(g, n.Switches, neighbours)
	costs, err := linkCosts(g, cables, n.Switches, metric)
	if err != nil {
		return nil, err
	}
	n.Links = slices.Grow(n.Links, len(cables))
	for i, c := range cables {
		n.Links = append(n.Links, netfile.Link{
			A: n.Switches[c.ends[0].node].Name, APort: c.ends[0].name, B: n.Switches[c.ends[1].node].Name, BPort: c.ends[1].name, Cost: costs[i], Capacity: c.capacity, Ducts: c.ducts,
		})
	}
	if parts := countParts(neighbours); parts > 1 {
		g.note("parts of the network with no link between them", parts)
	}
	if g.policies != "" {
		if err := n.ScanPolicies(strings.NewReader(g.policies), "the policies in "+g.file); err != nil {
			return nil, err
		}
		g.note("policies taken from the file", len(n.Policies))
	}
	return n, nil
}

func placeSwitches(g *graph, switches []netfile.Switch) {
	impossible := 0
	for i, n := range g.nodes {
		lat, lon := n.attrs.first(latKeys...), n.attrs.first(lonKeys...)
		if p := (netfile.Position{Lat: number(lat), Lon: number(lon)}); p.Valid() {
			switches[i].Position = &p
		} else if lat != "" || lon != "" {
			impossible++
		}
	}
	g.note("coordinates left out that are not a latitude and a longitude", impossible)
}

// number returns NaN for text that is not one.
func number(text string) float64 {
	x, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return math.NaN()
	}
	return x
}

// assignRoles takes the role that the file gives, and else goes by the wiring.
// It never guesses a firewall, since policies trust those.
func assignRoles(g *graph, switches []netfile.Switch, neighbours [][]int) {
	guessed := 0
	for i, n := range g.nodes {
		role := netfile.Role(strings.ToLower(n.attrs["role"]))
		if !slices.Contains(netfile.Roles, role) {
			guessed++
			role = netfile.Edge
			if slices.ContainsFunc(neighbours[i], func(other int) bool { return other != neighbours[i][0] }) {
				role = netfile.Core
			}
		}
		switches[i].Role = role
	}
	g.note("roles set from the wiring (core with two neighbours or more, else edge)", guessed)
}

// assignRegions uses the file's regions or sites, else its countries if it has
// several, else longitude. A switch with none of these joins the region that is
// fewest hops away.
func assignRegions(g *graph, switches []netfile.Switch, neighbours [][]int) {
	regions, basis := attributeRegions(g.nodes, "region", "site"), "the file"
	if countRegions(regions) == 0 {
		regions, basis = attributeRegions(g.nodes, "country"), "countries"
		if countRegions(regions) < 2 {
			regions, basis = longitudeRegions(switches), "longitude"
		}
	}
	var known []int
	for i, region := range regions {
		if region != "" {
			known = append(known, i)
		}
	}
	g.note("regions taken from "+basis, len(known))
	if len(known) > 0 {
		g.note("switches with none, given the region fewest hops away or else \"default\"", len(regions)-len(known))
	}
	flood(neighbours, known, func(from, to int) bool {
		reached := regions[to] == ""
		if reached {
			regions[to] = regions[from]
		}
		return reached
	})
	for i, region := range regions {
		switches[i].Region = cmp.Or(region, "default")
	}
}

func attributeRegions(nodes []node, keys ...string) []string {
	regions := make([]string, len(nodes))
	for i, n := range nodes {
		if regions[i] = n.attrs.first(keys...); netfile.CheckLabel(regions[i]) != nil {
			regions[i] = slug(regions[i])
		}
	}
	return regions
}

func countRegions(regions []string) int {
	return len(slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(regions))), func(r string) bool { return r == "" }))
}

// longitudeRegions cuts the placed switches into three bands of equal size.
func longitudeRegions(switches []netfile.Switch) []string {
	var placed []int
	for i, s := range switches {
		if s.Position != nil {
			placed = append(placed, i)
		}
	}
	slices.SortStableFunc(placed, func(a, b int) int { return cmp.Compare(switches[a].Position.Lon, switches[b].Position.Lon) })
	regions, bands := make([]string, len(switches)), []string{"west", "central", "east"}
	for rank, i := range placed {
		regions[i] = bands[rank*len(bands)/len(placed)]
	}
	return regions
}

func countParts(neighbours [][]int) (parts int) {
	seen := make([]bool, len(neighbours))
	enter := func(_, to int) bool {
		fresh := !seen[to]
		seen[to] = true
		return fresh
	}
	for start := range neighbours {
		if enter(start, start) {
			parts++
			flood(neighbours, []int{start}, enter)
		}
	}
	return parts
}

// flood searches breadth first from the nodes in queue, and goes on from each
// node that enter accepts.
func flood(neighbours [][]int, queue []int, enter func(from, to int) bool) {
	for ; len(queue) > 0; queue = queue[1:] {
		for _, to := range neighbours[queue[0]] {
			if enter(queue[0], to) {
				queue = append(queue, to)
			}
		}
	}
}
