package mesh

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/wake"
)

const (
	// maxQueued bounds the bytes that wait for one connection. Peers share the frames.
	maxQueued = 4 * MaxMessageSize
	// maxWait is how long a message may wait. By then the protocol has sent a newer one.
	maxWait = time.Second
	// maxWrite is the most that is gathered into one write.
	maxWrite = 64 << 10
	// maxDirect is the most that Flush writes itself. More is worth a goroutine for each peer.
	maxDirect = 16 << 10
)

type queued struct {
	at    time.Time
	frame []byte
	// position, unless it is 0, is the frame's in the link of that connection.
	position uint64
	on       *tls.Conn
}

// outbox holds the frames for one channel of one peer, and drops the oldest when they pile up.
type outbox struct {
	wake chan struct{}
	sent atomic.Uint64

	// serving is held by the one serve that is at work.
	serving sync.Mutex
	// writing is held by whoever takes frames and writes them, and guards the fields below.
	writing sync.Mutex
	conn    *tls.Conn // Its NetConn is a transport.Eager.
	buffer  []byte

	mu     sync.Mutex
	frames []queued
	size   int
}

func newOutbox() *outbox {
	return &outbox{wake: make(chan struct{}, 1), buffer: make([]byte, 0, maxWrite)}
}

// push queues a frame, and returns how many older ones it dropped.
func (o *outbox) push(q queued) (dropped uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.frames) > 0 && (o.size+len(q.frame) > maxQueued || q.at.Sub(o.frames[0].at) > maxWait) {
		o.pop()
		dropped++
	}
	o.frames = append(o.frames, q)
	o.size += len(q.frame)
	return dropped
}

func (o *outbox) pop() []byte {
	frame := o.frames[0].frame
	o.frames[0] = queued{}
	o.frames = o.frames[1:]
	o.size -= len(frame)
	return frame
}

func (o *outbox) queued() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.size
}

// idle reports whether nothing is queued or being written.
func (o *outbox) idle() bool {
	if !o.writing.TryLock() {
		return false
	}
	defer o.writing.Unlock()
	return o.queued() == 0
}

// flush writes a few small frames itself, if that takes no waiting, and leaves all else to serve.
func (o *outbox) flush() {
	if size := o.queued(); size > 0 && (size > maxDirect || !o.writeDirectly()) {
		wake.Signal(o.wake)
	}
}

func (o *outbox) writeDirectly() (done bool) {
	if !o.writing.TryLock() {
		return false
	}
	defer o.writing.Unlock()
	if o.conn == nil || eager(o.conn).Behind() {
		return false
	}
	return o.write(o.next(o.buffer)) == nil && !eager(o.conn).Behind()
}

func eager(conn *tls.Conn) *transport.Eager { return conn.NetConn().(*transport.Eager) }

// write never waits. The caller holds writing.
func (o *outbox) write(b []byte) error {
	n, err := o.conn.Write(b)
	if o.sent.Add(uint64(n)); err != nil {
		_ = o.conn.NetConn().Close()
	}
	return err
}

// serve writes what flush leaves, until ctx ends or the connection fails. A failed connection is closed.
func (o *outbox) serve(ctx context.Context, conn *tls.Conn) {
	defer context.AfterFunc(ctx, func() { _ = conn.SetWriteDeadline(time.Unix(1, 0)) })()
	o.serving.Lock()
	defer o.serving.Unlock()
	o.writing.Lock()
	defer o.writing.Unlock()
	o.conn = conn
	defer func() { o.conn = nil }()
	eager(conn).Hurry()
	for b := []byte(nil); ctx.Err() == nil; {
		// A large frame goes in parts, so that little is kept while the peer is slow.
		part := b[:min(len(b), maxWrite)]
		if o.write(part) != nil || eager(conn).Finish() != nil {
			if ctx.Err() == nil {
				_ = conn.NetConn().Close()
			}
			return
		}
		if b = b[len(part):]; len(b) == 0 {
			b = o.next(o.buffer)
		}
		if len(b) == 0 {
			o.writing.Unlock()
			select {
			case <-o.wake:
			case <-ctx.Done():
			}
			o.writing.Lock()
		}
	}
}

// next returns the bytes of the next write, or none: one large frame, or small ones gathered in buffer.
func (o *outbox) next(buffer []byte) []byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.frames) > 0 && len(buffer)+placeSize <= cap(buffer) {
		first := &o.frames[0]
		if first.position != 0 && first.on == o.conn {
			buffer, first.position = appendPlace(buffer, first.position), 0
		}
		switch {
		case len(buffer)+len(first.frame) <= cap(buffer):
			buffer = append(buffer, o.pop()...)
		case len(buffer) == 0:
			return o.pop()
		default:
			return buffer
		}
	}
	return buffer
}
