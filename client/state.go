package client

import (
	"context"
	"slices"

	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

type opaqueView = opaque.Box[*view.View]

// State is the plan and the links of one version, as Cairn's own tools take them.
type State struct {
	opaqueView
	// planned has only the plan.
	planned *view.View
}

// State reads what the named switches have said of their links, or with none named, all. An earlier result, or the zero State, saves work.
func (c *Client) State(ctx context.Context, earlier State, switches []string, options ...ReadOption) (state State, asOf AsOf, err error) {
	asOf, err = c.aboutPlan(ctx, options, func(ctx context.Context, h head, p *plan.Plan, of stamp) error {
		var own []merkle.Range
		if len(switches) == 0 {
			own = rangesOf(p.NumSwitches(), lookup.StateRange)
		}
		for _, name := range switches {
			id, known := p.Named(name)
			if !known {
				return lookup.UnknownSwitch(name)
			}
			own = append(own, lookup.StateRange(id))
		}
		slices.SortFunc(own, func(a, b merkle.Range) int { return slices.Compare(a.From, b.From) })
		if state.planned = earlier.planned; state.planned == nil || state.planned.Plan() != p {
			state.planned = view.Genesis(p)
		}
		common := []merkle.Range{merkle.Prefix(fact.RulesKey()), merkle.Prefix(fact.RollCallKey()), lookup.AbsentRange(), merkle.Prefix(fact.AdjacenciesKey(0)[:1])}
		tree := state.planned.Tree().Edit()
		err := scanMany(ctx, c, h, append(common, own...), undecoded, func(e merkle.Entry) error {
			tree.Put(e.Key, e.Value)
			return nil
		})
		if err != nil {
			return err
		}
		v, err := view.FromTree(tree.Commit(), of.version, of.time, state.planned)
		state.opaqueView = opaque.Wrap(v)
		return err
	})
	return state, asOf, err
}
