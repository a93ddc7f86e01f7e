package operate

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// linksAtOnce is how many drained links are asked about together.
const linksAtOnce = 8

// drained is the outcome of a drain that was waited for.
type drained struct {
	outcome
	// Clear says that a fresh version showed no service on what is drained. Crossing names those that were last seen there.
	Clear    bool     `json:"clear"`
	Crossing []string `json:"crossing,omitempty"`
}

func (d drained) print(line printer) {
	if d.outcome.print(line); d.Clear {
		line("The traffic has left: no service crosses what is drained.")
	}
}

// awaitLeaving waits until no service crosses a certified change's drains. Otherwise it fails, and names those that it last saw.
func awaitLeaving(ctx context.Context, cluster Cluster, p *change.Proposal, timeout time.Duration) (left []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		var found change.Crossers
		unseen, err := unseenAt(ctx, cluster, p)
		if len(unseen) > 0 {
			return nil, fmt.Errorf("the drain holds, but it is not known whether the traffic has left: Cairn does not steer the packets of %s, "+
				"which take no services. Such a switch has not been moved to Cairn's bridges, or its agent only reports", change.Some(unseen))
		} else if err == nil {
			found, err = crossers(ctx, cluster, p)
		}
		if err == nil {
			if left = slices.Sorted(maps.Keys(found)); len(left) == 0 {
				return nil, nil
			}
		}
		switch {
		case elapsed.Pause(ctx, enforceEvery):
		case len(left) > 0:
			return left, fmt.Errorf("the drain holds, but the traffic has NOT LEFT: %s still crossed it; see 'cairnctl service list --via'", change.Some(left))
		default:
			return nil, fmt.Errorf("the drain holds, but it is not known whether the traffic has left: %w", err)
		}
	}
}

// unseenAt names the switches at the ends of drained links that forward by flows or routes of their own, of which no service's path tells.
func unseenAt(ctx context.Context, cluster Cluster, p *change.Proposal) (names []string, _ error) {
	drains, err := p.Drains()
	if err != nil || p.Next.Rules() < evidence.Rules4 { // No switch has said yet, and crossers fails.
		return nil, err
	}
	var ends []string
	for _, d := range drains {
		for _, id := range p.Next.LinksOf(d.Switch) {
			if l := p.Next.Link(id); d.Covers(l) && !p.Next.Switch(l.A).Revoked && !p.Next.Switch(l.B).Revoked {
				ends = append(ends, p.Next.Switch(l.A).Name, p.Next.Switch(l.B).Name)
			}
		}
	}
	slices.Sort(ends)
	ends = slices.Compact(ends)
	known := make([]client.Conditions, len(ends))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(linksAtOnce)
	for i, sw := range ends {
		asking.Go(func() (err error) {
			known[i], _, err = cluster.Conditions(ctx, sw)
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	for i, sw := range ends {
		if !known[i].Forwards {
			names = append(names, sw)
		}
	}
	return names, nil
}

// crossers returns the services on a change's drains, all at one fresh version. It passes over one that ends at a drained switch and has no path.
func crossers(ctx context.Context, cluster Cluster, p *change.Proposal) (change.Crossers, error) {
	drains, err := p.Drains()
	if err != nil {
		return nil, err
	}
	version := client.Linearizable()
	if len(drains) > 1 {
		held, err := cluster.Hold(ctx, version)
		if err != nil {
			return nil, err
		}
		defer cluster.Release(held.Version)
		version = client.At(held.Version)
	}
	found := make([][]*client.ServiceStatus, len(drains))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(linksAtOnce)
	for i, d := range drains {
		asking.Go(func() (err error) {
			found[i], _, err = cluster.ServicesVia(ctx, p.Next.Switch(d.Switch).Name, d.Port, version)
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	all := change.Crossers{}
	for i, d := range drains {
		sw := p.Next.Switch(d.Switch).Name
		for _, s := range found[i] {
			if stopped := d.Port == "" && len(s.Path) == 0 && (s.From == sw || s.To == sw); !stopped {
				all[path.Join(s.Application, s.Name)] = s.Path
			}
		}
	}
	return all, nil
}
