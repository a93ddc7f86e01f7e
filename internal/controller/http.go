package controller

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/net/web"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/rescue"
)

// stuckAfter is how long the loop may go without a turn before the process counts as unhealthy.
const stuckAfter = 10 * maxSleep

var errNotReader = errors.New("the plan does not let this key read")

// serveAPI serves HTTP/2 and HTTP/1.1 to the plan's readers.
func (c *controller) serveAPI(ctx context.Context, l net.Listener, connections int, handler http.Handler) error {
	go c.routers.KeepReady(ctx, c.ring) // It holds nothing that a stop must wait for.
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.Handle(c.keeper.Handler())
	mux.Handle(c.recoveryHandler())
	mux.HandleFunc("POST "+rescue.CurrentPath, c.tellCurrent)
	server := web.NewServer(mux, connections, c.log)
	server.TLSConfig = c.identity.Server(nil)
	server.TLSConfig.VerifyConnection = c.admitToAPI
	return web.Serve(ctx, server, l)
}

// admitToAPI lets in readers, and two callers that each handler but their own refuses: the controller's backup, and a desk with a pass.
func (c *controller) admitToAPI(conn tls.ConnectionState) error {
	key, err := transport.PeerKey(conn)
	if err != nil || key == c.config.Key.Public().Array() {
		return err
	}
	if _, err = c.deskOf(conn); err != nil {
		c.tally.record("stranger at the API", err)
	}
	return err
}

// tellCurrent tells a backup which version it must hold.
func (c *controller) tellCurrent(w http.ResponseWriter, r *http.Request) {
	if key, err := transport.PeerKey(*r.TLS); err != nil || key != c.config.Key.Public().Array() {
		http.NotFound(w, r)
	} else if v, fresh, _ := c.ring.Current(); fresh {
		_, _ = w.Write(v.Header.Bytes()) // The caller finds a short one.
	} else {
		http.Error(w, cmp.Or(c.ready(), replica.ErrStale).Error(), rescue.StatusAgain)
	}
}

// serveMonitoring serves metrics, health checks and profiles, in plain HTTP.
func (c *controller) serveMonitoring(ctx context.Context, l net.Listener) error {
	mux := web.Monitoring(c.metrics.registry, c.healthy, c.ready)
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return web.Serve(ctx, web.NewServer(mux, web.MonitoringConnections, c.log), l)
}

func (c *controller) healthy() error {
	if idle := time.Since(c.status.Load().at); idle > stuckAfter {
		return fmt.Errorf("the event loop has been stuck for %v", idle.Round(time.Second))
	}
	return nil
}

func (c *controller) ready() error {
	if s := c.status.Load(); s.Phase != replica.Voting {
		return fmt.Errorf("%s: %s", s.Phase, s.Why)
	}
	if fresh, _ := c.ring.Fresh(); !fresh {
		return replica.ErrStale
	}
	return nil
}
