package mesh

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

func TestBothEndsOfEachConnectionUseReno(t *testing.T) {
	for _, n := range steady(t, 2)[:2] {
		for _, out := range (*n.peers.Load())[0].out {
			until(t, func() bool {
				out.writing.Lock()
				defer out.writing.Unlock()
				var name string
				if out.conn != nil {
					transport.WithSocket(eager(out.conn).Conn, func(fd int) { name, _ = unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
				}
				return name == "reno"
			})
		}
	}
}
