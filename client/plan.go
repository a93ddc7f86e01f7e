package client

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Cairn's own tools take the whole of a plan out of these.
type (
	opaquePlan     = opaque.Box[*plan.Plan]
	opaqueHead     = opaque.Box[*plan.Head]
	opaqueServices = opaque.Box[[]plan.Service]
)

// Plan is what the operators have signed. Its switches and wiring are in Network, beside their state.
type Plan struct{ opaquePlan }

// Service carries the traffic for a prefix from one switch to another. An Ethernet line has the zero Prefix.
type Service struct {
	Name     string
	Prefix   netip.Prefix
	From, To string
}

// Drain keeps routes off the link at a port or, if Port is empty, off every link of a switch.
type Drain struct {
	Switch, Port string
	// Until is compared with AsOf.Time. A drain that has run out is listed until a change removes it.
	Until  time.Time
	Reason string
}

// Hash names the plan. Every change gives a new one.
func (p *Plan) Hash() [32]byte { return opaque.Open(p).Hash() }

// Policies returns the policies, ordered by their regions.
func (p *Plan) Policies() []*Policy { return lookup.Policies(opaque.Open(p)) }

// Services returns the operators' own services, ordered by name.
func (p *Plan) Services() (services []Service) {
	whole := opaque.Open(p)
	for _, s := range whole.Services() {
		services = append(services, Service{s.Name, s.Prefix, whole.Switch(s.From).Name, whole.Switch(s.To).Name})
	}
	return services
}

// Drains returns the drains.
func (p *Plan) Drains() (drains []Drain) {
	whole := opaque.Open(p)
	for _, d := range whole.Drains() {
		drains = append(drains, Drain{whole.Switch(d.Switch).Name, d.Port, d.End(), d.Reason})
	}
	return drains
}

// Written is every application's services, for Cairn's own tools. Other programs have ListServices.
type Written struct{ opaqueServices }

// Written returns the proved records of the applications' services, displaced or not.
func (c *Client) Written(ctx context.Context, options ...ReadOption) (*Written, AsOf, error) {
	var services []plan.Service
	asOf, err := c.read(ctx, gatherOptions(options), func(ctx context.Context, h head) (stamp, error) {
		defer c.keep(h)()
		entries, of, err := c.scan(ctx, h, []merkle.Range{merkle.Prefix(fact.ServicesPrefix())})
		services = make([]plan.Service, len(entries))
		for i := 0; i < len(entries) && err == nil; i++ {
			services[i], err = plan.DecodeService(entries[i].Value)
		}
		return of, err
	})
	if err != nil {
		return nil, asOf, err
	}
	return &Written{opaque.Wrap(services)}, asOf, nil
}

// PlanHead says which plan is in force.
type PlanHead struct {
	opaqueHead
	// Hash is that of Plan.Hash, and Serial counts the changes since the cluster was founded.
	Hash   [32]byte
	Serial uint64
	// Latency is the promised commit latency, which holds up to Rate updates a second.
	Latency time.Duration
	Rate    int
}

// Plan returns what the operators have signed.
func (c *Client) Plan(ctx context.Context, options ...ReadOption) (current *Plan, asOf AsOf, err error) {
	asOf, err = c.aboutPlan(ctx, options, func(_ context.Context, _ head, p *plan.Plan, _ stamp) error {
		current = &Plan{opaque.Wrap(p)}
		return nil
	})
	return current, asOf, err
}

// PlanHead says which plan is in force, which takes one small request.
func (c *Client) PlanHead(ctx context.Context, options ...ReadOption) (found *PlanHead, asOf AsOf, err error) {
	asOf, err = c.read(ctx, gatherOptions(options), func(ctx context.Context, h head) (stamp, error) {
		record, of, err := c.planHeadRecord(ctx, h.once())
		if err != nil {
			return of, err
		}
		decoded, err := plan.DecodeHead(record)
		if err == nil {
			found = &PlanHead{opaque.Wrap(decoded), decoded.Latest.Hash, decoded.Latest.Serial, decoded.Latency, decoded.Rate}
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
		defer c.keep(h)()
		p, of, err := c.planAt(ctx, h)
		if err != nil {
			return of, err
		}
		return of, then(ctx, h, p, of)
	})
}

func (c *Client) planAt(ctx context.Context, h head) (*plan.Plan, stamp, error) {
	record, of, err := c.planHeadRecord(ctx, h)
	if err != nil {
		return nil, of, err
	}
	if known := c.lastPlan.Load(); known != nil && bytes.Equal(known.record, record) {
		return known.Plan, of, nil
	}
	p, err := c.fetchPlan(ctx, h)
	if err == nil {
		c.lastPlan.Store(&knownPlan{p, record})
	}
	return p, of, err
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
