package bridge

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/query/follow"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The network is a - fw - b, with a longer way a - c - fw. The hosts at a and b have a service each way, through the firewall.
// The agents, the bridges and the controllers are real. The deriver runs in the test, on the certified view, and hands its
// decisions straight to the drivers.
type network struct {
	*testing.T
	*testbed.Testbed
	*stage
}

type stage struct {
	view     atomic.Pointer[view.View]
	sender   *net.UDPConn
	receiver *net.UDPConn
	// barred counts the datagrams that have come to the port which the firewall bars.
	barred atomic.Int64
	serial uint32

	mu     sync.Mutex
	agents map[string]*running
	// silent keeps all decisions from the switches.
	silent bool
}

type running struct {
	driver
	stop func() error
	// rested counts the echoes which have said that a neighbour's agent stopped in order.
	rested atomic.Int64
	*agent.Agent
}

func (r *running) Resting(port string) {
	r.rested.Add(1)
	r.Agent.Resting(port)
}

const (
	openPort, barredPort = 443, 23
	firewall             = "udp,tp_dst=443,actions=ct(commit,zone=NXM_NX_PKT_MARK[0..15]),in_port"
)

func newNetwork(t *testing.T) *network {
	testbed.Require(t)
	plan := &netfile.Network{
		Switches: []netfile.Switch{
			{Name: "a", Region: "west", Role: netfile.Edge}, {Name: "c", Region: "west", Role: netfile.Edge},
			{Name: "fw", Region: "west", Role: netfile.Firewall}, {Name: "b", Region: "east", Role: netfile.Edge},
		},
		Policies: []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}},
	}
	for _, cable := range strings.Fields("a-fw fw-b a-c c-fw") {
		a, b, _ := strings.Cut(cable, "-")
		plan.Links = append(plan.Links, netfile.Link{A: a, APort: b, B: b, BPort: a, Cost: 10})
	}
	for i, ends := range [][2]string{{"a", "b"}, {"b", "a"}} {
		plan.Services = append(plan.Services, netfile.Service{
			Name: "to-" + ends[1], Prefix: prefixOf(i), From: ends[0], To: ends[1], FromPort: testbed.HostPort, ToPort: testbed.HostPort, ToMAC: "06:00:00:00:00:02",
		})
	}
	logs := t.TempDir()
	// The switches start as ones that only report, with every port in the operator's bridge. Keep-alives are as slow as they can be,
	// so that a busy machine is not taken for a broken link.
	bed := must.Get(testbed.New(t.Context(), testbed.Options{Network: plan, Controllers: 4, Logs: logs, KeepAlive: agent.MaxKeepAlive, ReportOnly: true}))
	n := &network{t, bed, &stage{agents: map[string]*running{}}}
	t.Cleanup(func() {
		for _, r := range n.agents {
			must.Pass(t, r.stop())
		}
		if t.Failed() {
			t.Logf("from the logs:\n%s", testbed.Troubles(logs))
		}
		must.Pass(t, bed.Close())
	})
	var group errgroup.Group
	for name := range bed.Bridges {
		group.Go(func() error { return n.moveOver(name) })
	}
	must.Pass(t, group.Wait())
	n.ofctl("fw", "add-flow cairn-waypoint "+firewall)
	for name := range bed.Bridges {
		n.start(name)
	}
	n.derive()
	n.listen()
	n.awaitDelivery()
	return n
}

func (n *network) in(t *testing.T) *network { return &network{t, n.Testbed, n.stage} }

func (n *network) at(name string) layout.Switch { return layout.At(n.Bridges[name].Folder(), "br0") }

func (n *network) moveOver(name string) error {
	err := n.StopAgent(name)
	for port := range n.Network.Wired() {
		if port.Switch == name {
			err = errors.Join(err, n.at(name).Adopt(n.Context(), port.Name, layout.Use{Role: layout.Link}))
		}
	}
	if n.Hosts[name] != nil {
		err = errors.Join(err, n.at(name).Adopt(n.Context(), testbed.HostPort, layout.Use{Role: layout.Tenant}))
	}
	return err
}

func (n *network) id(name string) ident.Switch {
	id, _ := n.Cluster.Plan.Named(name)
	return id
}

// start runs a switch's agent.
func (n *network) start(name string) *running { return n.startWith(name, wire.NoBFD) }

func (n *network) startWith(name string, bfd time.Duration) *running {
	log := must.Get(os.OpenFile(filepath.Join(n.Logs, "agent-"+name+".log"), os.O_WRONLY|os.O_APPEND, 0))
	w, a, err := assemble(Config{
		Agent:  agent.Config{Key: n.Cluster.Switches[n.id(name)], Trust: n.Cluster.Lineage(), KeepAlive: agent.MaxKeepAlive},
		Switch: n.at(name), State: filepath.Join(n.Bridges[name].Folder(), "state"), BFD: bfd, Log: slog.New(slog.NewTextHandler(log, nil)),
	})
	must.Pass(n, err)
	ctx, cancel := context.WithCancel(context.Background())
	r, ended := &running{driver: driver{w.book, w.ports, w.report}, Agent: a}, make(chan error)
	r.stop = sync.OnceValue(func() error {
		cancel()
		return errors.Join(<-ended, log.Close())
	})
	go func() { ended <- w.serve(ctx, r) }()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.agents[name] = r
	return r
}

func (n *network) derive() {
	var deriver paths.Deriver
	var cache routers.Cache
	follower := follow.New(follow.Config{
		Identity: transport.NewIdentity(n.Cluster.Reader), Dial: transport.TCP{}.Dial, Lineage: n.Cluster.Lineage(), Routes: true, FeedBytes: 1 << 20,
		Log: slog.New(slog.DiscardHandler), Entered: func(*cert.Lineage) error { return nil }, Caught: func(string, error) {},
		Advanced: func(s follow.Step) error {
			v, before := s.To.View, int64(0)
			if last := n.view.Swap(v); last != nil {
				before = last.Time()
			}
			if round, is := paths.RoundAt(v, before); is {
				n.deliver(deriver.Derive(round, cache.At(v)))
			}
			return nil
		},
	})
	var following sync.WaitGroup
	following.Go(func() { _ = follower.Run(n.Context()) }) // None of its functions fails.
	n.Cleanup(following.Wait)
	must.Await(n, "a version", func() bool { return n.view.Load() != nil })
}

func (n *network) deliver(changes map[ident.Switch]*pb.RuleChange) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for name, r := range n.agents {
		if change := changes[n.id(name)]; change != nil && !n.silent && r.Status().Saved.Boot == change.Boot {
			r.Install(r.Choose(change))
		}
	}
}

// silence keeps decisions from the switches until the test ends.
func (n *network) silence() {
	set := func(silent bool) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.silent = silent
	}
	set(true)
	n.Cleanup(func() { set(false) })
}

func (n *network) run(name, line string) string {
	n.Helper()
	text, err := n.Bridges[name].Output(n.Context(), "%s", line)
	must.Pass(n, err)
	return text
}

func (n *network) ofctl(name, line string) string {
	n.Helper()
	return n.run(name, "ovs-ofctl -O OpenFlow14 "+line)
}

func (n *network) vsctl(name, line string) {
	n.Helper()
	must.Pass(n, n.Bridges[name].Change(n.Context(), line))
}

func (n *network) until(what string, holds func() bool) {
	n.Helper()
	must.Pass(n, testbed.Until(n.Context(), func() error {
		if holds() {
			return nil
		}
		return fmt.Errorf("waited for %s; the service's status is %+v", what, n.status("to-b"))
	}))
}

func (n *network) status(service string) fabric.Status {
	v := n.view.Load()
	s, _ := v.Plan().Service(service)
	return fabric.New(v).Status(&s)
}

// awaitCondition waits until the certified view has it, or lacks it.
func (n *network) awaitCondition(name string, kind segment.ConditionKind, port string, holds bool) {
	n.Helper()
	key := segment.Condition{Kind: kind, Port: port}.Entry().Key
	n.until(fmt.Sprintf("the condition %d of %s %s to be %v", kind, name, port, holds), func() bool {
		_, _, has := fabric.New(n.view.Load()).Entry(fabric.Place{Switch: n.id(name), Key: key})
		return has == holds
	})
}

func (n *network) listen() {
	open := func(name string, port int) (conn *net.UDPConn) {
		must.Pass(n, n.Hosts[name].Do(func() (err error) {
			conn, err = net.ListenUDP("udp4", &net.UDPAddr{Port: port})
			return err
		}))
		n.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	n.sender, n.receiver = open("a", 0), open("b", openPort)
	barred := open("b", barredPort)
	go func() {
		for {
			if _, err := barred.Read(make([]byte, 1)); err != nil {
				return
			}
			n.barred.Add(1)
		}
	}()
}

// crosses sends a full-size datagram to the barred port and one to the open port, and reports whether that comes in time.
func (n *network) crosses(patience time.Duration) bool {
	n.serial++
	data, got := binary.BigEndian.AppendUint32(make([]byte, 1468), n.serial), make([]byte, 2000)
	for _, port := range []uint16{barredPort, openPort} {
		_, _ = n.sender.WriteToUDPAddrPort(data, netip.AddrPortFrom(n.Hosts["b"].Address, port)) // The host's cable may be out.
	}
	_ = n.receiver.SetReadDeadline(time.Now().Add(patience))
	for {
		size, err := n.receiver.Read(got)
		if err != nil || bytes.Equal(got[:size], data) {
			return err == nil
		}
	}
}

func (n *network) awaitPackets() {
	n.Helper()
	patience := 10 * time.Millisecond
	n.until("packets to cross", func() bool {
		patience += patience / 8
		return n.crosses(patience)
	})
}

// awaitDelivery waits until every link is open, and the view and the packets agree that the services work.
func (n *network) awaitDelivery() {
	n.Helper()
	n.until("all to work", func() bool {
		f := fabric.New(n.view.Load())
		for id := range n.Network.Links {
			if f.LinkState(uint32(id)) != fabric.Open {
				return false
			}
		}
		for _, r := range n.agents {
			if !r.Status().Settled {
				return false
			}
		}
		return len(n.status("to-b").Path) == 3 && min(n.status("to-b").State, n.status("to-a").State) != fabric.Stopped
	})
	n.awaitPackets()
}

// losingNothing sends one datagram after another while a function runs, and fails if any is lost.
func (n *network) losingNothing(do func()) {
	n.Helper()
	var done atomic.Bool
	var sending sync.WaitGroup
	defer sending.Wait()
	defer done.Store(true)
	sending.Go(func() {
		for last := false; !last; time.Sleep(time.Millisecond) {
			if last = done.Load(); !n.crosses(time.Minute) {
				n.Errorf("datagram %d is lost", n.serial)
				return
			}
		}
	})
	do()
}

// flows returns those of a switch's own bridge, in order.
func (n *network) flows(name string) []string {
	return slices.Sorted(strings.Lines(n.ofctl(name, "--no-stats --no-names dump-flows cairn")))
}

func (n *network) stance(name, port string) wire.Stance { return n.agents[name].look().links[port] }
