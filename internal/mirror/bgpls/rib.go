package bgpls

import (
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

const (
	// lastResort is the highest metric that IS-IS still routes by.
	lastResort = 1<<24 - 2
	// outdated stands for the metric of a link that the peer holds with other risk groups. No link has it.
	outdated = lastResort + 1
	// maxDucts is how many risk groups fit in a message. A link with more is left out, since part of the list would hide a risk.
	maxDucts = 900
)

// link is what a peer is told of a link, but for its metric.
type link struct {
	plan.Link
	ducts netfile.Ducts
	// bundled says that it shares a risk with parallel links, because one of them names no duct.
	bundled bool
}

// audience takes changes. A node with no name is withdrawn, and so is a link with the metric 0.
type audience interface {
	node(id ident.Switch, name string)
	link(l link, metric uint32)
}

// rib is what one peer has been told, and where that may differ from the view. It queues no messages: a link that
// changes many times while the peer is slow is sent once, as it then is. So its size follows the network's alone.
type rib struct {
	plan    *plan.Plan
	costs   costs.Table
	bundled []bool

	// toldNodes holds each switch's name at the peer, if it has one.
	toldNodes []string
	// toldLinks holds each link's metric at the peer, or 0.
	toldLinks []uint32

	// unwired are links that the peer holds and the plan does not.
	unwired               []plan.Link
	fallen, nodes, others queue
	// initial counts the links of the first topology that are yet to be told. They are at the head of others.
	initial int
}

// queue holds numbers in order of arrival, each at most once.
type queue struct {
	order []uint32
	holds []bool
}

func newQueue(limit int) queue { return queue{holds: make([]bool, limit)} }

func (q *queue) push(id uint32) {
	if !q.holds[id] {
		q.order, q.holds[id] = append(q.order, id), true
	}
}

func (q *queue) pop() uint32 {
	id := q.order[0]
	q.order, q.holds[id] = q.order[1:], false
	return id
}

// aim sets the version that the peer is to be brought to. Unless the plan differs, its cost follows the changes.
func (r *rib) aim(p *plan.Plan, table costs.Table) {
	old := *r
	r.plan, r.costs = p, table
	if p != old.plan {
		// A recovery may go back to fewer switches than the peer knows.
		r.toldNodes = append(r.toldNodes, make([]string, max(0, p.NumSwitches()-len(r.toldNodes)))...)
		r.nodes = newQueue(len(r.toldNodes))
		for id, told := range r.toldNodes {
			if told != r.name(uint32(id)) {
				r.nodes.push(uint32(id))
			}
		}
	}
	if old.plan == nil || !p.SameWiring(old.plan) {
		r.rewire(&old)
		return
	}
	for id := range costs.Diff(old.costs, table) {
		r.review(id)
	}
}

// rewire moves what the peer was told to the links' new ids.
func (r *rib) rewire(old *rib) {
	n := r.plan.NumLinks()
	r.bundled, r.toldLinks, r.fallen, r.others = bundles(r.plan), make([]uint32, n), newQueue(n), newQueue(n)
	for oldID, metric := range old.toldLinks {
		if metric == 0 {
			continue
		}
		was := old.link(uint32(oldID))
		switch id, wired := r.plan.LinkAt(was.A, was.APort); {
		case !wired || r.link(id).Link != was.Link:
			r.unwired = append(r.unwired, was.Link)
		case r.link(id) != was:
			r.toldLinks[id] = outdated
		default:
			r.toldLinks[id] = metric
		}
	}
	for id := range uint32(n) {
		r.review(id)
	}
	if old.plan == nil || r.initial > 0 {
		r.initial = len(r.others.order)
	}
}

// whole reports whether the peer has been told of every switch and link once, however many have changed since.
func (r *rib) whole() bool { return r.initial == 0 && len(r.nodes.order) == 0 }

// bundles marks the links that have a parallel one, unless all of those name their ducts.
func bundles(p *plan.Plan) []bool {
	bundled := make([]bool, p.NumLinks())
	links, unnamed := map[ident.Switch]int{}, map[ident.Switch]bool{}
	for id := uint32(0); int(id) < len(bundled); {
		first := id
		for a := p.Risk(id).A; int(id) < len(bundled) && p.Risk(id).A == a; id++ {
			risk := p.Risk(id)
			links[risk.B]++
			unnamed[risk.B] = unnamed[risk.B] || risk.Ducts == ""
		}
		for each := first; each < id; each++ {
			b := p.Risk(each).B
			bundled[each] = links[b] > 1 && unnamed[b]
		}
		clear(links)
		clear(unnamed)
	}
	return bundled
}

func (r *rib) review(id uint32) {
	switch r.metric(id) {
	case r.toldLinks[id]:
	case 0:
		r.fallen.push(id)
	default:
		r.others.push(id)
	}
}

// name is empty for a switch that is not to be advertised.
func (r *rib) name(id uint32) string {
	if sw := r.plan.Switch(ident.Switch(id)); sw != nil && !sw.Revoked {
		return sw.Name
	}
	return ""
}

func (r *rib) link(id uint32) link {
	l := link{r.plan.Link(id), r.plan.Risk(id).Ducts, r.bundled[id]}
	l.Floor = 0
	return l
}

func (r *rib) metric(id uint32) uint32 {
	if strings.Count(string(r.plan.Risk(id).Ducts), ";") >= maxDucts {
		return 0
	}
	return uint32(min(r.costs.Weight(id), lastResort))
}

// backlog counts the switches and links that may have to be sent.
func (r *rib) backlog() int {
	return len(r.unwired) + len(r.fallen.order) + len(r.nodes.order) + len(r.others.order)
}

// tell takes one off the backlog, which must not be empty. Withdrawals go first, and a switch before its links.
func (r *rib) tell(to audience) {
	switch {
	case len(r.unwired) > 0:
		to.link(link{Link: r.unwired[0]}, 0)
		r.unwired = r.unwired[1:]
	case len(r.fallen.order) > 0:
		r.tellLink(to, r.fallen.pop())
	case len(r.nodes.order) > 0:
		id := r.nodes.pop()
		r.toldNodes[id] = r.name(id)
		to.node(ident.Switch(id), r.name(id))
	default:
		r.initial = max(r.initial-1, 0)
		r.tellLink(to, r.others.pop())
	}
}

func (r *rib) tellLink(to audience, id uint32) {
	if metric := r.metric(id); metric != r.toldLinks[id] {
		r.toldLinks[id] = metric
		to.link(r.link(id), metric)
	}
}
