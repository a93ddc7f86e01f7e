package agent

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
)

// connection writes without blocking its caller. It has a goroutine only while the socket is full.
type connection struct {
	conn     *tls.Conn
	eager    transport.Eager
	watchdog *transport.Watchdog
	// open is set once the handshake is over.
	open atomic.Bool

	mu        sync.Mutex
	finishing bool
}

// connect dials a home, and dials again after each pause for as long as no dial has ended.
func (h *home) connect(ctx context.Context, pause func(context.Context)) (*connection, error) {
	hs, member := h.homes, h.member
	c, dial := new(connection), hs.agent.config.Dial
	if dial == nil {
		dial = transport.TCP{}.Dial
	}
	dialling, stop := context.WithTimeout(ctx, dialTimeout)
	raw, err := transport.Insist(dialling, dial, member.SwitchAddress, pause)
	stop()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	call := hs.calls.begin(cancel)
	errand := call.errand
	ctx, stop = context.WithTimeout(ctx, errand.Wait()+handshakeTimeout)
	defer stop()
	c.watchdog = transport.Watch(raw, func() bool {
		if !c.open.Load() {
			return call.pressing()
		}
		return hs.agent.awaitsHome()
	})
	c.eager.Conn = c.watchdog
	config := hs.identity.Client(member.Key.Public().Array())
	h.ticket.Use(config)
	config.NextProtos = []string{errand.Protocol(), receipt.SwitchProtocol}
	c.conn = tls.Client(&c.eager, config)
	err = c.conn.HandshakeContext(ctx)
	if hs.calls.finish(call, err == nil); err != nil {
		c.close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", member.SwitchAddress, cmp.Or(context.Cause(ctx), err))
	}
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
