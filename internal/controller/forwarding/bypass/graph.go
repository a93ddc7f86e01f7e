package bypass

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// arc is one direction of a link: twice its id, and one more from its higher end.
type arc uint32

func (a arc) link() uint32 { return uint32(a / 2) }
func (a arc) reverse() arc { return a ^ 1 }

// grade says what an arc is good for in a bypass.
type grade struct {
	// passes says that a bypass's packets get over it, usable that a bypass may stay on it, and unsteady that it had better not.
	passes, usable, unsteady bool
	// open says that a new one may take it.
	open bool
	// drained says that none is to stay on it, though there be no other.
	drained bool
	// narrow says that it has no room for a bypass's label, though it may have a bypass itself.
	narrow bool
}

type link struct {
	plan.Risk
	weight uint64
	// spur holds once asked is set.
	spur, asked bool
	unsteady    bool
}

// graph is the wiring, as bypasses see it.
type graph struct {
	links  []link
	grades []grade
	// watchers has for each switch the searches whose result depends on its links.
	watchers [][]watcher
	// These are the memory of searches.
	sides [2]side
	read  []ident.Switch
}

// watcher is out of date once its guard has been judged again.
type watcher struct {
	arc      arc
	judgment uint32
}

func newGraph(p *plan.Plan) graph {
	g := graph{links: make([]link, p.NumLinks()), grades: make([]grade, 2*p.NumLinks()), watchers: make([][]watcher, p.NumSwitches())}
	for id := range uint32(len(g.links)) {
		g.links[id] = link{Risk: p.Risk(id), weight: weightOf(p.Link(id))}
	}
	for i := range g.sides {
		g.sides[i].trails = make([]trail, p.NumSwitches())
	}
	return g
}

func (g *graph) arcFrom(sw ident.Switch, link uint32) arc {
	if g.links[link].A == sw {
		return arc(2 * link)
	}
	return arc(2*link + 1)
}

func (g *graph) near(a arc) ident.Switch {
	if a%2 == 0 {
		return g.links[a.link()].A
	}
	return g.links[a.link()].B
}

func (g *graph) far(a arc) ident.Switch { return g.near(a.reverse()) }

func (g *graph) shareRisk(a, b arc) bool { return g.links[a.link()].Shares(&g.links[b.link()].Risk) }

func (p *Planner) port(a arc) string { return p.plan.Link(a.link()).From(p.near(a)).Port }

// regrade grades a link's arcs, and marks all that depends on one that has changed.
func (r *round) regrade(link uint32) {
	for _, a := range [2]arc{arc(2 * link), arc(2*link + 1)} {
		var is grade
		from := r.near(a)
		if is.passes = r.holders[from].failsOver && r.holders[r.far(a)].failsOver && r.env.Forwards(from, link); is.passes {
			is.usable, is.unsteady = r.view.Costs().At(link) != costs.Unusable, r.links[link].unsteady
			is.narrow = r.env.Narrow(link)
			is.open = is.usable && !is.narrow && !r.env.Deaf(from)
		}
		is.drained = !is.usable && lawful.IsDrained(r.plan, link, r.view.Time())
		if is != r.grades[a] {
			r.grades[a] = is
			r.wake(from)
			r.wake(r.far(a))
			r.soilUsers(a)
		}
	}
}

// soilUsers marks an arc's own bypass, and those that cross it.
func (p *Planner) soilUsers(a arc) {
	if p.guards[a].judgments > 0 {
		p.dirty.add(uint32(a))
	}
	from, port := p.near(a), p.port(a)
	for _, id := range p.holders[from].transits {
		if t := &p.transits[id]; t.Port == port {
			p.soil(p.rings[t.Ring])
		}
	}
	for _, protection := range p.holders[from].protections {
		if protection.Via == port {
			p.protectionChanged(from, protection.Port)
		}
	}
}

func (p *Planner) outdated(w watcher) bool { return p.guards[w.arc].judgments != w.judgment }

func (p *Planner) wake(sw ident.Switch) {
	for _, w := range p.watchers[sw] {
		if !p.outdated(w) {
			p.dirty.add(uint32(w.arc))
		}
	}
	p.watchers[sw] = nil
}

// watch has a guard judged again when a link of any of those switches changes.
func (p *Planner) watch(g *guard, switches []ident.Switch) {
	for _, sw := range switches {
		list := p.watchers[sw]
		if len(list) == cap(list) {
			list = slices.DeleteFunc(list, p.outdated)
			list = slices.Grow(list, len(list))
		}
		p.watchers[sw] = append(list, watcher{g.arc, g.judgments})
	}
}
