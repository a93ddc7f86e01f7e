package mirror_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// FuzzRequests holds that no call of the mirror's own service panics it, which would break the connection.
func FuzzRequests(f *testing.F) {
	cluster := standin.New(f, standin.Sample())
	m := follow(f, cluster, true)
	cluster.PortDown("w", "1")
	m.await(2, false)
	procedures := []string{pbconnect.MirrorServiceWatchProcedure, pbconnect.MirrorServiceDiffProcedure, pbconnect.MirrorServiceHistoryProcedure,
		pbconnect.MirrorServiceNetworkProcedure, pbconnect.MirrorServiceRouteHistoryProcedure, pbconnect.MirrorServiceServiceHistoryProcedure, pbconnect.MirrorServiceVersionAtProcedure}
	for i, seed := range []proto.Message{&pb.WatchRequest{After: 1}, &pb.DiffRequest{From: 2, To: 1}, &pb.HistoryRequest{Switch: "w", Port: "1"},
		&pb.NetworkRequest{Version: 1}, &pb.RouteHistoryRequest{Src: "w", Dst: "e", Since: timestamppb.New(time.UnixMicro(cluster.Head.Header.Time)), Until: timestamppb.New(time.UnixMicro(cluster.Head.Header.Time + 1))},
		&pb.ServiceHistoryRequest{Name: "pay", Since: timestamppb.New(now(cluster)), Until: timestamppb.New(now(cluster).Add(time.Second))}, &pb.VersionAtRequest{Time: timestamppb.New(now(cluster))}} {
		body, _ := proto.Marshal(seed)
		f.Add(uint8(i), body)
	}
	f.Fuzz(func(t *testing.T, call uint8, body []byte) {
		// A watch never ends by itself.
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		framed := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+m.address+procedures[int(call)%len(procedures)], bytes.NewReader(framed))
		must.Pass(t, err)
		request.Header.Set("Content-Type", "application/grpc-web+proto")
		request.SetBasicAuth("", m.token)
		response, err := http.DefaultClient.Do(request)
		if err == nil {
			defer response.Body.Close()
			_, err = io.Copy(io.Discard, response.Body)
		}
		if ctx.Err() == nil {
			must.Pass(t, err)
		}
	})
}
