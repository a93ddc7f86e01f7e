package gateway

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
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
	// maxStrangers bounds the connections that have yet to show a key.
	maxStrangers = 4096
	// spareFiles are kept for the disk, the peers and the readers.
	spareFiles = 512
)

var errUnknownKey = errors.New("the plan lists no switch with this key")

// Serve accepts switches until ctx ends, and returns once all their connections are closed.
func (g *Gateway) Serve(ctx context.Context, l net.Listener) error {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return fmt.Errorf("reading the limit on open files: %w", err)
	}
	limit := int64(min(files.Cur, 1<<30))
	g.serve(ctx, l, cmp.Or(int64(g.config.Connections), limit-min(spareFiles, limit/2)))
	return nil
}

func (g *Gateway) serve(ctx context.Context, l net.Listener, maxOpen int64) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { g.sweepUntil(ctx) })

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
		leave := lobby.seat(raw)
		running.Go(func() {
			defer open.Add(-1)
			defer raw.Close()
			defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
			s, ok := g.handshake(ctx, tls.Server(raw, config))
			if leave(); ok {
				s.run()
			}
		})
		_ = pace.Wait(ctx) // It fails only when ctx has ended, and Accept sees that too.
	})
}

func (g *Gateway) sweepUntil(ctx context.Context) {
	for tick := time.Tick(sweepEvery); ; {
		select {
		case now := <-tick:
			fresh, _ := g.config.Ring.Fresh()
			g.gate.sweep(now, fresh)
		case <-ctx.Done():
			return
		}
	}
}

// handshake blames nobody when it fails, since nobody has proved who they are.
func (g *Gateway) handshake(ctx context.Context, conn *tls.Conn) (*session, bool) {
	if conn.SetDeadline(time.Now().Add(handshakeTimeout)) != nil || conn.Handshake() != nil || conn.SetDeadline(time.Time{}) != nil {
		return nil, false
	}
	key, err := transport.PeerKey(conn.ConnectionState())
	p := g.config.Ring.Plan()
	sw, ok := p.WithKey(key)
	if err != nil || !ok {
		return nil, false
	}
	s := &session{gateway: g, conn: conn, sw: sw, name: p.Switch(sw).Name, key: key}
	s.ctx, s.cancel = context.WithCancel(ctx)
	return s, true
}

// lobby holds the connections that have yet to show a key. When it is full a newcomer displaces the
// oldest, so strangers that say nothing can neither use up the files nor keep a switch out.
type lobby struct {
	seats int

	mu      sync.Mutex
	waiting list.List
}

func (l *lobby) seat(conn net.Conn) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting.Len() >= l.seats {
		_ = l.waiting.Remove(l.waiting.Front()).(net.Conn).Close()
	}
	seat := l.waiting.PushBack(conn)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.waiting.Remove(seat)
	}
}
