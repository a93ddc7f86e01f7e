// Toyswitch is a switch for the cases in this folder, on the public agent package.
//
//	toyswitch NAME KEY TRUST PORT=FAR_SWITCH.FAR_PORT...
//
// A port is the socket ports/SWITCH.PORT. It has light unless the folder cut holds a file named after
// either end of its cable. SIGUSR1 adds a flow. Each signed report is left in NAME.reports, in hex.
package main

import (
	"context"
	"fmt"
	"iter"
	"log"
	"net"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type port struct {
	near, far string
	conn      *net.UnixConn
	light     bool
}

func (p *port) whole() bool {
	_, near := os.Stat("cut/" + p.near)
	_, far := os.Stat("cut/" + p.far)
	return near != nil && far != nil
}

type toy struct {
	agent.NopObserver
	reports *os.File

	mu    sync.Mutex
	ports map[string]*port
	flows []*pb.Flow
}

func (t *toy) Ports() (all []agent.Port) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for name, p := range t.ports {
		all = append(all, agent.Port{Name: name, Light: p.light})
	}
	return all
}

func (t *toy) Flows() iter.Seq[*pb.Flow] {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Values(slices.Clone(t.flows))
}

func (t *toy) Send(name string, frame []byte) {
	if p := t.ports[name]; p != nil && p.whole() {
		_ = p.conn.SetWriteDeadline(time.Now().Add(20 * time.Millisecond))
		_, _ = p.conn.WriteToUnix(frame, &net.UnixAddr{Name: "ports/" + p.far, Net: "unixgram"})
	}
}

func (t *toy) Signed(at agent.Position, entry []byte) {
	fmt.Fprintf(t.reports, "%d %d %x\n", at.Boot, at.Seq, entry)
}

func (*toy) Saved(r agent.Receipt) {
	log.Printf("receipt for report %d of boot %d, in epoch %d", r.Position.Seq, r.Position.Boot, r.Epoch)
}

func (*toy) Refused(_ agent.Controller, r *pb.ReportRefusal) {
	log.Printf("refused: %v %s", r.Reason, r.Detail)
}

func (*toy) Certified(tag agent.Tag, _ uint64) { log.Printf("flow %d saved", tag) }

func (*toy) Problem(_ agent.Controller, err error) { log.Printf("problem: %v", err) }

func (t *toy) watch(a *agent.Agent, more <-chan os.Signal) {
	for tick := time.Tick(20 * time.Millisecond); ; {
		adding := false
		select {
		case <-tick:
		case <-more:
			adding = true
		}
		t.mu.Lock()
		for name, p := range t.ports {
			if light := p.whole(); light != p.light {
				p.light = light
				check(a.SetPort(agent.Port{Name: name, Light: light}, 0))
			}
		}
		if adding {
			flow := &pb.Flow{Priority: uint32(len(t.flows) + 1), Match: &pb.Match{}}
			t.flows = append(t.flows, flow)
			log.Printf("flow %d added", len(t.flows))
			check(a.SetFlow(flow, agent.Tag(len(t.flows))))
		}
		t.mu.Unlock()
	}
}

func main() {
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	more := make(chan os.Signal, 16)
	signal.Notify(more, syscall.SIGUSR1)
	name, keyPath, trustPath := os.Args[1], os.Args[2], os.Args[3]
	t := &toy{ports: map[string]*port{}, reports: get(os.OpenFile(name+".reports", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))}
	a := get(agent.New(agent.Config{
		Key: get(agent.ParseKey(string(get(os.ReadFile(keyPath))))), Trust: get(agent.ParseTrust(get(os.ReadFile(trustPath)))),
		Driver: t, Observer: t,
		SaveTrust: func(trust *agent.Trust) error {
			log.Print("followed a change of controllers")
			return os.WriteFile(trustPath, trust.Bytes(), 0o644)
		},
	}))
	for _, cable := range os.Args[4:] {
		own, far, _ := strings.Cut(cable, "=")
		p := &port{near: name + "." + own, far: far}
		_ = os.Remove("ports/" + p.near)
		p.conn, p.light = get(net.ListenUnixgram("unixgram", &net.UnixAddr{Name: "ports/" + p.near, Net: "unixgram"})), p.whole()
		t.ports[own] = p
		go func() {
			for frame := make([]byte, agent.MaxFrame); ; {
				a.Deliver(own, frame[:get(p.conn.Read(frame))])
			}
		}()
	}
	go t.watch(a, more)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	check(a.Run(ctx))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func get[T any](value T, err error) T {
	check(err)
	return value
}
