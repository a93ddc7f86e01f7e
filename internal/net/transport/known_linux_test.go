package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// A program's own Dial may wrap the socket, as to count its bytes.
func TestAWrappedConnectionIsProbedAsSoonAsABareOne(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	probedAfter := func(wrap func(net.Conn) net.Conn) (idle time.Duration) {
		socket := must.Get(net.Dial("tcp", l.Addr().String()))
		defer Watch(wrap(socket), nil).Close()
		WithSocket(socket, func(fd int) {
			idle = time.Duration(must.Get(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE))) * time.Second
		})
		return idle
	}
	bare := probedAfter(func(c net.Conn) net.Conn { return c })
	wrapped := probedAfter(func(c net.Conn) net.Conn { return struct{ net.Conn }{c} })
	known.Bug(t, "wrapped-dial-loses-probes", "the delay of the first probe", wrapped-bare, 14*time.Second)
}
