package transport_test

import (
	"net"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestRoutersMayFragmentDatagrams(t *testing.T) {
	for _, conn := range []transport.UDPConn{must.Get(transport.BusyUDP("127.0.0.1:0", 2, 0)), transport.PlainUDP(must.Get(net.ListenUDP("udp", nil)))} {
		mode := -1
		transport.WithSocket(conn, func(fd int) { mode = must.Get(unix.GetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER)) })
		if must.Pass(t, conn.Close()); mode != unix.IP_PMTUDISC_DONT {
			t.Errorf("a %T forbids it", conn)
		}
	}
}

func TestADatagramFromAnAddressThatIsLostGoesFromAnother(t *testing.T) {
	conn, peer := must.Get(transport.BusyUDP("127.0.0.1:0", 1, 0)), must.Get(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer conn.Close()
	defer peer.Close()
	to := peer.LocalAddr().(*net.UDPAddr).AddrPort()
	conn.Send([]byte{1}, transport.Ends{Remote: to, Local: netip.MustParseAddr("192.0.2.99")})
	conn.Send([]byte{2}, transport.Ends{Remote: to})
	first := make([]byte, 1)
	if must.Get(peer.Read(first)); first[0] != 1 {
		t.Error("it is dropped")
	}
}

func TestBothEndsOfANarrowDialSendSegmentsThatFitTheLeastMTU(t *testing.T) {
	l := must.Get(transport.TCP{}.Listen("127.0.0.1:0"))
	defer l.Close()
	for _, conn := range []net.Conn{must.Get(transport.TCP{}.DialNarrow(t.Context(), l.Addr().String())), must.Get(l.Accept())} {
		size := 0
		transport.WithSocket(conn, func(fd int) { size = must.Get(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG)) })
		if must.Pass(t, conn.Close()); size == 0 || size > 1220 {
			t.Errorf("a segment has %d bytes", size)
		}
	}
}
