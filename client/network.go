package client

import (
	"bytes"
	"context"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/fact"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/lookup"
	"github.com/cairn-sdn/cairn/internal/merkle"
	"github.com/cairn-sdn/cairn/internal/plan"
)

// Network is every switch and link at one version.
type Network struct {
	// Switches is in the order of their ids, without their Links.
	Switches []*Switch
	// Links has the planned links, and then those that are up against the plan.
	Links []*Link
}

// Network returns the whole network, less its flows. It reads about 50 MB for 180,000 links.
func (c *Client) Network(ctx context.Context, options ...ReadOption) (network Network, asOf AsOf, err error) {
	asOf, err = c.aboutPlan(ctx, options, func(ctx context.Context, h head, p *plan.Plan, of stamp) error {
		whole := lookup.NewNetwork(p, of.time)
		err := scanMany(ctx, c, h, rangesOf(p, lookup.StateRange), func(e merkle.Entry) (merkle.Entry, error) { return e, nil }, whole.Add)
		if err == nil {
			network = Network{whole.Switches(), whole.Links()}
		}
		return err
	})
	return network, asOf, err
}

// AllFlows calls visit once for every flow at one version, switch by switch, and stops at its first error.
func (c *Client) AllFlows(ctx context.Context, visit func(sw string, flow *Flow) error, options ...ReadOption) (AsOf, error) {
	return eachFlow(ctx, c, "", lookup.DescribeFlow, visit, options)
}

func rangesOf(p *plan.Plan, of func(ident.Switch) merkle.Range) []merkle.Range {
	ranges := make([]merkle.Range, p.NumSwitches())
	for id := range ranges {
		ranges[id] = of(ident.Switch(id))
	}
	return ranges
}

// Plan returns what the operators have signed, in the form that Cairn's own tools use.
func (c *Client) Plan(ctx context.Context, options ...ReadOption) (current *plan.Plan, asOf AsOf, err error) {
	asOf, err = c.aboutPlan(ctx, options, func(_ context.Context, _ head, p *plan.Plan, _ stamp) error {
		current = p
		return nil
	})
	return current, asOf, err
}

// PlanHead returns the plan less its switches, wiring and traffic, which takes one small request.
func (c *Client) PlanHead(ctx context.Context, options ...ReadOption) (found *plan.Head, asOf AsOf, err error) {
	asOf, err = c.read(ctx, gatherOptions(options), func(ctx context.Context, h head) (stamp, error) {
		record, of, err := c.planHeadRecord(ctx, h)
		if err == nil {
			found, err = plan.DecodeHead(record)
		}
		return of, err
	})
	return found, asOf, err
}

func (c *Client) planHeadRecord(ctx context.Context, h head) ([]byte, stamp, error) {
	entries, of, err := c.scan(ctx, h, []merkle.Range{merkle.Prefix(fact.PlanKey(plan.HeadKey()))})
	if err != nil {
		return nil, of, err
	}
	if len(entries) == 0 {
		return nil, of, fmt.Errorf("version %d holds no plan that this release can read", h.version)
	}
	return entries[0].Value, of, nil
}

// knownPlan is a plan that has been proved. Its head record holds the hash of its whole history, so a
// version with the same record has the same plan.
type knownPlan struct {
	*plan.Plan
	record []byte
}

// aboutPlan is a long read, which holds its version and first gets the whole plan.
func (c *Client) aboutPlan(ctx context.Context, options []ReadOption, then func(context.Context, head, *plan.Plan, stamp) error) (AsOf, error) {
	return c.read(ctx, gatherOptions(options), func(ctx context.Context, h head) (stamp, error) {
		c.hold(ctx, h)
		record, of, err := c.planHeadRecord(ctx, h)
		if err != nil {
			return of, err
		}
		known := c.lastPlan.Load()
		if known == nil || !bytes.Equal(known.record, record) {
			p, err := c.fetchPlan(ctx, h)
			if err != nil {
				return of, err
			}
			known = &knownPlan{p, record}
			c.lastPlan.Store(known)
		}
		return of, then(ctx, h, known.Plan, of)
	})
}

func (c *Client) fetchPlan(ctx context.Context, h head) (*plan.Plan, error) {
	prefix := fact.PlanKey(nil)
	entries, _, err := c.scan(ctx, h, []merkle.Range{merkle.Prefix(prefix)})
	if err != nil {
		return nil, err
	}
	return plan.FromRecords(func(yield func(key, value []byte) bool) {
		for _, e := range entries {
			if !yield(e.Key[len(prefix):], e.Value) {
				return
			}
		}
	})
}
