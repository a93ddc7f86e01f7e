package gateway_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/controller/gateway"
	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/notary"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// site is one gateway that can be restarted, and switch 0's link to it.
type site struct {
	*testing.T
	*gateway.Gateway
	homes   *notary.Homes
	key     keys.Private[keys.Controller]
	folder  string
	sockets gateway.Sockets
	stop    func()
	link    *datagram.Link
	filter  gateway.Filter
	// heard gets nil for a welcome or a refusal.
	heard chan *pb.HomeMessage
}

// lent is a socket that outlasts a gateway, so that nothing else can take its port.
type lent struct {
	transport.UDPConn
	port    *net.UDPConn
	closing sync.Once
}

func (l *lent) Close() error {
	l.closing.Do(func() { _ = l.port.SetReadDeadline(time.Unix(1, 0)) })
	return nil
}

func listenUDP(t *testing.T) *net.UDPConn {
	conn := must.Get(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func newSite(t *testing.T, port *net.UDPConn) *site {
	s := &site{T: t, homes: serve(t), folder: t.TempDir(), heard: make(chan *pb.HomeMessage, 1<<16)}
	s.key = s.homes.Controllers[0]
	s.start(port)
	socket := datagram.NewSocket(transport.PlainUDP(listenUDP(t)))
	go func() { _ = socket.Run() }()
	s.link = socket.Link(s.homes.Plan.Cluster(), s.homes.Switches[0], s.homes.Plan.Roster().Members[0].Key, s)
	s.link.Greet(netip.MustParseAddrPort(port.LocalAddr().String()))
	<-s.heard
	return s
}

func (s *site) dial() *tls.Conn {
	config := transport.NewIdentity(s.homes.Switches[0]).Client(s.homes.Controllers[0].Public().Array())
	return must.Get(tls.Dial("tcp", s.sockets.Streams.Addr().String(), config))
}

func (s *site) start(port *net.UDPConn) {
	g := gateway.New(gateway.Config{
		Self: 1, Key: s.key, Plan: s.homes.Plan, Lineage: s.homes.Lineage(), Disk: vfs.OS{}, DataDir: s.folder,
		Log: slog.New(slog.DiscardHandler), Count: func(*delivery.Output) {}, Connections: 16, Filter: s.filter,
	})
	g.Follow(s.homes.Effects(nil, time.Now().Add(time.Hour)))
	must.Pass(s, port.SetReadDeadline(time.Time{}))
	sockets := gateway.Sockets{Streams: must.Get(transport.TCP{}.Listen("127.0.0.1:0")), Datagrams: &lent{UDPConn: transport.PlainUDP(port), port: port}}
	ctx, cancel := context.WithCancel(s.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = g.Serve(ctx, sockets) })
	s.Gateway, s.sockets, s.stop = g, sockets, func() { cancel(); running.Wait() }
	s.Cleanup(s.stop)
}

func (s *site) Message(raw []byte) {
	m := new(pb.HomeMessage)
	_ = m.UnmarshalVT(raw)
	s.heard <- m
}

func (s *site) Welcomed(*datagram.Link, time.Duration) { s.heard <- nil }

func (s *site) Refused() { s.heard <- nil }

func probe() *pb.SwitchMessage {
	return &pb.SwitchMessage{Epoch: 1, Decided: new(uint64), Probe: &pb.SwitchProbe{Sent: 7}}
}

func (s *site) ask() *pb.HomeMessage {
	s.link.Send(must.Get(probe().MarshalVT()))
	return <-s.heard
}

func (s *site) decide(size int) {
	s.Decide(0, 5, func() *pb.Decision { return &pb.Decision{Change: make([]byte, size)} })
}

func TestARestartedControllerPushesAndAnswersWithNoHandshake(t *testing.T) {
	port := listenUDP(t)
	s := newSite(t, port)
	s.ask()
	must.Await(t, "the contact is saved", func() bool {
		_, err := os.Stat(filepath.Join(s.folder, "contacts"))
		return err == nil
	})
	s.stop()
	s.start(port)
	must.Await(t, "the contact is restored", func() bool { return s.Census().Contacts == 1 })
	if s.decide(100); (<-s.heard).GetDecision() == nil || s.ask().GetEcho() != 7 {
		t.Fatal("the switch is not served")
	}
}

func TestAControllerWhoseKeysAreDamagedRefusesItsCookies(t *testing.T) {
	port := listenUDP(t)
	s := newSite(t, port)
	s.ask()
	s.stop()
	path := filepath.Join(s.folder, "cookie-keys")
	raw := must.Get(os.ReadFile(path))
	raw[len(raw)-1]++
	must.Pass(t, os.WriteFile(path, raw, 0o600))
	must.Pass(t, os.WriteFile(filepath.Join(s.folder, "contacts"), raw, 0o600))
	if s.start(port); s.ask() != nil {
		t.Fatal("the cookie still opens")
	}
}

// Whoever has had a copy of the folder could make a cookie for any switch.
func TestAControllersNewKeyEndsItsOldCookies(t *testing.T) {
	port := listenUDP(t)
	s := newSite(t, port)
	s.ask()
	s.stop()
	s.key = keys.Generate[keys.Controller]()
	if s.start(port); s.ask() != nil {
		t.Fatal("the cookie still opens")
	}
}

func TestWhatIsTooLargeForDatagramsIsFetchedByAStream(t *testing.T) {
	s := newSite(t, listenUDP(t))
	s.ask()
	if s.decide(datagram.MaxMessage); (<-s.heard).GetFetch() == nil {
		t.Fatal("the switch is not asked to fetch it")
	}
	c := &caller{t, s.dial()}
	defer c.conn.Close()
	must.Await(t, "the stream is listed", func() bool { return s.Census().Streams == 1 })
	s.decide(datagram.MaxMessage)
	c.await(func(m *pb.HomeMessage) bool { return m.Decision != nil })
}

// lastRecord holds up the last of so many records, as if it took long to prove.
type lastRecord struct {
	left    atomic.Int32
	release chan struct{}
}

func (*lastRecord) Hears(m *pb.SwitchMessage) *pb.SwitchMessage { return m }

func (l *lastRecord) Tells(m *pb.HomeMessage) *pb.HomeMessage {
	if len(m.Records) > 0 && l.left.Add(-1) == 0 {
		<-l.release
	}
	return m
}

func TestASwitchThatAsksForManyPagesHoldsUpNoOtherMessage(t *testing.T) {
	const pages = 16
	port, slow := listenUDP(t), &lastRecord{release: make(chan struct{})}
	defer close(slow.release)
	slow.left.Store(pages)
	s := newSite(t, port)
	s.stop()
	s.filter = slow
	s.start(port)
	page := &pb.RecordQuery{Scope: &pb.RecordScope{Flows: &pb.FlowSpan{}}}
	s.link.Send(must.Get((&pb.SwitchMessage{Epoch: 1, Queries: slices.Repeat([]*pb.RecordQuery{page}, pages)}).MarshalVT()))
	must.Await(t, "the last page is begun", func() bool { return slow.left.Load() == 0 })
	s.link.Send(must.Get(probe().MarshalVT()))
	must.Await(t, "the probe is answered", func() bool { return len(s.heard) > 0 && (<-s.heard).GetEcho() == 7 })
}
