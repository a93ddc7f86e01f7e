// Package routers gives each version of the view its route.Router, and shares
// the costly part, the graph and its bounds, among all versions with one layout.
package routers

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// Just after a change of wiring, readers still ask about versions from before it.
const keptGraphs, keptRouters = 3, 32

// buildRest holds a long build to about a quarter of a core. One follows each start, when commits, handshakes
// and searches all cost more than usual.
const buildRest = 10 * time.Millisecond

// Cache is safe for concurrent use. Its zero value is empty.
type Cache struct {
	mu      sync.Mutex
	graphs  []graph // the most recently used last
	routers [keptRouters]router
}

type graph struct {
	layout ident.Hash
	get    func() *route.Graph
	used   time.Time
}

type router struct {
	version uint64
	root    ident.Hash
	*route.Router
}

// At returns the router of a version.
func (c *Cache) At(v *view.View) *route.Router {
	g := c.Graph(v.Plan())
	c.mu.Lock()
	defer c.mu.Unlock()
	r := &c.routers[v.Version()%keptRouters]
	if r.Router == nil || r.version != v.Version() || r.root != v.Root() {
		*r = router{v.Version(), v.Root(), g.AtVersion(v.Costs(), v.Version())}
	}
	return r.Router
}

// Graph returns the graph of a plan. The first call for a layout lays it out,
// so a server may call it early to warm up.
func (c *Cache) Graph(p *plan.Plan) *route.Graph {
	layout := p.Layout()
	c.mu.Lock()
	var g graph
	if i := slices.IndexFunc(c.graphs, func(g graph) bool { return g.layout == layout }); i >= 0 {
		g = c.graphs[i]
		c.graphs = slices.Delete(c.graphs, i, i+1)
	} else {
		g = newGraph(layout, p, slices.Clone(c.graphs[max(len(c.graphs), 1)-1:]))
	}
	g.used = time.Now()
	if c.graphs = append(c.graphs, g); len(c.graphs) > keptGraphs {
		c.graphs = slices.Delete(c.graphs, 0, 1)
	}
	c.mu.Unlock()
	return g.get()
}

// forget drops the graphs that have not been used since some time. One takes 200 MiB at 120,000 switches.
func (c *Cache) forget(since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	kept := len(c.graphs)
	if c.graphs = slices.DeleteFunc(c.graphs, func(g graph) bool { return g.used.Before(since) }); len(c.graphs) < kept {
		clear(c.routers[:])
	}
}

// newGraph lays a plan out when that is first needed, and carries over the bounds of the graph before, if any.
func newGraph(layout ident.Hash, p *plan.Plan, before []graph) graph {
	return graph{layout: layout, get: sync.OnceValue(func() *route.Graph {
		g, err := route.New(p.Topology())
		if err != nil {
			panic(fmt.Sprintf("routers: a checked plan has a broken topology: %v", err))
		}
		g.GiveWay = func() { time.Sleep(buildRest) }
		for _, old := range before {
			g.Inherit(old.get())
		}
		return g
	})}
}
