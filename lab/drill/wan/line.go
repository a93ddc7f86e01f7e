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
	timer  *workers.Timer
	// ring is the method land, bound once.
	ring func()

	mu sync.Mutex
	// flights has one for each delay. landAt is when the timer rings, or zero.
	flights []flight
	landAt  time.Time
}

// flight is the datagrams on their way that have one direction and delay, and so fall due in order.
type flight struct {
	outgoing    bool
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
	now, left := time.Now(), by
	if !outgoing { // It has been on its way since the kernel took it.
		left -= min(max(time.Duration(now.UnixNano()-ends.Arrived), 0), by)
	}
	d := datagrams.Get().(*datagram)
	*d = datagram{due: now.Add(left), ends: ends, data: append(d.data[:0], b...)}
	d.ends.Arrived += int64(by)

	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.IndexFunc(l.flights, func(f flight) bool { return f.outgoing == outgoing && f.delay == by })
	if i < 0 {
		i, l.flights = len(l.flights), append(l.flights, flight{outgoing: outgoing, delay: by})
	}
	if f := &l.flights[i]; f.first != nil {
		f.last.next, f.last = d, d
	} else {
		f.first, f.last = d, d
		l.landBy(d.due)
	}
}

func (l *Line) landBy(due time.Time) {
	if l.landAt.IsZero() || due.Before(l.landAt) {
		l.landAt = due
		l.timer.Set(due, l.ring)
	}
}

// land sends and gives the datagrams that are due.
func (l *Line) land() {
	for now := time.Now(); ; {
		d, outgoing := l.takeDue(now)
		if d == nil {
			return
		}
		if outgoing {
			l.socket.conn.Send(d.data, d.ends)
		} else if take := l.take.Load(); take != nil {
			(*take)(d.data, d.ends)
		}
		d.next = nil
		datagrams.Put(d)
		l.Queue.Drain()
	}
}

// takeDue returns the datagram that has been due for longest. If there is none, it sets the timer.
func (l *Line) takeDue(now time.Time) (_ *datagram, outgoing bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var soonest *flight
	for i := range l.flights {
		if f := &l.flights[i]; f.first != nil && (soonest == nil || f.first.due.Before(soonest.first.due)) {
			soonest = f
		}
	}
	if soonest != nil && passed(soonest.first.due, now) {
		d := soonest.first
		soonest.first = d.next
		return d, soonest.outgoing
	}
	if l.landAt = (time.Time{}); soonest != nil {
		l.landBy(soonest.first.due)
	}
	return nil, false
}
