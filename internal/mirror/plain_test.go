package mirror_test

import (
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// Its requests have the headers of the first protocol's Go client.
func TestAPlainCallerMayTurnCompressionOff(t *testing.T) {
	url := "http://" + follow(t, sample(t), false).address
	plain, off := &http.Client{Transport: &http.Transport{DisableCompression: true, DisableKeepAlives: true}}, connect.WithAcceptCompression("gzip", nil, nil)
	view := pbconnect.NewViewServiceClient(plain, url, off)
	must.Get(view.Status(t.Context(), new(pb.StatusRequest)))
	must.Eventually(t, func() error {
		head, err := view.Head(t.Context(), &pb.HeadRequest{Barrier: true})
		if connect.CodeOf(err) == connect.CodeUnimplemented || err == nil && !head.Barrier {
			t.Fatalf("a barrier gave %v, %v", head, err)
		}
		return err
	})
	watch := must.Get(pbconnect.NewMirrorServiceClient(plain, url, off).Watch(t.Context(), new(pb.WatchRequest)))
	defer watch.Close()
	if !watch.Receive() {
		t.Error(watch.Err())
	}

	_, poll := view.Head(t.Context(), &pb.HeadRequest{Epoch: 1})
	_, proof := view.Prove(t.Context(), new(pb.ProveRequest))
	for _, err := range []error{poll, proof} {
		if err == nil || !strings.Contains(err.Error(), "the caller speaks protocol 1") {
			t.Errorf("a caller that checks its answers got %v", err)
		}
	}
}
