package mesh

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// unheard is no message. A callee sends it to say that it hears nothing, since TCP may be backing off in that
// direction alone, and only the caller can replace the connection.
var unheard = []byte{0}

// heartbeat is an empty frame.
var heartbeat, unheardFrame = transport.AppendFrame(nil, nil), transport.AppendFrame(nil, unheard)

// beat shows the peer that the connection works. All connections beat at the same moments, so that one waking serves them all.
func beat(ctx context.Context, out *outbox, e *ear, callee bool) {
	for now := time.Now(); ; {
		select {
		case now = <-time.After(time.Until(now.Truncate(heartbeatEvery).Add(heartbeatEvery))):
		case <-ctx.Done():
			return
		}
		frame := heartbeat
		if callee && e.silence() >= silenceLimit {
			frame = unheardFrame
		}
		out.push(now, frame)
		out.flush()
	}
}

// ear reads a connection, and knows for how long it has been waiting. The time that the reader spends on anything
// else, such as a cut-off, is no silence.
type ear struct {
	io.Reader
	began time.Time
	// since is when the read under way began, counted from began, or 0.
	since atomic.Int64
	// unheard is signalled when the peer says that it hears nothing.
	unheard chan struct{}
}

func newEar(from io.Reader) *ear {
	return &ear{Reader: from, began: time.Now(), unheard: make(chan struct{}, 1)}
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

// awaitSilence returns when nothing has come to either end for silenceLimit, or once ended is closed.
func (e *ear) awaitSilence(ended <-chan struct{}) {
	for left := silenceLimit; left > 0; left = silenceLimit - e.silence() {
		select {
		case <-ended:
			return
		case <-e.unheard:
			return
		case <-time.After(left):
		}
	}
}
