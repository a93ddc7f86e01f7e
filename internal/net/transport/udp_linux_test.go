package transport_test

import (
	"net"
	"net/netip"
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// All of 127/8 is this machine's, and left alone the kernel would answer from 127.0.0.1.
func TestASocketOnAllAddressesAnswersFromTheOneThatWasCalled(t *testing.T) {
	l := must.Get(transport.TCP{}.Listen(":0"))
	defer l.Close()
	for _, c := range must.Get(transport.TCP{}.ListenUDP(l.Addr().String())) {
		defer c.Close()
		go func() {
			if _, ends, err := c.Receive(make([]byte, 1)); err == nil {
				c.Send([]byte{1}, ends)
			}
		}()
	}
	client := must.Get(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer client.Close()
	called := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.9"), l.Addr().(*net.TCPAddr).AddrPort().Port())
	must.Get(client.WriteToUDPAddrPort([]byte{1}, called))
	if _, from, err := client.ReadFromUDPAddrPort(make([]byte, 1)); err != nil || from != called {
		t.Errorf("a call to %v is answered from %v: %v", called, from, err)
	}
}
