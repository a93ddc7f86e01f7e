package wan

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
)

const (
	// window bounds the bytes under way in each direction, as a socket's buffers do.
	window = 4 << 20
	// TCP retransmits after firstRetry, and then after twice as long each time.
	firstRetry = 200 * time.Millisecond
	lastRetry  = 120 * time.Second
	// linger is how long a closed connection goes on trying to deliver.
	linger = 10 * time.Second
)

// A packet is some bytes, or the stream's end, and when it arrives.
type packet struct {
	due  time.Time
	data []byte
	end  error
}

// line is one direction of a connection.
type line struct {
	packets []packet
	size    int
	retry   time.Duration
}

func (l *line) push(p packet) {
	l.packets = append(l.packets, p)
	l.size += len(p.data)
}

func (l *line) pop() {
	l.size -= len(l.packets[0].data)
	l.packets[0] = packet{}
	l.packets = l.packets[1:]
}

// arrived reports whether the first packet is there. One that meets a cut is lost, and is due again
// when TCP would retransmit it.
func (l *line) arrived(now time.Time, cut func() bool) bool {
	if len(l.packets) == 0 || l.packets[0].due.After(now) {
		return false
	}
	if cut() {
		l.retry = min(max(2*l.retry, firstRetry), lastRetry)
		l.packets[0].due = now.Add(l.retry)
		return false
	}
	l.retry = 0
	return true
}

// conn delays a connection both ways. It has no goroutine while it is idle: a timer does the
// writing, and Read itself goes on reading while it waits for earlier bytes to fall due.
type conn struct {
	net.Conn
	delay time.Duration
	cut   func() bool
	// released, unless nil, is called when the socket is closed.
	released func()

	reading sync.Mutex // It is held through Read, and guards in.
	in      line

	mu                          sync.Mutex
	out                         line
	sender                      *time.Timer
	try                         transport.TryWriter
	room                        *sync.Cond
	readDeadline, writeDeadline time.Time
	readWake                    time.Time // It is when the current Read has a packet due.
	armed                       time.Time // It is the socket's read deadline.
	writeErr                    error
	closed                      bool
}

func newConn(raw net.Conn, delay time.Duration, cut func() bool) *conn {
	c := &conn{Conn: raw, delay: delay, cut: cut}
	c.room = sync.NewCond(&c.mu)
	return c
}

// RoundTrip is what the kernel would measure if the delay were real.
func (c *conn) RoundTrip() time.Duration { return 2*c.delay + transport.RoundTrip(c.Conn) }

func passed(deadline, now time.Time) bool { return !deadline.IsZero() && !deadline.After(now) }

func (c *conn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	for len(p) > 0 {
		now := time.Now()
		if c.in.arrived(now, c.cut) {
			return c.deliver(p)
		}
		if err := c.armRead(now); err != nil {
			return 0, err
		}
		if n := len(c.in.packets); n > 0 && (c.in.size >= window || c.in.packets[n-1].end != nil) {
			time.Sleep(min(c.in.packets[0].due.Sub(now), 10*time.Millisecond)) // Nothing more can be read.
			continue
		}
		n, err := c.Conn.Read(p)
		switch {
		case n > 0 && c.delay == 0 && len(c.in.packets) == 0 && !c.cut():
			return n, nil
		case n > 0:
			c.in.push(packet{due: time.Now().Add(c.delay), data: bytes.Clone(p[:n])})
		case !errors.Is(err, os.ErrDeadlineExceeded):
			c.in.push(packet{due: time.Now().Add(c.delay), end: err})
		}
	}
	return 0, nil
}

func (c *conn) deliver(p []byte) (int, error) {
	first := &c.in.packets[0]
	if first.end != nil {
		return 0, first.end
	}
	n := copy(p, first.data)
	first.data = first.data[n:]
	c.in.size -= n
	if len(first.data) == 0 {
		c.in.pop()
	}
	return n, nil
}

// armRead makes the socket's next read end when a packet is due, or at the caller's deadline.
func (c *conn) armRead(now time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.closed:
		return net.ErrClosed
	case passed(c.readDeadline, now):
		return os.ErrDeadlineExceeded
	}
	c.readWake = time.Time{}
	if len(c.in.packets) > 0 {
		c.readWake = c.in.packets[0].due
	}
	return c.arm()
}

func (c *conn) arm() error {
	next := c.readDeadline
	if next.IsZero() || passed(c.readWake, next) {
		next = c.readWake
	}
	if next.Equal(c.armed) {
		return nil
	}
	if c.armed = next; !next.IsZero() && next.Equal(c.readWake) {
		defer clock.WakeIn(time.Until(next))
	}
	return c.Conn.SetReadDeadline(next)
}

func (c *conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if c.delay == 0 && len(c.out.packets) == 0 && !c.cut() {
		c.mu.Unlock()
		return c.Conn.Write(p)
	}
	defer c.mu.Unlock()
	for {
		now := time.Now()
		switch {
		case c.writeErr != nil:
			return 0, c.writeErr
		case passed(c.writeDeadline, now):
			return 0, os.ErrDeadlineExceeded
		case c.out.size < window:
			c.send(packet{due: now.Add(c.delay), data: bytes.Clone(p)})
			return len(p), nil
		}
		c.awaitRoom()
	}
}

func (c *conn) awaitRoom() {
	if !c.writeDeadline.IsZero() {
		defer time.AfterFunc(time.Until(c.writeDeadline), func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.room.Broadcast()
		}).Stop()
	}
	c.room.Wait()
}

// send queues a packet. The timer is set, or transmit is running, whenever the line holds any.
func (c *conn) send(p packet) {
	c.out.push(p)
	if len(c.out.packets) == 1 {
		c.armSender()
	}
}

func (c *conn) armSender() {
	wait := time.Until(c.out.packets[0].due)
	if c.sender == nil {
		c.sender = time.AfterFunc(wait, c.transmit)
	} else {
		c.sender.Reset(wait)
	}
	clock.WakeIn(wait)
}

func (c *conn) transmit() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.out.arrived(time.Now(), c.cut) {
		p := c.out.packets[0]
		if c.delay == 0 {
			_ = c.Conn.SetWriteDeadline(time.Time{}) // It may have passed during a cut.
		}
		c.mu.Unlock()
		var err error
		if p.end != nil {
			err = c.release()
		} else {
			_, err = c.Conn.Write(p.data)
		}
		c.mu.Lock()
		if c.writeErr == nil {
			c.writeErr = err
		}
		c.out.pop()
		c.room.Broadcast()
	}
	if len(c.out.packets) > 0 {
		c.armSender()
	}
}

// Close ends reads and writes at once. The other end learns of it after the bytes before it.
func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.closed = true
	c.writeErr = net.ErrClosed
	c.room.Broadcast()
	if c.delay == 0 && len(c.out.packets) == 0 && !c.cut() {
		return c.release()
	}
	c.send(packet{due: time.Now().Add(c.delay), end: net.ErrClosed})
	time.AfterFunc(linger, func() { _ = c.release() })
	c.readDeadline = time.Unix(1, 0)
	return c.arm()
}

func (c *conn) release() error {
	if c.released != nil {
		c.released()
	}
	return c.Conn.Close()
}

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.readDeadline = t
	return c.arm()
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writeDeadline = t
	c.room.Broadcast()
	if c.delay > 0 {
		return nil // Bytes that Write has taken are sent whatever the deadline.
	}
	return c.Conn.SetWriteDeadline(t)
}
