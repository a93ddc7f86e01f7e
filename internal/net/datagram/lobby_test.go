package datagram

import (
	"encoding/binary"
	"math"
	"net/netip"
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/known"
)

func TestOneAddressCannotKeepAnothersHelloWaiting(t *testing.T) {
	const flood = 1000
	s, honest := new(Server), &call{from: transport.Ends{Remote: netip.MustParseAddrPort("192.0.2.1:1")}}
	s.lobby.workers = math.MaxInt // All are busy.
	s.await(nil, honest)
	for i := range uint32(flood) {
		c := &call{from: transport.Ends{Remote: netip.MustParseAddrPort("192.0.2.66:1")}}
		binary.BigEndian.PutUint32(c.hello[helloSignature:], i)
		s.await(nil, c)
	}
	ahead := 0
	for c := s.lobby.next(); c != honest; c = s.lobby.next() {
		if ahead++; c == nil {
			t.Fatal("the true hello is dropped")
		}
	}
	known.Bug(t, "false-hellos-keep-switches-out", "the false hellos that are checked first, beyond one", ahead-1, flood-1)
}
