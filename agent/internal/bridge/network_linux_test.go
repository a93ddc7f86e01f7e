package bridge

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/move"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/query/follow"
	"github.com/cairn-sdn/cairn/internal/setup/movefile"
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
// The agents, the bridges and the controllers are real.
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
	// silent keeps all decisions from the switches.
	silent atomic.Bool

	mu     sync.Mutex
	agents map[string]*running
	// inspector sees each version, if it is set.
	inspector func(*view.View)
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

// muffled is a driver that can be kept from taking decisions.
type muffled struct {
	driver
	silent *atomic.Bool
}

func (m muffled) Choose(change *pb.RuleChange) (set, remove []*pb.Flow) {
	if m.silent.Load() {
		return nil, nil
	}
	return m.driver.Choose(change)
}

const (
	hostMAC              = "06:00:00:00:00:02"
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
			Name: "to-" + ends[1], Prefix: prefixOf(i), From: ends[0], To: ends[1], FromPort: testbed.HostPort, ToPort: testbed.HostPort, ToMAC: hostMAC,
		})
	}
	plan.Services = append(plan.Services, netfile.Service{Name: "handed-over", Prefix: prefixOf(9), From: "a", To: "b"})
	logs := t.TempDir()
	// Keep-alives are as slow as they can be, and there is no BFD, so that a busy machine is not taken for a broken link.
	bed := must.Get(testbed.New(t.Context(), testbed.Options{Network: plan, Controllers: 4, Logs: logs, KeepAlive: agent.MaxKeepAlive}))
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
	n.follow()
	n.listen()
	n.moveOver()
	n.ofctl("fw", "add-flow cairn-waypoint "+firewall)
	n.awaitDelivery()
	return n
}

func (n *network) in(t *testing.T) *network { return &network{t, n.Testbed, n.stage} }

func (n *network) at(name string) layout.Switch { return layout.At(n.Bridges[name].Folder(), "br0") }

// moveOver takes the switches to Cairn's bridges one at a time. Each has a flow of the old agent's, which stands for its rules.
func (n *network) moveOver() {
	must.Pass(n, n.Bridges["fw"].AddFlow(n.Context(), "table=1,reg13=1,udp,tp_dst=443,actions=goto_table:251"))
	// These would carry the packets past the filter.
	for name, port := range map[string]string{"a": "fw", "fw": "b", "b": testbed.HostPort} {
		must.Pass(n, n.Bridges[name].AddFlow(n.Context(), "priority=1,udp,actions=set_field:%s->eth_dst,output:%s", hostMAC, port))
	}
	for _, b := range n.Bridges {
		must.Pass(n, b.AddFlow(n.Context(), "cookie=0xca12000000000001,priority=60400,ip,actions=drop"))
	}
	n.sending(time.Millisecond, func(bool) {}, func() {
		for _, name := range []string{"fw", "a", "c", "b"} {
			must.Pass(n, n.Bridges[name].CableFilters(n.Context(), layout.FilterCables[:]))
			sw := move.Switch{Switch: n.at(name), File: movefile.Of(n.Cluster.Plan, nil, 0)[n.id(name)]}
			must.Pass(n, must.Get(move.Prepare(n.Context(), sw)).Apply(n.Context()))
			n.start(name)
		}
	})
}

func (n *network) id(name string) ident.Switch {
	id, _ := n.Cluster.Plan.Named(name)
	return id
}

// start runs a switch's agent.
func (n *network) start(name string) *running { return n.startWith(name, wire.NoBFD) }

func (n *network) config(name string, bfd time.Duration) Config {
	log := must.Get(n.OpenLog("agent-" + name))
	return Config{
		Agent:  agent.Config{Key: n.Cluster.Switches[n.id(name)], Trust: n.Cluster.Lineage(), KeepAlive: agent.MaxKeepAlive},
		Switch: n.at(name), State: filepath.Join(n.Bridges[name].Folder(), "state"), BFD: bfd, Log: slog.New(slog.NewTextHandler(log, nil)),
	}
}

func (n *network) startWith(name string, bfd time.Duration) *running {
	c := n.config(name, bfd)
	w, _, err := completed(c)
	must.Pass(n, err)
	d := driver{w.book, w.ports, w.probes, w.report, w.operator}
	a := must.Get(c.newAgent(d, muffled{d, &n.silent}))
	ctx, cancel := context.WithCancel(context.Background())
	r, ended := &running{driver: d, Agent: a}, make(chan error)
	r.stop = sync.OnceValue(func() error {
		cancel()
		return <-ended
	})
	go func() { ended <- w.serve(ctx, r) }()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.agents[name] = r
	return r
}

func (n *network) follow() {
	follower := follow.New(follow.Config{
		Identity: transport.NewIdentity(n.Cluster.Reader), Dial: transport.TCP{}.Dial, Lineage: n.Cluster.Lineage(), Routes: true, FeedBytes: 1 << 20,
		Log: slog.New(slog.DiscardHandler), Entered: func(*cert.Lineage) error { return nil }, Caught: func(string, error) {},
		Advanced: func(s follow.Step) error {
			n.mu.Lock()
			defer n.mu.Unlock()
			if n.view.Store(s.To.View); n.inspector != nil {
				n.inspector(s.To.View)
			}
			return nil
		},
	})
	var following sync.WaitGroup
	following.Go(func() { _ = follower.Run(n.Context()) }) // None of its functions fails.
	n.Cleanup(following.Wait)
	must.Await(n, "a version", func() bool { return n.view.Load() != nil })
}

func (n *network) inspect(see func(*view.View)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.inspector = see
}

// silence keeps decisions from the switches until the test ends.
func (n *network) silence() {
	n.silent.Store(true)
	n.Cleanup(func() { n.silent.Store(false) })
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
		v := n.view.Load()
		f := fabric.New(v)
		for id := range n.Network.Links {
			if f.LinkState(uint32(id)) != fabric.Open {
				return false
			}
		}
		for name, r := range n.agents {
			// The follower lags the receipts, so its version may be from before the last fault.
			if s := r.Status(); !s.Settled || v.Position(n.id(name)) != s.Saved {
				return false
			}
		}
		return min(n.status("to-b").State, n.status("to-a").State) != fabric.Stopped
	})
	n.awaitPackets()
}

// sending sends one datagram after another while a function runs, and one more. It tells whether each came in time.
func (n *network) sending(patience time.Duration, came func(bool), do func()) {
	var done atomic.Bool
	var sender sync.WaitGroup
	defer sender.Wait()
	defer done.Store(true)
	sender.Go(func() {
		for last := false; !last; time.Sleep(time.Millisecond) {
			last = done.Load()
			came(n.crosses(patience))
		}
	})
	do()
}

func (n *network) losingNothing(do func()) {
	n.sending(time.Minute, func(came bool) {
		if !came {
			n.Errorf("datagram %d is lost", n.serial)
		}
	}, do)
}

// flows returns those of a switch's own bridge, in order.
func (n *network) flows(name string) []string {
	return slices.Sorted(strings.Lines(n.ofctl(name, "--no-stats --no-names dump-flows cairn")))
}

func (n *network) stance(name, port string) wire.Stance { return n.agents[name].look().links[port] }
