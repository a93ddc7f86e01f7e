package client

import (
	"context"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// Unfiltered names the switches in use whose role a policy asks for, and that have no filter in their
// table 1. Such a bridge drops what it is to filter.
// A cluster that has never had a service has none, since its traffic does not go by Cairn's rules.
func (c *Client) Unfiltered(ctx context.Context, options ...ReadOption) (names []string, asOf AsOf, err error) {
	asOf, err = c.read(ctx, gatherOptions(options), func(ctx context.Context, h head) (stamp, error) {
		names = nil
		record, of, err := c.planHeadRecord(ctx, h)
		if err != nil {
			return of, err
		}
		written, _, err := c.scan(ctx, h, []merkle.Range{merkle.Prefix(fact.RingKey())})
		if err != nil {
			return of, err
		}
		if top, err := plan.DecodeHead(record); err != nil || !top.HadServices() && len(written) == 0 {
			return of, err
		}
		defer c.keep(h)()
		waypoints, err := c.waypoints(ctx, h)
		if err != nil {
			return of, err
		}
		var tables []merkle.Range
		for _, w := range waypoints {
			tables = append(tables, lookup.FilterTable(w.id))
		}
		filters := map[ident.Switch]bool{}
		err = scanMany(ctx, c, h, tables, undecoded, func(e merkle.Entry) error {
			flow, err := fact.DecodeFlow(e.Key, e.Value)
			if sw, _, _ := fact.Owner(e.Key); err == nil && rule.Filters(flow) {
				filters[sw] = true
			}
			return err
		})
		for _, w := range waypoints {
			if !filters[w.id] {
				names = append(names, w.name)
			}
		}
		return of, err
	})
	return names, asOf, err
}

type waypoint struct {
	id   ident.Switch
	name string
}

func (c *Client) waypoints(ctx context.Context, h head) (found []waypoint, _ error) {
	under := func(key []byte) []merkle.Range { return []merkle.Range{merkle.Prefix(fact.PlanKey(key))} }
	asked := lookup.Waypoints{}
	err := scanMany(ctx, c, h, under(plan.PoliciesKey()), undecoded, func(e merkle.Entry) error {
		policy, err := plan.DecodePolicy(e.Value)
		asked.Add(policy)
		return err
	})
	if err != nil || len(asked) == 0 {
		return nil, err
	}
	var id ident.Switch
	err = scanMany(ctx, c, h, under(plan.EnrolmentsKey()), undecoded, func(e merkle.Entry) error {
		sw, err := plan.DecodeSwitch(e.Value)
		if err == nil && asked.Has(sw) {
			found = append(found, waypoint{id, sw.Name})
		}
		id++
		return err
	})
	return found, err
}
