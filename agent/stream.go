package agent

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// connectWithin outlasts the time for which a crowded controller may put a handshake off.
	connectWithin = 12 * time.Second
	// answerWithin is how long a stream may leave a probe unanswered. A cut closes no connection, and TCP
	// retries ever more seldom, so a new one is then quicker.
	answerWithin = 2 * time.Second
	// stallLimit is how long a message may pause on its way. TCP takes seconds to mend a few losses on a full line.
	stallLimit = 10 * time.Second
	// tellEvery paces the word that bytes are arriving.
	tellEvery = 100 * time.Millisecond
	// redialAfter spaces the dials of one controller. Messages that have waited queueLife for one have been sent again.
	redialAfter, queueLife = 100 * time.Millisecond, time.Second
	// maxQueued bounds what waits to be written. It is two whole windows of reports.
	maxQueued = 2 << 20
	// A stream that was given up counts against the next ones until none has been for regretFor. They wait up to mostRegrets doublings longer.
	regretFor, mostRegrets = 30 * time.Second, 4
)

var (
	errIdle = errors.New("the stream is idle")
	errMute = errors.New("it does not answer")
)

// regret counts the streams to one controller that were lately given up for one reason. A controller that is only slow
// would otherwise be sent a handshake for each late answer, which slows it further.
type regret struct {
	count int
	at    time.Time
}

func (r *regret) note(now time.Time) { r.count, r.at = min(r.doublings(now)+1, mostRegrets), now }

func (r *regret) doublings(now time.Time) int {
	if now.Sub(r.at) > regretFor {
		return 0
	}
	return r.count
}

// stream is one TLS connection to a controller, from before it is dialled. Its methods never wait.
type stream struct {
	cancel context.CancelCauseFunc
	// urged says that there is more to send, which is the time to repeat a dial that hangs.
	urged chan struct{}
	// arriving is called now and then while bytes come.
	arriving func()
	told     rate.Sometimes

	mu sync.Mutex
	// conn is nil until the handshake is over.
	conn     *tls.Conn
	outbox   transport.Outbox
	queuedAt time.Time
	// timer ends the stream: if it is not open in time, if it was asked for an answer and gives none, or after linger of idleness.
	timer  *time.Timer
	state  streamState
	linger time.Duration
	// patience is how long a probe may go unanswered.
	patience time.Duration
}

type streamState uint8

const (
	idle streamState = iota
	// asked streams have had no byte since a probe.
	asked
	// receiving streams have had a part of a message.
	receiving
)

func newStream(cancel context.CancelCauseFunc, arriving func()) *stream {
	s := &stream{cancel: cancel, urged: make(chan struct{}, 1), arriving: arriving, patience: answerWithin, told: rate.Sometimes{Interval: tellEvery}}
	s.timer = time.AfterFunc(connectWithin, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.conn == nil || s.state == asked {
			cancel(errMute)
		}
		cancel(errIdle)
	})
	s.timer.Stop()
	return s
}

func (s *stream) end(why error) {
	s.cancel(why)
	s.timer.Stop()
}

// send queues a message, or loses it if the controller has left too much unread.
func (s *stream) send(now time.Time, m *pb.SwitchMessage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == nil && now.Sub(s.queuedAt) > queueLife {
		s.outbox.Clear()
		s.queuedAt = now
	}
	s.outbox.Add(m, maxQueued)
	if s.conn != nil && s.state != asked && m.Probe != nil {
		s.state = asked
		s.timer.Reset(s.patience)
	}
}

// keep has the stream stay open for so long after its last use.
func (s *stream) keep(linger time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.linger = linger; s.conn != nil && s.state == idle {
		s.timer.Reset(linger)
	}
	wake.Signal(s.urged)
}

// connect dials and shakes hands. The connection lasts until ctx ends.
func (s *stream) connect(ctx context.Context, dial transport.DialFunc, address string, config *tls.Config) (*tls.Conn, error) {
	s.timer.Reset(connectWithin)
	raw, err := transport.Insist(ctx, dial, address, func(ctx context.Context) {
		elapsed.Pause(ctx, 3*redialAfter)
		select {
		case <-s.urged:
		case <-ctx.Done():
		}
	})
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() }) // TLS's farewell could block.
	conn := tls.Client(wire{raw, s}, config)
	if err := conn.Handshake(); err != nil {
		_ = raw.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, cmp.Or(context.Cause(ctx), err))
	}
	return conn, nil
}

// read writes what waits, and then passes on each frame that comes. It returns why the stream has ended.
func (s *stream) read(ctx context.Context, conn *tls.Conn, receive func(frame []byte)) error {
	s.mu.Lock()
	s.conn = conn
	s.outbox.Open(func(frames []byte) { _, _ = conn.Write(frames) }) // The reader meets the failure too, and knows more of it.
	s.mu.Unlock()
	for s.enter(receiving); ; s.enter(idle) {
		frame, err := transport.ReadFrame(conn, receipt.MaxHomeMessage)
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		receive(frame)
	}
}

// enter reports whether the stream is open, and if so restarts its timer.
func (s *stream) enter(state streamState) (open bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == nil {
		return false
	}
	if s.state = state; state == receiving {
		s.timer.Reset(max(s.linger, stallLimit))
	} else {
		s.timer.Reset(s.linger)
	}
	return true
}

// wire is the connection under a stream's TLS. It takes any bytes for a sign of life, since a slow line may need seconds for one record.
type wire struct {
	net.Conn
	stream *stream
}

// Inner implements transport.Shell.
func (w wire) Inner() net.Conn { return w.Conn }

// RoundTrip is that of the connection inside.
func (w wire) RoundTrip() time.Duration { return transport.RoundTrip(w.Conn) }

// Read implements net.Conn.
func (w wire) Read(b []byte) (int, error) {
	n, err := w.Conn.Read(b)
	if s := w.stream; n > 0 && s.enter(receiving) {
		s.told.Do(s.arriving)
	}
	return n, err
}
