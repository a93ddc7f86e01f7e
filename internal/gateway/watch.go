package gateway

import (
	"net"
	"runtime"
	"sync"
	"syscall"

	"github.com/cairn-sdn/cairn/internal/transport"
)

// pollBatch is how many sessions a watch reads before it lets other goroutines run.
const pollBatch = 32

// watch reads many sessions with one goroutine. A goroutine for each would hold a stack that every
// collection scans and shrinks, and a burst would put a thousand of them ahead of the next vote.
// A session that has to wait keeps that goroutine, and the watch goes on with a new one.
type watch struct {
	poller  *poller
	running *sync.WaitGroup

	mu       sync.Mutex
	sessions map[uint64]*session
	lastID   uint64
}

// run reads the sessions that are ready, and then others as they become so.
func (w *watch) run(ready []uint64) {
	var batch [pollBatch]uint64
	var relieved bool
	relieve := func(s *session) {
		w.drop(s)
		relieved = true
		w.running.Go(func() { w.run(ready) })
	}
	for {
		for len(ready) > 0 {
			s := w.find(ready[0])
			if ready = ready[1:]; s == nil {
				continue
			}
			s.in.relieve = relieve
			if s.read(); relieved {
				return
			}
		}
		var err error
		if ready, err = w.poller.wait(batch[:0]); err != nil {
			return
		}
		if len(ready) == pollBatch {
			runtime.Gosched()
		}
	}
}

func (w *watch) find(id uint64) *session {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.sessions[id]
}

// take makes the reading of a session the watch's job, if it can.
func (w *watch) take(s *session) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lastID++; s.ctx.Err() != nil || w.poller.add(s.in.socket, w.lastID) != nil {
		return false
	}
	s.watchID, w.sessions[w.lastID] = w.lastID, s
	return true
}

func (w *watch) drop(s *session) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sessions[s.watchID] != nil {
		delete(w.sessions, s.watchID)
		_ = w.poller.remove(s.in.socket) // Closing a socket removes it too.
	}
}

// Shell is a connection around a socket, which at times does nothing to what is read. A session on
// any other kind of connection but a socket keeps a goroutine of its own.
type Shell interface {
	// Inner returns the socket.
	Inner() net.Conn
	// Transparent reports whether Read would now give just what the socket does.
	Transparent() bool
}

// errIdle says that a session has been read for now. TLS lets reading go on after a temporary error.
var errIdle net.Error = idleError{}

type idleError struct{}

func (idleError) Error() string   { return "nothing to read" }
func (idleError) Timeout() bool   { return true }
func (idleError) Temporary() bool { return true }

// inlet is the connection under a session's TLS. Its fields belong to whoever reads the session.
type inlet struct {
	transport.Eager
	session *session
	// socket is nil if the connection cannot be watched, and shell if it is the socket itself.
	socket syscall.RawConn
	shell  Shell
	// relieve is set while the reader is a watch's goroutine.
	relieve func(*session)
	// between says that no byte of the next frame has been read, and spent that this turn has had its
	// one read of the socket, which is what keeps a watch fair.
	between, spent bool
}

// open ends the handshake, until which the inlet is a plain connection.
func (in *inlet) open(s *session) {
	in.Hurry()
	conn := in.Conn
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
	case in.socket == nil || in.shell != nil && !in.shell.Transparent():
	case !in.spent:
		in.spent = true
		if n := tryRead(in.socket, p); n > 0 {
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
