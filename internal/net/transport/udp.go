package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"
)

// A burst waits in the kernel while the cores are busy, and burstBuffer holds about 50,000 reports. Each socket asks for
// socketBuffer, and gets what net.core.rmem_max allows. With Linux's default, maxSockets hold about 21,000.
const burstBuffer, socketBuffer, maxSockets = 64 << 20, 4 << 20, 64

// Ends are a datagram's addresses. Local is known only to a socket that listens on all of the machine's. An answer has to
// come from it, or a firewall or NAT on the way would drop that.
type Ends struct {
	Remote netip.AddrPort
	Local  netip.Addr
}

// UDPConn is a server's socket.
type UDPConn interface {
	// Receive waits for a datagram. One goroutine at a time may call it.
	Receive(b []byte) (int, Ends, error)
	// Send never waits, and reports no error, since any datagram may be lost.
	Send(b []byte, ends Ends)
	Close() error
}

// ListenUDP opens as many sockets at addr as it takes to buffer a burst. The kernel divides the senders among them.
func (TCP) ListenUDP(addr string) (conns []UDPConn, _ error) {
	buffered := 0
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		closed := socket.Control(func(fd uintptr) {
			err = errors.Join(
				unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
				unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer),
				unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer))
			size, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF) // It has just been set.
			buffered += size
		})
		return errors.Join(closed, err)
	}}
	for buffered < burstBuffer && len(conns) < maxSockets {
		conn, err := config.ListenPacket(context.Background(), "udp", addr)
		if err == nil {
			s := &udpSocket{UDPConn: conn.(*net.UDPConn), writer: ipv4.NewPacketConn(conn)}
			conns, err = append(conns, s), s.learnLocalEnds()
		}
		if err != nil {
			for _, opened := range conns {
				_ = opened.Close()
			}
			return nil, err
		}
	}
	return conns, nil
}

type udpSocket struct {
	*net.UDPConn
	// writer can pass flags to the kernel. It takes addresses of either family.
	writer *ipv4.PacketConn
	// control is room for what the kernel says of a datagram, and localEnd reads that.
	control  []byte
	localEnd func(control []byte) net.IP
}

// learnLocalEnds ignores errors in parsing, after which the kernel chooses where an answer comes from.
func (s *udpSocket) learnLocalEnds() error {
	switch at := s.LocalAddr().(*net.UDPAddr).IP; {
	case !at.IsUnspecified():
		s.localEnd = func([]byte) net.IP { return nil }
		return nil
	case at.To4() != nil:
		var m ipv4.ControlMessage
		s.control, s.localEnd = ipv4.NewControlMessage(ipv4.FlagDst), func(b []byte) net.IP { _ = m.Parse(b); return m.Dst }
		return s.writer.SetControlMessage(ipv4.FlagDst, true)
	default:
		var m ipv6.ControlMessage
		s.control, s.localEnd = ipv6.NewControlMessage(ipv6.FlagDst), func(b []byte) net.IP { _ = m.Parse(b); return m.Dst }
		return ipv6.NewPacketConn(s.UDPConn).SetControlMessage(ipv6.FlagDst, true)
	}
}

func (s *udpSocket) Receive(b []byte) (int, Ends, error) {
	n, said, _, from, err := s.ReadMsgUDPAddrPort(b, s.control)
	if err != nil {
		return 0, Ends{}, err
	}
	local, _ := netip.AddrFromSlice(s.localEnd(s.control[:said]))
	return n, Ends{from, local.Unmap()}, nil
}

func (s *udpSocket) Send(b []byte, ends Ends) {
	var control []byte
	if ends.Local.Is4() {
		control = (&ipv4.ControlMessage{Src: ends.Local.AsSlice()}).Marshal()
	} else if ends.Local.Is6() {
		control = (&ipv6.ControlMessage{Src: ends.Local.AsSlice()}).Marshal()
	}
	// Datagrams to dead neighbours can fill the buffer for the seconds that ARP takes to give up.
	_, _ = s.writer.WriteBatch([]ipv4.Message{{Buffers: [][]byte{b}, OOB: control, Addr: net.UDPAddrFromAddrPort(ends.Remote)}}, unix.MSG_DONTWAIT)
}
