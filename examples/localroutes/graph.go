package main

import (
	"container/heap"
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/client"
)

// unvouched is added to the weight of a link whose two ends have fallen silent. It is more than any route
// costs, so a route crosses as few such links as it can.
const unvouched = 1 << 44

type graph struct {
	switches map[string]*client.Switch
	// arcs has the usable links, by switch and arcName.
	arcs map[string]map[string]arc
	// via has the roles that a route between two regions must pass, in order, with semicolons between.
	via map[[2]string]string
}

type arc struct {
	to     string
	weight uint64
}

func newGraph(network client.Network) *graph {
	g := &graph{map[string]*client.Switch{}, map[string]map[string]arc{}, map[[2]string]string{}}
	for _, sw := range network.Switches {
		g.switches[sw.Name] = sw
	}
	for _, p := range network.Policies {
		g.via[[2]string{p.FromRegion, p.ToRegion}] = p.ViaRole
	}
	for _, l := range network.Links {
		g.add(l)
	}
	return g
}

func (g *graph) apply(d *client.Difference) {
	if sw := d.GetSwitch().GetAfter(); sw != nil {
		g.switches[sw.Name] = sw
	}
	if p := d.GetPolicy().GetBefore(); p != nil {
		delete(g.via, [2]string{p.FromRegion, p.ToRegion})
	}
	if p := d.GetPolicy().GetAfter(); p != nil {
		g.via[[2]string{p.FromRegion, p.ToRegion}] = p.ViaRole
	}
	g.remove(d.GetLink().GetBefore())
	g.add(d.GetLink().GetAfter())
}

// A port may move from one link to another in one version, so an arc is named by both of its ends.
func arcName(port, peer, peerPort string) string { return port + "\x00" + peer + "\x00" + peerPort }

func (g *graph) remove(l *client.Link) {
	if l.GetUsable() {
		delete(g.arcs[l.A], arcName(l.APort, l.B, l.BPort))
		delete(g.arcs[l.B], arcName(l.BPort, l.A, l.APort))
	}
}

func (g *graph) add(l *client.Link) {
	if !l.GetUsable() {
		return
	}
	weight := uint64(l.Cost)
	if l.Unvouched {
		weight += unvouched
	}
	for _, sw := range []string{l.A, l.B} {
		if g.arcs[sw] == nil {
			g.arcs[sw] = map[string]arc{}
		}
	}
	g.arcs[l.A][arcName(l.APort, l.B, l.BPort)] = arc{l.B, weight}
	g.arcs[l.B][arcName(l.BPort, l.A, l.APort)] = arc{l.A, weight}
}

// place is a switch, and how many of its policy's roles the route has met. A route may cross a switch once for each count.
type place struct {
	sw  string
	met int
}

type step struct {
	place
	weight uint64
	before *step
}

// route describes the cheapest route that the policies allow. It is Dijkstra's search over places.
func (g *graph) route(src, dst string) string {
	via := g.via[[2]string{g.switches[src].GetRegion(), g.switches[dst].GetRegion()}]
	roles := strings.FieldsFunc(via, func(r rune) bool { return r == ';' })
	reach := func(sw string, met int) place {
		if met < len(roles) && g.switches[sw].GetRole() == roles[met] {
			met++
		}
		return place{sw, met}
	}
	start := reach(src, 0)
	best := map[place]uint64{start: 0}
	for queue := (steps{{place: start}}); len(queue) > 0; {
		s := heap.Pop(&queue).(*step)
		if s.place == (place{dst, len(roles)}) {
			return s.String()
		}
		if s.weight > best[s.place] {
			continue
		}
		for _, a := range g.arcs[s.sw] {
			next, weight := reach(a.to, s.met), s.weight+a.weight
			if old, seen := best[next]; !seen || weight < old {
				best[next] = weight
				heap.Push(&queue, &step{next, weight, s})
			}
		}
	}
	return "no route"
}

func (s *step) String() string {
	var path []string
	for at := s; at != nil; at = at.before {
		path = append(path, at.sw)
	}
	slices.Reverse(path)
	return fmt.Sprintf("cost %d by %s", s.weight%unvouched, strings.Join(path, " "))
}

// steps is a heap. Ties go by name, so that a route does not move between equal paths for no reason.
type steps []*step

func (q steps) Len() int      { return len(q) }
func (q steps) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *steps) Push(s any)   { *q = append(*q, s.(*step)) }

func (q steps) Less(i, j int) bool {
	return q[i].weight < q[j].weight || q[i].weight == q[j].weight && q[i].sw < q[j].sw
}

func (q *steps) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
