package agent_test

import (
	"context"
	"fmt"
	"iter"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/notary"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ring is real agents and real gateways. Port "+k" of switch i is wired to port "-k" of switch i+k.
type ring struct {
	*notary.Homes
	t        testing.TB
	boxes    []*box
	cache    agent.CertificateCache
	schedule func(turn func())
	// datagrams is nil if the agents have only streams.
	datagrams *agent.Datagrams
	// keepAlive is LightOnly at first, so that a busy machine is not taken for a broken link.
	keepAlive time.Duration
}

// box is a switch, its driver and its observer.
type box struct {
	agent.NopObserver
	ring   *ring
	key    agent.Key
	wires  map[string]wire
	flows  int
	agent  atomic.Pointer[agent.Agent]
	trust  atomic.Pointer[agent.Trust]
	stop   func()
	saved  chan agent.Tag
	stale  atomic.Int32
	sent   atomic.Int32
	dialed sync.Map
	// installer is nil for a switch that only reports. lied says that it has refused a decision.
	installer agent.Installer
	lied      atomic.Bool
	// uplink, unless nil, takes the place of TCP.
	uplink transport.DialFunc
	// frames counts those that it has sent, and mute loses them. While slow is locked, its listings and its disk hang.
	frames, hung atomic.Int32
	mute         atomic.Bool
	slow         sync.RWMutex
}

type wire struct {
	peer *box
	port string
}

func newRing(t testing.TB, switches, reach, flows int) *ring {
	r, network := &ring{t: t, keepAlive: agent.LightOnly}, new(netfile.Network)
	for i := range switches {
		network.Switches = append(network.Switches, netfile.Switch{Name: fmt.Sprint("s", i), Region: "r", Role: netfile.Core})
		r.boxes = append(r.boxes, &box{ring: r, wires: map[string]wire{}, flows: flows, saved: make(chan agent.Tag, 64)})
	}
	for i, a := range r.boxes {
		for k := 1; k <= reach; k++ {
			j, out, in := (i+k)%switches, fmt.Sprint("+", k), fmt.Sprint("-", k)
			a.wires[out], r.boxes[j].wires[in] = wire{r.boxes[j], in}, wire{a, out}
			network.Links = append(network.Links, netfile.Link{A: fmt.Sprint("s", i), APort: out, B: fmt.Sprint("s", j), BPort: in, Cost: 5})
		}
	}
	r.Homes = notary.Serve(t, network)
	for i, b := range r.boxes {
		b.key = r.Switches[i]
		b.trust.Store(r.Lineage())
	}
	return r
}

func (r *ring) start() *ring {
	for _, b := range r.boxes {
		b.start()
	}
	r.settle()
	return r
}

func (r *ring) settle() {
	r.t.Helper()
	must.Await(r.t, "all agents are settled", func() bool {
		return !slices.ContainsFunc(r.boxes, func(b *box) bool { s := b.agent.Load().Status(); return !s.Settled || s.Connected == 0 })
	})
	v := r.View()
	for id := range uint32(v.Plan().NumLinks()) {
		if v.Costs().At(id) == 0 {
			r.t.Fatalf("link %d is not usable", id)
		}
	}
	for i, b := range r.boxes {
		if got := v.Stream(ident.Switch(i)).Flows; got != int64(b.flows) {
			r.t.Fatalf("switch %d has %d flows in the view, not %d", i, got, b.flows)
		}
	}
}

func (b *box) start() {
	t := b.ring.t
	a, err := agent.New(agent.Config{
		Key: b.key, Trust: b.trust.Load(), Driver: b, Installer: b.installer, Observer: b, Certificates: &b.ring.cache, Dial: b.dial, Schedule: b.ring.schedule,
		SaveTrust: func(trust *agent.Trust) error { b.hang(); b.trust.Store(trust); return nil }, KeepAlive: b.ring.keepAlive, Datagrams: b.ring.datagrams,
	})
	if err != nil {
		t.Fatal(err)
	}
	b.agent.Store(a)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := a.Run(ctx); err != nil {
			t.Error(err)
		}
	})
	b.stop = func() { cancel(); running.Wait() }
	t.Cleanup(b.stop)
}

func (b *box) dial(ctx context.Context, address string) (net.Conn, error) {
	if b.uplink != nil {
		return b.uplink(ctx, address)
	}
	conn, err := transport.TCP{}.Dial(ctx, address)
	if err == nil {
		b.dialed.Store(address, conn)
	}
	return conn, err
}

func (b *box) isHome(address string) bool {
	homes := reporter.Homes(b.trust.Load().Roster(), b.key.Public(), nil)
	return slices.ContainsFunc(homes, func(m *cert.Member) bool { return m.SwitchAddress == address })
}

// reachOnlyHomes sets the uplink of a test that watches the homes' connections. A busy machine would add a scout's.
func (b *box) reachOnlyHomes(dial transport.DialFunc) {
	b.uplink = func(ctx context.Context, address string) (net.Conn, error) {
		if !b.isHome(address) {
			return nil, net.ErrClosed
		}
		return dial(ctx, address)
	}
}

func (b *box) Ports() (ports []agent.Port) {
	for name := range b.wires {
		ports = append(ports, agent.Port{Name: name, Light: true, Cost: 5})
	}
	return ports
}

func (b *box) Flows() iter.Seq[*pb.Flow] {
	return func(yield func(*pb.Flow) bool) {
		b.hang()
		for i := 0; i < b.flows && yield(flow(i, "+1")); i++ {
			continue
		}
	}
}

func (b *box) hang() {
	b.hung.Add(1)
	b.slow.RLock()
	defer b.slow.RUnlock()
	b.hung.Add(-1)
}

func (b *box) Send(port string, frame []byte) {
	b.frames.Add(1)
	if peer := b.wires[port].peer.agent.Load(); peer != nil && !b.mute.Load() {
		peer.Deliver(b.wires[port].port, frame)
	}
}

func (b *box) Certified(tag agent.Tag, _ uint64) { b.saved <- tag }

func (b *box) Refused(_ agent.Controller, r *pb.ReportRefusal) {
	if r.Reason == pb.RefusalReason_REFUSAL_REASON_STALE {
		b.stale.Add(1)
	}
}

func (b *box) Sent(agent.Controller, agent.Position) { b.sent.Add(1) }

func (b *box) change() {
	if err := b.agent.Load().SetFlow(flow(0, "-1"), 1); err != nil {
		b.ring.t.Fatal(err)
	}
}

func (b *box) awaitSaved() {
	b.ring.t.Helper()
	must.Await(b.ring.t, "the change is certified", func() bool { return len(b.saved) > 0 })
	<-b.saved
}

func flow(i int, out string) *pb.Flow {
	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), 32)
	return &pb.Flow{Match: &pb.Match{Prefix: agent.PrefixBytes(prefix)}, Actions: []*pb.Action{{Kind: &pb.Action_Output{Output: out}}}}
}

func TestNetworkIsCertifiedFromEmptyAndAfterRestarts(t *testing.T) {
	r := newRing(t, 12, 3, 50)
	r.boxes[0].flows = 20_000
	r.start()
	for _, flows := range []int{9_000, 0} {
		b := r.boxes[0]
		b.stop()
		b.flows = flows
		b.start()
		r.settle()
	}
	if err := r.boxes[3].agent.Load().SetPort(agent.Port{Name: "-1", Light: true, Cost: 9}, 1); err != nil {
		t.Fatal(err)
	}
	if r.boxes[3].awaitSaved(); r.View().Port(2, "+1").Cost != 9 {
		t.Error("the new cost is certified, but not in the view")
	}
	if len(r.Offences) > 0 {
		t.Error(<-r.Offences)
	}
}

func TestChangesOutlastRefusalsAndBrokenConnections(t *testing.T) {
	r := newRing(t, 3, 1, 1).start()
	b := r.boxes[0]

	r.Stale.Store(true)
	must.Await(t, "the homes are stale", func() bool { fresh, _ := r.Ring.Fresh(); return !fresh })
	b.change()
	must.Await(t, "all three refuse", func() bool { return b.stale.Load() >= 3 })
	r.Stale.Store(false)
	b.awaitSaved()

	r.Busy.Store(true)
	b.sent.Store(0)
	b.change()
	must.Await(t, "the report is tried again", func() bool { return b.sent.Load() > 3 })
	b.dialed.Range(func(_, conn any) bool { return conn.(net.Conn).Close() == nil })
	r.Busy.Store(false)
	b.awaitSaved()
	r.settle()
}

func TestAgentLeavesAConvictedHomeAndFollowsAnEpoch(t *testing.T) {
	r := newRing(t, 3, 1, 1).start()
	b := r.boxes[0]
	homes := reporter.Homes(r.Plan.Roster(), b.key.Public(), nil)
	if err := r.Convict(homes[0].ID); err != nil {
		t.Fatal(err)
	}
	must.Await(t, "no switch uses the convicted controller", func() bool { return r.Gateways[homes[0].ID-1].Census().Streams == 0 })
	must.Await(t, "the switch has three homes again", func() bool { return b.agent.Load().Status().Connected == 3 })

	roster := r.Plan.NextRoster()
	roster.Members = slices.DeleteFunc(roster.Members, func(m *pb.Member) bool { return ident.Member(m.Id) == homes[1].ID })
	raw, _ := roster.MarshalVT()
	if err := r.Change(&pb.PlanEdit{Roster: raw}); err != nil {
		t.Fatal(err)
	}
	must.Await(t, "the new trust is saved", func() bool { return b.trust.Load().Roster().Epoch == 2 })
	b.change()
	b.awaitSaved()
	r.settle()
}

func TestRetiredKeyIsCutOffAndTheNewOneCarriesOn(t *testing.T) {
	r := newRing(t, 3, 1, 1).start()
	b := r.boxes[0]
	b.key = keys.Generate[keys.Switch]()
	if err := r.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s0", Region: "r", Role: "core", Key: b.key.Public().Bytes()}}}); err != nil {
		t.Fatal(err)
	}
	must.Await(t, "the old key has no home", func() bool { return b.agent.Load().Status().Connected == 0 })
	b.stop()
	b.start()
	if r.settle(); r.View().Port(1, "-1").Peer.Generation != 2 {
		t.Error("the neighbour has not shaken hands with the new key")
	}
}

func TestBadInputIsRefused(t *testing.T) {
	r := newRing(t, 3, 1, 1).start()
	a := r.boxes[0].agent.Load()
	_, incomplete := agent.New(agent.Config{Trust: r.Lineage(), Driver: r.boxes[0]})
	for what, err := range map[string]error{
		"no key":            incomplete,
		"a second run":      a.Run(t.Context()),
		"a nameless port":   a.SetPort(agent.Port{Light: true}, 0),
		"too high a cost":   a.SetPort(agent.Port{Name: "+1", Light: true, Cost: 1 << 24}, 0),
		"a broken prefix":   a.SetFlow(&pb.Flow{Match: &pb.Match{Prefix: []byte{1}}}, 0),
		"too high a table":  a.DeleteFlow(&pb.Flow{Table: 255}, 0),
		"a nameless output": a.SetFlow(flow(0, ""), 0),
	} {
		if err == nil {
			t.Errorf("%s: no error", what)
		}
	}
	a.Deliver("no such port", []byte{1})
	a.Deliver("+1", make([]byte, 1<<20))
	r.boxes[0].change()
	r.boxes[0].awaitSaved()
	r.settle()
}
