package importer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// Limits on a file's content. With MaxFileSize they bound the memory that an import takes.
const (
	MaxNodes = 250_000
	// MaxEdges counts each direction that a file lists.
	MaxEdges = 4_000_000
	// maxDepth bounds nested lists and elements.
	maxDepth = 64
)

// graph is a topology as its file gives it. The readers add to it item by item, and it keeps only what
// the builder uses.
type graph struct {
	file  string
	nodes []node
	index map[string]int // by node id
	edges []edge
	// policies is the text of a policies.csv, if the file has one.
	policies string
	// badLength is the first length that could not be read. It matters only if lengths become the costs.
	badLength error
	// unplanned and belowFloor are the edges that one of Cairn's exports marks as quarantined.
	unplanned, belowFloor leftOut
	// aboveFloor are those whose own cost was above their floor that day.
	aboveFloor leftOut
	notes      []string
}

type node struct {
	id    string
	attrs attributes
	line  int
	kind  nodeKind
}

type nodeKind uint8

const (
	plainNode nodeKind = iota
	// parentNode holds other nodes, and is a switch only if an edge ends at it.
	parentNode
	// groupNode is a box in a drawing, and never a switch.
	groupNode
)

type edge struct {
	ends [2]netfile.Port // node ids, and port names where the file has them
	// owners names the switches of those two ports, if the edge does. A tool may swap an edge's ends, and leave its data.
	owners     *[2]string
	metric, km float64 // NaN if not given
	ducts      netfile.Ducts
	capacity   netfile.Rate
	line       int
	metricKey  uint8 // the place in metricKeys of the metric's key
	oneWay     bool  // its opposite, if the file has one, is the same link
	stale      bool  // it gives way to an earlier edge on the same port
}

// The keys that an import reads, each list in order of preference.
var (
	metricKeys = []string{"cost", "metric", "weight"}
	lengthKeys = []string{"dist", "distance", "length"}
	ductKeys   = []string{"duct", "ducts", "srlg", "srlgs"}
	latKeys    = []string{"latitude", "lat"}
	lonKeys    = []string{"longitude", "lon", "lng", "long"}
	portKeys   = [2][]string{
		{"a_port", "source_port", "sourceport", "src_port"},
		{"b_port", "target_port", "targetport", "dst_port"},
	}
	usedKeys = slices.Concat(metricKeys, lengthKeys, ductKeys, capacityKeys, latKeys, lonKeys, portKeys[0], portKeys[1],
		[]string{"id", "source", "target", "a", "b", "directed", "isgroup", "label", "name", "region", "site", "country", "role", "policies", "why", "floor", "revoked", "linkspeedunits"})
)

// attributes maps those of usedKeys that an item has to their values.
type attributes map[string]string

// set takes a key in any letter case, and refuses a second value for it.
func (a attributes) set(key, value string) error {
	key, value = strings.ToLower(key), strings.TrimSpace(value)
	if value == "" || !slices.Contains(usedKeys, key) {
		return nil
	}
	if old := a[key]; old != "" && old != value {
		return fmt.Errorf("the key %s is given twice, as %.80q and %.80q", key, old, value)
	}
	a[key] = value
	return nil
}

// first returns the value of the first of keys that has one.
func (a attributes) first(keys ...string) string {
	for _, key := range keys {
		if value := a[key]; value != "" {
			return value
		}
	}
	return ""
}

func (g *graph) errorf(line int, format string, args ...any) error {
	return &netfile.Error{File: g.file, Line: line, Err: fmt.Errorf(format, args...)}
}

func (g *graph) has(id string) bool {
	_, ok := g.index[id]
	return ok
}

func (g *graph) addNode(n node) error {
	switch {
	case n.id == "":
		return g.errorf(n.line, "the node has no id")
	case g.has(n.id):
		return g.errorf(n.line, "two nodes have the id %.80q; the other is on line %d", n.id, g.nodes[g.index[n.id]].line)
	case len(g.nodes) == MaxNodes:
		return g.errorf(n.line, "the file has more than %d nodes, which is the limit", MaxNodes)
	}
	g.index[n.id], g.nodes = len(g.nodes), append(g.nodes, n)
	return nil
}

// addEdge takes the edge's cost, its length and any ports that it lacks from attrs, which it does not keep.
func (g *graph) addEdge(e edge, attrs attributes) error {
	if len(g.edges) == MaxEdges {
		return g.errorf(e.line, "the file has more than %d edges, which is the limit", MaxEdges)
	}
	quarantined := netfile.IsQuarantined(attrs["why"])
	if quarantined && !(number(attrs["floor"]) > 0) {
		g.unplanned.add(e.line)
		return nil
	}
	if attrs.first("a", "b") != "" && attrs.first("a_port", "b_port") != "" && e.ends[0].Name+e.ends[1].Name == "" {
		e.owners = &[2]string{attrs["a"], attrs["b"]}
	}
	for side := range e.ends {
		end := &e.ends[side]
		if end.Switch == "" {
			return g.errorf(e.line, "the edge lacks a source or a target")
		}
		if end.Name = cmp.Or(end.Name, attrs.first(portKeys[side]...)); end.Name != "" {
			if err := netfile.CheckLabel(end.Name); err != nil {
				return g.errorf(e.line, "port %w", err)
			}
		}
	}
	var err error
	if e.ducts, err = attrs.ducts(); err != nil {
		return g.errorf(e.line, "the duct %w", err)
	}
	if e.capacity, err = attrs.capacity(); err != nil {
		return g.errorf(e.line, "%w", err)
	}
	e.metric, e.km = math.NaN(), math.NaN()
	if i := slices.IndexFunc(metricKeys, func(key string) bool { return attrs[key] != "" }); i >= 0 {
		text := attrs[metricKeys[i]]
		if e.metric, e.metricKey = number(text), uint8(i); math.IsNaN(e.metric) || e.metric <= 0 {
			return g.errorf(e.line, "the cost %.80q is not a number above 0", text)
		}
	}
	switch floor := number(attrs["floor"]); {
	case quarantined:
		g.belowFloor.add(e.line)
		e.metric = floor
	case floor > 0 && number(attrs["cost"]) > floor:
		g.aboveFloor.add(e.line)
		e.metric = floor
	}
	if text := attrs.first(lengthKeys...); text != "" {
		if e.km = kilometers(text); math.IsNaN(e.km) && g.badLength == nil {
			g.badLength = g.errorf(e.line, "the length %.80q is not a number of 0 or more, without thousands separators, in km or with a unit such as m", text)
		}
	}
	g.edges = append(g.edges, e)
	return nil
}

// dropGroups removes the nodes that only gather others.
func (g *graph) dropGroups() error {
	wired := make([]bool, len(g.nodes))
	for _, e := range g.edges {
		for _, end := range e.ends {
			i, ok := g.index[end.Switch]
			if !ok {
				return g.errorf(e.line, "no node has the id %.80q", end.Switch)
			}
			if n := g.nodes[i]; n.kind == groupNode {
				return g.errorf(e.line, "the edge ends at the group %.80q; attach it to a switch", cmp.Or(n.attrs["label"], n.id))
			}
			wired[i] = true
		}
	}
	var groups leftOut
	g.nodes = slices.DeleteFunc(g.nodes, func(n node) bool {
		gathers := n.kind != plainNode && !wired[g.index[n.id]]
		if gathers {
			groups.add(n.line)
		}
		return gathers
	})
	clear(g.index)
	for i, n := range g.nodes {
		g.index[n.id] = i
	}
	g.noteLines("groups left out, with their switches kept", groups)
	return nil
}

// note records that something happened count times, if it did.
func (g *graph) note(what string, count int) {
	if count > 0 {
		g.notes = append(g.notes, fmt.Sprintf("%s: %d", what, count))
	}
}

// leftOut counts items that are left out for one reason, and has the lines of the first.
type leftOut struct {
	count int
	lines []string
}

func (l *leftOut) add(line int) {
	const shown = 20
	if l.count++; l.count <= shown {
		l.lines = append(l.lines, strconv.Itoa(line))
	} else if l.count == shown+1 {
		l.lines = append(l.lines, "and later ones")
	}
}

func (l leftOut) String() string {
	if l.count == 1 {
		return "line " + l.lines[0]
	}
	return "lines " + strings.Join(l.lines, ", ")
}

func (g *graph) noteLines(what string, l leftOut) {
	if l.count > 0 {
		g.notes = append(g.notes, fmt.Sprintf("%s: %d (%s)", what, l.count, l))
	}
}
