package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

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
type conversation struct{ stopWriting, stop context.CancelFunc }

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
	if l.current == c {
		l.current = nil
	}
}

func (l *line) connected() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current != nil && !l.failed.Load()
}

// converse carries a channel on a connection, which it reads through from, until that ends or is replaced.
func (m *Mesh) converse(conn *tls.Conn, from *ear, p *peer, channel Channel) {
	ctx, stop := context.WithCancel(p.ctx)
	defer stop()
	writing, stopWriting := context.WithCancel(ctx)
	l, c := &p.lines[channel], &conversation{stopWriting, stop}
	l.attach(c)
	defer l.detach(c)
	defer closeWith(ctx, conn.NetConn())()
	m.tasks.Go(func() { p.out[channel].serve(writing, conn) })
	m.tasks.Go(func() {
		beat(writing, p.out[channel], from, channel, !m.calls(p, channel), paddingTurn(m.config.Self, p.id))
	})
	switch err := m.read(ctx, from, p, channel); {
	case errors.Is(err, ErrMalformed) || errors.Is(err, transport.ErrFrameSize):
		m.config.Offence(p.name, Abuse{p.id, err})
	case channel == Normal && writing.Err() == nil && !errors.Is(err, errCutOff) && !errors.Is(err, errBacklog):
		p.in[channel].hangUp()
		m.config.Arrived()
	}
}

func (m *Mesh) read(ctx context.Context, from *ear, p *peer, channel Channel) error {
	in := p.in[channel]
	// A peer that is in debt cannot get round its token bucket by calling again.
	if err := in.limiter.WaitN(ctx, leastCharge); err != nil {
		return err
	}
	defer m.config.Arrived()
	var header transport.FrameReader
	var lag lag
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
		if len(from.hear(time.Now(), frame, channel)) == 0 {
			err = in.pass(ctx, len(frame))
		} else {
			err = in.put(ctx, frame, channel)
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
