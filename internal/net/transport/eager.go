package transport

import (
	"errors"
	"net"
	"sync"
	"syscall"
)

// TryWriter is a connection that can write without waiting.
type TryWriter interface {
	// TryWrite writes what there is room for, and returns how much that was. It leaves errors for
	// the next Write to find.
	TryWrite(p []byte) int
}

// TryWriterOf returns the way to write to a connection without waiting. If the connection offers
// none, nothing is ever written that way.
func TryWriterOf(conn net.Conn) TryWriter {
	switch c := conn.(type) {
	case TryWriter:
		return c
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			return newSocketWriter(raw)
		}
	}
	return noRoom{}
}

type noRoom struct{}

func (noRoom) TryWrite([]byte) int { return 0 }

// maxKept bounds what an Eager keeps. TLS answers some records by itself, so a peer can cause writes.
const maxKept = 2 << 20

var errBehind = errors.New("the other end has stopped reading")

// Eager goes under a TLS connection, so that a goroutine that must never wait can write to that
// itself, without waking another. After Hurry its Write keeps what the connection has no room for,
// and the caller writes no more until some goroutine has called Finish.
type Eager struct {
	net.Conn

	mu        sync.Mutex
	try       TryWriter
	kept      []byte
	finishing bool
}

// Hurry makes every later Write return at once. Call it after the handshake.
func (e *Eager) Hurry() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.try = TryWriterOf(e.Conn)
}

// Write implements net.Conn.
func (e *Eager) Write(p []byte) (int, error) {
	e.mu.Lock()
	if e.try == nil {
		e.mu.Unlock()
		return e.Conn.Write(p)
	}
	defer e.mu.Unlock()
	n := 0
	switch {
	case len(e.kept) > maxKept:
		return 0, errBehind
	case len(e.kept) == 0 && !e.finishing:
		n = e.try.TryWrite(p)
	}
	e.kept = append(e.kept, p[n:]...)
	return len(p), nil
}

// Behind reports whether Write has left bytes for Finish.
func (e *Eager) Behind() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.kept) > 0
}

// Finish writes those bytes, and waits as long as that takes. One goroutine at a time may call it.
func (e *Eager) Finish() (err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for len(e.kept) > 0 && err == nil {
		kept := e.kept
		e.kept, e.finishing = nil, true
		e.mu.Unlock()
		_, err = e.Conn.Write(kept)
		e.mu.Lock()
	}
	e.finishing = err != nil
	return err
}
