package routers_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestEachVersionRoutesByItsOwnPlan(t *testing.T) {
	const w, e = 0, 3
	cluster := standin.New(t, standin.Sample())
	var views []*view.View
	var costs []uint64
	note := func(cost uint64) { views, costs = append(views, cluster.Head.View), append(costs, cost) }
	note(8)
	cluster.Change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 600, Rate: 100}})
	note(8)
	cluster.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: w, Port: "1"}}})
	note(9)
	cluster.Change(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "west", ToRegion: "east"}}})
	note(3)
	cluster.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: w, Port: "2"}}})
	note(0)

	var cache routers.Cache
	if cache.Graph(views[0].Plan()) != cache.Graph(views[1].Plan()) {
		t.Error("a change that left the layout alone made a new graph")
	}
	for range 2 {
		for i, v := range views {
			if r, _ := cache.At(v).Route(w, e); r.Cost != costs[i] {
				t.Errorf("version %d: cost %d, want %d", v.Version(), r.Cost, costs[i])
			}
		}
	}
}
