package bridge

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// lone is one switch with no controllers, and a stand-in for its agent. Each of its ports has a host, and all have the same addresses.
type lone struct {
	testing.TB
	bridge *testbed.Bridge
	config Config
	hosts  map[string]*netns.Space
	worker *worker
	// rules has a signal for each ingress rule that is reported.
	rules chan struct{}
	stop  func()
}

type standIn struct {
	sink
	running, rules chan struct{}
}

func (s standIn) Run(ctx context.Context) error {
	close(s.running)
	<-ctx.Done()
	return nil
}

func (s standIn) SetFlow(f *pb.Flow, _ agent.Tag) error {
	if e, is := segment.EntryOf(f); is && segment.KindOf(e.Key) == segment.KindIngress {
		s.rules <- struct{}{}
	}
	return nil
}

func newLone(tb testing.TB) *lone {
	testbed.Require(tb)
	log := must.Get(os.Create(filepath.Join(tb.TempDir(), "log")))
	b := must.Get(testbed.NewBridge(tb.Context(), log))
	s := &lone{TB: tb, bridge: b, hosts: map[string]*netns.Space{}, rules: make(chan struct{}, 1<<16), stop: func() {}}
	tb.Cleanup(func() {
		s.stop()
		must.Pass(tb, errors.Join(b.Close(), log.Close()))
	})
	must.Pass(tb, b.CableFilters(tb.Context(), layout.FilterCables[:]))
	s.config = Config{Switch: layout.At(b.Folder(), "br0"), State: filepath.Join(b.Folder(), "state")}
	s.config.Agent.Key, s.config.Agent.Trust = keys.Generate[keys.Switch](), cert.NewLineage(new(cert.Roster))
	s.start()
	return s
}

func (s *lone) start() {
	w, a, err := completed(s.config)
	must.Pass(s, err)
	s.worker = w
	s.serve(w.serve, a)
}

func (s *lone) serve(serve func(context.Context, sink) error, a sink) {
	in := standIn{a, make(chan struct{}), s.rules}
	ctx, cancel := context.WithCancel(s.Context())
	var serving sync.WaitGroup
	serving.Go(func() { _ = serve(ctx, in) }) // The stand-in never fails.
	<-in.running
	s.stop = func() { cancel(); serving.Wait() }
}

// plug gives a device of the switch a host.
func (s *lone) plug(name string) {
	host := must.Get(netns.New())
	s.Cleanup(func() { _ = host.Close() })
	s.hosts[name] = host
	must.Pass(s, cmp.Or(testbed.Wire(s.Context(), s.bridge.Space, name, host, "eth0"), s.bridge.Exec(s.Context(), "ip link set dev %s up", name)))
	for _, line := range []string{
		"ip link set dev eth0 up address " + hostMAC, "ip address add 10.0.0.2/24 dev eth0", "ethtool -K eth0 tx off",
		"ip neighbour add 10.0.0.1 lladdr 06:00:00:00:00:01 dev eth0", "ip route add default via 10.0.0.1",
	} {
		if name == sender {
			line = strings.ReplaceAll(line, "10.0.0.", "10.1.0.")
		}
		s.onHost(name, line)
	}
}

func (s *lone) onHost(name, line string) {
	words := strings.Fields(line)
	must.Get(s.hosts[name].Run(exec.Command(words[0], words[1:]...)))
}

// inject has a host send a frame, given in hex.
func (s *lone) inject(host, frame string) {
	must.Pass(s, s.hosts[host].Do(func() error {
		device, err := net.InterfaceByName("eth0")
		if err != nil {
			return err
		}
		fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW, 0)
		if err != nil {
			return err
		}
		return errors.Join(unix.Sendto(fd, must.Get(hex.DecodeString(frame)), 0, &unix.SockaddrLinklayer{Ifindex: device.Index}), unix.Close(fd))
	}))
}

const sender = "sender"

func (s *lone) adopt(name string, use layout.Use) {
	s.plug(name)
	must.Pass(s, s.config.Switch.Adopt(s.Context(), name, use))
	s.until(func() bool { return s.worker.ports.look().present[name] })
}

func (s *lone) until(holds func() bool) {
	s.Helper()
	must.Pass(s, testbed.Until(s.Context(), func() error {
		if !holds() {
			return errors.New("it has not come about")
		}
		return nil
	}))
}

// decide returns once the rules are reported.
func (s *lone) decide(rules ...segment.Item) {
	var set []*pb.Flow
	for _, r := range rules {
		set = append(set, r.Entry().Flow())
	}
	s.worker.book.Install(set, nil)
	s.await(len(set))
}

func (s *lone) await(rules int) {
	for range rules {
		<-s.rules
	}
}

// carry has the switch deliver the sender's packets to a port.
func (s *lone) carry(to string) {
	r := ingress(1, sender, prefixOf(0), 1)
	r.Send, r.Deliver = nil, &segment.Delivery{Circuit: segment.Circuit{Port: to}, MAC: [6]byte(must.Get(net.ParseMAC(hostMAC)))}
	s.decide(r)
}

// socket is a host's, and counts what it gets by size.
type socket struct {
	*net.UDPConn
	got sync.Map
}

func (s *lone) listen(host string, port int) *socket {
	c := new(socket)
	must.Pass(s, s.hosts[host].Do(func() (err error) {
		c.UDPConn, err = net.ListenUDP("udp4", &net.UDPAddr{Port: port})
		return err
	}))
	s.Cleanup(func() { _ = c.Close() })
	go func() {
		for data := make([]byte, 1<<16); ; {
			size, err := c.Read(data)
			if err != nil {
				return
			}
			c.got.Store(size, true)
		}
	}()
	return c
}

func (c *socket) send(port uint16, size int) {
	_, _ = c.WriteToUDPAddrPort(make([]byte, size), netip.AddrPortFrom(netip.MustParseAddr("10.0.0.2"), port)) // It may be lost anyway.
}

func (c *socket) has(size int) bool {
	_, has := c.got.Load(size)
	return has
}

func TestAnIngressFilterDropsAllUntilItIsWrittenAndThenJudgesFragmentsToo(t *testing.T) {
	const early, whole, fragmented = 10, 100, 3000
	s := newLone(t)
	s.adopt(sender, layout.Use{Role: layout.Tenant, Filtered: true})
	s.adopt("red", layout.Use{Role: layout.Tenant})
	from, open, barred := s.listen(sender, 0), s.listen("red", openPort), s.listen("red", barredPort)
	s.carry("red")
	s.until(func() bool {
		from.send(openPort, early)
		return regexp.MustCompile("lookup=[1-9]").MatchString(must.Get(s.bridge.Output(t.Context(), "ovs-ofctl dump-tables cairn-ingress")))
	})
	for _, flow := range []string{"priority=9,udp,tp_dst=23,actions=drop", "priority=5,ip,actions=ct(commit,zone=NXM_NX_PKT_MARK[0..15]),in_port"} {
		must.Pass(t, s.bridge.Exec(t.Context(), "ovs-ofctl add-flow cairn-ingress %s", flow))
	}
	for _, size := range []int{whole, fragmented} {
		s.until(func() bool {
			from.send(barredPort, size)
			from.send(openPort, size)
			return open.has(size)
		})
	}
	// A controller connects, resets the bridge's way with fragments, and replaces all flows.
	must.Pass(t, s.bridge.Exec(t.Context(), "ovs-ofctl set-frags cairn-ingress normal"))
	must.Pass(t, s.bridge.Reload(t.Context(), "cairn-ingress", "priority=9,udp,tp_dst=23,actions=drop", "priority=5,actions=in_port"))
	s.until(func() bool {
		from.send(barredPort, fragmented+1)
		from.send(openPort, fragmented+1)
		return open.has(fragmented + 1)
	})
	if open.has(early) || barred.has(whole) || barred.has(fragmented) || barred.has(fragmented+1) {
		t.Error("a datagram has passed the filter")
	}
}

// follow adds a port to the operator's bridge in the instant that another is deleted.
func (s *lone) follow(old, newcomer string) error {
	gone := ovsdb.Await("Interface", ovsdb.Named(old))
	gone["until"] = "=="
	_, err := s.config.Switch.Database.Transact(s.Context(), gone, ovsdb.Insert("Interface", "i", ovsdb.Columns{"name": newcomer}),
		ovsdb.Insert("Port", "p", ovsdb.Columns{"name": newcomer, "interfaces": ovsdb.NewRef("i")}),
		ovsdb.Mutate("Bridge", "ports", "insert", ovsdb.NewRef("p"), ovsdb.Named("br0")))
	return err
}

// The newcomer gets the datapath's number of the port that has left.
func TestAPortThatTakesAReleasedOnesPlaceGetsNoneOfItsPackets(t *testing.T) {
	const size = 100
	s := newLone(t)
	s.adopt(sender, layout.Use{Role: layout.Tenant})
	from := s.listen(sender, 0)
	var sending sync.WaitGroup
	t.Cleanup(sending.Wait)
	sending.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(200 * time.Microsecond) {
			from.send(openPort, size)
		}
	})
	for i, agentRuns := range []bool{true, false, false} {
		old, newcomer := fmt.Sprint("old", i), fmt.Sprint("new", i)
		s.adopt(old, layout.Use{Role: layout.Tenant})
		s.plug(newcomer)
		customer, stranger := s.listen(old, openPort), s.listen(newcomer, openPort)
		s.carry(old)
		if s.until(func() bool { return customer.has(size) }); !agentRuns {
			s.stop()
		}
		var swap errgroup.Group
		swap.Go(func() error { return s.follow(old, newcomer) })
		must.Pass(t, errors.Join(s.config.Switch.Release(t.Context(), old), swap.Wait()))
		must.Pass(t, s.bridge.Change(t.Context(), "set Port "+newcomer+" protected=true"))
		if !agentRuns {
			s.start()
		}
		must.Get(s.bridge.Ask(t.Context(), "revalidator/wait"))
		if stranger.has(size) {
			t.Errorf("%s has got a packet of %s", newcomer, old)
		}
	}
}

// completed is assemble for a Config that lacks its defaults.
func completed(c Config) (*worker, *agent.Agent, error) {
	if err := c.complete(); err != nil {
		return nil, nil, err
	}
	serial, _ := c.Switch.StateSerial(context.Background()) // Some tests start with no database.
	return assemble(c, serial)
}
