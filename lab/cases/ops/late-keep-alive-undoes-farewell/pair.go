// Pair runs the agents of a, b and c. At SIGUSR1 the agent of a stops in good order, and starts again 3 s later.
// With -repeat, the cable from a to b repeats each frame once, after the next: "Frames may be lost, repeated or out of order."
package main

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var (
	repeat = flag.Bool("repeat", false, "")
	cables = map[string]string{"a1": "b1", "b1": "a1", "b2": "c1", "c1": "b2", "a2": "c2", "c2": "a2"}
	agents sync.Map
)

type driver struct {
	name string
	last []byte
}

func (*driver) Ports() []agent.Port {
	return []agent.Port{{Name: "1", Light: true}, {Name: "2", Light: true}}
}

func (*driver) Flows() iter.Seq[*pb.Flow] { return slices.Values([]*pb.Flow(nil)) }

func (d *driver) Send(port string, frame []byte) {
	to := cables[d.name+port]
	if far, ok := agents.Load(to[:1]); ok {
		far.(*agent.Agent).Deliver(to[1:], frame)
		if *repeat && to == "b1" {
			if d.last != nil {
				far.(*agent.Agent).Deliver(to[1:], d.last)
			}
			d.last = frame
		}
	}
}

func run(ctx context.Context, name string) {
	text, _ := os.ReadFile("t/switches/" + name + ".key")
	raw, _ := os.ReadFile("t/trust")
	key, _ := agent.ParseKey(string(text))
	trust, _ := agent.ParseTrust(raw)
	a, err := agent.New(agent.Config{Key: key, Trust: trust, Driver: &driver{name: name}})
	if err != nil {
		panic(err)
	}
	agents.Store(name, a)
	_ = a.Run(ctx)
}

func main() {
	flag.Parse()
	go run(context.Background(), "b")
	go run(context.Background(), "c")
	first, _ := signal.NotifyContext(context.Background(), syscall.SIGUSR1)
	run(first, "a")
	fmt.Println("stopped")
	time.Sleep(3 * time.Second)
	run(context.Background(), "a")
}
