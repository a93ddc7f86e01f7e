package mirror_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/internal/mirror"
	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/signed/token"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestAStrangerNeedsATokenOfOneOfThePlansReaders(t *testing.T) {
	cluster := sample(t)
	conf := must.Get(config.LoadMirror(cluster.Config))
	conf.Listen = "127.0.0.1:0"
	m := must.Get(mirror.Open(conf, slog.New(slog.DiscardHandler)))
	ctx, stop := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- m.Run(ctx) }()
	defer func() { stop(); must.Pass(t, <-result) }()
	server := httptest.NewServer(m.AsStranger())
	defer server.Close()
	status := func(path string, authorize func(*http.Request)) int {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+path, nil))
		authorize(request)
		response, err := server.Client().Do(request)
		must.Pass(t, err)
		must.Get(io.Copy(io.Discard, response.Body))
		must.Pass(t, response.Body.Close())
		if response.StatusCode == http.StatusUnauthorized && !strings.HasPrefix(response.Header.Get("WWW-Authenticate"), "Basic") {
			t.Error("a browser would not ask for the token")
		}
		return response.StatusCode
	}
	bearer := func(text string) func(*http.Request) {
		return func(r *http.Request) { r.Header.Set("Authorization", "Bearer "+text) }
	}

	other, id, later := keys.FromSeed[keys.Reader]([32]byte{9}), cluster.Plan.Cluster(), time.Now().Add(time.Hour)
	var printed bytes.Buffer
	cli.Run(t.Context(), []string{"token", "--config", cluster.Config}, nil, &printed, &printed)
	good := strings.TrimSpace(printed.String())
	for _, path := range []string{"/", "/console/state", "/console/chart", pbconnect.ViewServiceStatusProcedure + "?connect=v1&encoding=json&message={}"} {
		for name, text := range map[string]string{
			"none": "", "junk": "junk", "a stranger's": token.New(other, id, later),
			"an old one": token.New(cluster.Reader, id, time.Now().Add(-time.Minute)), "another cluster's": token.New(cluster.Reader, ident.Cluster{1}, later),
		} {
			if got := status(path, bearer(text)); got != http.StatusUnauthorized {
				t.Errorf("%s with %s gave %d", path, name, got)
			}
		}
		if a, b := status(path, bearer(good)), status(path, func(r *http.Request) { r.SetBasicAuth("anyone", good) }); a != http.StatusOK || b != http.StatusOK {
			t.Errorf("%s with %q gave %d and %d", path, good, a, b)
		}
	}
	if status("/healthz", bearer("")) != http.StatusOK || status("/metrics", bearer("")) != http.StatusOK {
		t.Error("monitoring needs a token")
	}

	c := must.Get(client.Open(cluster.Config, client.WithMirror(server.URL)))
	defer c.Close()
	cluster.Change(&pb.PlanEdit{Access: []*pb.PlanAccess{{Key: other.Public().Bytes(), Role: plan.Reader, Name: "other"}}})
	must.Eventually(t, func() error {
		_, err := c.Version(t.Context(), client.AtLeast(2))
		return err
	})
	watcher := remote.Mirror(server.URL, id, other)
	defer watcher.Close()
	stream := must.Get(watcher.Watch(t.Context(), new(pb.WatchRequest)))
	defer stream.Close()
	if !stream.Receive() {
		t.Fatal(stream.Err())
	}
	cluster.Change(&pb.PlanEdit{Access: []*pb.PlanAccess{{Key: other.Public().Bytes()}}})
	must.Await(t, "a watch ends with its key", func() bool { return !stream.Receive() })
}

func TestAConnectionHasAUserOnlyWhileItIsOpen(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	caller := must.Get(net.Dial("tcp", listener.Addr().String()))
	defer must.Get(listener.Accept()).Close()
	from, to := caller.LocalAddr().(*net.TCPAddr), caller.RemoteAddr().(*net.TCPAddr)
	if user, known := mirror.UserOf(from, to); !known || user != uint64(os.Geteuid()) {
		t.Errorf("it is %d's: %v", user, known)
	}
	if _, known := mirror.UserOf(&net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: from.Port}, to); known {
		t.Error("another machine's connection has a user here")
	}
	must.Pass(t, caller.Close())
	must.Await(t, "a closed connection is nobody's", func() bool {
		_, known := mirror.UserOf(from, to)
		return !known
	})
}

func TestAProxyDoesNotLendItsUserToItsCallers(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, false)
	good := token.New(cluster.Reader, cluster.Plan.Cluster(), time.Now().Add(time.Hour))
	for _, header := range []string{"Forwarded", "Via", "X-Forwarded-For", "X-Real-IP"} {
		without, _ := m.get("/console/state", header, "a proxy's")
		with, _ := m.get("/console/state", header, "a proxy's", remote.TokenHeader, good)
		if without != http.StatusUnauthorized || with != http.StatusOK {
			t.Errorf("after %s, no token gave %d, and a good one %d", header, without, with)
		}
	}
}
