//go:build linux

package remote

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestACallIntoACutEndsWithItsCause(t *testing.T) {
	var cut wan.Blackhole
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/proto")
		w.Header().Set(transport.ProtocolHeader, "2")
	}))
	// Go's default listener is multipath TCP, which takes no filter.
	plain, err := transport.TCP{}.Listen("127.0.0.1:0")
	if err != nil || server.Listener.Close() != nil {
		t.Fatal(err)
	}
	server.Listener = plain
	cut.Add(server.Listener) // Otherwise a new connection could get its request in before it is cut.
	server.Config.ConnState = func(c net.Conn, _ http.ConnState) { cut.Add(c) }
	server.Start()
	defer server.Close()
	mirror := Mirror(server.URL, ident.Cluster{}, keys.Generate[keys.Reader]())
	defer mirror.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := mirror.Head(ctx, &pb.HeadRequest{}); err != nil { // It leaves a connection open.
		t.Fatal(err)
	}
	cut.Set(true)
	if _, err := mirror.Head(ctx, &pb.HeadRequest{}); !errors.Is(err, transport.ErrUnreachable) {
		t.Errorf("got %v", err)
	}
}
