package client

import (
	"context"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Network is every switch, link and policy at one version.
type Network struct {
	// Switches is in the order of their ids, without their Links.
	Switches []*Switch
	// Links has the planned links, and then those that are up against the plan.
	Links []*Link
	// Policies bind every route. A search of the links that ignores them goes round the firewalls.
	Policies []*Policy
}

// Network returns the whole network, less its flows. It reads about 50 MB for 180,000 links.
func (c *Client) Network(ctx context.Context, options ...ReadOption) (network Network, asOf AsOf, err error) {
	asOf, err = c.aboutPlan(ctx, options, func(ctx context.Context, h head, p *plan.Plan, of stamp) error {
		whole := lookup.NewNetwork(p, of.time)
		err := scanMany(ctx, c, h, append([]merkle.Range{lookup.AbsentRange()}, rangesOf(p.NumSwitches(), lookup.StateRange)...), undecoded, whole.Add)
		if err == nil {
			network = Network{whole.Switches(), whole.Links(), lookup.Policies(p)}
		}
		return err
	})
	return network, asOf, err
}

// AllFlows calls visit once for every flow at one version, switch by switch, and stops at its first error.
func (c *Client) AllFlows(ctx context.Context, visit func(sw string, flow *Flow) error, options ...ReadOption) (AsOf, error) {
	return eachFlow(ctx, c, "", lookup.DescribeFlow, visit, options)
}

func rangesOf(switches int, of func(ident.Switch) merkle.Range) []merkle.Range {
	ranges := make([]merkle.Range, switches)
	for id := range ranges {
		ranges[id] = of(ident.Switch(id))
	}
	return ranges
}
