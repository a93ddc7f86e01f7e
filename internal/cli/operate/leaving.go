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
		found, err := crossers(ctx, cluster, p)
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
