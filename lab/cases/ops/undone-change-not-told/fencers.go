// Fencers runs agents that fence for a, b and c. It prints a's trusted ports, and the addresses that a dials, from 127.0.0.9.
package main

import (
	"context"
	"fmt"
	"iter"
	"net"
	"os"
	"slices"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var (
	cables = map[string]string{"a1": "b1", "b1": "a1", "b2": "c1", "c1": "b2", "a2": "c2", "c2": "a2"}
	agents = map[string]*agent.Agent{}
)

type driver string

func (driver) Ports() []agent.Port {
	return []agent.Port{{Name: "1", Light: true}, {Name: "2", Light: true}}
}

func (driver) Flows() iter.Seq[*pb.Flow] { return slices.Values([]*pb.Flow(nil)) }

func (driver) Install(_, _ []*pb.Flow) {}

func (d driver) Fence(trusted []string) { fmt.Println("gates of", d, trusted) }

func (d driver) Send(port string, frame []byte) {
	to := cables[string(d)+port]
	agents[to[:1]].Deliver(to[1:], frame)
}

func (d driver) dial(ctx context.Context, address string) (net.Conn, error) {
	var dialer net.Dialer
	if d == "a" {
		fmt.Println("a dials", address)
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}
	}
	return dialer.DialContext(ctx, "tcp", address)
}

func main() {
	raw, _ := os.ReadFile("t/trust")
	trust, _ := agent.ParseTrust(raw)
	for _, d := range []driver{"a", "b", "c"} {
		text, _ := os.ReadFile("t/switches/" + string(d) + ".key")
		key, _ := agent.ParseKey(string(text))
		a, err := agent.New(agent.Config{Key: key, Trust: trust, Driver: d, Installer: d, Dial: d.dial})
		if err != nil {
			panic(err)
		}
		agents[string(d)] = a
	}
	for _, a := range agents {
		go func() { _ = a.Run(context.Background()) }()
	}
	select {}
}
