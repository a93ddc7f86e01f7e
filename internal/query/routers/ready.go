package routers

import (
	"context"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

const (
	prepareEvery = time.Second
	// forgetAfter is how long the graph of an earlier wiring is kept for readers of old versions.
	forgetAfter = 30 * time.Second
)

// KeepReady has the bounds for route searches follow the newest version, whether or not anyone asks, until
// ctx ends. Readers turn to a server all at once, and searches without bounds are a hundred times slower.
// A server that is behind catches up first.
func (c *Cache) KeepReady(ctx context.Context, ring interface{ FreshView() *view.View }) {
	tick := time.NewTicker(prepareEvery)
	defer tick.Stop()
	var prepared ident.Hash
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		v := ring.FreshView()
		if v == nil {
			continue
		}
		if layout := v.Plan().Layout(); layout != prepared {
			prepared = layout
			c.Prepare(v)
		} else {
			c.prepare(v, v.Costs())
		}
	}
}

// Prepare builds the first bounds for a view's wiring. They serve the versions soon after it too.
func (c *Cache) Prepare(v *view.View) {
	if booting(v) {
		c.prepare(v, allLit(v))
	} else {
		c.prepare(v, v.Costs())
	}
}

func (c *Cache) prepare(v *view.View, table costs.Table) {
	g := c.Graph(v.Plan())
	c.forget(time.Now().Add(-forgetAfter))
	g.AtVersion(table, v.Version()).Prepare() // At would keep the costs of many old versions alive.
}

// booting reports whether most of the planned links have yet to come up. Bounds for such a version would
// need a repair for each that did.
func booting(v *view.View) bool {
	table, usable := v.Costs(), 0
	for link := range uint32(table.Len()) {
		if table.At(link) != costs.Unusable {
			usable++
		}
	}
	return 2*usable < table.Len()
}

// allLit returns the costs that a version would have if its unusable links came up at their floors.
func allLit(v *view.View) costs.Table {
	table, p := v.Costs(), v.Plan()
	lit := costs.New(table.Len()).Edit()
	for link := range uint32(table.Len()) {
		lit.Set(link, max(table.At(link), p.Link(link).Floor))
	}
	return lit.Table()
}
