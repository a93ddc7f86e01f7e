package mirror_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestAPlainCallerMayTurnCompressionOff(t *testing.T) {
	url := "http://" + follow(t, sample(t), false).unlocked()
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
}
