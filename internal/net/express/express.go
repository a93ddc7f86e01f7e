// Package express sends the frames of a TLS connection by UDP while that works, and by the connection when it does not.
// A datagram costs less than a segment, and does not wait behind a stall of TCP's.
//
// # Order and loss
//
// A frame has a position, which counts the bytes before it. The receiver takes frames in order and once, whichever way they come.
// A loss, a late acknowledgement, a large frame or a full window hands all that is unacknowledged to the connection, and the link
// rests for a while. So TCP does all retransmission and congestion control, and the datagrams have a circuit breaker.
// On a path that has lately lost some, each datagram repeats the last few bytes, so that the loss of a vote costs no round trip.
//
// Frames get positions only once a datagram has come from the other end. One that knows nothing of this package,
// or is behind a firewall, gets the connection's frames as they are.
//
// # Keys
//
// Each direction's key and name come from the connection's exporter (RFC 8446, section 7.5), so they prove the same
// two parties, and end with it. A datagram is sealed by ChaCha20-Poly1305. Its nonce is its time, which always rises.
// A replay holds only bytes that were taken before, and its word on them is ignored.
//
//	a datagram: name, time, sealed(the newest time heard, position taken, position missed, position of the bytes, bytes)
package express

import (
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"math"
	"sync"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	// MaxDatagram fits every path that carries IPv6.
	MaxDatagram = 1280 - 40 - 8
	// MaxFrame is the largest frame that goes by datagrams, and window the most bytes that may be unacknowledged.
	MaxFrame, window = 64 << 10, 256 << 10

	nameSize, clearSize, wordSize = 8, nameSize + 8, 4 * 8
	maxPiece                      = MaxDatagram - clearSize - wordSize - chacha20poly1305.Overhead

	// ackDelay is how long an acknowledgement waits for a frame to go with.
	ackDelay = 20 * time.Millisecond
	// helloEvery finds a path that has opened, and keeps a firewall's state.
	helloEvery = 200 * time.Millisecond
)

// Exporter is a TLS connection's ExportKeyingMaterial.
type Exporter func(label string, context []byte, length int) ([]byte, error)

// Carrier queues a frame for the connection. The other end passes its position to Carried, unless that is 0.
type Carrier func(at time.Time, position uint64, frame []byte)

// Link is one end of a connection's datagrams. It is safe for concurrent use, but one goroutine at a time may take frames.
type Link struct {
	own, theirs direction
	began       time.Time

	mu  sync.Mutex
	out sender
	in  receiver
	// sent is the time of the newest datagram that was sent, and heard of the newest that came, each by its sender's clock.
	sent, heard time.Duration
	// due is when a datagram must go, even with no frame.
	due time.Time
	// deaf is set from Deafen until the next datagram is read.
	deaf bool
	// The nonce is here so that it need not be allocated.
	nonce [chacha20poly1305.NonceSize]byte
}

type direction struct {
	name []byte
	aead cipher.AEAD
}

// word is what a datagram says beside its bytes.
type word struct {
	heard time.Duration
	// All before taken has been taken. Missed is where the last hole in the later bytes ends, or 0.
	taken, missed uint64
}

// New returns the link of a connection's caller, or of its callee.
func New(now time.Time, export Exporter, caller bool, carry Carrier) (*Link, error) {
	const each = nameSize + chacha20poly1305.KeySize
	secret, err := export("EXPORTER-cairn-express", nil, 2*each)
	if err != nil {
		return nil, err
	}
	var ways [2]direction
	for i := range ways {
		aead, _ := chacha20poly1305.New(secret[i*each+nameSize : (i+1)*each]) // Only a wrong length is an error.
		ways[i] = direction{secret[i*each:][:nameSize], aead}
	}
	if caller {
		ways[0], ways[1] = ways[1], ways[0]
	}
	return &Link{own: ways[0], theirs: ways[1], began: now, due: now, out: newSender(carry), in: receiver{taken: firstPosition}}, nil
}

// Send takes a frame that begins with its length, as package transport makes them. Nobody may change it. Call Flush after the last.
func (l *Link) Send(now time.Time, frame []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.heard == 0 {
		l.out.carry(now, 0, frame)
	} else {
		l.out.send(now, l.sent, frame)
	}
}

// Flush appends the datagrams that are to go now to a buffer, and passes each to emit. It also returns when to call it again.
func (l *Link) Flush(now time.Time, buffer []byte, emit func(datagram []byte)) ([]byte, time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if deadline, waiting := l.out.deadline(); waiting && !now.Before(deadline) {
		l.out.rest(now, l.sent)
	}
	if l.out.flushed < l.out.end || !now.Before(l.due) {
		w := word{l.heard, l.in.taken, l.in.missed()}
		if l.deaf {
			w.missed = math.MaxUint64
		}
		for position, first := l.out.flush(now), true; first || position < l.out.end; position, first = position+maxPiece, false {
			start := len(buffer)
			buffer = l.seal(now, buffer, w, position)
			emit(buffer[start:])
		}
		l.due = now.Add(helloEvery)
	}
	if deadline, waiting := l.out.deadline(); waiting && deadline.Before(l.due) {
		return buffer, deadline
	}
	return buffer, l.due
}

func (l *Link) seal(now time.Time, b []byte, w word, position uint64) []byte {
	l.sent = max(now.Sub(l.began), l.sent+1)
	start := len(b)
	b = append(b, l.own.name...)
	for _, n := range [...]uint64{uint64(l.sent), uint64(w.heard), w.taken, w.missed, position} { //nolint:gosec // Neither time is negative.
		b = binary.BigEndian.AppendUint64(b, n)
	}
	b = l.out.appendPiece(b, position)
	return l.own.aead.Seal(b[:start+clearSize], l.nonceOf(b[start:]), b[start+clearSize:], l.own.name)
}

func (l *Link) nonceOf(datagram []byte) []byte {
	copy(l.nonce[:], datagram[nameSize:clearSize])
	return l.nonce[:]
}

// Names reports whether a datagram claims to be for this link.
func (l *Link) Names(datagram []byte) bool { return bytes.HasPrefix(datagram, l.theirs.name) }

// Receive opens a datagram in place, and reports whether it is true.
func (l *Link) Receive(now time.Time, datagram []byte) bool {
	if len(datagram) < MaxDatagram-maxPiece || len(datagram) > MaxDatagram {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	plain, err := l.theirs.aead.Open(datagram[clearSize:clearSize], l.nonceOf(datagram), datagram[clearSize:], datagram[:nameSize])
	if err != nil {
		return false
	}
	field := func(i int) uint64 { return binary.BigEndian.Uint64(plain[8*i:]) }
	if sent := time.Duration(binary.BigEndian.Uint64(datagram[nameSize:])); sent > l.heard { //nolint:gosec // A negative time is ignored.
		if l.heard == 0 {
			l.dueBy(now)
		}
		l.heard, l.deaf = sent, false
		w := word{time.Duration(field(0)), field(1), field(2)} //nolint:gosec // The sender checks its range.
		l.out.hear(now, now.Sub(l.began), l.sent, w)
	}
	missed := l.in.missed()
	if l.in.add(field(3), plain[wordSize:]); l.in.missed() > missed {
		l.dueBy(now)
	}
	return true
}

func (l *Link) dueBy(t time.Time) {
	if t.Before(l.due) {
		l.due = t
	}
}

// Next returns the payload of the next frame that has come whole by datagrams, if there is one. It is good until the link is next given anything.
func (l *Link) Next(now time.Time) (payload []byte, ok bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if payload, ok, err = l.in.next(); ok {
		l.dueBy(now.Add(ackDelay))
	}
	return payload, ok, err
}

// Carried takes the position and the size of a frame that the connection has brought, and reports whether it is new.
func (l *Link) Carried(now time.Time, position uint64, size int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dueBy(now.Add(ackDelay))
	return l.in.carried(position, size)
}

// Deafen is for an end that stops reading datagrams. Both ends turn to the connection, without waiting for a loss.
func (l *Link) Deafen(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.out.stop(now, l.sent)
	l.deaf, l.due = true, now
}

// Resting reports whether frames now go by the connection.
func (l *Link) Resting() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.out.resting
}
