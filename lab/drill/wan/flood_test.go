package wan

import (
	"bytes"
	"net"
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAFloodFollowsTheSwitchesAndNothingPassesTheMTU(t *testing.T) {
	controller := must.Get(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer controller.Close()
	const maxPayload = transport.MaxDatagram
	a, b := &Access{Controllers: noControllers}, make([]byte, 2*maxPayload)
	s := must.Get(a.Open(t.Context(), 1))
	for _, size := range []int{maxPayload + 1, maxPayload} {
		s.Send(make([]byte, size), transport.Ends{Remote: controller.LocalAddr().(*net.UDPAddr).AddrPort()})
	}
	if n := must.Get(controller.Read(b)); n != maxPayload {
		t.Fatalf("%d bytes came", n)
	}
	go func() { _, _ = a.Flood(t.Context(), 1000) }()
	// It goes on until it has seen no byte changed, one, and many.
	for kinds := map[int]bool{}; len(kinds) < 3; {
		n := must.Get(controller.Read(b))
		kinds[min(n-bytes.Count(b[:n], []byte{0}), 2)] = true
	}
}
