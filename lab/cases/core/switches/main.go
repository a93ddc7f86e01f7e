// Switches runs an agent for every switch of the ring that lib.sh founds. It prints "settled" once they have booted.
// At each SIGUSR1 every switch sets -flows flows, and it prints "round N saved in version V" once all have receipts.
// At SIGUSR2 the first -cut switches lose their way to the controllers for good.
package main

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"maps"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var (
	flows = flag.Int("flows", 1, "flows that each switch sets in a round")
	texts = flag.Int("texts", 0, "further actions of 250 bytes in each flow")
	cut   = flag.Int("cut", 0, "switches that SIGUSR2 cuts off. They set no flows")
	every = flag.Duration("every", 0, "also begin a round this long after the last was saved")

	agents  []*agent.Agent
	waiting sync.WaitGroup
	newest  atomic.Uint64

	cutOff, _ = signal.NotifyContext(context.Background(), syscall.SIGUSR2)
)

type driver struct {
	agent.NopObserver
	number int
	mu     sync.Mutex
	table  map[int]*pb.Flow
}

func (*driver) Ports() []agent.Port {
	return []agent.Port{{Name: "1", Light: true}, {Name: "2", Light: true}}
}

func (d *driver) Flows() iter.Seq[*pb.Flow] {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Values(slices.Collect(maps.Values(d.table)))
}

func (d *driver) Send(port string, frame []byte) {
	if port == "1" {
		agents[(d.number+1)%len(agents)].Deliver("2", frame)
	} else {
		agents[(d.number+len(agents)-1)%len(agents)].Deliver("1", frame)
	}
}

func (d *driver) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil && d.number < *cut {
		if context.AfterFunc(cutOff, func() { conn.Close() }); cutOff.Err() != nil {
			return nil, cutOff.Err()
		}
	}
	return conn, err
}

func (*driver) Certified(_ agent.Tag, version uint64) {
	for old := newest.Load(); old < version && !newest.CompareAndSwap(old, version); old = newest.Load() {
		continue
	}
	waiting.Done()
}

func (d *driver) rewrite(round int) {
	for i := range *flows {
		f := &pb.Flow{
			Priority: 100, Cookie: uint64(round),
			Match:   &pb.Match{Prefix: agent.PrefixBytes(netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i >> 8), byte(i)}), 24)), InPort: "2", Other: "tcp,dl_vlan=100,tp_dst=443"},
			Actions: []*pb.Action{{Kind: &pb.Action_Other{Other: "set_field:02:00:00:00:00:01->eth_dst"}}, {Kind: &pb.Action_Output{Output: "1"}}},
		}
		for range *texts {
			f.Actions = append(f.Actions, &pb.Action{Kind: &pb.Action_Other{Other: "note:" + strings.Repeat("0", 245)}})
		}
		d.mu.Lock()
		d.table[i] = f
		d.mu.Unlock()
		var tag agent.Tag
		if i == *flows-1 {
			tag = agent.Tag(round)
		}
		must(0, agents[d.number].SetFlow(f, tag))
	}
}

func main() {
	flag.Parse()
	dir, cache, asked := flag.Arg(0), new(agent.CertificateCache), make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR1)
	trust := must(agent.ParseTrust(must(os.ReadFile(filepath.Join(dir, "trust")))))
	var drivers []*driver
	for i := range must(filepath.Glob(filepath.Join(dir, "switches", "*.key"))) {
		d, key := &driver{number: i, table: map[int]*pb.Flow{}}, must(os.ReadFile(filepath.Join(dir, "switches", fmt.Sprintf("s%d.key", i+1))))
		drivers = append(drivers, d)
		agents = append(agents, must(agent.New(agent.Config{Key: must(agent.ParseKey(string(key))), Trust: trust, Driver: d, Observer: d, Dial: d.dial, Certificates: cache})))
	}
	for _, a := range agents {
		go func() { _ = a.Run(context.Background()) }()
	}
	for slices.ContainsFunc(agents, func(a *agent.Agent) bool { return !a.Status().Settled }) {
		time.Sleep(50 * time.Millisecond)
	}
	fmt.Println("settled")
	for round := 1; ; round++ {
		var due <-chan time.Time
		if *every > 0 {
			due = time.After(*every)
		}
		select {
		case <-asked:
		case <-due:
		}
		began := time.Now()
		waiting.Add(len(drivers) - *cut)
		for _, d := range drivers[*cut:] {
			go d.rewrite(round)
		}
		waiting.Wait()
		fmt.Printf("round %d saved in version %d after %d ms\n", round, newest.Load(), time.Since(began).Milliseconds())
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
	return v
}
