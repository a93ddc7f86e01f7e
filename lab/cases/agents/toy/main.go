// Toy is a switch for the cases in this folder, on the public agent package.
//
//	toy [FLAGS] NAME KEY TRUST PORT=FAR_SWITCH.FAR_PORT...
//
// A port is the socket ports/SWITCH.PORT. It has light unless cut/END exists for either end of its cable, and passes no
// frame, with light, while mute/END does. The flow table is the file NAME.table, which outlasts the process: four bytes
// for each flow, which are its cookie, or 0 if it is absent. NAME.status has the agent's status. Lines in the pipe NAME.in:
//
//	set FIRST COUNT COOKIE   sets flows, or deletes them if COOKIE is 0; the last change has a tag
//	quiet FIRST COUNT COOKIE does the same and tells the agent nothing
//	reconcile
//	churn PER_SECOND AMONG   changes random flows, each with a tag
//	cost PORT COST
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"iter"
	"log"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/table"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const room = 1 << 21

var (
	tcp       = flag.Bool("tcp", false, "use TLS streams alone, as tcp_only does")
	pad       = flag.Int("pad", 0, "bytes of further actions in each flow")
	keepAlive = flag.Duration("keepalive", 0, "the time between keep-alives")
	frameLoss = flag.Float64("frameloss", 0, "the share of frames that the links lose")
	frameLag  = flag.Duration("framelag", 0, "the most that a frame is delayed, at random")
	listTakes = flag.Duration("list", 0, "how long a listing of the flows takes")
	installs  = flag.Bool("install", false, "carry services, whose rules last as long as the process")
	verbose   = flag.Bool("v", false, "log each report and send")
)

type port struct {
	near, far string
	conn      *net.UnixConn
	state     agent.Port
	passes    atomic.Bool
}

func (p *port) marked(folder string) bool {
	_, near := os.Stat(folder + "/" + p.near)
	_, far := os.Stat(folder + "/" + p.far)
	return near == nil || far == nil
}

type change struct {
	what string
	at   time.Time
}

type toy struct {
	agent *agent.Agent

	mu           sync.Mutex
	ports        map[string]*port
	table        []uint32
	decided      table.Decided
	churn, among int

	tagsMu sync.Mutex
	last   agent.Tag
	tags   map[agent.Tag]change
	worst  time.Duration
}

func flow(i int, cookie uint32) *pb.Flow {
	f := &pb.Flow{
		Priority: 100, Cookie: uint64(cookie), Actions: []*pb.Action{{Kind: &pb.Action_Output{Output: "1"}}},
		Match: &pb.Match{Prefix: agent.PrefixBytes(netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), 32))},
	}
	for left := *pad; left > 0; left -= 256 {
		f.Actions = append(f.Actions, &pb.Action{Kind: &pb.Action_Other{Other: strings.Repeat("x", min(left, 256))}})
	}
	return f
}

func (t *toy) Ports() (all []agent.Port) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.ports {
		all = append(all, p.state)
	}
	return all
}

func (t *toy) Flows() iter.Seq[*pb.Flow] {
	t.mu.Lock()
	cookies, entries := slices.Clone(t.table), t.decided.Table()
	t.mu.Unlock()
	items := entries.Items()
	if *installs {
		items = append(items, table.Condition{Kind: table.Forwards})
	}
	time.Sleep(*listTakes)
	return func(yield func(*pb.Flow) bool) {
		for _, item := range items {
			if !yield(item.Entry().Flow()) {
				return
			}
		}
		for i, cookie := range cookies {
			if cookie != 0 && !yield(flow(i, cookie)) {
				return
			}
		}
	}
}

func (*toy) SetAdjacencies(map[agent.Adjacency][]string) {}

func (t *toy) Choose(change *pb.RuleChange) (set, remove []*pb.Flow) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range get(t.decided.Apply(change)) {
		if s.Remove {
			remove = append(remove, s.Flow())
		} else {
			set = append(set, s.Flow())
		}
	}
	return set, remove
}

func (t *toy) Install(set, remove []*pb.Flow) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range set {
		check(t.agent.SetFlow(f, 0))
	}
	for _, f := range remove {
		check(t.agent.DeleteFlow(f, 0))
	}
}

func (t *toy) Send(name string, frame []byte) {
	p := t.ports[name]
	if p == nil || !p.passes.Load() || rand.Float64() < *frameLoss {
		return
	}
	send := func() {
		_ = get(p.conn.SyscallConn()).Control(func(fd uintptr) {
			_ = syscall.Sendto(int(fd), frame, syscall.MSG_DONTWAIT, &syscall.SockaddrUnix{Name: "ports/" + p.far})
		})
	}
	if *frameLag == 0 {
		send()
	} else {
		time.AfterFunc(rand.N(*frameLag), send)
	}
}

func (t *toy) tag(format string, args ...any) agent.Tag {
	t.tagsMu.Lock()
	defer t.tagsMu.Unlock()
	t.last++
	if t.tags[t.last] = (change{fmt.Sprintf(format, args...), time.Now()}); format != "churn" {
		log.Printf("told: %s", t.tags[t.last].what)
	}
	return t.last
}

func (t *toy) Certified(tag agent.Tag, version uint64) {
	t.tagsMu.Lock()
	defer t.tagsMu.Unlock()
	c, ok := t.tags[tag]
	if delete(t.tags, tag); !ok {
		log.Printf("tag %d is certified twice", tag)
	} else if took := time.Since(c.at); c.what != "churn" || took > 500*time.Millisecond && took > t.worst {
		log.Printf("saved: %s after %d ms in version %d", c.what, took.Milliseconds(), version)
	}
	if ok && c.what == "churn" {
		t.worst = max(t.worst, time.Since(c.at))
	}
}

func (*toy) Signed(at agent.Position, entry []byte) {
	if *verbose {
		log.Printf("signed %d.%d of %d bytes", at.Boot, at.Seq, len(entry))
	}
}

func (*toy) Sent(to agent.Controller, at agent.Position) {
	if *verbose {
		log.Printf("sent %d.%d to %d", at.Boot, at.Seq, to)
	}
}

func (*toy) Saved(r agent.Receipt) {
	log.Printf("receipt for %d.%d from %d in epoch %d", r.Position.Boot, r.Position.Seq, r.Home, r.Epoch)
}

func (*toy) Refused(by agent.Controller, r *pb.ReportRefusal) {
	if *verbose || r.Reason != pb.RefusalReason_REFUSAL_REASON_STALE {
		log.Printf("refused by %d: %v %s", by, r.Reason, r.Detail)
	}
}

func (*toy) Problem(_ agent.Controller, err error) { log.Printf("problem: %v", err) }

func (t *toy) set(i int, cookie uint32, tag agent.Tag) {
	if t.table[i] = cookie; cookie == 0 {
		check(t.agent.DeleteFlow(flow(i, 0), tag))
	} else {
		check(t.agent.SetFlow(flow(i, cookie), tag))
	}
}

func (t *toy) obey(line string) {
	var first, count int
	var cookie uint32
	switch verb, rest, _ := strings.Cut(line, " "); verb {
	case "set", "quiet":
		get(fmt.Sscan(rest, &first, &count, &cookie))
		for i := first; i < first+count; i++ {
			t.mu.Lock()
			switch {
			case verb == "quiet":
				t.table[i] = cookie
			case i == first+count-1:
				t.set(i, cookie, t.tag("%s", line))
			default:
				t.set(i, cookie, 0)
			}
			t.mu.Unlock()
		}
	case "reconcile":
		t.agent.Reconcile(t.tag("reconcile"))
	case "churn":
		t.mu.Lock()
		get(fmt.Sscan(rest, &t.churn, &t.among))
		t.mu.Unlock()
	case "cost":
		var name string
		get(fmt.Sscan(rest, &name, &cookie))
		t.mu.Lock()
		p := t.ports[name]
		p.state.Cost, p.state.CostSet = cookie, time.Now()
		check(t.agent.SetPort(p.state, t.tag("%s", line)))
		t.mu.Unlock()
	}
}

func (t *toy) watch(name string) {
	owed, said := 0.0, ""
	for range time.Tick(10 * time.Millisecond) {
		t.mu.Lock()
		for _, p := range t.ports {
			light := !p.marked("cut")
			if p.passes.Store(light && !p.marked("mute")); light != p.state.Light {
				p.state.Light = light
				check(t.agent.SetPort(p.state, t.tag("port %s light %v", p.state.Name, light)))
			}
		}
		for owed += float64(t.churn) / 100; owed >= 1; owed-- {
			t.set(rand.N(t.among), rand.N[uint32](4), t.tag("churn"))
		}
		t.mu.Unlock()
		s := t.agent.Status()
		t.tagsMu.Lock()
		now := fmt.Sprintf("booted=%v settled=%v saved=%d.%d unconfirmed=%d connected=%d tags=%d\n", s.Booted, s.Settled, s.Saved.Boot, s.Saved.Seq, s.Unconfirmed, s.Connected, len(t.tags))
		t.tagsMu.Unlock()
		if now != said {
			said = now
			check(os.WriteFile(name+".status~", []byte(now), 0o644))
			check(os.Rename(name+".status~", name+".status"))
		}
	}
}

func main() {
	flag.Parse()
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	name, keyPath, trustPath := flag.Arg(0), flag.Arg(1), flag.Arg(2)
	file := get(os.OpenFile(name+".table", os.O_RDWR|os.O_CREATE, 0o644))
	check(file.Truncate(4 * room))
	mapped := get(syscall.Mmap(int(file.Fd()), 0, 4*room, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
	t := &toy{ports: map[string]*port{}, decided: table.Decided{}, tags: map[agent.Tag]change{}, table: unsafe.Slice((*uint32)(unsafe.Pointer(&mapped[0])), room)}
	config := agent.Config{
		Key: get(agent.ParseKey(string(get(os.ReadFile(keyPath))))), Trust: get(agent.ParseTrust(get(os.ReadFile(trustPath)))),
		Driver: t, Observer: t, KeepAlive: *keepAlive,
		SaveTrust: func(trust *agent.Trust) error {
			log.Print("followed a change of controllers")
			check(os.WriteFile(trustPath+"~", trust.Bytes(), 0o644))
			return os.Rename(trustPath+"~", trustPath)
		},
	}
	if *installs {
		config.Installer = t
	}
	if *tcp {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	t.agent = get(agent.New(config))
	for _, cable := range flag.Args()[3:] {
		own, far, _ := strings.Cut(cable, "=")
		p := &port{near: name + "." + own, far: far}
		_ = os.Remove("ports/" + p.near)
		p.conn = get(net.ListenUnixgram("unixgram", &net.UnixAddr{Name: "ports/" + p.near, Net: "unixgram"}))
		p.state, t.ports[own] = agent.Port{Name: own, Light: !p.marked("cut")}, p
		p.passes.Store(p.state.Light && !p.marked("mute"))
		go func() {
			for frame := make([]byte, agent.MaxFrame); ; {
				t.agent.Deliver(own, frame[:get(p.conn.Read(frame))])
			}
		}()
	}
	_ = syscall.Mkfifo(name+".in", 0o600)
	go func() {
		for lines := bufio.NewScanner(get(os.OpenFile(name+".in", os.O_RDWR, 0))); lines.Scan(); {
			t.obey(lines.Text())
		}
	}()
	go t.watch(name)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	log.Print("starting")
	check(t.agent.Run(ctx))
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
