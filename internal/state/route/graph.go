// Package route finds the one right route between two switches at a version.
//
// A Graph is the planned wiring, fixed per plan. A Router is a Graph with one version's link weights.
// A route is a pure function of the two: the lightest path over usable links, leaving each switch by
// the lowest-numbered link that lies on a lightest path. That rule looks only at the switch and the
// target, so each hop is the one that the next switch would be given.
//
// Under a policy the search runs in two copies of the network, "before" and "after" the waypoint,
// joined at every switch that has the policy's role. The same rule then picks the waypoint and both
// segments at once. Each further role of a policy adds one more copy.
//
// A thin graph, such as one of rings and spurs, is contracted into a hierarchy (contraction.go). Each version that is asked about
// gets exact weights for that (hierarchy.go), from which a route is read off (descent.go). Other graphs are searched.
//
// A search has two steps. A* finds the weight of the route (search.go), and a walk from the source then
// applies the rule for ties, without visiting every equal path (ties.go).
//
// The lower bounds for A* follow the true weights. Hub labels (hubs.go) are nearly exact, but exist only
// on a network with a hierarchy, and take a while to build. Landmarks (landmarks.go) are weaker, but
// serve on any network, and take over whenever labels mislead a search. Both are distances over an
// envelope (envelope.go) of the versions that readers have asked about (metric.go). They are repaired
// when a link gets lighter, and built again when links that got heavier have made that worth while
// (upkeep.go). A server has them built before anyone asks (prepare.go), and carries the landmarks over a
// change of wiring (inherit.go). Bounds decide how long a search takes, never what it finds.
package route

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/state/costs"
)

// Role is a switch's role, in the plan's numbering.
type Role uint8

// Switch is what routing needs to know of a planned switch.
type Switch struct {
	Region uint32
	Role   Role
}

// Link is a planned link.
type Link struct{ A, B uint32 }

// Policy sends the routes from one region to another through a switch with the role Via, and then through one of each further role.
type Policy struct {
	From, To uint32
	Via      Role
	Then     []Role
}

// Topology is a plan's wiring. The id of a switch or link is its index.
type Topology struct {
	Switches []Switch
	Links    []Link
	Policies []Policy
}

type regionPair struct{ from, to uint32 }

// Graph is a Topology laid out for searching. It is safe for concurrent use.
//
// An arc leads from a switch to one neighbour, and stands for all the links between the two.
type Graph struct {
	// GiveWay, unless nil, is called every few milliseconds while hub labels are built, and may sleep.
	// Searches can do without them meanwhile. It must be set before the graph is used.
	GiveWay func()

	switches []Switch
	// policies has the roles of each, in order, and mostRoles is the length of the longest.
	policies  map[regionPair][]Role
	mostRoles int
	// waypoints lists the switches of each role that a policy names.
	waypoints map[Role][]uint32

	firstArc  []uint32 // switch v's arcs are those from firstArc[v] up to firstArc[v+1], by their lowest links
	neighbour []uint32 // by arc
	firstLink []uint32 // arc i's links are bundled[firstLink[i]:firstLink[i+1]], by rising id
	bundled   []uint32
	arcsAlong [][2]uint32 // by link: its arc from A, and that from B

	idle    idleSearches
	metrics metrics
	// thin returns nil unless the graph is that, and contracted unless it has a useful hierarchy.
	thin, contracted func() *contraction
	recent           recentWeights
}

// New lays out t, which must not change afterwards.
func New(t Topology) (*Graph, error) {
	g := &Graph{switches: t.Switches, policies: make(map[regionPair][]Role, len(t.Policies)), waypoints: map[Role][]uint32{}}
	for _, p := range t.Policies {
		pair, roles := regionPair{p.From, p.To}, append([]Role{p.Via}, p.Then...)
		if rival, ok := g.policies[pair]; ok && !slices.Equal(rival, roles) {
			return nil, fmt.Errorf("two policies from region %d to region %d name different roles", p.From, p.To)
		}
		g.policies[pair], g.mostRoles = roles, max(g.mostRoles, len(roles))
		for _, role := range roles {
			g.waypoints[role] = nil
		}
	}
	for v, sw := range t.Switches {
		if list, named := g.waypoints[sw.Role]; named {
			g.waypoints[sw.Role] = append(list, uint32(v))
		}
	}
	g.thin = sync.OnceValue(func() *contraction { return contract(g, thinTriangles(g)) })
	g.contracted = sync.OnceValue(func() *contraction {
		if c := g.thin(); c != nil {
			return c
		}
		return contract(g, usefulTriangles(g))
	})
	return g, g.layOutArcs(t.Links)
}

func (g *Graph) layOutArcs(links []Link) error {
	n := g.size()
	ends := make([]uint32, n+2)
	for id, l := range links {
		if l.A >= n || l.B >= n {
			return fmt.Errorf("link %d joins switches %d and %d, but there are only %d", id, l.A, l.B, n)
		}
		ends[l.A+2]++
		ends[l.B+2]++
	}
	for v := 1; v < len(ends); v++ {
		ends[v] += ends[v-1]
	}
	linksOf := make([]uint32, 2*len(links))
	for id, l := range links {
		for _, from := range [...]uint32{l.A, l.B} {
			linksOf[ends[from+1]] = uint32(id)
			ends[from+1]++
		}
	}
	g.firstArc, g.arcsAlong = make([]uint32, n+1), make([][2]uint32, len(links))
	g.firstLink = []uint32{0}
	// arcTo holds one more than the newest arc to each switch.
	arcTo := make([]uint32, n)
	for v := range n {
		own := linksOf[ends[v]:ends[v+1]]
		for _, id := range own {
			to, side := links[id].B, 0
			if links[id].A != v {
				to, side = links[id].A, 1
			}
			if arcTo[to] <= g.firstArc[v] {
				g.neighbour, g.firstLink = append(g.neighbour, to), append(g.firstLink, 0)
				arcTo[to] = uint32(len(g.neighbour))
			}
			if g.arcsAlong[id][side] = arcTo[to] - 1; to == v {
				g.arcsAlong[id][1] = arcTo[to] - 1
			}
			g.firstLink[arcTo[to]]++
		}
		arcOf := func(id uint32) uint32 { return arcTo[links[id].A^links[id].B^v] }
		slices.SortStableFunc(own, func(a, b uint32) int { return cmp.Compare(arcOf(a), arcOf(b)) })
		g.firstArc[v+1] = uint32(len(g.neighbour))
	}
	for i := range g.neighbour {
		g.firstLink[i+1] += g.firstLink[i]
	}
	g.bundled, g.neighbour, g.firstLink = linksOf, slices.Clone(g.neighbour), slices.Clone(g.firstLink) // Growing left them room to spare.
	return nil
}

// Policy returns the roles that routes from src to dst must pass through in order, if any.
func (g *Graph) Policy(src, dst uint32) (via []Role, ok bool) {
	via, ok = g.policies[regionPair{g.switches[src].Region, g.switches[dst].Region}]
	return via, ok
}

func (g *Graph) size() uint32 { return uint32(len(g.switches)) }

// ends returns a link's switches A and B.
func (g *Graph) ends(link uint32) [2]uint32 {
	arcs := g.arcsAlong[link]
	return [2]uint32{g.neighbour[arcs[1]], g.neighbour[arcs[0]]}
}

// linksIn returns the links of a range of arcs.
func (g *Graph) linksIn(from, to uint32) []uint32 {
	return g.bundled[g.firstLink[from]:g.firstLink[to]]
}

func (g *Graph) linksOf(sw uint32) []uint32 { return g.linksIn(g.firstArc[sw], g.firstArc[sw+1]) }

func (g *Graph) lowestLink(arc uint32) uint32 { return g.bundled[g.firstLink[arc]] }

// lightest returns the least weight of an arc's usable links, or unreached, and the lowest link that has it.
func (g *Graph) lightest(arc uint32, table costs.Table) (weight int64, link uint32) {
	weight = unreached
	for _, id := range g.linksIn(arc, arc+1) {
		if w := int64(table.Weight(id)); w != 0 && w < weight {
			weight, link = w, id
		}
	}
	return weight, link
}
