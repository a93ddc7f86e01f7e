package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// After a partition TCP may back off for as long as the partition lasted, and it repeats a
// connection request only after a second. So the mesh relies on neither: it replaces a connection
// whose heartbeats stop or fall behind in either direction, and starts new attempts while older ones are still waiting.
const (
	heartbeatEvery = 200 * time.Millisecond
	silenceLimit   = 600 * time.Millisecond
	attemptEvery   = 150 * time.Millisecond
	// answeredPause is the wait once the peer's machine has taken a connection. The network then works
	// and the peer is slow, and more handshakes would starve it further.
	answeredPause  = 750 * time.Millisecond
	handshakeLimit = 3 * time.Second
	// refusedPause is the wait after an attempt that failed outright, as when the peer is starting.
	refusedPause = 50 * time.Millisecond
	// outsiderPause is the wait once both sides know that the caller is no member. Each such call counts as bad input.
	outsiderPause = time.Second
	// quietFor keeps a short outage out of the log.
	quietFor = 2 * time.Second
)

// greeting is the first that each side sends, when it has chosen the connection.
var greeting = []byte{0}

// calls reports whether this controller makes a channel's connection to a peer. Each of a pair makes one, so each
// learns whether it can reach the other.
func (m *Mesh) calls(p *peer, channel Channel) bool {
	return (m.config.Self < p.id) == (channel == Normal)
}

// maintain keeps one channel to a peer connected. A failing connection stays in use until its
// replacement is up, so a false alarm costs only a handshake.
func (m *Mesh) maintain(p *peer, channel Channel) {
	for {
		began := time.Now()
		conn := m.connect(p, channel)
		if conn == nil {
			return
		}
		if at, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
			p.reached.Store(new(at.AddrPort()))
		}
		e, ended := newEar(conn), make(chan struct{})
		m.tasks.Go(func() {
			defer close(ended)
			_, _ = conn.Write(greeting) // A failure is met again in reading.
			m.converse(conn, e, p, channel)
		})
		e.awaitFailure(ended)
		p.lines[channel].failed.Store(true)
		time.Sleep(refusedPause - time.Since(began)) // A peer that hangs up at once must not make us spin.
	}
}

// connect returns the first connection that the peer admits, or nil once the peer is dropped.
func (m *Mesh) connect(p *peer, channel Channel) *tls.Conn {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	answered, connected, failed := make(chan struct{}), make(chan *tls.Conn), make(chan error)
	next, began, logged := time.NewTimer(0), time.Now(), false
	defer next.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-next.C:
			next.Reset(attemptEvery)
			m.tasks.Go(func() { m.attempt(ctx, p, channel, answered, connected, failed) })
		case <-answered:
			next.Reset(answeredPause)
		case conn := <-connected:
			if logged {
				m.config.Log.Info("reached a peer again", "peer", p.name)
			}
			return conn
		case err := <-failed:
			if next.Reset(refusedPause); errors.Is(err, errUnknown) && m.config.Lineage().Roster().Member(m.config.Self) == nil {
				next.Reset(outsiderPause)
			}
			if !logged && time.Since(began) > quietFor {
				logged = true
				m.config.Log.Warn("cannot reach a peer", "peer", p.name, "address", p.address, "error", err)
			}
		}
	}
}

func (m *Mesh) attempt(ctx context.Context, p *peer, channel Channel, answered chan<- struct{}, connected chan<- *tls.Conn, failed chan<- error) {
	conn, err := m.dial(ctx, p, channel, answered)
	other, mismatched := errors.AsType[transport.ProtocolError](err)
	if p.otherProtocol.Store(other.Theirs); mismatched {
		err = other
	}
	if err != nil {
		offer(ctx, failed, err)
	} else if !offer(ctx, connected, conn) {
		_ = conn.NetConn().Close()
	}
}

// offer sends a value, and reports whether it was taken before ctx ended.
func offer[T any](ctx context.Context, to chan<- T, value T) bool {
	select {
	case to <- value:
		return true
	case <-ctx.Done():
		return false
	}
}

// dial returns once the greeting shows that the peer has admitted us.
func (m *Mesh) dial(ctx context.Context, p *peer, channel Channel, answered chan<- struct{}) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeLimit)
	defer cancel()
	raw, err := m.config.Dial(ctx, p.address)
	if err != nil {
		return nil, err
	}
	offer(ctx, answered, struct{}{})
	keep := context.AfterFunc(ctx, func() { _ = raw.Close() })
	config := m.config.Identity.Client(p.key)
	config.NextProtos = []string{protocols[channel]}
	conn := tls.Client(&transport.Eager{Conn: raw}, config)
	first := make([]byte, 1)
	if _, err = conn.Read(first); err == nil && first[0] == whoAreYou {
		err = m.introduce(conn, m.config.Lineage())
	}
	if !keep() {
		return nil, fmt.Errorf("no answer: %w", ctx.Err())
	}
	if err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}
