package client

import (
	"context"

	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// Tables is all that the controllers place services by, for Cairn's own tools: one version, less the flows that are not Cairn's.
type Tables struct{ opaqueView }

// Tables reads them.
func (c *Client) Tables(ctx context.Context, options ...ReadOption) (tables Tables, asOf AsOf, err error) {
	asOf, err = c.aboutPlan(ctx, options, func(ctx context.Context, h head, p *plan.Plan, of stamp) error {
		ranges, planned := withoutFlows.ranges(0), view.Genesis(p)
		for sw := range ident.Switch(p.NumSwitches()) {
			ranges = append(ranges, lookup.StateRange(sw), merkle.Prefix(fact.AppendEntryKey(nil, sw, "")))
		}
		tree := planned.Tree().Edit()
		err := scanMany(ctx, c, h, ranges, undecoded, func(e merkle.Entry) error {
			tree.Put(e.Key, e.Value)
			return nil
		})
		if err != nil {
			return err
		}
		v, err := view.FromTree(tree.Commit(), of.version, of.time, planned)
		tables.opaqueView = opaque.Wrap(v)
		return err
	})
	return tables, asOf, err
}
