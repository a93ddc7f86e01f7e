package wan

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAVanishedSocketEndsWithoutAWordAndThenRefusesData(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	near := must.Get(Map{SiteOf: func(string) string { return "" }}.Dialer("")(t.Context(), l.Addr().String()))
	defer near.Close()
	far := must.Get(l.Accept())
	transport.WithSocket(far, vanish)
	must.Get(io.WriteString(far, "last words"))
	must.Pass(t, far.Close())

	must.Pass(t, near.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if n, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("%d bytes arrive, and %v", n, err)
	}
	must.Pass(t, near.SetReadDeadline(time.Time{}))
	must.Get(io.WriteString(near, "hello?"))
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the answer is %v", err)
	}
}
