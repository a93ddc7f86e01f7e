// The stand-in for one switch. It is the public agent package, over a table that is within the view's limit of 32 MiB.
// Each flow drops one /32, and has a cookie that names a service which the plan does not have.
package main

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"log"
	"net/netip"
	"os"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type table struct {
	flows  int
	cookie uint64
}

func (table) Ports() []agent.Port { return nil }
func (table) Send(string, []byte) {}
func (t table) Flows() iter.Seq[*pb.Flow] {
	return func(yield func(*pb.Flow) bool) {
		for i := range t.flows {
			to := netip.PrefixFrom(netip.AddrFrom4([4]byte{100, byte(i >> 16), byte(i >> 8), byte(i)}), 32)
			if !yield(&pb.Flow{Priority: 60032, Match: &pb.Match{Prefix: agent.PrefixBytes(to)}, Cookie: t.cookie | uint64(1000+i)}) {
				return
			}
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	key, trust := flag.String("key", "", "the switch's key file"), flag.String("trust", "", "the trust file")
	flows, cookie := flag.Int("flows", 1_150_000, "how many flows"), flag.Uint64("cookie", 0xca12, "the top of each cookie")
	flag.Parse()
	a := must(agent.New(agent.Config{
		Key:    must(agent.ParseKey(string(must(os.ReadFile(*key))))),
		Trust:  must(agent.ParseTrust(must(os.ReadFile(*trust)))),
		Driver: table{*flows, *cookie << 48},
	}))
	go func() { _ = a.Run(context.Background()) }()
	for time.Sleep(time.Second); !a.Status().Settled; {
		time.Sleep(200 * time.Millisecond)
	}
	fmt.Println("all flows are certified")
}
