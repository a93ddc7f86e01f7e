package client

import (
	"context"
	"slices"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// PortName names a port of a switch.
type PortName = pb.PortName

// Conditions is what a switch reports of itself that decides the fate of services' packets. Routes take no notice of it.
type Conditions struct {
	// Forwards says that it takes services. One that has not been moved to Cairn's bridges, or whose agent only reports, does not.
	Forwards bool    `json:"forwards"`
	Faults   []Fault `json:"faults"`
	// NotFinalized says that the others are unknown, since the view records no condition until an upgrade is finalized.
	NotFinalized bool `json:"not_finalized,omitempty"`
}

// Fault is something at a switch that may lose services' packets.
type Fault struct {
	// Kind is gate_shut, no_room, port_missing, port_dark, appliance_cut_off, filter_lost, foreign_flows, table_full, no_agent, host_open or held.
	Kind string `json:"kind"`
	// Port is empty for the whole switch, or for its hand-over.
	Port string `json:"port,omitempty"`
	// Why says it in words, with what to do.
	Why string `json:"why"`
}

// Fault returns the first that is of one of some kinds, at a port.
func (c Conditions) Fault(port string, kinds ...string) (Fault, bool) {
	if i := slices.IndexFunc(c.Faults, func(f Fault) bool { return f.Port == port && slices.Contains(kinds, f.Kind) }); i >= 0 {
		return c.Faults[i], true
	}
	return Fault{}, false
}

func conditionsOf(records []merkle.Entry) Conditions {
	forwards, faults := lookup.Conditions(records)
	c := Conditions{Forwards: forwards, Faults: []Fault{}}
	for _, f := range faults {
		c.Faults = append(c.Faults, Fault{f.Kind, f.Port, f.Why})
	}
	return c
}

// Conditions returns those of the switch with that name.
func (c *Client) Conditions(ctx context.Context, sw string, options ...ReadOption) (found Conditions, asOf AsOf, err error) {
	asOf, err = c.aboutSwitch(ctx, sw, options, func(ctx context.Context, h head, id ident.Switch) error {
		records, _, err := c.scan(ctx, h, []merkle.Range{merkle.Prefix(fact.RulesKey()), lookup.ConditionRange(id)})
		if err == nil { // Every view has that one record of its rules, which is one byte.
			found = conditionsOf(records[1:])
			found.NotFinalized = evidence.Rules(records[0].Value[0]) < evidence.Rules4
		}
		return err
	})
	return found, asOf, err
}

// AllConditions returns those of each switch that has reported any, by its name.
func (c *Client) AllConditions(ctx context.Context, options ...ReadOption) (all map[string]Conditions, asOf AsOf, err error) {
	asOf, err = c.aboutPlan(ctx, options, func(ctx context.Context, h head, p *plan.Plan, _ stamp) error {
		records := map[ident.Switch][]merkle.Entry{}
		err := scanMany(ctx, c, h, rangesOf(p.NumSwitches(), lookup.ConditionRange), undecoded, func(e merkle.Entry) error {
			sw, _, _ := fact.Owner(e.Key)
			records[sw] = append(records[sw], e)
			return nil
		})
		all = make(map[string]Conditions, len(records))
		for sw, own := range records {
			all[p.Switch(sw).Name] = conditionsOf(own)
		}
		return err
	})
	return all, asOf, err
}

// Unfiltered names the switches in use whose role a policy asks for, and that have lost a filter. They drop what is sent through them.
func (c *Client) Unfiltered(ctx context.Context, options ...ReadOption) (names []string, asOf AsOf, err error) {
	asOf, err = c.read(ctx, gatherOptions(options), func(ctx context.Context, h head) (stamp, error) {
		defer c.keep(h)()
		names = nil
		w, of, err := c.waypoints(ctx, h)
		if err != nil || w == nil {
			return of, err
		}
		var records []merkle.Entry
		err = scanMany(ctx, c, h, w.Ranges, undecoded, func(e merkle.Entry) error {
			records = append(records, e)
			return nil
		})
		names = w.Unfiltered(records)
		return of, err
	})
	return names, asOf, err
}

// waypoints reads only the policies and the switches, of all the plan.
func (c *Client) waypoints(ctx context.Context, h head) (*lookup.Waypoints, stamp, error) {
	under := func(key []byte) []merkle.Range { return []merkle.Range{merkle.Prefix(fact.PlanKey(key))} }
	records, of, err := c.scan(ctx, h, under(plan.PoliciesKey()))
	policies := make([]plan.Policy, len(records))
	for i := 0; i < len(records) && err == nil; i++ {
		policies[i], err = plan.DecodePolicy(records[i].Value)
	}
	w := lookup.WaypointsOf(policies)
	if err != nil || w == nil {
		return nil, of, err
	}
	var id ident.Switch
	return w, of, scanMany(ctx, c, h, under(plan.EnrolmentsKey()), undecoded, func(e merkle.Entry) error {
		sw, err := plan.DecodeSwitch(e.Value)
		if err == nil {
			w.Offer(id, sw)
		}
		id++
		return err
	})
}
