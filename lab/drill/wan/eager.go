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
	if c.try == nil {
		c.try = transport.TryWriterOf(c.Conn)
	}
	return c.try.TryWrite(p)
}
