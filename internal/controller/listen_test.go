package controller

import (
	"net"
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// allLoopback takes every host for 127.0.0.1, and notes the last address that it was given.
type allLoopback struct {
	transport.TCP
	asked string
}

func (n *allLoopback) Listen(address string) (net.Listener, error) {
	n.asked = address
	return n.TCP.Listen("127.0.0.1:0")
}

func TestAMachinesOwnNameDoesNotConfineItToLoopback(t *testing.T) {
	for _, c := range []struct{ machine, address, want string }{
		{"c1", "c1.example.net:7400", ":7400"},
		{"c1.example.net", "C1:7400", ":7400"},
		{"c1", "127.0.0.1:7400", "127.0.0.1:7400"},
		{"c1", "localhost:7400", "localhost:7400"},
		{"c1", "ip6-localhost:7400", "ip6-localhost:7400"},
		{"c1", "c2.localhost:7400", "c2.localhost:7400"},
		{"localhost.localdomain", "localhost:7400", "localhost:7400"},
	} {
		network := new(allLoopback)
		if must.Pass(t, must.Get(listenOn(c.machine, network, c.address)).Close()); network.asked != c.want {
			t.Errorf("on %s, for %s it listens at %s", c.machine, c.address, network.asked)
		}
	}
}
