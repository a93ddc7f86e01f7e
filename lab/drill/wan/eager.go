package wan

import (
	"bytes"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// TryWrite implements transport.TryWriter.
func (c *conn) TryWrite(p []byte) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.writeErr != nil || c.out.size >= window:
		return 0
	case c.delay > 0 || len(c.out.packets) > 0 || c.cut():
		c.send(packet{due: time.Now().Add(c.delay), data: bytes.Clone(p)})
		return len(p)
	}
	return c.tryWrite(p)
}

func (c *conn) tryWrite(p []byte) int {
	if c.try == nil {
		c.try = transport.TryWriterOf(c.Conn)
	}
	return c.try.TryWrite(p)
}

// tryTransmit is transmit for a goroutine that must not wait. It leaves to another whatever would.
func (c *conn) tryTransmit() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.out.arrived(time.Now(), c.cut) {
		p := &c.out.packets[0]
		n := 0
		if p.end == nil {
			n = c.tryWrite(p.data)
		}
		if p.data, c.out.size = p.data[n:], c.out.size-n; n == 0 || len(p.data) > 0 {
			go c.transmit()
			return
		}
		c.out.pop()
		c.room.Broadcast()
	}
	if len(c.out.packets) > 0 {
		c.armSender()
	}
}
