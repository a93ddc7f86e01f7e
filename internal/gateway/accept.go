package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/cores"
	"github.com/cairn-sdn/cairn/internal/transport"
)

const (
	// handshakesPerCore, a second, take about a fifth of that core, with the records that follow. More
	// cores help only up to handshakeRate, or the rate that lets all switches in within a few seconds.
	// The rest wait in the listener's backlog.
	handshakesPerCore, handshakeRate = 300, 1200
	handshakeTimeout                 = 10 * time.Second
	// backoffLimit is how long a switch may leave what it is sent untaken. A new connection is then quicker than TCP.
	backoffLimit = 2 * time.Second
	// maxStrangers bounds the connections that have yet to show a key.
	maxStrangers = 4096
)

var errUnknownKey = errors.New("the plan lists no switch with this key")

// Serve accepts switches until ctx ends, and returns once all their connections are closed.
func (g *Gateway) Serve(ctx context.Context, l net.Listener) error {
	maxOpen := cmp.Or(int64(g.config.Connections), math.MaxInt32)
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { g.sweepUntil(ctx) })
	running.Go(func() { g.raiseAlarms(ctx) })
	watches := make([]*watch, g.crew.size)
	for i := range watches {
		p, err := newPoller()
		if err != nil {
			return fmt.Errorf("watching switches' connections: %w", err)
		}
		defer p.close()
		watches[i] = &watch{poller: p, running: &running, sessions: map[uint64]*session{}}
		running.Go(func() { watches[i].run(nil) })
	}

	config := transport.NewIdentity(g.config.Key).Server(func(key transport.Key) error {
		if _, ok := g.config.Ring.Plan().WithKey(key); !ok {
			return errUnknownKey
		}
		return nil
	})
	perSecond := min(handshakesPerCore*cores.Count(), max(handshakeRate, g.config.Ring.Plan().NumSwitches()/10))
	pace, warn := rate.NewLimiter(rate.Limit(perSecond), perSecond/100), rate.Sometimes{Interval: time.Minute}
	lobby := lobby{seats: int(max(min(maxStrangers, maxOpen/2), 1))}
	var open atomic.Int64
	transport.Accept(ctx, l, func(raw net.Conn) {
		if open.Load() >= maxOpen {
			warn.Do(func() { slog.Warn("turning switches away: raise the limit on open files", "connections", maxOpen) })
			_ = raw.Close()
			return
		}
		open.Add(1)
		transport.LimitBackoff(raw, backoffLimit)
		g.begin(ctx, raw, config, watches[rand.N(len(watches))], lobby.seat(raw), func() { open.Add(-1) })
		_ = pace.Wait(ctx) // It fails only when ctx has ended, and Accept sees that too.
	})
	return nil
}

// begin starts a connection's session. It calls shaken when the handshake is over, and ended when the session is.
func (g *Gateway) begin(ctx context.Context, raw net.Conn, config *tls.Config, w *watch, shaken, ended func()) {
	in := &inlet{Eager: transport.Eager{Conn: raw}}
	s := &session{gateway: g, conn: tls.Server(in, config), in: in, watch: w}
	s.ctx, s.cancel = context.WithCancel(ctx)
	w.running.Add(1)
	context.AfterFunc(s.ctx, func() {
		defer w.running.Done()
		defer ended()
		_ = raw.Close()
		w.drop(s)
		g.remove(s)
	})
	w.running.Go(func() {
		ok := s.handshake()
		if shaken(); ok && g.add(s) {
			s.read()
		} else {
			s.close()
		}
	})
}

func (g *Gateway) sweepUntil(ctx context.Context) {
	for tick := time.Tick(sweepEvery); ; {
		select {
		case now := <-tick:
			fresh, _ := g.config.Ring.Fresh()
			promise, _ := g.config.Ring.Plan().Promise()
			for _, r := range g.gate.sweep(now, fresh, promise) {
				g.Refuse(r.entry.Report.Switch, r.entry.Report.Position, ErrStale)
			}
		case <-ctx.Done():
			return
		}
	}
}

// handshake blames nobody when it fails, since nobody has proved who they are.
func (s *session) handshake() bool {
	conn := s.conn
	if conn.SetDeadline(time.Now().Add(handshakeTimeout)) != nil || conn.Handshake() != nil || conn.SetDeadline(time.Time{}) != nil {
		return false
	}
	key, err := transport.PeerKey(conn.ConnectionState())
	p := s.gateway.config.Ring.Plan()
	sw, ok := p.WithKey(key)
	if err != nil || !ok {
		return false
	}
	s.sw, s.name, s.key = sw, p.Switch(sw).Name, key
	s.in.open(s)
	return true
}
