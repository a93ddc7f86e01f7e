package agent

import (
	"context"
	"crypto/tls"
	"net"
	"sync"

	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/transport"
)

// connection writes without blocking its caller. It has a goroutine only while the socket is full.
type connection struct {
	conn  *tls.Conn
	eager transport.Eager

	mu        sync.Mutex
	finishing bool
}

func (hs *homes) connect(ctx context.Context, member *cert.Member) (*connection, error) {
	c, dial := new(connection), hs.agent.config.Dial
	if dial == nil {
		dial = transport.TCP{}.Dial
	}
	conn, err := hs.identity.Dial(ctx, func(ctx context.Context, address string) (_ net.Conn, err error) {
		c.eager.Conn, err = dial(ctx, address)
		return &c.eager, err
	}, member.SwitchAddress, member.Key.Public().Array())
	if err != nil {
		return nil, err
	}
	c.conn = conn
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
