package transport

import (
	"net"
	"syscall"
	"time"
)

// Shell is a connection around another, which Inner returns.
type Shell interface{ Inner() net.Conn }

// innermost returns the connection under all shells.
func innermost(conn net.Conn) net.Conn {
	for {
		shell, ok := conn.(Shell)
		if !ok {
			return conn
		}
		conn = shell.Inner()
	}
}

// WithSocket calls do with each descriptor of a listener, a connection or a UDPConn, unless it is closed or has none.
func WithSocket(socket any, do func(fd int)) {
	if several, ok := socket.(interface{ eachSocket(func(fd int)) }); ok {
		several.eachSocket(do)
	}
	if conn, ok := socket.(net.Conn); ok {
		socket = innermost(conn)
	}
	if s, ok := socket.(syscall.Conn); ok {
		if raw, err := s.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { do(int(fd)) })
		}
	}
}

// tcpState is what the kernel knows of a connection. It is zero on other systems than Linux.
type tcpState struct {
	roundTrip time.Duration
	// unacknowledged says that data is under way, and timeouts is how often in a row TCP has given up waiting for it.
	unacknowledged bool
	timeouts       int
	// hungUp says that the other end has closed or reset the connection.
	hungUp bool
}

func stateOf(conn net.Conn) (s tcpState) {
	WithSocket(conn, func(fd int) { s = socketState(fd) })
	return s
}

// RoundTrip returns the shortest round trip that a connection has lately shown, or 0 if that is not
// known. The kernel measures it, so it costs no packet, and leaves out how busy either program is.
// A connection that is no TCP socket may tell it with a method RoundTrip() time.Duration.
func RoundTrip(conn net.Conn) time.Duration {
	if c, ok := conn.(interface{ RoundTrip() time.Duration }); ok {
		return c.RoundTrip()
	}
	return stateOf(conn).roundTrip
}

// HungUp reports whether the other end is known to have ended a connection, though some of its bytes may be unread.
func HungUp(conn net.Conn) bool { return stateOf(conn).hungUp }

// probe has the kernel ask whether the other end is still there, after that much silence. It ends the
// connection if three such questions, a second apart, get no answer.
func probe(conn net.Conn, idle time.Duration) {
	if c, ok := innermost(conn).(*net.TCPConn); ok {
		_ = c.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: idle, Interval: time.Second, Count: 3}) // It may be closed.
	}
}

// LimitBackoff is for the accepting end of a connection that the caller keeps with a [Watchdog]. The
// kernel then ends it once data has gone untaken for that long, rather than retry ever more seldom.
// The caller's next packet is answered with a reset, and it dials again.
func LimitBackoff(conn net.Conn, limit time.Duration) {
	// Under this limit one lost probe ends the connection, so probing is mostly left to the caller.
	const probeAfter = 5 * time.Minute
	probe(conn, probeAfter)
	WithSocket(conn, func(fd int) { setUserTimeout(fd, limit) })
}
