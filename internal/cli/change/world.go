package change

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

type pair [2]ident.Switch

// world is a plan at some time, with the costs that it gives some cabling.
type world struct {
	// Network is for services, and has the links of carrying. Queries get their routes from queries, which has the shut links too.
	lawful.Network
	queries         *route.Router
	costs, carrying costs.Table
	// drained has the switches that are drained whole, and deaf those that take no new rules.
	drained, deaf map[ident.Switch]bool
}

// timeline gives a plan's world at any time.
type timeline func(time.Time) *world

// ground is what the worlds of a plan share with those of any plan that differs only in its drains.
type ground struct {
	graph     *route.Graph
	undrained costs.Table
	shut      []uint32
	deaf      map[ident.Switch]bool
}

func groundOf(p *plan.Plan, cabling *Cabling) (ground, error) {
	graph, err := route.New(p.Topology())
	if err != nil {
		return ground{}, err
	}
	table, deaf, shut := costs.New(p.NumLinks()).Edit(), map[ident.Switch]bool{}, []uint32(nil)
	for id := range uint32(p.NumLinks()) {
		l := p.Link(id)
		if judged := cabling.judge(p, l); judged.Status() == fact.Usable {
			table.Set(id, judged.Cost())
			table.SetUnvouched(id, cabling.absent(l.A) && cabling.absent(l.B))
			if cabling != nil && cabling.shut[unpriced(l)] {
				shut = append(shut, id)
			}
		}
	}
	for _, sw := range cabling.encode().GetDeaf() {
		deaf[ident.Switch(sw)] = true
	}
	return ground{graph, table.Table(), shut, deaf}, nil
}

func (g ground) timeline(p *plan.Plan) timeline {
	return func(now time.Time) *world {
		table, drained := g.undrained.Edit(), map[ident.Switch]bool{}
		for _, d := range p.Drains() {
			if !d.Holds(now.UnixMicro()) {
				continue
			}
			drained[d.Switch] = drained[d.Switch] || d.Port == ""
			for _, id := range p.LinksOf(d.Switch) {
				if d.Covers(p.Link(id)) {
					table.Set(id, costs.Unusable)
				}
			}
		}
		w := &world{costs: table.Table(), drained: drained, deaf: g.deaf}
		w.queries, w.carrying = g.graph.At(w.costs), w.costs
		if w.Network = (lawful.Network{Plan: p, Router: w.queries}); len(g.shut) > 0 {
			table = w.costs.Edit()
			for _, id := range g.shut {
				table.Set(id, costs.Unusable)
			}
			w.carrying = table.Table()
			w.Router = g.graph.At(w.carrying)
		}
		return w
	}
}

// timelines returns those before and after the change.
func (p *Proposal) timelines(cabling *Cabling) (before, after timeline, _ error) {
	was, err := groundOf(p.Base, cabling)
	is := was
	if err == nil && !p.Change.OnCall {
		is, err = groundOf(p.Next, cabling)
	}
	return was.timeline(p.Base), is.timeline(p.Next), err
}

// between returns the route between two switches, as a query gives it.
func (w *world) between(ends pair) (way lawful.Way) {
	if w.Plan.Switch(ends[0]) != nil && w.Plan.Switch(ends[1]) != nil {
		way.Route, way.Found = w.queries.Route(uint32(ends[0]), uint32(ends[1]))
	}
	return way
}

func (w *world) path(way lawful.Way) *Path {
	if !way.Found {
		return nil
	}
	path := &Path{Cost: way.Cost}
	for _, sw := range way.Switches {
		path.Switches = append(path.Switches, w.Plan.Switch(ident.Switch(sw)).Name)
	}
	return path
}

// links returns those of a route in a form that two plans share. A route can move between parallel ones.
func (w *world) links(r route.Route) []plan.Link {
	links := make([]plan.Link, len(r.Links))
	for i, id := range r.Links {
		links[i] = unpriced(w.Plan.Link(id))
	}
	return links
}

func (w *world) usable(link uint32) bool { return w.costs.At(link) != costs.Unusable }

// carries reports whether a link takes services.
func (w *world) carries(link uint32) bool { return w.carrying.At(link) != costs.Unusable }

// open reports whether any new path can take a link.
func (w *world) open(link uint32) bool {
	l := w.Plan.Link(link)
	return w.carries(link) && !w.deaf[l.A] && !w.deaf[l.B]
}
