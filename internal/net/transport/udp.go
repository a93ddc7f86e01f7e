package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// A burst waits in the kernel while the cores are busy, and burstBuffer holds about 70,000 reports. Each socket asks for
// socketBuffer, and gets what net.core.rmem_max allows. With Linux's default, maxSockets hold about 30,000.
const burstBuffer, socketBuffer, maxSockets = 64 << 20, 4 << 20, 64

// UDPConn is a socket, such as a *net.UDPConn.
type UDPConn interface {
	ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error)
	Close() error
}

// ListenUDP opens as many sockets at addr as it takes to buffer a burst. The kernel divides the senders among them.
func (TCP) ListenUDP(addr string) (conns []UDPConn, _ error) {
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
	for buffered < burstBuffer && len(conns) < maxSockets {
		conn, err := config.ListenPacket(context.Background(), "udp", addr)
		if err != nil {
			for _, opened := range conns {
				_ = opened.Close()
			}
			return nil, err
		}
		conns = append(conns, conn.(*net.UDPConn))
	}
	return conns, nil
}
