package transport

import (
	"errors"
	"net"
	"net/netip"
	"time"
)

// MaxDatagram fits an MTU of 1,500 under IPv6. A socket cuts a longer one short.
const MaxDatagram = 1500 - 40 - 8

// A burst waits in the kernel while the cores are busy, and burstBuffer holds about 50,000 reports.
const burstBuffer = 64 << 20

// Ends are a datagram's addresses. Local is known only to a socket that listens on all of the machine's. An answer has to
// come from it, or a firewall or NAT on the way would drop that.
type Ends struct {
	Remote netip.AddrPort
	Local  netip.Addr
	// Socket picks one of a UDPConn's sockets. Any number will do.
	Socket uint8
	// Arrived is when a datagram reached the machine, in nanoseconds since 1970. In sending, it is of the last from that end.
	Arrived int64
}

// UDPConn is one or more UDP sockets.
type UDPConn interface {
	// Serve lends each datagram to take, perhaps on several goroutines. It returns nil once the sockets are closed. Call it once.
	Serve(take func(datagram []byte, from Ends)) error
	// Send reports no error, since any datagram may be lost.
	Send(datagram []byte, to Ends)
	Close() error
}

// PlainUDP returns the UDPConn of one socket that has little traffic.
func PlainUDP(conn *net.UDPConn) UDPConn {
	WithSocket(conn, allowFragments)
	return plainUDP{conn}
}

type plainUDP struct{ *net.UDPConn }

func (c plainUDP) Serve(take func([]byte, Ends)) error {
	for buffer := make([]byte, MaxDatagram); ; {
		n, from, err := c.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		take(buffer[:n], Ends{Remote: netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), Arrived: time.Now().UnixNano()})
	}
}

func (c plainUDP) Send(datagram []byte, to Ends) { _, _ = c.WriteToUDPAddrPort(datagram, to.Remote) }

// ListenUDP opens as many sockets at addr as it takes to buffer a burst. The kernel divides the senders among them.
func (TCP) ListenUDP(addr string) (UDPConn, error) { return BusyUDP(addr, 1, burstBuffer) }
