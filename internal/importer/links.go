package importer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/cairn-sdn/cairn/internal/netfile"
)

// cable is an edge that becomes a link.
type cable struct {
	edge
	nodes [2]int
}

// wire makes one cable of each link in g, with a name for both of its ports.
func wire(g *graph, index map[string]int) ([]cable, error) {
	cables := make([]cable, 0, len(g.edges)) // It never moves, as plugged points into it.
	unpaired := map[[2]netfile.Port][]edge{} // one-way edges that await their opposite
	plugged := make(map[netfile.Port]*edge, 2*len(g.edges))
	loops, displaced, lopsided := 0, 0, 0
	for _, e := range g.edges {
		c, err := resolve(e, index)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", e.where, err)
		}
		opposite := [2]netfile.Port{c.ends[1], c.ends[0]}
		port, rival, clash := firstPlugged(c.ends, plugged)
		switch {
		case c.nodes[0] == c.nodes[1]:
			loops++
		case c.oneWay && len(unpaired[opposite]) > 0:
			if unpaired[opposite][0].metric() != c.metric() {
				lopsided++
			}
			unpaired[opposite] = unpaired[opposite][1:]
		case clash && (rival.ends == c.ends || rival.ends == opposite):
			// The same link, listed again.
		case clash && c.stale:
			displaced++
		case clash:
			return nil, fmt.Errorf("%s and %s both use port %q of %.80q, but a port has one link", rival.where, c.where, port.Name, port.Switch)
		default:
			cables = append(cables, c)
			if c.oneWay {
				unpaired[c.ends] = append(unpaired[c.ends], c.edge)
			}
			for _, end := range c.ends {
				if end.Name != "" {
					plugged[end] = &cables[len(cables)-1].edge
				}
			}
		}
	}
	oneWay := 0
	for _, edges := range unpaired {
		oneWay += len(edges)
	}
	g.note("self-loops left out", loops)
	g.note("inactive entries left out whose port has another link", displaced)
	g.note("one-way edges taken as two-way links", oneWay)
	g.note("links whose two directions differ in cost, given the first one's", lopsided)
	numberPorts(cables, plugged)
	return cables, nil
}

var portKeys = [2][]string{
	{"a_port", "source_port", "sourceport", "src_port"},
	{"b_port", "target_port", "targetport", "dst_port"},
}

// resolve finds an edge's nodes, and any ports among its attributes.
func resolve(e edge, index map[string]int) (cable, error) {
	c := cable{edge: e}
	for side, end := range e.ends {
		place, ok := index[end.Switch]
		if !ok {
			return c, fmt.Errorf("no node has the id %.80q", end.Switch)
		}
		name := cmp.Or(end.Name, e.attrs.first(portKeys[side]...))
		if err := netfile.CheckLabel(name); name != "" && err != nil {
			return c, fmt.Errorf("port %w", err)
		}
		c.nodes[side], c.ends[side].Name = place, name
	}
	return c, nil
}

func firstPlugged(ends [2]netfile.Port, plugged map[netfile.Port]*edge) (netfile.Port, *edge, bool) {
	for _, end := range ends {
		if e, ok := plugged[end]; ok {
			return end, e, true
		}
	}
	return netfile.Port{}, nil, false
}

// numberPorts gives each nameless port its switch's lowest free number.
func numberPorts(cables []cable, named map[netfile.Port]*edge) {
	last := map[string]int{}
	for i := range cables {
		for side := range cables[i].ends {
			end := &cables[i].ends[side]
			for taken := end.Name == ""; taken; _, taken = named[*end] {
				last[end.Switch]++
				end.Name = strconv.Itoa(last[end.Switch])
			}
		}
	}
}

// linkCosts uses the file's own metric if any link has one, and else lengths in
// kilometers. A link without a value gets the median of the others.
func linkCosts(g *graph, cables []cable, switches []netfile.Switch) ([]uint32, error) {
	values, err := metrics(cables)
	if err != nil {
		return nil, err
	}
	basis := "the file's metric"
	if len(known(values)) == 0 {
		values, basis = lengths(cables, switches), "length in km"
	} else if slices.ContainsFunc(known(values), func(x float64) bool { return x != math.Trunc(x) }) {
		basis += ", times 1000 as it has fractions"
		for i := range values {
			values[i] *= 1000
		}
	}
	given, fallback := known(values), 1.0
	if len(given) > 0 {
		slices.Sort(given)
		fallback = given[len(given)/2]
	}
	costs := make([]uint32, len(cables))
	for i, x := range values {
		if x > netfile.MaxCost {
			return nil, fmt.Errorf("%s: the cost %.0f (from %s) is above %d", cables[i].where, x, basis, netfile.MaxCost)
		}
		if math.IsNaN(x) {
			x = fallback
		}
		costs[i] = wholeCost(x)
	}
	g.note("costs taken from "+basis, len(given))
	g.note(fmt.Sprintf("costs set to %d for lack of a metric or length", wholeCost(fallback)), len(cables)-len(given))
	return costs, nil
}

func wholeCost(x float64) uint32 { return uint32(max(1, math.Round(x))) }

// known returns the values that are not NaN.
func known(values []float64) []float64 { return slices.DeleteFunc(slices.Clone(values), math.IsNaN) }

func (e edge) metric() string { return e.attrs.first("cost", "metric", "weight") }

func metrics(cables []cable) ([]float64, error) {
	values := make([]float64, len(cables))
	for i, c := range cables {
		text := c.metric()
		if values[i] = number(text); text != "" && (math.IsNaN(values[i]) || values[i] < 0) {
			return nil, fmt.Errorf("%s: the cost %.80q is not a number of 0 or more", c.where, text)
		}
	}
	return values, nil
}

func lengths(cables []cable, switches []netfile.Switch) []float64 {
	values := make([]float64, len(cables))
	for i, c := range cables {
		values[i] = number(c.attrs.first("dist", "distance", "length"))
		if a, b := switches[c.nodes[0]].Position, switches[c.nodes[1]].Position; math.IsNaN(values[i]) && a != nil && b != nil {
			values[i] = a.Kilometers(*b)
		}
	}
	return values
}
