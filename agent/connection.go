package agent

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/transport"
)

// connection writes without blocking its caller. It has a goroutine only while the socket is full.
type connection struct {
	conn  *tls.Conn
	eager transport.Eager
	// open is set once the handshake is over.
	open atomic.Bool

	mu        sync.Mutex
	finishing bool
}

// connect dials a home, and dials again after each pause for as long as no dial has ended.
func (hs *homes) connect(ctx context.Context, member *cert.Member, pause func(context.Context)) (*connection, error) {
	c, dial := new(connection), hs.agent.config.Dial
	if dial == nil {
		dial = transport.TCP{}.Dial
	}
	conn, err := hs.identity.Dial(ctx, func(ctx context.Context, address string) (net.Conn, error) {
		raw, err := transport.Insist(ctx, dial, address, pause)
		if err != nil {
			return nil, err
		}
		c.eager.Conn = transport.Watch(raw, func() bool { return !c.open.Load() || hs.agent.awaitsHome() })
		return &c.eager, nil
	}, member.SwitchAddress, member.Key.Public().Array())
	if err != nil {
		return nil, err
	}
	c.conn = conn
	c.open.Store(true)
	c.eager.Hurry()
	return c, nil
}

// send writes frames, or closes the connection if the home has left too much unread.
func (c *connection) send(frames []byte) {
	if _, err := c.conn.Write(frames); err != nil {
		c.close()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.finishing && c.eager.Behind() {
		c.finishing = true
		go c.finish()
	}
}

func (c *connection) finish() {
	for more := true; more; {
		if c.eager.Finish() != nil {
			c.close()
			return
		}
		c.mu.Lock()
		more = c.eager.Behind()
		c.finishing = more
		c.mu.Unlock()
	}
}

// close skips TLS's farewell, which could block.
func (c *connection) close() { _ = c.eager.Close() }
