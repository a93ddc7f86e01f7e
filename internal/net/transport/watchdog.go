package transport

import (
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// lookEvery is how often a connection is looked at while its data is unacknowledged.
	lookEvery = 250 * time.Millisecond
	// deadAfter retransmission timeouts in a row take about 0.7 s on a short path, and longer on a long one.
	deadAfter = 2
	// The kernel probes a connection that has been quiet for briskProbe.
	briskProbe = time.Second
)

// ErrUnreachable is the reason for which a Watchdog ends a connection.
var ErrUnreachable = errors.New("the other end has stopped acknowledging packets")

// Watchdog is a connection that closes itself when its path is dead. Left alone, TCP retries for a
// quarter of an hour, at intervals that double: after a cut it stays silent for about as long again.
//
// It goes by the kernel's acknowledgements, which a busy or paused server still gives. So it never
// answers an overload with a wave of new handshakes. A quiet connection costs it nothing.
type Watchdog struct {
	net.Conn
	try TryWriter

	mu    sync.Mutex
	timer *time.Timer
	// looking says that the timer is set.
	looking bool
	err     error
}

// Watch returns conn with a watchdog. Its user times the answers.
func Watch(conn net.Conn) *Watchdog {
	probe(conn, briskProbe)
	return &Watchdog{Conn: conn, try: TryWriterOf(conn)}
}

// Inner implements Shell.
func (w *Watchdog) Inner() net.Conn { return w.Conn }

// RoundTrip is that of the connection inside.
func (w *Watchdog) RoundTrip() time.Duration { return RoundTrip(w.Conn) }

// Read implements net.Conn.
func (w *Watchdog) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil && w.err != nil {
		err = w.err
	}
	return n, err
}

// Write implements net.Conn.
func (w *Watchdog) Write(p []byte) (int, error) {
	w.sending()
	return w.Conn.Write(p)
}

// TryWrite implements TryWriter.
func (w *Watchdog) TryWrite(p []byte) int {
	w.sending()
	return w.try.TryWrite(p)
}

// Close implements net.Conn.
func (w *Watchdog) Close() error {
	w.mu.Lock()
	if w.err == nil {
		w.err = net.ErrClosed
	}
	if w.timer != nil {
		w.timer.Stop()
	}
	w.mu.Unlock()
	return w.Conn.Close()
}

func (w *Watchdog) sending() {
	w.mu.Lock()
	defer w.mu.Unlock()
	// Most questions are answered long before the first look, and no path is found dead sooner.
	if w.err == nil && !w.looking {
		w.lookIn(2 * lookEvery)
	}
}

func (w *Watchdog) lookIn(d time.Duration) {
	if w.looking = true; w.timer == nil {
		w.timer = time.AfterFunc(d, w.look)
	} else {
		w.timer.Reset(d)
	}
}

func (w *Watchdog) look() {
	if w.isDead() {
		if c, ok := innermost(w.Conn).(*net.TCPConn); ok {
			_ = c.SetLinger(0) // The kernel would go on retrying.
		}
		_ = w.Conn.Close()
	}
}

func (w *Watchdog) isDead() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.looking = false
	switch state := stateOf(w.Conn); {
	case w.err != nil:
		return false
	case state.timeouts >= deadAfter:
		w.err = ErrUnreachable
	case state.unacknowledged:
		w.lookIn(lookEvery)
	}
	return w.err != nil
}
