package remote

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/net/web"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

type statusOnly struct {
	pbconnect.UnimplementedViewServiceHandler
}

func (statusOnly) Status(context.Context, *pb.StatusRequest) (*pb.ServerStatus, error) {
	return new(pb.ServerStatus), nil
}

type later struct{}

func (later) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set(transport.ProtocolHeader, "9")
	return http.DefaultTransport.RoundTrip(r)
}

func TestOverHTTPAMismatchNamesBothProtocolsAndPlainCallersAreServed(t *testing.T) {
	_, handler := pbconnect.NewViewServiceHandler(statusOnly{})
	present := httptest.NewServer(web.Speaking(handler))
	defer present.Close()
	uncompressed := &http.Client{Transport: &http.Transport{DisableCompression: true}}
	for name, c := range map[string]struct {
		client pbconnect.ViewServiceClient
		other  string
	}{
		"the same":       {Mirror(present.URL, ident.Cluster{}, keys.Generate[keys.Reader]()), ""},
		"a plain caller": {pbconnect.NewViewServiceClient(uncompressed, present.URL), ""},
		"gRPC-Web":       {pbconnect.NewViewServiceClient(uncompressed, present.URL, connect.WithGRPCWeb(), limits(maxResponse)), ""},
		"a later client": {pbconnect.NewViewServiceClient(&http.Client{Transport: later{}}, present.URL), "protocol 9"},
	} {
		_, err := c.client.Status(t.Context(), &pb.StatusRequest{})
		if (err == nil) != (c.other == "") || err != nil && (!strings.Contains(err.Error(), c.other) || !strings.Contains(err.Error(), "protocol 2")) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
