package transport_test

import (
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
)

// All of 127/8 is this machine's, and left alone the kernel would answer from 127.0.0.1.
func TestASocketOnAllAddressesAnswersFromTheOneThatWasCalled(t *testing.T) {
	l := must.Get(transport.TCP{}.Listen(":0"))
	defer l.Close()
	c := must.Get(transport.TCP{}.ListenUDP(l.Addr().String()))
	defer c.Close()
	go func() { _ = c.Serve(c.Send) }()
	client := must.Get(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer client.Close()
	called := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.9"), l.Addr().(*net.TCPAddr).AddrPort().Port())
	must.Get(client.WriteToUDPAddrPort([]byte{1}, called))
	if _, from, err := client.ReadFromUDPAddrPort(make([]byte, 1)); err != nil || from != called {
		t.Errorf("a call to %v is answered from %v: %v", called, from, err)
	}
}

func TestBurstsAndLoneDatagramsComeInOrderWithTheTimesOfTheirArrival(t *testing.T) {
	c, peer := must.Get(transport.BusyUDP("127.0.0.1:0", 2, 0)), must.Get(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer peer.Close()
	c.Send([]byte{0}, transport.Ends{Remote: peer.LocalAddr().(*net.UDPAddr).AddrPort(), Socket: 1})
	_, to, err := peer.ReadFromUDPAddrPort(make([]byte, 1))
	must.Pass(t, err)
	began, came, served := time.Now(), make(chan byte), make(chan error)
	go func() {
		served <- c.Serve(func(b []byte, from transport.Ends) {
			if from.Socket != 1 || from.Remote.String() != peer.LocalAddr().String() || time.Unix(0, from.Arrived).Sub(began).Abs() > time.Hour {
				t.Errorf("a datagram came from %+v", from)
			}
			came <- b[0]
		})
	}()
	for _, burst := range []byte{1, 100, 1, 16, 17, 1} {
		for i := range burst {
			must.Get(peer.WriteToUDPAddrPort([]byte{i}, to))
		}
		for i := range burst {
			if got := <-came; got != i {
				t.Errorf("datagram %d of %d came in place %d", got, burst, i)
			}
		}
		time.Sleep(5 * time.Millisecond) // The reader most likely stops polling.
	}
	must.Pass(t, c.Close())
	must.Pass(t, <-served)
}

// The kernel charges a socket for datagrams to a dead neighbour until ARP gives up, which here it never does.
func filledByDeadNeighbours(t *testing.T, sockets int) (transport.UDPConn, *netns.Space) {
	space, err := netns.New()
	if _, missing := exec.LookPath("ip"); err != nil || missing != nil {
		t.Skip("it needs a network namespace and ip:", err, missing)
	}
	t.Cleanup(func() { space.Close() })
	setUp := exec.Command("ip", "-batch", "-")
	setUp.Stdin = strings.NewReader(`link add near type veth peer name far
		address add 192.0.2.1/24 dev near
		ntable change name arp_cache dev near retrans 3600000
		link set lo up
		link set near up
		link set far up
	`)
	must.Get(space.Run(setUp))
	var conn transport.UDPConn
	must.Pass(t, space.Do(func() (err error) { conn, err = transport.BusyUDP("192.0.2.1:7401", sockets, 0); return err }))
	t.Cleanup(func() { must.Pass(t, conn.Close()) })
	for i := range 20_000 {
		dead := netip.AddrFrom4([4]byte{192, 0, 2, byte(2 + i%100)})
		conn.Send(make([]byte, 1400), transport.Ends{Remote: netip.AddrPortFrom(dead, 1), Socket: uint8(i % sockets)})
	}
	return conn, space
}

func TestSendingToDeadNeighboursNeverWaits(t *testing.T) {
	conn, _ := filledByDeadNeighbours(t, 1)
	transport.WithSocket(conn, func(fd int) {
		if held, room := must.Get(unix.IoctlGetInt(fd, unix.SIOCOUTQ)), must.Get(unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)); held < room/2 {
			t.Errorf("the socket holds only %d bytes of %d, so it had no cause to wait", held, room)
		}
	})
}
