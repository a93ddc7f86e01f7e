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
	// glanceEvery takes its place while there is only silence to see: all data is acknowledged, or the stream
	// is no socket. In an overload that holds for nearly every connection.
	glanceEvery = 2 * time.Second
	// deadAfter retransmission timeouts in a row take about 0.7 s on a short path, and longer on a long one.
	deadAfter = 2
	// The kernel probes a quiet connection after briskProbe while an answer is awaited, and otherwise
	// after idleProbe, since a controller has thousands of idle ones.
	briskProbe, idleProbe = time.Second, 7 * time.Second
	// muteAfter is how long the other end may acknowledge a question and say nothing, as a proxy in
	// front of a dead server does. An overloaded server may be as slow, so this is a last resort.
	muteAfter = 20 * time.Second
)

// The reasons for which a Watchdog ends a connection.
var (
	ErrUnreachable = errors.New("the other end has stopped acknowledging packets")
	ErrMute        = errors.New("the other end takes data, but has stopped answering")
)

// Watchdog is a connection that closes itself when its path is dead. Left alone, TCP retries for a
// quarter of an hour, at intervals that double: after a cut it stays silent for about as long again.
//
// It goes by the kernel's acknowledgements, which a busy or paused server still gives. So it never
// answers an overload with a wave of new handshakes. A quiet connection costs it nothing.
type Watchdog struct {
	net.Conn
	waiting func() bool
	try     TryWriter
	socket  bool

	mu    sync.Mutex
	timer *time.Timer
	// wait is what the timer was set to, or 0 if it is not set.
	wait time.Duration
	// brisk says that the kernel probes after briskProbe.
	brisk bool
	// asked says that nothing has been read since the last write, and mute for about how long that has mattered.
	asked bool
	mute  time.Duration
	err   error
}

// Watch returns conn with a watchdog. Waiting reports whether its user now awaits something from the
// other end. If it is nil, the connection is always probed briskly, and its user times the answers.
func Watch(conn net.Conn, waiting func() bool) *Watchdog {
	w := &Watchdog{Conn: conn, waiting: waiting, try: TryWriterOf(conn), brisk: waiting == nil}
	WithSocket(conn, func(int) { w.socket = true })
	w.probe()
	return w
}

func (w *Watchdog) probe() {
	if w.brisk {
		probe(w.Conn, briskProbe)
	} else {
		probe(w.Conn, idleProbe)
	}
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
	if n > 0 {
		w.asked, w.mute = false, 0
	}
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

// Answered says that the user has all that it waited for. That spares the next look, which costs as much as a write.
func (w *Watchdog) Answered() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.wait > 0 && !w.asked && !w.brisk && w.timer.Stop() {
		w.wait = 0
	}
}

// Expect says that the user has begun to wait for the other end, though it may have written nothing. A look
// follows, and with it the brisk probes.
func (w *Watchdog) Expect() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil && w.wait == 0 {
		w.lookIn(lookEvery)
	}
}

func (w *Watchdog) sending() {
	w.mu.Lock()
	defer w.mu.Unlock()
	// Most questions are answered long before the first look, and no path is found dead sooner.
	first := glanceEvery
	if w.socket {
		first = 2 * lookEvery
	}
	if w.asked = true; w.err == nil && (w.wait == 0 || w.wait > first) {
		w.lookIn(first)
	}
}

func (w *Watchdog) lookIn(d time.Duration) {
	if w.wait = d; w.timer == nil {
		w.timer = time.AfterFunc(d, w.look)
	} else {
		w.timer.Reset(d)
	}
}

func (w *Watchdog) look() {
	if w.isDead(w.waiting != nil && w.waiting()) {
		if c, ok := innermost(w.Conn).(*net.TCPConn); ok {
			_ = c.SetLinger(0) // The kernel would go on retrying.
		}
		_ = w.Conn.Close()
	}
}

func (w *Watchdog) isDead(waiting bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	state := stateOf(w.Conn)
	if w.mute += w.wait; !waiting || !w.asked {
		w.mute = 0
	}
	switch {
	case w.err != nil:
		return false
	case state.timeouts >= deadAfter:
		w.err = ErrUnreachable
	case w.mute >= muteAfter:
		w.err = ErrMute
	}
	if w.waiting != nil && w.brisk != waiting {
		w.brisk = waiting
		w.probe()
	}
	switch w.wait = 0; {
	case w.err != nil:
	case state.unacknowledged:
		w.lookIn(lookEvery)
	case waiting:
		w.lookIn(glanceEvery)
	}
	return w.err != nil
}
