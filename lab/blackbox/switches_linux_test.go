package blackbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// fleet is the true network, with a real agent on each switch. The record's lock guards it.
type fleet struct {
	*cluster
	devices []*device
	costSet []time.Time
	// lossPercent of the datagrams are lost, each way. As many are repeated, and as many come late.
	lossPercent  atomic.Int32
	checked      agent.CertificateCache
	certificates map[string]bool
	tables       entries.Network
}

// device is one switch: its agent's driver, installer and observer.
type device struct {
	*fleet
	agent.NopObserver
	id    int
	agent *agent.Agent
	stop  func()
}

func startFleet(c *cluster) *fleet {
	f := &fleet{cluster: c, costSet: make([]time.Time, len(c.Network.Links)), certificates: map[string]bool{}}
	f.tables.Switches = make([]entries.Switch, len(c.Network.LinksAt))
	f.tables.Beyond = func(sw int, port string) int { return c.Network.Links[number(port)].beyond(sw) }
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range c.Network.Links {
		f.Steps = append(f.Steps, []step{{0, l.Floor}})
	}
	for id := range c.Network.LinksAt {
		for range slots {
			f.Steps = append(f.Steps, []step{{}})
		}
		f.devices = append(f.devices, &device{fleet: f, id: id})
		f.devices[id].boot()
	}
	return f
}

func (d *device) boot() {
	socket := get(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	config := agent.Config{
		Key: get(agent.ParseKey(string(d.file("t/switches", switchName(d.id)+".key")))), Trust: get(agent.ParseTrust(d.file("t/trust"))),
		Driver: d, Installer: d, Observer: d, KeepAlive: agent.LightOnly, Certificates: &d.checked,
	}
	var running sync.WaitGroup
	if d.id%8 == 5 { // Its network bars UDP.
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	} else {
		config.Datagrams = agent.NewDatagrams(mangle(agent.UDP(socket), &d.lossPercent))
		running.Go(func() { get(0, config.Datagrams.Run()) })
	}
	ctx, cancel := context.WithCancel(context.Background())
	a := get(agent.New(config))
	running.Go(func() { get(0, errors.Join(a.Run(ctx), socket.Close())) })
	d.agent, d.stop = a, func() { cancel(); running.Wait() }
	d.t.Cleanup(d.stop)
}

func (f *fleet) restart(sw int, loseRules bool) {
	f.devices[sw].stop()
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, u := range f.Updates {
		if u.Switch == sw && u.Certified == never {
			f.Updates[i].Forgotten = true
		}
	}
	if loseRules {
		f.tables.Switches[sw].Table = entries.Table{}
	}
	f.devices[sw].boot()
}

func (f *fleet) settled() error {
	for _, d := range f.devices {
		if status := d.agent.Status(); !status.Settled {
			return fmt.Errorf("s%d has not settled: %+v", d.id, status)
		}
	}
	return nil
}

// socket is an agent.DatagramConn, whose type of address has no public name.
type socket[Ends any] interface {
	Serve(func([]byte, Ends)) error
	Send([]byte, Ends)
	Close() error
}

type mangler[Ends any] struct {
	socket[Ends]
	percent *atomic.Int32
}

func mangle[Ends any](s socket[Ends], percent *atomic.Int32) mangler[Ends] {
	return mangler[Ends]{s, percent}
}

func (m mangler[Ends]) Send(b []byte, to Ends) { m.pass(m.socket.Send, b, to) }

func (m mangler[Ends]) Serve(take func([]byte, Ends)) error {
	return m.socket.Serve(func(b []byte, from Ends) { m.pass(take, b, from) })
}

func (m mangler[Ends]) pass(deliver func([]byte, Ends), b []byte, ends Ends) {
	later := func(most time.Duration) {
		kept := bytes.Clone(b)
		time.AfterFunc(rand.N(most), func() { deliver(kept, ends) })
	}
	switch luck, percent := rand.Int32N(100), m.percent.Load(); {
	case luck < percent:
	case luck < 2*percent:
		later(60 * time.Millisecond)
	case luck < 3*percent:
		later(3 * time.Second)
		fallthrough
	default:
		deliver(b, ends)
	}
}

// storm changes links and flows at an even pace, whatever the cluster does. A few switches get half of the changes.
func (f *fleet) storm(ctx context.Context, rng *rand.Rand) {
	hot := rand.NewZipf(rng, 1.2, 3, uint64(len(f.devices)-1))
	for due := now(); ctx.Err() == nil; due += time.Second / time.Duration(*rate) {
		time.Sleep(due - now())
		d := pick(rng, f.devices)
		if rng.IntN(2) == 0 {
			d = f.devices[hot.Uint64()]
		}
		f.mu.Lock()
		if undo := rng.IntN(5) == 0; rng.IntN(3) == 0 {
			d.changeLink(pick(rng, f.Network.LinksAt[d.id]), undo)
		} else {
			d.changeFlow(rng.IntN(slots), undo)
		}
		f.mu.Unlock()
	}
}

func (f *fleet) mendLinks() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, l := range f.Network.Links {
		if f.value(i) == 0 {
			f.devices[l.Ends[0]].changeLink(i, false)
		}
	}
}

func (f *fleet) value(object int) uint64 { return f.Steps[object][len(f.Steps[object])-1].Value }

// change records a step, and returns the tag by which an agent will say that it is saved.
func (d *device) change(object int, value uint64) agent.Tag {
	d.Updates = append(d.Updates, update{Switch: d.id, Object: object, Step: len(d.Steps[object]), Issued: now(), Certified: never})
	d.Steps[object] = append(d.Steps[object], step{now(), value})
	return agent.Tag(len(d.Updates))
}

// changeLink gives a cost that recurs only after 97 steps, so that a read tells which step it shows.
func (d *device) changeLink(i int, cut bool) {
	l, wasUp := d.Network.Links[i], d.value(i) != 0
	cost := l.Floor + uint64(len(d.Steps[i])*31%97)
	if cut && wasUp {
		cost = 0
	}
	tag := d.change(i, cost)
	d.costSet[i] = processBegan.Add(now() + time.Duration(len(d.Steps[i]))*time.Millisecond)
	get(0, d.agent.SetPort(d.port(i), tag))
	if wasUp != (cost != 0) {
		get(0, d.devices[l.beyond(d.id)].agent.SetPort(d.port(i), 0))
	}
}

func (d *device) changeFlow(slot int, remove bool) {
	object := d.Network.slot(d.id, slot)
	if cookie := uint64(len(d.Steps[object])); remove && d.value(object) != 0 {
		get(0, d.agent.DeleteFlow(flow(slot, 0), d.change(object, 0)))
	} else {
		get(0, d.agent.SetFlow(flow(slot, cookie), d.change(object, cookie)))
	}
}

const ownTable = 1

func flow(slot int, cookie uint64) *pb.Flow {
	return &pb.Flow{Table: ownTable, Priority: uint32(slot), Cookie: cookie, Match: &pb.Match{Prefix: agent.PrefixBytes(netip.MustParsePrefix("192.0.2.0/24"))}}
}

func (f *fleet) port(i int) agent.Port {
	return agent.Port{Name: portName(i), Light: f.value(i) != 0, Cost: uint32(f.value(i)), CostSet: f.costSet[i]}
}

func (d *device) Ports() (ports []agent.Port) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, i := range d.Network.LinksAt[d.id] {
		ports = append(ports, d.port(i))
	}
	return ports
}

func (d *device) Flows() iter.Seq[*pb.Flow] {
	d.mu.Lock()
	defer d.mu.Unlock()
	flows := d.table().Flows()
	for slot := range slots {
		if cookie := d.value(d.Network.slot(d.id, slot)); cookie != 0 {
			flows = append(flows, flow(slot, cookie))
		}
	}
	return slices.Values(flows)
}

func (d *device) Send(port string, frame []byte) {
	time.AfterFunc(time.Millisecond, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if i := number(port); d.value(i) != 0 {
			d.devices[d.Network.Links[i].beyond(d.id)].agent.Deliver(port, frame)
		}
	})
}

func position(boot, seq uint64) uint64 { return boot<<seqBits | seq }

func (d *device) Signed(at agent.Position, _ []byte) {
	add(d.record, &d.record.Signed, report{d.id, position(at.Boot, at.Seq), now()})
}

func (d *device) Saved(r agent.Receipt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.Receipts = append(d.Receipts, receipt{report{d.id, position(r.Position.Boot, r.Position.Seq), now()}, r.Version, r.Root})
	if !d.certificates[string(r.Certificate)] {
		d.certificates[string(r.Certificate)], d.Certificates = true, append(d.Certificates, r.Certificate)
	}
}

func (d *device) Certified(tag agent.Tag, version uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.Updates[tag-1].Certified, d.Updates[tag-1].Version = now(), version
}

func (d *device) Problem(_ agent.Controller, err error) {
	if errors.Is(err, agent.ErrStolenKey) || errors.Is(err, agent.ErrLostReceipt) {
		add(d.record, &d.Alarms, fmt.Sprintf("s%d at %v: %v", d.id, now(), err))
	}
}
