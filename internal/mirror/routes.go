package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// maxSpan bounds the time that one route's history covers, since every version in it is replayed.
const maxSpan = time.Hour

func (s *service) RouteHistory(ctx context.Context, req *pb.RouteHistoryRequest, stream *connect.ServerStream[pb.RouteEvent]) error {
	since, until := req.Since.AsTime(), req.Until.AsTime()
	if req.Since == nil || !until.After(since) || until.Sub(since) > maxSpan {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("name a span of time, of at most %v", maxSpan))
	}
	if _, err := s.enterArchive(ctx, req.Src, req.Dst); err != nil {
		return err
	}
	defer s.searches.leave(ctx)
	var (
		before archive.Stop
		route  *pb.RouteInfo
	)
	end, err := s.archive.Walk(ctx, s.ring.Lineage(), since, until, func(v archive.Stop) error {
		previous, old := before, route
		if before = v; v.Follows && v.Header.Root == previous.Header.Root && len(v.View.Plan().Drains()) == 0 {
			return nil
		}
		route = s.pastRouters.Answerer(v.View).Answer(&pb.RouteQuestion{Src: req.Src, Dst: req.Dst}).Route
		event := routeEvent(v, pb.RouteEvent_KIND_FOUND, route)
		if v.Follows {
			if proto.Equal(old, route) {
				return nil
			}
			explain(event, previous, v, old)
		} else if previous.View != nil {
			if err := stream.Send(routeEvent(previous, pb.RouteEvent_KIND_LAST, old)); err != nil {
				return err
			}
		}
		return stream.Send(event)
	})
	if errors.Is(err, archive.ErrMissing) {
		return connect.NewError(connect.CodeOutOfRange, err)
	} else if err != nil {
		return err
	}
	last := routeEvent(before, pb.RouteEvent_KIND_LAST, route)
	last.Complete = end.Complete
	return stream.Send(last)
}

func routeEvent(v archive.Stop, kind pb.RouteEvent_Kind, route *pb.RouteInfo) *pb.RouteEvent {
	return &pb.RouteEvent{Kind: kind, Version: v.Header.Version(), Time: timestamppb.New(timeOf(v)), Route: route}
}

// explain adds why a route differs from the old one. If the links and switches of both were as before, and
// the policies too, the same one of them would have been chosen again. So those that differ are the causes.
func explain(event *pb.RouteEvent, before, after archive.Stop, old *pb.RouteInfo) {
	event.Kind = pb.RouteEvent_KIND_CHANGED
	routes := []*pb.RouteInfo{old, event.Route}
	onRoute := func(sw string) bool {
		return slices.ContainsFunc(routes, func(r *pb.RouteInfo) bool { return slices.Contains(r.GetPath(), sw) })
	}
	taken := map[[2]string]bool{}
	for _, r := range routes {
		for i, port := range r.GetPorts() {
			taken[[2]string{r.Path[i], port}] = true
		}
	}
	var links []*pb.LinkInfo
	for d := range lookup.Differences(before.View, after.View, false) {
		switch kind := d.Kind.(type) {
		case *pb.Difference_Policy:
			event.Causes = append(event.Causes, d)
		case *pb.Difference_Switch:
			if onRoute(kind.Switch.After.GetName()) {
				event.Causes = append(event.Causes, d)
			}
		case *pb.Difference_Link:
			if l := linkAfter(kind.Link); taken[[2]string{l.A, l.APort}] || taken[[2]string{l.B, l.BPort}] {
				event.Causes, links = append(event.Causes, d), append(links, l)
			}
		}
	}
	event.Evidence = after.Evidence(links)
}
