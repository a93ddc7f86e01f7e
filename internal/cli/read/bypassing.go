package read

import (
	"context"
	"slices"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/trace"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Bypassing returns those of some services whose packets, by the newest certified flows, miss the waypoint that a plan
// demands. With an error it also returns those that it has not followed.
func Bypassing(ctx context.Context, c *client.Client, p *plan.Plan, services []plan.Service) (bypassing []plan.Service, _ error) {
	judge := trace.NewJudge(p)
	network := &lazyNetwork{Snapshot: trace.NewSnapshot(), call: call{Client: c, ctx: ctx}, read: map[string]bool{}}
	for i, s := range services {
		dst, carries := judge.Address(s)
		packet := trace.Packet{End: trace.End{Switch: p.Switch(s.From).Name}, Dst: dst}
		misses := carries && slices.ContainsFunc(trace.Follow(network, packet), func(w trace.Way) bool { return judge.Fault(packet, w) == trace.Bypass })
		if network.err != nil {
			return append(bypassing, services[i:]...), network.err
		}
		if misses {
			bypassing = append(bypassing, s)
		}
	}
	return bypassing, nil
}
