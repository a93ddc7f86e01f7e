package trunk

import (
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// stream is a net.Conn inside a socket. One goroutine at a time may read it.
type stream struct {
	socket *socket
	id     uint32
	// changed wakes the reader.
	changed chan struct{}

	mu       sync.Mutex
	unread   [][]byte
	err      error
	deadline time.Time
	// resume is the reader, while it has no goroutine.
	resume func()
}

// deliver passes on data, or the end. A nil stream takes nothing.
func (s *stream) deliver(data []byte, end error) {
	if s == nil {
		return
	}
	s.change(func() {
		if s.err == nil && data != nil {
			s.unread = append(s.unread, data)
		} else if s.err == nil {
			s.err = end
		}
	})
}

func (s *stream) change(do func()) {
	s.mu.Lock()
	if do(); s.resume != nil && !s.idle() {
		go s.resume()
		s.resume = nil
	}
	s.mu.Unlock()
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

func (s *stream) idle() bool { return len(s.unread) == 0 && s.err == nil }

// Idle implements gateway.Bell, so that a stream takes no more goroutines than a socket does.
func (s *stream) Idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.idle()
}

// WhenReadable implements gateway.Bell.
func (s *stream) WhenReadable(read func()) { s.change(func() { s.resume = read }) }

func (s *stream) Read(p []byte) (int, error) {
	for {
		n, deadline, err := s.take(p)
		if n > 0 || err != nil || len(p) == 0 {
			return n, err
		}
		var expired <-chan time.Time
		if !deadline.IsZero() {
			expired = time.After(time.Until(deadline))
		}
		select {
		case <-s.changed:
		case <-expired:
			return 0, os.ErrDeadlineExceeded
		}
	}
}

func (s *stream) take(p []byte) (n int, deadline time.Time, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unread) == 0 {
		return 0, s.deadline, s.err
	}
	n = copy(p, s.unread[0])
	if s.unread[0] = s.unread[0][n:]; len(s.unread[0]) == 0 {
		s.unread[0], s.unread = nil, s.unread[1:]
	}
	return n, s.deadline, nil
}

func (s *stream) Write(p []byte) (int, error) {
	if len(p) > 0 && !s.socket.send(s.id, p) {
		s.deliver(nil, io.ErrUnexpectedEOF)
		return 0, net.ErrClosed
	}
	return len(p), nil
}

// TryWrite implements transport.TryWriter.
func (s *stream) TryWrite(p []byte) int {
	n, _ := s.Write(p)
	return n
}

func (s *stream) Close() error {
	s.socket.send(s.id, nil)
	s.change(func() { s.unread, s.err = nil, net.ErrClosed })
	return nil
}

// RoundTrip is that of the socket.
func (s *stream) RoundTrip() time.Duration { return transport.RoundTrip(s.socket.raw) }

func (s *stream) LocalAddr() net.Addr              { return s.socket.raw.LocalAddr() }
func (s *stream) RemoteAddr() net.Addr             { return s.socket.raw.RemoteAddr() }
func (s *stream) SetDeadline(t time.Time) error    { return s.SetReadDeadline(t) }
func (s *stream) SetWriteDeadline(time.Time) error { return nil }

func (s *stream) SetReadDeadline(t time.Time) error {
	s.change(func() { s.deadline = t })
	return nil
}
