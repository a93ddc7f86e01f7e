package mirror

import (
	"log/slog"
	"net"
	"net/http"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// lab/cases/ops/vanished-watchers-keep-places makes the readers' machine vanish.
func TestTheKernelDropsAReaderThatAcknowledgesNothing(t *testing.T) {
	l := transport.NewIdentity(keys.Generate[keys.Reader]()).OptionalTLS(must.Get(net.Listen("tcp", "127.0.0.1:0")))
	m, limits := &Mirror{log: slog.New(slog.DiscardHandler)}, make(chan int, 1)
	go m.serve(t.Context(), l, 1, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { //nolint:errcheck // It ends with the test.
		var limit int
		transport.WithSocket(r.Context().Value(connKey{}), func(fd int) { limit, _ = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT) })
		limits <- limit
	}))
	response, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+l.Addr().String(), nil)))
	must.Pass(t, err)
	defer response.Body.Close()
	if limit := <-limits; int64(limit) != writeLimit.Milliseconds() {
		t.Errorf("it waits for %d ms", limit)
	}
}
