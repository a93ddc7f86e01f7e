package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/express"
	"github.com/cairn-sdn/cairn/internal/net/transport"
)

const (
	// readBuffer holds one TLS record.
	readBuffer = 16 << 10
	// handoverGrace is how long a connection is still read once it has been replaced. That is no time for a backlog
	// that is out of date.
	handoverGrace = 100 * time.Millisecond
)

// line is one channel to one peer. One connection at a time carries it, in both directions.
type line struct {
	// failed is set from when the heartbeats stop or fall behind until the connection is replaced. Only the caller sets it.
	failed atomic.Bool

	mu            sync.Mutex
	current, last *conversation
}

// conversation is a connection's time on a line.
type conversation struct {
	stopWriting, stop context.CancelFunc
	ear               *ear
	// link is nil on the Bulk channel.
	link *express.Link
}

// attach makes a conversation the current one. The one before has a moment to deliver what it still holds.
func (l *line) attach(c *conversation) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.last != nil {
		l.last.stop()
	}
	if l.last, l.current = l.current, c; l.last != nil {
		l.last.stopWriting()
		time.AfterFunc(handoverGrace, l.last.stop)
	}
	l.failed.Store(false)
}

func (l *line) detach(c *conversation) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch c {
	case l.current:
		l.current = nil
	case l.last:
		l.last = nil
	}
}

// open returns the last conversation and the current one. Each is nil once it has ended.
func (l *line) open() [2]*conversation {
	l.mu.Lock()
	defer l.mu.Unlock()
	return [...]*conversation{l.last, l.current}
}

func (l *line) now() *conversation { return l.open()[1] }

func (l *line) connected() bool {
	c := l.now()
	return c != nil && !l.failed.Load() && c.ear.silence() < silenceLimit
}

// converse carries a channel on a connection, which it reads through from, until that ends or is replaced.
func (m *Mesh) converse(conn *tls.Conn, from *ear, p *peer, channel Channel) {
	ctx, stop := context.WithCancel(p.ctx)
	defer stop()
	writing, stopWriting := context.WithCancel(ctx)
	defer closeWith(ctx, conn.NetConn())()
	l, c := &p.lines[channel], &conversation{stopWriting: stopWriting, stop: stop, ear: from}
	if channel == Normal {
		state := conn.ConnectionState()
		var err error
		if c.link, err = express.New(time.Now(), state.ExportKeyingMaterial, m.calls(p, channel), func(at time.Time, position uint64, frame []byte) {
			p.dropped.Add(p.out[Normal].push(queued{at, frame, position, conn}))
		}); err != nil {
			return
		}
	}
	l.attach(c)
	m.tasks.Go(func() { p.out[channel].serve(writing, conn) })
	m.tasks.Go(func() {
		beat(writing, p.out[channel], from, channel, !m.calls(p, channel), paddingTurn(m.config.Self, p.id))
	})
	err := m.read(ctx, from, p, channel, c.link)
	switch l.detach(c); {
	case errors.Is(err, ErrMalformed) || errors.Is(err, transport.ErrFrameSize):
		m.config.Offence(p.name, Abuse{p.id, err})
	case channel == Normal && writing.Err() == nil && !errors.Is(err, errCutOff) && !errors.Is(err, errBacklog):
		p.in[channel].hangUp()
		m.config.Arrived()
	}
}

func (m *Mesh) read(ctx context.Context, from *ear, p *peer, channel Channel, link *express.Link) error {
	in := p.in[channel]
	// A peer that is in debt cannot get round its token bucket by calling again.
	if err := in.limiter.WaitN(ctx, leastCharge); err != nil {
		return err
	}
	defer m.config.Arrived()
	var header transport.FrameReader
	var lag lag
	var next place
	for frames := bufio.NewReaderSize(from, readBuffer); ; {
		if err := p.serveCutOff(ctx); err != nil {
			return err
		}
		frame, err := readFrame(&header, frames, channel)
		if err != nil {
			return err
		}
		p.received.Add(uint64(transport.FrameHeaderSize + len(frame)))
		if channel == Normal && lag.tooLong(time.Now(), in) { // Bulk is only slowed, as a catch-up may fill it.
			return errBacklog
		}
		at := next
		if next = placeIn(frame, link); next.link != nil && at.link == nil {
			continue // It is paid for with its message.
		}
		if next.link != nil || len(from.hear(time.Now(), frame, channel)) == 0 {
			err = in.pass(ctx, len(frame))
		} else {
			err = in.put(ctx, frame, channel, at)
		}
		if err != nil {
			return err
		}
		// Messages that came together share a turn.
		if waiting := len(in.queue); waiting > 0 && !transport.FrameBuffered(frames) || waiting >= turnMessages {
			m.config.Arrived()
		}
	}
}
