package transport

import (
	"net"
	"syscall"
	"time"
)

// RoundTrip returns the shortest round trip that a connection has lately shown, or 0 if that is not
// known. The kernel measures it, so it costs no packet, and leaves out how busy either program is.
// A connection that is no TCP socket may tell it with a method RoundTrip() time.Duration.
func RoundTrip(conn net.Conn) (d time.Duration) {
	switch c := conn.(type) {
	case interface{ RoundTrip() time.Duration }:
		return c.RoundTrip()
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { d = socketRoundTrip(fd) }) // A closed socket has none.
		}
	}
	return d
}
