package change

import (
	"context"
	"slices"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// Reader is a client that gives the plan in the form that Cairn's own tools use. It is a Cluster.
type Reader struct{ *client.Client }

// Plan returns the whole plan.
func (r Reader) Plan(ctx context.Context, options ...client.ReadOption) (*plan.Plan, client.AsOf, error) {
	p, asOf, err := r.Client.Plan(ctx, options...)
	if err != nil {
		return nil, asOf, err
	}
	return opaque.Open(p), asOf, nil
}

// HeadAt returns the plan's head at a version, if the controllers still have that.
func (r Reader) HeadAt(ctx context.Context, version uint64) (*plan.Head, error) {
	head, _, err := r.PlanHead(ctx, client.At(version))
	return head, err
}

// PlanHead returns the plan less its switches, wiring and traffic.
func (r Reader) PlanHead(ctx context.Context, options ...client.ReadOption) (*plan.Head, client.AsOf, error) {
	head, asOf, err := r.Client.PlanHead(ctx, options...)
	if err != nil {
		return nil, asOf, err
	}
	return opaque.Open(head), asOf, nil
}

// Tables returns what the controllers place services by.
func (r Reader) Tables(ctx context.Context, options ...client.ReadOption) (*view.View, error) {
	tables, _, err := r.Client.Tables(ctx, options...)
	return opaque.Open(tables), err
}

// Written is Saved, less the services that are displaced.
func (r Reader) Written(ctx context.Context, p *plan.Plan, options ...client.ReadOption) ([]plan.Service, error) {
	services, err := r.Saved(ctx, p, options...)
	return slices.DeleteFunc(services, plan.Service.Displaced), err
}

// Saved returns the services of the applications that a plan has, each named APPLICATION/NAME.
func (r Reader) Saved(ctx context.Context, p *plan.Plan, options ...client.ReadOption) (services []plan.Service, _ error) {
	if len(p.Grants()) == 0 {
		return nil, nil
	}
	written, _, err := r.Client.Written(ctx, options...)
	if err != nil {
		return nil, err
	}
	for _, s := range opaque.Open(written) {
		if g := p.Grant(s.Owner); g != nil && p.Switch(max(s.From, s.To)) != nil {
			s.Name = g.Name + "/" + s.Name
			services = append(services, s)
		}
	}
	return services, nil
}
