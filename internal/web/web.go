// Package web holds what the HTTP servers of a controller and a mirror have in common.
package web

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"
)

const (
	headerLimit = 5 * time.Second // It also bounds the TLS handshake.
	idleLimit   = 2 * time.Minute
	// maxFrame is the least that HTTP/2 allows. By default each connection could be made to keep a mebibyte.
	maxFrame = 16 << 10
)

// NewServer returns a server that drops idle and dead connections.
func NewServer(handler http.Handler, log *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           handler,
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

// Check is a health check. It answers "ok", or 503 and the error.
type Check func() error

func (f Check) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	if err := f(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}
