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
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
)

const (
	// acceptRate is how many connections a second are taken from the listener's backlog, to see why they call.
	acceptRate = 20_000
	// helloSize reaches past the errand in an agent's client hello.
	helloSize = 512
	// admitEvery is how often the callers are looked at while some wait.
	admitEvery       = 2 * time.Millisecond
	handshakeTimeout = 10 * time.Second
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
	switches := g.config.Ring.Plan().NumSwitches()
	d := &door{ctx: ctx, knock: make(chan struct{}, 1), lobby: lobby{seats: int(max(min(maxStrangers, maxOpen/2), 1))}}
	d.admission = newAdmission(cores.Count(), switches, int(max(min(int64(maxStrangers+switches/2), maxOpen/3), 1)), d.dismiss)
	defer func() {
		running.Wait()
		d.admission.expire(time.Now().Add(time.Hour))
	}()
	defer cancel()
	running.Go(func() { g.sweepUntil(ctx) })
	running.Go(func() { g.raiseAlarms(ctx) })
	running.Go(func() { g.announcePlans(ctx) })
	loops := make([]*pollLoop, g.crew.size)
	for i := range loops {
		p, err := newPoller()
		if err != nil {
			return fmt.Errorf("watching switches' connections: %w", err)
		}
		defer p.close()
		loops[i] = &pollLoop{poller: p, running: &running, sessions: map[uint64]*session{}}
		running.Go(func() { loops[i].run(nil) })
	}

	config := transport.NewIdentity(g.config.Key).Server(func(key transport.Key) error {
		if _, ok := g.config.Ring.Plan().WithKey(key); !ok {
			return errUnknownKey
		}
		return nil
	})
	config.NextProtos = []string{receipt.SwitchProtocol}
	transport.IssueTickets(config, g.config.Key)
	running.Go(func() {
		d.admit(&g.gate, func(c caller) {
			g.begin(ctx, c, config, loops[rand.N(len(loops))], d.lobby.seat(c.conn), func() { d.open.Add(-1) })
		})
	})
	pace, warn := rate.NewLimiter(acceptRate, acceptRate/100), rate.Sometimes{Interval: time.Minute}
	transport.Accept(ctx, l, func(raw net.Conn) {
		if d.open.Add(1) > maxOpen && !d.admission.makeRoom() {
			warn.Do(func() { slog.Warn("turning switches away: raise the limit on open files", "connections", maxOpen) })
			d.dismiss(raw)
			return
		}
		leave := d.lobby.seat(raw)
		running.Go(func() { d.listenTo(raw, leave) })
		_ = pace.Wait(ctx) // It fails only when ctx has ended, and Accept sees that too.
	})
	return nil
}

// begin starts a connection's session. It calls shaken when the handshake is over, and ended when the session is.
func (g *Gateway) begin(ctx context.Context, c caller, config *tls.Config, w *pollLoop, shaken, ended func()) {
	raw := c.conn
	transport.LimitBackoff(raw, backoffLimit)
	in := &inlet{Eager: transport.Eager{Conn: raw}, hello: c.hello}
	s := &session{gateway: g, in: in, pollLoop: w}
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
		ok := s.handshake(config)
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

var warnMismatch = rate.Sometimes{Interval: 10 * time.Second}

// handshake blames nobody when it fails, since nobody has proved who they are.
func (s *session) handshake(config *tls.Config) bool {
	_ = s.in.SetDeadline(time.Now().Add(handshakeTimeout)) // If it is closed, the handshake says so.
	conn := tls.Server(s.in, config)
	err := conn.Handshake()
	if err == nil {
		err = transport.CheckProtocol(conn.ConnectionState())
	}
	if err != nil {
		if other, mismatched := transport.Mismatch(err); mismatched {
			warnMismatch.Do(func() { slog.Warn("refusing a switch's agent", "address", s.in.RemoteAddr(), "reason", other) })
		}
		return false
	}
	state := conn.ConnectionState()
	key, err := transport.PeerKey(state)
	clear(state.PeerCertificates) // The connection shares the list, has no more use for it, and would keep 1.2 KB alive.
	p := s.gateway.config.Ring.Plan()
	sw, ok := p.WithKey(key)
	if err != nil || !ok || s.in.SetDeadline(time.Time{}) != nil {
		return false
	}
	s.conn, s.sw, s.name, s.key = conn, sw, p.Switch(sw).Name, key
	s.in.open(s)
	return true
}
