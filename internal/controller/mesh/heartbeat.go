package mesh

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// No message begins with a zero byte. That byte alone is a callee's request for a new connection, which only the caller can
// make. With a time by the sender's clock it is a heartbeat.
var renew = []byte{0}

const heartbeatSize = 1 + 8

// TCP widens a connection's window only by using it, and takes five round trips over a first burst of 750 KB. So a new Bulk
// connection's heartbeats are padded, each twice as much as the last, when they are in nothing's way. That begins only once the
// connection has lasted, or a congested path would get padding with each replacement.
const firstPadding, lastPadding = 16 << 10, 512 << 10

// Padding has filled the link if it comes late by two round trips, which TCP may take to widen, and by paddingSlack more.
const paddingSlack = 30 * time.Millisecond

// paddingTurn returns when the connection between two members begins that. A member's connections take turns, since the padding
// of all at once would fill a narrow link, and hold up the votes.
func paddingTurn(a, b ident.Member) time.Duration {
	const turns, paddedBeats = 9, 6
	return silenceLimit + time.Duration((a+b)%turns)*paddedBeats*heartbeatEvery
}

// origin is what heartbeats count their times from.
var origin = time.Now()

// beat shows the peer that the connection works. After their first, all connections beat at the same moments, so that one waking serves them all.
func beat(ctx context.Context, out *outbox, e *ear, channel Channel, callee bool, padFrom time.Duration) {
	for now, padding := time.Now(), firstPadding; ; {
		frame := binary.BigEndian.AppendUint64([]byte{0}, uint64(now.Sub(origin))) //nolint:gosec // It is not negative.
		if callee && (e.silence() >= silenceLimit || e.outdated.Load()) {
			frame = renew
		} else if channel == Bulk && e.hasRoomFor(padding) && now.Sub(e.began) > padFrom && out.idle() {
			frame, padding = append(frame, make([]byte, padding)...), 2*padding
		}
		out.push(queued{at: now, frame: transport.AppendFrame(nil, frame)})
		out.flush()
		select {
		case now = <-time.After(time.Until(now.Truncate(heartbeatEvery).Add(heartbeatEvery))):
		case <-ctx.Done():
			return
		}
	}
}

// ear reads a connection, and knows for how long it has been waiting. The time that the reader spends on anything
// else, such as a cut-off, is no silence.
type ear struct {
	io.Reader
	began time.Time
	// since is when the read under way began, counted from began, or 0.
	since atomic.Int64
	// outdated is set while what it reads is out of date. Spent is signalled then, and when the peer asks for a new connection.
	outdated atomic.Bool
	spent    chan struct{}
	delay    delay
	// padded is the most padding that has come in time, which depends on the roundTrip.
	padded    atomic.Int64
	roundTrip time.Duration
}

func newEar(conn *tls.Conn) *ear {
	return &ear{Reader: conn, began: time.Now(), spent: make(chan struct{}, 1), roundTrip: transport.RoundTrip(eager(conn).Conn)}
}

// hasRoomFor reports whether to send that much padding. The two ends go in step, so both stop once either finds the link full.
func (e *ear) hasRoomFor(padding int) bool {
	return padding <= min(max(2*int(e.padded.Load()), firstPadding), lastPadding)
}

func (e *ear) Read(p []byte) (int, error) {
	e.since.Store(int64(max(time.Since(e.began), 1)))
	defer e.since.Store(0)
	return e.Reader.Read(p)
}

func (e *ear) silence() time.Duration {
	if since := time.Duration(e.since.Load()); since != 0 {
		return time.Since(e.began) - since
	}
	return 0
}

// hear takes each frame that is read, and returns it, or nil if it is no message. Bulk is never out of date, as a
// catch-up may fill its connection.
func (e *ear) hear(now time.Time, frame []byte, channel Channel) []byte {
	switch padding := len(frame) - heartbeatSize; {
	case bytes.Equal(frame, renew):
		wake.Signal(e.spent)
		return nil
	case (padding == 0 || padding > 0 && channel == Bulk && padding <= lastPadding) && frame[0] == 0:
		e.delay.beat(now, time.Duration(binary.BigEndian.Uint64(frame[1:]))) //nolint:gosec // A false time costs only a handshake.
		if frame = nil; int64(padding) > e.padded.Load() && e.delay.late < 2*e.roundTrip+paddingSlack {
			e.padded.Store(int64(padding))
		}
	}
	outdated := channel == Normal && e.delay.at(now) > delayLimit
	if e.outdated.Store(outdated); outdated {
		wake.Signal(e.spent)
	}
	return frame
}

// awaitFailure returns when either end finds the connection silent or out of date, or once ended is closed.
func (e *ear) awaitFailure(ended <-chan struct{}) {
	for left := silenceLimit; left > 0; left = silenceLimit - e.silence() {
		select {
		case <-ended:
			return
		case <-e.spent:
			return
		case <-time.After(left):
		}
	}
}
