// Package route finds the one right route between two switches at a version.
//
// A Graph is the planned wiring, fixed per plan. A Router is a Graph with one
// version's link costs. A route is a pure function of the two: the cheapest
// path over usable links, leaving each switch by the lowest-numbered link that
// lies on a cheapest path. That rule looks only at the switch and the target,
// so each hop is the one that the next switch would be given.
//
// Under a policy the search runs in two copies of the network, "before" and
// "after" the waypoint, joined at every switch that has the policy's role.
// The same rule then picks the waypoint and both segments at once.
//
// The search is A*, backwards from the target. Its lower bounds come from the
// cost floors, which hold whatever fails, so they are computed once per plan:
// first from landmarks, which is quick, and then as hub labels, which are exact.
// A search that cut links between regions have misled starts again with better ones.
// Bounds decide how long a search takes, never what it finds.
//
// A search looks up a link's cost only when it is about to take the link. So a
// route rests on a few dozen costs, and is reused at any version that keeps them.
package route

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// Role is a switch's role, in the plan's numbering.
type Role uint8

// Switch is what routing needs to know of a planned switch.
type Switch struct {
	Region uint32
	Role   Role
}

// Link is a planned link. While usable, it costs Floor or more both ways.
type Link struct {
	A, B  uint32
	Floor uint32
}

// Policy sends the routes from one region to another through a switch with the role Via.
type Policy struct {
	From, To uint32
	Via      Role
}

// Topology is a plan's wiring. The id of a switch or link is its index.
type Topology struct {
	Switches []Switch
	Links    []Link
	Policies []Policy
}

// arc is one direction of a link.
type arc struct{ to, link, floor uint32 }

// bundle is the arcs from one switch to one neighbour, and the lowest of their floors.
type bundle struct{ to, floor, firstArc uint32 }

type regionPair struct{ from, to uint32 }

// Graph is a Topology laid out for searching. It is safe for concurrent use.
type Graph struct {
	switches []Switch
	links    []Link
	first    []uint32 // switch v's bundles are bundles[first[v]:first[v+1]]
	bundles  []bundle // with one more, whose firstArc ends the last
	arcs     []arc    // within a bundle, by floor and then by link
	policies map[regionPair]Role
	withRole map[Role][]uint32

	plain     func() *bounds
	via       map[Role]func() *bounds
	backbone  func() *backbone
	preparing atomic.Bool
	hubs      atomic.Pointer[hubs]
	searches  sync.Pool
	memos     memos
	// wasSplit says that the last labelling of islands found more than one that is not small.
	wasSplit atomic.Bool
}

// New lays out t, which must not change afterwards. It is quick, and
// leaves the lower bounds to Prepare.
func New(t Topology) (*Graph, error) {
	g := &Graph{
		switches: t.Switches,
		links:    t.Links,
		policies: make(map[regionPair]Role, len(t.Policies)),
		via:      map[Role]func() *bounds{},
		withRole: map[Role][]uint32{},
		memos:    newMemos(len(t.Switches)),
	}
	if err := g.layOutArcs(); err != nil {
		return nil, err
	}
	for v, sw := range t.Switches {
		g.withRole[sw.Role] = append(g.withRole[sw.Role], uint32(v))
	}
	g.plain, g.backbone = sync.OnceValue(g.plainBounds), sync.OnceValue(g.findBackbone)
	for _, p := range t.Policies {
		pair := regionPair{p.From, p.To}
		if role, ok := g.policies[pair]; ok && role != p.Via {
			return nil, fmt.Errorf("two policies from region %d to region %d name different roles", p.From, p.To)
		}
		g.policies[pair] = p.Via
		g.via[p.Via] = sync.OnceValue(func() *bounds { return g.viaBounds(p.Via) })
	}
	g.searches.New = func() any { return &search{labels: make([]label, 2*len(g.switches))} }
	return g, nil
}

func (g *Graph) layOutArcs() error {
	n := uint32(len(g.switches))
	g.first = make([]uint32, n+2)
	for id, l := range g.links {
		if l.A >= n || l.B >= n {
			return fmt.Errorf("link %d joins switches %d and %d, but there are only %d", id, l.A, l.B, n)
		}
		g.first[l.A+2]++
		g.first[l.B+2]++
	}
	for v := 1; v < len(g.first); v++ {
		g.first[v] += g.first[v-1]
	}
	g.arcs = make([]arc, 2*len(g.links))
	add := func(from uint32, a arc) {
		g.arcs[g.first[from+1]] = a
		g.first[from+1]++
	}
	for id, l := range g.links {
		add(l.A, arc{l.B, uint32(id), l.Floor})
		add(l.B, arc{l.A, uint32(id), l.Floor})
	}
	g.bundleArcs()
	return nil
}

// bundleArcs turns first from an index of arcs into one of bundles.
func (g *Graph) bundleArcs() {
	from := uint32(0)
	for v := range g.switches {
		arcs := g.arcs[from:g.first[v+1]]
		slices.SortFunc(arcs, func(a, b arc) int {
			return cmp.Or(cmp.Compare(a.to, b.to), cmp.Compare(a.floor, b.floor), cmp.Compare(a.link, b.link))
		})
		for i, a := range arcs {
			if i == 0 || a.to != arcs[i-1].to {
				g.bundles = append(g.bundles, bundle{a.to, a.floor, from + uint32(i)})
			}
		}
		from, g.first[v+1] = g.first[v+1], uint32(len(g.bundles))
	}
	g.bundles = append(g.bundles, bundle{firstArc: from})
}

// Prepare computes the lower bounds, which takes about a second for 12,000
// switches, so call it in the background. Routes can be asked meanwhile, or
// without it; they are the same, but take several times as long.
// Only the first call does anything.
func (g *Graph) Prepare(ctx context.Context) {
	if g.preparing.Swap(true) {
		return
	}
	g.plain()
	g.backbone()
	for _, compute := range g.via {
		compute()
	}
	if found := g.findHubs(ctx); found != nil {
		g.hubs.Store(&found)
	}
}

// Policy returns the role that routes from src to dst must pass through, if any.
func (g *Graph) Policy(src, dst uint32) (via Role, ok bool) {
	via, ok = g.policies[regionPair{g.switches[src].Region, g.switches[dst].Region}]
	return via, ok
}

func (g *Graph) bundlesOf(v uint32) []bundle { return g.bundles[g.first[v]:g.first[v+1]] }

func (g *Graph) arcsOf(v uint32) []arc { return g.arcsIn(g.first[v], g.first[v+1]) }

// arcsIn returns the arcs of a range of bundles.
func (g *Graph) arcsIn(from, to uint32) []arc {
	return g.arcs[g.bundles[from].firstArc:g.bundles[to].firstArc]
}

// across returns the other end of a link.
func (g *Graph) across(link, from uint32) uint32 {
	l := g.links[link]
	return l.A ^ l.B ^ from
}
