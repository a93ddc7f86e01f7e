package web

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// short is a listener that runs short of memory once.
type short struct {
	net.Listener
	failed bool
}

func (l *short) Accept() (net.Conn, error) {
	if !l.failed {
		l.failed = true
		return nil, &net.OpError{Op: "accept", Err: os.NewSyscallError("accept4", syscall.ENOMEM)}
	}
	return l.Listener.Accept()
}

func TestAServerOutlastsAFailedAccept(t *testing.T) {
	l := &short{Listener: must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- Serve(ctx, NewServer(http.NotFoundHandler(), 4, slog.New(slog.DiscardHandler)), l) }()
	response, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+l.Addr().String(), nil)))
	must.Pass(t, err)
	must.Pass(t, response.Body.Close())
	stop()
	must.Pass(t, <-ended)
}
