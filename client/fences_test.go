package client_test

import (
	"context"
	"fmt"
	"maps"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestOnlyCairnsOwnFlowsCrowdASwitch(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c, room := open(t, cluster), view.OwnFlowLimit(cluster.Head.View.ServicesEver())/2
		fill := func(sw string, cookie uint64, from, to int) {
			var flows []*pb.Flow
			for i := from; i < to; i++ {
				flows = append(flows, &pb.Flow{Priority: rule.LabelPriority, Cookie: cookie, Match: &pb.Match{Other: fmt.Sprint(i)}})
			}
			cluster.SetFlow(sw, flows...)
		}
		fill("w", rule.StampCookie, 0, room+1)
		fill("e", rule.StampCookie, 0, room)
		fill("e", 1, room, room+9)
		during(t, cluster, func(ctx context.Context) error {
			fences, _, err := c.Fences(ctx)
			if err == nil && !maps.Equal(fences.Crowded, map[string]bool{"w": true}) {
				t.Errorf("%v are crowded", fences.Crowded)
			}
			return err
		})
	})
}
