package client

import (
	"context"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// maxUnheld is how many flows a read keeps in memory before it waits for a hold instead.
const maxUnheld = 1 << 18

// FlowEntries is AllFlows for a program that interprets the flows: it gives them as their switches
// reported them. It reads only the switch with the given name, unless that is empty.
func (c *Client) FlowEntries(ctx context.Context, only string, visit func(sw string, flow *pb.Flow) error, options ...ReadOption) (AsOf, error) {
	return eachFlow(ctx, c, only, func(f *pb.Flow) *pb.Flow { return f }, visit, options)
}

// eachFlow visits the flows in the form that describe, which runs concurrently, gives them.
func eachFlow[T any](ctx context.Context, c *Client, only string, describe func(*pb.Flow) T, visit func(sw string, flow T) error, options []ReadOption) (AsOf, error) {
	type held struct {
		sw   string
		flow T
	}
	return c.aboutPlan(ctx, options, func(ctx context.Context, h head, p *plan.Plan, _ stamp) error {
		var ranges []merkle.Range
		switch id, known := p.Named(only); {
		case known:
			ranges = []merkle.Range{lookup.FlowRange(id)}
		case only == "":
			ranges = rangesOf(p.NumSwitches(), lookup.FlowRange)
		default:
			return lookup.UnknownSwitch(only)
		}
		var unheld error
		if len(ranges) > rangesAtOnce {
			var done func()
			done, unheld = c.secure(ctx, h)
			defer done()
		}
		// With no hold, the caller sees nothing until all has come, so that the read can start again.
		var waiting []held
		visited := false
		give := func(f held) error {
			visited = true
			return visit(f.sw, f.flow)
		}
		err := scanMany(ctx, c, h, ranges, func(e merkle.Entry) (held, error) {
			flow, err := fact.DecodeFlow(e.Key, e.Value)
			if err != nil {
				return held{}, err
			}
			sw, _, _ := fact.Owner(e.Key)
			return held{p.Switch(sw).Name, describe(flow)}, nil
		}, func(f held) error {
			switch {
			case unheld == nil:
				return give(f)
			case len(waiting) == maxUnheld:
				return unheld
			}
			waiting = append(waiting, f)
			return nil
		})
		for i := 0; i < len(waiting) && err == nil; i++ {
			err = give(waiting[i])
		}
		if err != nil && visited {
			return finalError{err}
		}
		return err
	})
}
