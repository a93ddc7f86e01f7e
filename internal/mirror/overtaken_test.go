package mirror_test

import (
	"context"
	"errors"
	"net/http"
	"path"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/net/web"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// scripted returns a client of a mirror at version 2, whose one call is answered by a script.
func scripted(t *testing.T, procedure string, script http.Handler) *client.Client {
	cluster := sample(t)
	cluster.Certify()
	return follow(t, cluster, true).through(cluster, func(mirror http.Handler) http.Handler {
		mux := http.NewServeMux()
		mux.Handle("/", mirror)
		mux.Handle(procedure, web.Speaking(script))
		return mux
	})
}

func TestOnlyWhatWasGivenBeforeASearchMakesItStale(t *testing.T) {
	const history, diff = pbconnect.MirrorServiceHistoryProcedure, pbconnect.MirrorServiceDiffProcedure
	for _, procedure := range []string{history, diff} {
		t.Run(path.Base(procedure), func(t *testing.T) {
			var c *client.Client
			first, script := &pb.AsOf{Version: 1}, http.NewServeMux()
			script.Handle(history, connect.NewUnaryHandlerSimple(history, func(ctx context.Context, _ *pb.HistoryRequest) (*pb.HistoryResponse, error) {
				_, err := c.Version(ctx) // Another goroutine reads version 2 meanwhile.
				return &pb.HistoryResponse{AsOf: first}, err
			}))
			script.Handle(diff, connect.NewServerStreamHandlerSimple(diff, func(ctx context.Context, _ *pb.DiffRequest, stream *connect.ServerStream[pb.DiffResponse]) error {
				_, err := c.Version(ctx)
				return errors.Join(err, stream.Send(&pb.DiffResponse{AsOf: first}))
			}))
			c = scripted(t, procedure, script)
			for _, again := range []bool{false, true} {
				if procedure == history && must.Get(c.PlanHistory(t.Context(), 0, 1)).Stale != again ||
					procedure == diff && must.Get(c.Diff(t.Context(), 1, 0, false)).Stale != again {
					t.Errorf("want stale %v", again)
				}
			}
		})
	}
}

func TestAnOvertakenWatchStillSaysWhenItsMirrorIsGone(t *testing.T) {
	c := scripted(t, pbconnect.MirrorServiceWatchProcedure, connect.NewServerStreamHandlerSimple(pbconnect.MirrorServiceWatchProcedure,
		func(_ context.Context, r *pb.WatchRequest, stream *connect.ServerStream[pb.WatchResponse]) error {
			if r.After > 0 {
				return connect.NewError(connect.CodeOutOfRange, nil)
			}
			return stream.Send(&pb.WatchResponse{AsOf: &pb.AsOf{Version: 1}, Root: make([]byte, 32), FreshUntil: durationpb.New(patience)})
		}))
	must.Get(c.Version(t.Context()))
	var updates []client.Update
	for u, err := range c.Watch(t.Context(), client.AsOf{}, false) {
		if err == nil {
			updates = append(updates, u)
		}
	}
	if len(updates) != 2 || !updates[0].Stale || !updates[0].Overtaken || !updates[1].Stale || updates[1].Overtaken {
		t.Errorf("the watch gave %+v", updates)
	}
}
