// Package web holds what the HTTP servers of a controller and a mirror have in common.
package web

import (
	"errors"
	"log/slog"
	"math"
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
	return &http.Server{
		Handler:           handler,
		ConnState:         newRation(connections).follow,
		ReadHeaderTimeout: headerLimit,
		IdleTimeout:       idleLimit,
		MaxHeaderBytes:    16 << 10,
		HTTP2:             &http.HTTP2Config{MaxReadFrameSize: maxFrame, SendPingTimeout: 30 * time.Second, WriteByteTimeout: 30 * time.Second},
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
}

// UnlessClosed returns the error of Serve, or nil if the server was closed on purpose.
func UnlessClosed(err error) error {
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// OpenFileLimit returns how many files and connections the process may have open.
func OpenFileLimit() (int, error) {
	var limit syscall.Rlimit // The runtime has already raised it as far as it may.
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, math.MaxInt32)), err
}
