// Package bgpls sends a mirror's topology to BGP peers as link-state routes, by RFC 9552.
//
// It only dials and only sends. BGP cannot mark a route as stale, so a session lasts only while the view is fresh.
package bgpls

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cairn-sdn/cairn/internal/process/backoff"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/setup/config"
)

const (
	dialTimeout = 5 * time.Second
	staleCheck  = 100 * time.Millisecond
	// batchBytes and socketBytes bound what a withdrawal can find ahead of it on this machine.
	batchBytes  = 32 << 10
	socketBytes = 128 << 10
)

// redial starts afresh after a session that has lasted for its longest wait, or that the mirror itself has ended.
var redial = backoff.Doubling{First: 2 * time.Second, Longest: time.Minute}

// Speaker keeps one peer up to date.
type Speaker struct {
	peer config.BGPPeer
	ring *versions.Ring
	log  *slog.Logger
	dial func(context.Context) (_ net.Conn, local netip.Addr, _ error)

	established, backlog prometheus.Gauge
}

// New returns a speaker that has yet to run, and registers its metrics.
func New(peer config.BGPPeer, ring *versions.Ring, registry prometheus.Registerer, log *slog.Logger) *Speaker {
	gauge := func(name, help string) prometheus.Gauge {
		return promauto.With(registry).NewGauge(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"peer": peer.Address.String()}})
	}
	s := &Speaker{
		peer: peer, ring: ring, log: log.With("peer", peer.Address),
		established: gauge("cairn_mirror_bgp_established", "1 while the BGP-LS session is up."),
		backlog:     gauge("cairn_mirror_bgp_backlog", "Switches and links that wait to be sent to the peer."),
	}
	s.dial = s.dialTCP
	return s
}

func (s *Speaker) dialTCP(ctx context.Context) (net.Conn, netip.Addr, error) {
	dialer := net.Dialer{Timeout: dialTimeout, Control: func(_, _ string, socket syscall.RawConn) (err error) {
		failure := socket.Control(func(fd uintptr) { err = prepare(fd, s.peer.Address.Addr(), s.peer.Password) })
		return errors.Join(failure, err)
	}}
	conn, err := dialer.DialTCP(ctx, "tcp", netip.AddrPortFrom(s.peer.LocalAddress, 0), s.peer.Address)
	if err != nil {
		return nil, netip.Addr{}, err
	}
	_ = conn.SetWriteBuffer(socketBytes)
	return conn, conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(), nil
}

// Run holds a session whenever the view is fresh and the peer is willing, until ctx ends.
func (s *Speaker) Run(ctx context.Context) {
	for wait := time.Duration(0); ; {
		pause := staleCheck
		if fresh, _ := s.ring.Fresh(); fresh {
			began := time.Now()
			wasUp, err := s.connect(ctx)
			if errors.Is(err, errStale) || wasUp && time.Since(began) >= redial.Longest {
				wait = 0
			}
			wait = redial.Next(wait)
			pause = wait - rand.N(wait/4) // The jitter of RFC 4271, section 10.
			if ctx.Err() == nil {
				s.log.Warn("no BGP-LS session", "why", err, "next_try", pause.Round(time.Second))
			}
		}
		if !elapsed.Pause(ctx, pause) {
			return
		}
	}
}

// connect runs one session, and returns why it ended.
func (s *Speaker) connect(ctx context.Context) (wasUp bool, _ error) {
	conn, local, err := s.dial(ctx)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	c := &session{encoder: encoder{BGPPeer: s.peer, nextHop: local}, conn: conn, in: bufio.NewReader(conn), hold: holdTime}
	running, end := context.WithCancelCause(context.WithoutCancel(ctx))
	go func() {
		end(s.guard(ctx, running))
		time.AfterFunc(farewell, func() { _ = conn.Close() }) // The peer may have stopped reading.
	}()
	if err = c.open(); err == nil {
		wasUp = true
		s.log.Info("the BGP-LS session is up")
		s.established.Set(1)
		go func() { end(c.listen()) }()
		err = s.advertise(running, c)
		s.established.Set(0)
		s.backlog.Set(0)
	}
	end(err)
	c.notify(context.Cause(running))
	return wasUp, context.Cause(running)
}

var errStale = cease("the mirror's view is stale")

// guard returns once the mirror stops, its view has been stale for too long, or the session has ended.
func (s *Speaker) guard(mirror, session context.Context) error {
	for ticks := time.Tick(staleCheck); time.Since(s.ring.FreshUntil()) < s.peer.StaleAfter; {
		select {
		case <-mirror.Done():
			return cease("the mirror is stopping")
		case <-session.Done():
			return nil
		case <-ticks:
		}
	}
	return errStale
}

// advertise sends the topology and then its changes. It turns to the newest version after every batch.
func (s *Speaker) advertise(ctx context.Context, c *session) error {
	var told rib
	whole, keepAlive, more := false, time.Tick(c.hold/3), make(chan struct{})
	close(more)
	for ctx.Err() == nil {
		work := s.ring.Changed()
		v := s.ring.Latest().View
		for told.aim(v.Plan(), v.Costs()); told.backlog() > 0 && len(c.out) < batchBytes; {
			told.tell(c)
		}
		s.backlog.Set(float64(told.backlog()))
		if told.backlog() > 0 {
			work = more
		}
		if !whole && told.whole() {
			whole = true
			c.add(bgp.NewEndOfRib(bgp.RF_LS))
		}
		if err := c.flush(); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-work:
		case <-keepAlive:
			c.add(bgp.NewBGPKeepAliveMessage())
		}
	}
	return context.Cause(ctx)
}
