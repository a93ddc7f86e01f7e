package read

import (
	"context"
	"slices"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/trace"
)

// Bypassing returns those of some services whose packets, by the newest certified flows, miss the waypoint that a plan
// demands. It also returns those of which the flows cannot tell, and with an error, those that it has not followed.
// It needs all of the applications' services, to choose a packet for each.
func Bypassing(ctx context.Context, c *client.Client, p *plan.Plan, services []plan.Service, written ...plan.Service) (bypassing, doubtful []plan.Service, _ error) {
	judge := trace.NewJudge(p, written...)
	network := newLazyNetwork(call{Client: c, ctx: ctx})
	doubted, judged := map[string]bool{}, 0
	for i, s := range services {
		packet, carries := judge.Packet(s)
		if !carries {
			continue
		}
		ways := trace.Follow(network.Snapshot, packet)
		var back trace.Packet
		var waysBack []trace.Way
		if s.Line {
			back, _ = judge.Packet(s.Reversed())
			waysBack = trace.Follow(network.Snapshot, back)
		}
		if s.In.Port == "" { // The operator's flows may send its packets elsewhere.
			ways = append(ways, trace.Follow(network.Snapshot, trace.Packet{End: trace.End{Switch: packet.Switch}, Dst: packet.Dst})...)
		}
		if network.err != nil {
			return bypassing, append(doubtful, services[i:]...), network.err
		}
		for ; judged < len(network.switches); judged++ {
			sw := network.switches[judged]
			var c caveats
			c.note(network.asOf.Time, []*client.Switch{sw}, sw.Links)
			doubted[sw.Name] = network.asOf.Stale || sw.Revoked || len(c.Full)+len(c.Unheard)+len(c.Contested) > 0
		}
		bypasses := func(p trace.Packet, ways []trace.Way) bool {
			return slices.ContainsFunc(ways, func(w trace.Way) bool { return judge.Fault(p, w) == trace.Bypass })
		}
		mayMiss := func(s plan.Service, ways []trace.Way) bool {
			return slices.ContainsFunc(ways, func(w trace.Way) bool {
				return judge.MayMiss(s, w) || slices.ContainsFunc(w.Switches(), func(sw string) bool { return doubted[sw] })
			})
		}
		switch {
		case bypasses(packet, ways) || bypasses(back, waysBack):
			bypassing = append(bypassing, s)
		case mayMiss(s, ways) || mayMiss(s.Reversed(), waysBack):
			doubtful = append(doubtful, s)
		}
	}
	return bypassing, doubtful, nil
}
