// Package web holds what the HTTP servers of a controller and a mirror have in common.
package web

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"syscall"
	"time"
)

const (
	headerLimit = 5 * time.Second // It also bounds the TLS handshake.
	idleLimit   = 2 * time.Minute
	// maxFrame is the least that HTTP/2 allows. By default each connection could be made to keep a mebibyte.
	maxFrame = 16 << 10
)

// NewServer returns a server that drops idle and dead connections, and holds so many at most.
func NewServer(handler http.Handler, connections int, log *slog.Logger) *http.Server {
	seats := newRation(connections)
	return &http.Server{
		Handler:           handler,
		ConnState:         seats.follow,
		ConnContext:       seats.attach,
		ReadHeaderTimeout: headerLimit,
		IdleTimeout:       idleLimit,
		MaxHeaderBytes:    16 << 10,
		HTTP2:             &http.HTTP2Config{MaxReadFrameSize: maxFrame, SendPingTimeout: 30 * time.Second, WriteByteTimeout: 30 * time.Second},
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
}

// Serve serves until ctx ends or the listener is closed, over TLS if the server has a TLSConfig. It outlasts
// every other error of accept, such as a shortage of memory.
func Serve(ctx context.Context, server *http.Server, l net.Listener) (err error) {
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if server.TLSConfig != nil {
		err = server.ServeTLS(persistent{l}, "", "")
	} else {
		err = server.Serve(persistent{l})
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// persistent calls its errors temporary, which makes an http.Server pause and accept again.
type persistent struct{ net.Listener }

func (l persistent) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil && !errors.Is(err, net.ErrClosed) {
		return nil, passingError{err}
	}
	return conn, err
}

type passingError struct{ error }

func (passingError) Temporary() bool { return true }
func (passingError) Timeout() bool   { return false }

// OpenFileLimit returns how many files and connections the process may have open.
func OpenFileLimit() (int, error) {
	var limit syscall.Rlimit // The runtime has already raised it as far as it may.
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, math.MaxInt32)), err
}
