package importer

import (
	"cmp"
	"math"
	"strconv"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// port is a node's place in the graph, and a name if the file gives one.
type port struct {
	node int
	name string
}

// cable is an edge that becomes a link.
type cable struct {
	ends [2]port
	// value is the metric or the length, or NaN.
	value         float64
	ducts         netfile.Ducts
	capacity      netfile.Rate
	line          int
	oneWay, stale bool
	// merged says that it has been taken for the other direction of an earlier cable.
	merged bool
}

func (c *cable) opposite() [2]port { return [2]port{c.ends[1], c.ends[0]} }

// wirer makes one cable of each link in a graph.
type wirer struct {
	*graph
	Options
	uneven int
}

// wire returns the links, each with a name for both of its ports. value gives an edge's metric or length.
func wire(g *graph, o Options, value func(edge) float64) ([]cable, error) {
	w, cables := wirer{graph: g, Options: o}, make([]cable, 0, len(g.edges))
	var loops leftOut
	for _, e := range g.edges {
		c := cable{value: value(e), ducts: e.ducts, capacity: e.capacity, line: e.line, oneWay: e.oneWay, stale: e.stale}
		for side, end := range e.ends {
			c.ends[side] = port{g.index[end.Switch], end.Name}
		}
		if c.ends[0].node == c.ends[1].node {
			loops.add(e.line)
			continue
		}
		if e.owners != nil {
			if err := w.orient(&c, *e.owners); err != nil {
				return nil, err
			}
		}
		cables = append(cables, c)
	}
	g.edges = nil // The collector may have them.
	g.noteLines("self-loops left out", loops)
	// Among parallel edges, those of one cost belong together.
	for _, byValue := range []bool{true, false} {
		if err := w.pairDirections(cables, byValue); err != nil {
			return nil, err
		}
	}
	return w.plug(cables)
}

// orient gives each of a cable's ports to the switch that the edge names for it. One name is enough, since a node may have been renamed.
func (w *wirer) orient(c *cable, owners [2]string) error {
	from, to := w.nodes[c.ends[0].node], w.nodes[c.ends[1].node]
	labels, ids := [2]string{from.attrs.first("label", "name"), to.attrs.first("label", "name")}, [2]string{from.id, to.id}
	for _, names := range [][2]string{labels, ids} {
		is := func(end, owner int) bool { return names[end] != "" && names[end] == owners[owner] }
		if straight, crossed := is(0, 0) || is(1, 1), is(0, 1) || is(1, 0); straight != crossed {
			if crossed {
				c.ends[0].name, c.ends[1].name = c.ends[1].name, c.ends[0].name
			}
			return nil
		}
	}
	return w.errorf(c.line, "the edge's a and b, %.80q and %.80q, do not tell which of its ends has which port; correct them", owners[0], owners[1])
}

// pairDirections merges each one-way cable into an earlier opposite one.
func (w *wirer) pairDirections(cables []cable, byValue bool) error {
	type key struct {
		ends  [2]port
		value uint64
	}
	waiting := map[key][]*cable{}
	for i := range cables {
		c, value := &cables[i], uint64(0)
		if !c.oneWay || c.merged {
			continue
		}
		if byValue {
			value = math.Float64bits(c.value)
		}
		back := key{c.opposite(), value}
		queue := waiting[back]
		if len(queue) == 0 {
			waiting[key{c.ends, value}] = append(waiting[key{c.ends, value}], c)
			continue
		}
		if waiting[back] = queue[1:]; len(queue) == 1 {
			delete(waiting, back)
		}
		queue[0].oneWay, c.merged = false, true
		if err := w.merge(queue[0], c); err != nil {
			return err
		}
	}
	return nil
}

// merge gives a link the cost and the ducts of a second edge that stands for it, and the lesser capacity.
func (w *wirer) merge(link, again *cable) (err error) {
	link.capacity = min(cmp.Or(link.capacity, again.capacity), cmp.Or(again.capacity, link.capacity))
	if again.ducts != link.ducts {
		if link.ducts, err = netfile.ParseDucts(string(link.ducts + ";" + again.ducts)); err != nil {
			return w.errorf(again.line, "the duct %w", err)
		}
	}
	switch {
	case math.IsNaN(again.value) || again.value == link.value:
	case math.IsNaN(link.value):
		link.value, link.line = again.value, again.line
	case w.HigherCost:
		link.value = max(link.value, again.value)
		w.uneven++
	default:
		return w.errorf(again.line, "this link costs %s here and %s on line %d, but a link has one cost for both directions; make them equal, or pass --higher-cost",
			netfile.FormatFloat(again.value), netfile.FormatFloat(link.value), link.line)
	}
	return nil
}

// plug keeps one cable for each port, in the array of all.
func (w *wirer) plug(all []cable) ([]cable, error) {
	kept, plugged := all[:0], map[port]*cable{}
	var displaced leftOut
	oneWay := 0
	for _, c := range all {
		if c.merged {
			continue
		}
		shared := c.ends[0]
		if plugged[shared] == nil {
			shared = c.ends[1]
		}
		switch rival := plugged[shared]; {
		case rival == nil:
			if kept = append(kept, c); c.oneWay {
				oneWay++
			}
			for _, end := range c.ends {
				if end.name != "" {
					plugged[end] = &kept[len(kept)-1]
				}
			}
		case rival.ends == c.ends || rival.ends == c.opposite(): // The same link, listed again.
			if err := w.merge(rival, &c); err != nil {
				return nil, err
			}
		case c.stale:
			displaced.add(c.line)
		default:
			return nil, w.errorf(c.line, "this link and that on line %d both use port %q of %.80q, but a port has one link", rival.line, shared.name, w.nodes[shared.node].id)
		}
	}
	w.noteLines("inactive entries left out whose port has another link", displaced)
	w.note("one-way edges taken as two-way links", oneWay)
	w.note("links whose two directions differ in cost, given the higher", w.uneven)
	numberPorts(kept, plugged, len(w.nodes))
	return kept, nil
}

// numberPorts gives each nameless port its switch's lowest free number.
func numberPorts(cables []cable, named map[port]*cable, nodes int) {
	last := make([]int, nodes)
	for i := range cables {
		for side := range cables[i].ends {
			end := &cables[i].ends[side]
			for taken := end.name == ""; taken; _, taken = named[*end] {
				last[end.node]++
				end.name = strconv.Itoa(last[end.node])
			}
		}
	}
}
