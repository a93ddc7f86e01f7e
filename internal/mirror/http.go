package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/mirror/console"
	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/net/web"
	"github.com/cairn-sdn/cairn/internal/query/api"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

const (
	// Readers get maxConnections, or half of the open files if that is less.
	maxConnections = 1024
	maxRequest     = 4 << 10
	// stuckAfter is how long the loop may go without a turn before the process counts as unhealthy.
	stuckAfter    = 30 * time.Second
	statusTimeout = 400 * time.Millisecond
)

func (m *Mirror) serve(ctx context.Context, l net.Listener, connections int, handler http.Handler) error {
	server := web.NewServer(handler, connections, m.log)
	seated := server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		transport.LimitBackoff(conn, writeLimit) // Heartbeats to a machine that has gone would take minutes to fill its socket.
		return withConn(seated(ctx, conn), conn)
	}
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	return web.Serve(ctx, server, l)
}

func (m *Mirror) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/"+pbconnect.ViewServiceName+"/", api.New(api.Config{Ring: m.ring, Routers: &m.routers, Census: m.census, Admitted: func(r *http.Request) transport.Key { return callerOf(r.Context()) }, Past: m.past, Barrier: m.follower.Barrier, Status: m.status}))
	path, calls := pbconnect.NewMirrorServiceHandler(&service{Mirror: m, watchers: limit{most: maxWatchers}, searches: limit{most: maxSearches}, listings: limit{most: maxListings}},
		web.CallOptions(maxRequest))
	mux.Handle(path, impatiently(calls))
	mux.Handle("/", console.New(console.Config{Ring: m.ring, Controllers: m.controllers, Progress: m.follower.Progress}))
	open := m.monitor()
	open.Handle("/", newAccess(m).guard(mux))
	return web.Speaking(guard(m.config.Hosts, only(m.config.Lineage.Cluster().String(), open)))
}

// only refuses the calls that name another cluster. Routes, watches and differences have no proof that would show the mistake.
func only(cluster string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if named := r.Header.Get(remote.ClusterHeader); named != "" && !strings.EqualFold(named, cluster) {
			err := fmt.Errorf("it follows another cluster: %.12s, and not %.12q", cluster, named)
			_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeFailedPrecondition, err)) // It fails only if the caller has gone.
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (m *Mirror) monitor() *http.ServeMux {
	return web.Monitoring(m.metrics.registry, m.healthy, m.ready)
}

func (m *Mirror) healthy() error {
	if idle := time.Since(m.follower.Progress().At); idle > stuckAfter {
		return fmt.Errorf("the follower has been stuck for %v", idle.Round(time.Second))
	}
	return nil
}

func (m *Mirror) ready() error {
	if m.awaited != 0 {
		return m.awaiting()
	}
	if fresh, _ := m.ring.Fresh(); !fresh {
		return errors.New("stale: " + cmp.Or(m.status().Why, "this mirror has not run for a while"))
	}
	return nil
}

func (m *Mirror) status() *pb.ServerStatus {
	return &pb.ServerStatus{Name: "mirror", Phase: "following", Why: m.follower.Progress().Why}
}

// controllers asks each controller to describe itself, and leaves out those that do not.
func (m *Mirror) controllers(ctx context.Context) map[string]*pb.ServerStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	statuses := map[string]*pb.ServerStatus{}
	for name, controller := range m.follower.Controllers() {
		asking.Go(func() {
			if status, err := controller.Status(ctx, &pb.StatusRequest{}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				statuses[name] = status
			}
		})
	}
	asking.Wait()
	return statuses
}

// guard keeps the pages of other sites from using a browser to reach the mirror. Such a page can
// have its own name resolve to this machine, but cannot make the browser call it by another name, or prove a key.
func guard(hosts []string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, proved := provedKey(r); !proved && !answersTo(hosts, r.Host) {
			refuse(w, r, http.StatusMisdirectedRequest, fmt.Errorf("this mirror does not answer to the name %.80q; list it under hosts in its configuration", nameIn(r.Host)))
			return
		}
		if foreign(r) {
			refuse(w, r, http.StatusForbidden, errors.New("this mirror does not answer the pages of other sites"))
			return
		}
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Accel-Buffering", "no") // Otherwise nginx holds a stream's small messages back.
		next.ServeHTTP(w, r)
	})
}

func nameIn(host string) string { return strings.TrimSuffix((&url.URL{Host: host}).Hostname(), ".") }

// answersTo takes a request with no Host, which HTTP/1.0 allows and no browser sends.
func answersTo(hosts []string, host string) bool {
	name := nameIn(host)
	is := func(listed string) bool { return strings.EqualFold(strings.TrimSuffix(listed, "."), name) }
	_, err := netip.ParseAddr(name)
	return err == nil || host == "" || is("localhost") || slices.ContainsFunc(hosts, is)
}

// refuse denies a request in the caller's own protocol, with a status where that has one for errors.
func refuse(w http.ResponseWriter, r *http.Request, status int, why error) {
	_ = connect.NewErrorWriter().Write(refusing{w, status}, r, connect.NewError(connect.CodePermissionDenied, why)) // It fails only if the caller has gone.
}

type refusing struct {
	http.ResponseWriter
	status int
}

func (w refusing) WriteHeader(status int) {
	if status != http.StatusOK {
		status = w.status
	}
	w.ResponseWriter.WriteHeader(status)
}

// foreign reports whether a page of another origin made the request. It may link to the console.
func foreign(r *http.Request) bool {
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" {
		link := r.Method == http.MethodGet && r.URL.Path == "/" && r.Header.Get("Sec-Fetch-Dest") == "document"
		return site != "same-origin" && site != "none" && !link
	}
	origin := r.Header.Get("Origin")
	return origin != "" && origin != "http://"+r.Host && origin != "https://"+r.Host
}
