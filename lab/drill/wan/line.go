package wan

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/workers"
)

// overtakenBy is how much longer a datagram takes that is reordered.
const overtakenBy = 10 * time.Millisecond

// Line is the transport.UDPConn of the switches that share one socket. It delays both directions, and gives what it
// receives by a queue's calls.
type Line struct {
	// Queue is for whatever the datagrams cause. It is drained after each.
	Queue  *workers.Queue
	socket *Socket
	number uint8
	take   atomic.Pointer[func([]byte, transport.Ends)]
	// out is on a prompt queue, since a network does not wait for its switches' cores.
	in, out course
}

// course is the datagrams on their way in one direction.
type course struct {
	timer *workers.Timer
	// ring calls land.
	ring func()

	mu sync.Mutex
	// flights has one for each delay. landAt is when the timer rings, or zero.
	flights []flight
	landAt  time.Time
}

// flight is the datagrams that have one delay, and so fall due in order.
type flight struct {
	delay       time.Duration
	first, last *datagram
}

type datagram struct {
	next *datagram
	due  time.Time
	ends transport.Ends
	data []byte
}

var datagrams = sync.Pool{New: func() any { return &datagram{data: make([]byte, 0, transport.MaxDatagram)} }}

func newLine(s *Socket, number int, q, prompt *workers.Queue) *Line {
	l := &Line{Queue: q, socket: s, number: uint8(number)}
	l.in.timer, l.in.ring = q.NewTimer(), func() { l.in.land(l.give) }
	l.out.timer, l.out.ring = prompt.NewTimer(), func() { l.out.land(s.conn.Send) }
	return l
}

func (l *Line) give(b []byte, from transport.Ends) {
	if take := l.take.Load(); take != nil {
		(*take)(b, from)
	}
	l.Queue.Drain()
}

// Serve gives each datagram once it has come the whole way.
func (l *Line) Serve(take func([]byte, transport.Ends)) error {
	l.take.Store(&take)
	<-l.socket.closed
	return l.socket.err
}

// Close closes all the lines of the socket.
func (l *Line) Close() error { return l.socket.Close() }

// Send sends a datagram on its way, unless it would not fit the MTU.
func (l *Line) Send(b []byte, to transport.Ends) {
	if len(b) > transport.MaxDatagram {
		return
	}
	if a := l.socket.access; a.overheard.Load() == nil {
		a.overheard.Store(&datagram{data: bytes.Clone(b), ends: to})
	}
	to.Socket = l.number
	l.launch(b, to, true)
}

func (l *Line) launch(b []byte, ends transport.Ends, outgoing bool) {
	a := l.socket.access
	switch luck, delay := rand.Float64(), a.delayTo(ends.Remote); {
	case luck < a.Loss:
	case luck < 2*a.Loss:
		l.delay(b, ends, outgoing, delay+overtakenBy)
	case luck < 3*a.Loss:
		l.delay(b, ends, outgoing, delay)
		fallthrough
	default:
		l.delay(b, ends, outgoing, delay)
	}
}

func (l *Line) delay(b []byte, ends transport.Ends, outgoing bool, by time.Duration) {
	if outgoing && by == 0 {
		l.socket.conn.Send(b, ends)
		return
	}
	c, now, left := &l.out, time.Now(), by
	if !outgoing { // It has been on its way since the kernel took it.
		c, left = &l.in, by-min(max(time.Duration(now.UnixNano()-ends.Arrived), 0), by)
	}
	d := datagrams.Get().(*datagram)
	*d = datagram{due: now.Add(left), ends: ends, data: append(d.data[:0], b...)}
	d.ends.Arrived += int64(by)
	c.add(d, by)
}

func (c *course) add(d *datagram, delay time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.flights, func(f flight) bool { return f.delay == delay })
	if i < 0 {
		i, c.flights = len(c.flights), append(c.flights, flight{delay: delay})
	}
	if f := &c.flights[i]; f.first != nil {
		f.last.next, f.last = d, d
	} else {
		f.first, f.last = d, d
		c.landBy(d.due)
	}
}

func (c *course) landBy(due time.Time) {
	if c.landAt.IsZero() || due.Before(c.landAt) {
		c.landAt = due
		c.timer.Set(due, c.ring)
	}
}

// land lends each datagram that is due.
func (c *course) land(to func([]byte, transport.Ends)) {
	now := time.Now()
	for d := c.takeDue(now); d != nil; d = c.takeDue(now) {
		to(d.data, d.ends)
		d.next = nil
		datagrams.Put(d)
	}
}

// takeDue returns the datagram that has been due for longest. If there is none, it sets the timer.
func (c *course) takeDue(now time.Time) *datagram {
	c.mu.Lock()
	defer c.mu.Unlock()
	var soonest *flight
	for i := range c.flights {
		if f := &c.flights[i]; f.first != nil && (soonest == nil || f.first.due.Before(soonest.first.due)) {
			soonest = f
		}
	}
	if soonest != nil && passed(soonest.first.due, now) {
		d := soonest.first
		soonest.first = d.next
		return d
	}
	if c.landAt = (time.Time{}); soonest != nil {
		c.landBy(soonest.first.due)
	}
	return nil
}
