package gateway

import (
	"net"
	"syscall"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// Shell is a connection around a socket, which at times does nothing to what is read. A session on
// any other kind of connection but a socket or a Bell keeps a goroutine of its own.
type Shell interface {
	// Inner returns the socket.
	Inner() net.Conn
	// Transparent reports whether Read would now give just what the socket does.
	Transparent() bool
}

// Bell is a connection that is no socket, and does a poller's job itself.
type Bell interface {
	// Idle reports whether Read would wait.
	Idle() bool
	// WhenReadable calls read once, in a new goroutine, as soon as Read would not wait.
	WhenReadable(read func())
}

// errIdle says that a session has been read for now. crypto/tls lets reading go on after a temporary
// error. It does not promise to, and TestIdleSwitchesTakeNoGoroutines would fail if it stopped.
var errIdle net.Error = idleError{}

type idleError struct{}

func (idleError) Error() string   { return "nothing to read" }
func (idleError) Timeout() bool   { return true }
func (idleError) Temporary() bool { return true }

// inlet is the connection under a session's TLS. Its fields belong to whoever reads the session.
type inlet struct {
	transport.Eager
	session *session
	// hello is what was read before the handshake began.
	hello []byte
	// socket is nil if the connection cannot be polled, and shell if it is the socket itself.
	socket syscall.RawConn
	shell  Shell
	bell   Bell
	tryReader
	// relieve is set while the reader is a poll loop's goroutine.
	relieve func(*session)
	// between says that no byte of the next frame has been read, and spent that this turn has had its
	// one read of the socket, which is what keeps a poll loop fair.
	between, spent bool
}

// open ends the handshake, until which the inlet is a plain connection.
func (in *inlet) open(s *session) {
	in.Hurry()
	conn := in.Conn
	in.bell, _ = conn.(Bell)
	if in.shell, _ = conn.(Shell); in.shell != nil {
		conn = in.shell.Inner()
	}
	if c, ok := conn.(syscall.Conn); ok {
		in.socket, _ = c.SyscallConn() // If it is closed, the first read says so.
	}
	in.session = s
}

func (in *inlet) Read(p []byte) (int, error) {
	switch {
	case in.hello != nil:
		n := copy(p, in.hello)
		if in.hello = in.hello[n:]; len(in.hello) == 0 {
			in.hello = nil
		}
		return n, nil
	case in.bell != nil && in.between && in.bell.Idle():
		return 0, errIdle
	case in.socket == nil || in.shell != nil && !in.shell.Transparent():
	case !in.spent:
		in.spent = true
		if n := in.tryRead(in.socket, p); n > 0 {
			return n, nil
		}
		if in.between && in.relieve == nil {
			return 0, errIdle
		}
	case in.between:
		return 0, errIdle
	}
	in.beforeWaiting()
	return in.Conn.Read(p)
}

// beforeWaiting makes the reader's goroutine the session's own.
func (in *inlet) beforeWaiting() {
	if relieve := in.relieve; relieve != nil {
		in.relieve = nil
		relieve(in.session)
	}
}
