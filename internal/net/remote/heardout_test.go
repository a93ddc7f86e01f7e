package remote

import (
	"context"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// reset is a connection whose server has said its last and gone.
type reset struct {
	net.Conn
	last io.Reader
}

func (r reset) Read(p []byte) (int, error) { return r.last.Read(p) }
func (reset) Write([]byte) (int, error)    { return 0, &net.OpError{Op: "write", Err: syscall.EPIPE} }

func TestAFailedWriteHidesNoControllersAlert(t *testing.T) {
	const badCertificate = "\x15\x03\x03\x00\x02\x02\x2a"
	dial := func(context.Context, string) (net.Conn, error) {
		near, _ := net.Pipe()
		return reset{near, strings.NewReader(badCertificate)}, nil
	}
	member := &cert.Member{APIAddress: "127.0.0.1:7402", Key: keys.NewVerifier(keys.Generate[keys.Controller]().Public())}
	controller := Controller(transport.NewIdentity(keys.Generate[keys.Reader]()), dial, member)
	defer controller.Close()
	_, err := controller.Status(t.Context(), new(pb.StatusRequest))
	if !Denied(err) {
		t.Errorf("the call ends with %v", err)
	}
}
