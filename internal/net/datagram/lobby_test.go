package datagram

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"testing"
)

func callFrom(address string, holder, signature int) *call {
	c := new(call)
	c.from.Remote = netip.MustParseAddrPort(address)
	binary.PutVarint(c.hello[helloHolder:], int64(holder))
	binary.PutVarint(c.hello[helloSignature:], int64(signature))
	return c
}

func TestOneAddressCannotKeepAnothersHelloWaiting(t *testing.T) {
	const victim = -1
	for name, forge := range map[string]func(i int) *call{
		"in its name":           func(i int) *call { return callFrom("192.0.2.66:1", victim, i) },
		"from all ports":        func(i int) *call { return callFrom(fmt.Sprint("192.0.2.66:", i%65536), i, i) },
		"from all of a subnet":  func(i int) *call { return callFrom(fmt.Sprintf("[2001:db8::%x]:1", i%65536), i, i) },
		"from forged addresses": func(i int) *call { return callFrom(fmt.Sprintf("198.18.%d.%d:1", i>>9%256, i>>1%256), 7, i) },
	} {
		s, honest := new(Server), callFrom("192.0.2.1:1", victim, 0)
		s.lobby.workers = math.MaxInt // All are busy.
		s.await(nil, honest)
		for i := range maxHellos + 1000 {
			s.await(nil, forge(i))
		}
		if len(s.lobby.waiting) != maxHellos {
			t.Errorf("%s: %d hellos wait", name, len(s.lobby.waiting))
		}
		if first, second := s.lobby.next(), s.lobby.next(); first != honest && second != honest {
			t.Errorf("%s: the flood is checked first", name)
		}
	}
}
