package gateway

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A burst waits in the kernel while the cores are busy, and burstBuffer holds about 70,000 reports. Each socket asks for
// socketBuffer, and gets what net.core.rmem_max allows. With Linux's default, maxSockets hold about 30,000.
const burstBuffer, socketBuffer, maxSockets = 64 << 20, 4 << 20, 64

// Sockets are where switches call.
type Sockets struct {
	Streams net.Listener
	// Datagrams share one address. The kernel divides the senders among them.
	Datagrams []*net.UDPConn
}

// ListenForDatagrams opens UDP sockets at the address and port of the streams.
func (s *Sockets) ListenForDatagrams() error {
	buffered := 0
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		closed := socket.Control(func(fd uintptr) {
			err = errors.Join(
				unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
				unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer))
			size, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF) // It has just been set.
			buffered += size
		})
		return errors.Join(closed, err)
	}}
	for buffered < burstBuffer && len(s.Datagrams) < maxSockets {
		conn, err := config.ListenPacket(context.Background(), "udp", s.Streams.Addr().String())
		if err != nil {
			return err
		}
		s.Datagrams = append(s.Datagrams, conn.(*net.UDPConn))
	}
	return nil
}

// Close closes those that are open.
func (s Sockets) Close() {
	if s.Streams != nil {
		_ = s.Streams.Close()
	}
	for _, conn := range s.Datagrams {
		_ = conn.Close()
	}
}

// takeDatagrams takes a message, unless its key has left the plan or its switch has had more than its share.
func (g *Gateway) takeDatagrams(p *datagram.Path, message []byte) {
	if sw, listed := g.core.Plan().WithKey(p.Holder()); listed && g.core.Admit(time.Now(), sw, len(message)) == 0 {
		g.receive(sw, delivery.Path{Way: sealed{p}}, message)
	}
}

// sealed is the way by datagrams.
type sealed struct{ *datagram.Path }

func (s sealed) key() transport.Key { return s.Holder() }

func (s sealed) send(m *pb.HomeMessage) bool {
	raw, _ := m.MarshalVT() // It never fails.
	return s.Send(raw)
}
