package mesh

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// heartbeat is an empty frame.
var heartbeat = transport.AppendFrame(nil, nil)

// beat shows the caller that the connection works. All connections beat at the same moments, so that one waking serves them all.
func beat(ctx context.Context, out *outbox) {
	for now := time.Now(); ; {
		select {
		case now = <-time.After(time.Until(now.Truncate(heartbeatEvery).Add(heartbeatEvery))):
		case <-ctx.Done():
			return
		}
		out.push(now, heartbeat)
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
}

func (e *ear) Read(p []byte) (int, error) {
	e.since.Store(int64(max(time.Since(e.began), 1)))
	defer e.since.Store(0)
	return e.Reader.Read(p)
}

// awaitSilence returns when nothing has come for silenceLimit, or once ended is closed.
func (e *ear) awaitSilence(ended <-chan struct{}) {
	for left := silenceLimit; left > 0; {
		select {
		case <-ended:
			return
		case <-time.After(left):
		}
		left = silenceLimit
		if since := time.Duration(e.since.Load()); since != 0 {
			left -= time.Since(e.began) - since
		}
	}
}
