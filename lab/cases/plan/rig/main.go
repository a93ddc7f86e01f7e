// Command rig runs switches on the public agent package, with cables in memory and the keep-alives of
// cairn-agent. Its argument is a trial cluster's folder. It reads a command a line, and answers "ok ...".
//
//	start S KEYFILE   run an agent on S
//	stop S            stop it in good order
//	kill S            stop it with no last frames
//	plug A P B Q ...  cable A:P to B:Q, and so on, all at once; a port that has light keeps it
//	pull A P          take the cable out: both ends go dark
//	offline S         S loses the controllers
//	online S          S has them again
//	flows S N BYTES   add N flows of about that size, each with a tag
//	status S          answers: Settled, flows on the switch, tags certified
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"log"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type end struct{ name, port string }

// mu guards these, and every box.
var (
	mu     sync.Mutex
	boxes  = map[string]*box{}
	cables = map[end]end{}
)

// box is a switch, and its agent's Driver and Observer.
type box struct {
	agent.NopObserver
	name      string
	agent     *agent.Agent // nil while none runs
	stop      func()
	light     map[string]bool
	flows     []*pb.Flow
	certified int
	offline   bool
	conns     []net.Conn
}

func named(name string) *box {
	if boxes[name] == nil {
		boxes[name] = &box{name: name, light: map[string]bool{}}
	}
	return boxes[name]
}

func (b *box) Ports() (ports []agent.Port) {
	mu.Lock()
	defer mu.Unlock()
	for name, light := range b.light {
		ports = append(ports, agent.Port{Name: name, Light: light})
	}
	return ports
}

func (b *box) Flows() iter.Seq[*pb.Flow] {
	mu.Lock()
	defer mu.Unlock()
	return slices.Values(slices.Clone(b.flows))
}

func (b *box) Send(port string, frame []byte) {
	mu.Lock()
	defer mu.Unlock()
	if far, ok := cables[end{b.name, port}]; ok && b.agent != nil && boxes[far.name].agent != nil {
		boxes[far.name].agent.Deliver(far.port, frame)
	}
}

func (b *box) Certified(agent.Tag, uint64) {
	mu.Lock()
	defer mu.Unlock()
	b.certified++
}

func (b *box) Problem(_ agent.Controller, err error) { log.Printf("%s: %v", b.name, err) }

func (b *box) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	mu.Lock()
	defer mu.Unlock()
	if b.offline {
		conn.Close()
		return nil, errors.New("the management network is down")
	}
	b.conns = append(b.conns, conn)
	return conn, nil
}

func must[T any](v T, err error) T {
	if err != nil {
		fmt.Println("failed:", err)
		os.Exit(2)
	}
	return v
}

func (b *box) start(keyFile string) {
	a := must(agent.New(agent.Config{
		Key:    must(agent.ParseKey(string(must(os.ReadFile(keyFile))))),
		Trust:  must(agent.ParseTrust(must(os.ReadFile(filepath.Join(os.Args[1], "trust"))))),
		Driver: b, Observer: b, Dial: b.dial, KeepAlive: 100 * time.Millisecond,
	}))
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() { _ = a.Run(ctx); close(done) }()
	b.agent, b.stop = a, func() { cancel(); <-done }
}

func shine(e end, light bool) {
	b := named(e.name)
	if was := b.light[e.port]; was != light {
		if b.light[e.port] = light; b.agent != nil {
			must(0, b.agent.SetPort(agent.Port{Name: e.port, Light: light}, 0))
		}
	}
}

func unplug(e end) {
	delete(cables, cables[e])
	delete(cables, e)
}

func (b *box) addFlow(size int) {
	n := len(b.flows) + 1
	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}), 32)
	f := &pb.Flow{Priority: 1, Match: &pb.Match{Prefix: agent.PrefixBytes(prefix)}}
	for range size / 256 {
		f.Actions = append(f.Actions, &pb.Action{Kind: &pb.Action_Other{Other: "note:" + strings.Repeat("0", 250)}})
	}
	b.flows = append(b.flows, f)
	must(0, b.agent.SetFlow(f, agent.Tag(n)))
}

func obey(w []string) (reply string) {
	mu.Lock()
	defer mu.Unlock()
	switch b := named(w[1]); w[0] {
	case "start":
		b.start(w[2])
	case "stop", "kill":
		if w[0] == "kill" {
			b.agent = nil
		}
		mu.Unlock()
		b.stop()
		mu.Lock()
		b.agent = nil
	case "plug":
		for e := range slices.Chunk(w[1:], 4) {
			x, y := end{e[0], e[1]}, end{e[2], e[3]}
			unplug(x)
			unplug(y)
			cables[x], cables[y] = y, x
			shine(x, true)
			shine(y, true)
		}
	case "pull":
		e := end{w[1], w[2]}
		shine(e, false)
		shine(cables[e], false)
		unplug(e)
	case "offline":
		for _, conn := range b.conns {
			conn.Close()
		}
		b.offline, b.conns = true, nil
	case "online":
		b.offline = false
	case "flows":
		for range must(strconv.Atoi(w[2])) {
			b.addFlow(must(strconv.Atoi(w[3])))
		}
	case "status":
		return fmt.Sprint(b.agent.Status().Settled, len(b.flows), b.certified)
	default:
		must(0, errors.New("no such command"))
	}
	return ""
}

func main() {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		fmt.Println("ok", obey(strings.Fields(lines.Text())))
	}
}
