package api

import (
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// RouteAt returns the route between two switches at a version, or nil if there is none, or no such switch.
func RouteAt(cache *routers.Cache, v *view.View, src, dst string) *pb.RouteInfo {
	a := answerer{plan: v.Plan(), router: cache.At(v)}
	return a.answer(&pb.RouteQuestion{Src: src, Dst: dst}).Route
}
