package console

import (
	"encoding/json"
	"math"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// chart is the planned network, laid out. Its lists go by switch id, and A and B by link id.
type chart struct {
	ID string `json:"id"`
	// Geographic says that the places come from coordinates, and not from the wiring alone.
	Geographic bool           `json:"geographic"`
	Names      []string       `json:"names"`
	Regions    []string       `json:"regions"`
	Roles      []netfile.Role `json:"roles"`
	X          []float32      `json:"x"`
	Y          []float32      `json:"y"`
	A          []ident.Switch `json:"a"`
	B          []ident.Switch `json:"b"`
}

// charts keeps the newest chart, which outlives most changes of the plan.
type charts struct {
	mu    sync.Mutex
	plan  ident.Hash
	chart *chart
}

func (cs *charts) of(p *plan.Plan) *chart {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.chart != nil && cs.plan == p.Hash() {
		return cs.chart
	}
	c, positions := new(chart), make([]*netfile.Position, p.NumSwitches())
	for id := range positions {
		sw := p.Switch(ident.Switch(id))
		c.Names, c.Regions, c.Roles, positions[id] = append(c.Names, sw.Name), append(c.Regions, sw.Region), append(c.Roles, sw.Role), sw.Position
	}
	inputs, _ := json.Marshal([]any{p.Layout(), c, positions}) // The plan's coordinates are finite.
	if c.ID = ident.Sum(inputs).String(); cs.chart == nil || cs.chart.ID != c.ID {
		c.draw(p, positions)
		cs.chart = c
	}
	cs.plan = p.Hash()
	return cs.chart
}

func (c *chart) draw(p *plan.Plan, positions []*netfile.Position) {
	neighbours := make([][]int32, len(positions))
	c.A, c.B = make([]ident.Switch, p.NumLinks()), make([]ident.Switch, p.NumLinks())
	for id := range c.A {
		l := p.Link(uint32(id))
		c.A[id], c.B[id] = l.A, l.B
		neighbours[l.A], neighbours[l.B] = append(neighbours[l.A], int32(l.B)), append(neighbours[l.B], int32(l.A))
	}
	var places []point
	places, c.Geographic = layOut(neighbours, positions)
	short := func(v float64) float32 { return float32(math.Round(v*1e6) / 1e6) }
	for _, at := range places {
		c.X, c.Y = append(c.X, short(real(at))), append(c.Y, short(imag(at)))
	}
}
