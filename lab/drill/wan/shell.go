package wan

import "net"

// Inner implements gateway.Shell.
func (c *conn) Inner() net.Conn { return c.Conn }

// Transparent implements gateway.Shell.
func (c *conn) Transparent() bool {
	c.reading.Lock()
	defer c.reading.Unlock()
	return c.delay == 0 && len(c.in.packets) == 0 && !c.cut()
}
