package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// device is one switch, with a real agent. The record's lock guards it.
type device struct {
	agent.NopObserver
	life    sync.Mutex
	id      int
	key     string
	card    string
	trust   atomic.Pointer[agent.Trust]
	agent   *agent.Agent
	stop    func()
	pending map[int]bool
	last    string
	robbed  atomic.Bool
}

var (
	devices  []*device
	costSet  []time.Time
	checked  agent.CertificateCache
	seals    agent.SealCache
	certSeen = map[string]bool{}
	relayed  atomic.Int64
	island   atomic.Pointer[map[netip.Addr]bool]
)

func wire(rng *rand.Rand, n int) {
	rec.LinksAt = make([][]int, n)
	join := func(a, b int) {
		rec.LinksAt[a], rec.LinksAt[b] = append(rec.LinksAt[a], len(rec.Links)), append(rec.LinksAt[b], len(rec.Links))
		rec.Links = append(rec.Links, Cable{[2]int{a, b}, 1 + rng.Uint64N(20)})
	}
	for i := range n {
		join(i, (i+1)%n)
		join(i, (i+2+rng.IntN(n-2))%n)
		if i%2 == 0 {
			join(i, (i+2+rng.IntN(n-2))%n)
		}
	}
}

func (d *device) ip() netip.Addr {
	return netip.AddrFrom4([4]byte{10, 8, byte(1 + d.id/250), byte(1 + d.id%250)})
}

func startFleet() {
	costSet, tables.Switches = make([]time.Time, len(rec.Links)), make([]entries.Switch, len(rec.LinksAt))
	for _, l := range rec.Links {
		rec.Steps = append(rec.Steps, []Step{{0, l.Floor}})
	}
	for id := range rec.LinksAt {
		for range slots {
			rec.Steps = append(rec.Steps, []Step{{}})
		}
		d := &device{id: id, pending: map[int]bool{}, key: string(file("t/switches", sw(id)+".key"))}
		d.trust.Store(get(agent.ParseTrust(file("t/trust"))))
		devices = append(devices, d)
	}
	go carryFrames()
	for _, d := range devices {
		d.boot()
	}
}

func dialFrom(ip netip.Addr) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: ip.AsSlice()}}).DialContext(ctx, "tcp", address)
	}
}

func (d *device) boot() {
	d.life.Lock()
	defer d.life.Unlock()
	if d.stop != nil {
		return
	}
	socket := get(net.ListenUDP("udp4", &net.UDPAddr{IP: d.ip().AsSlice()}))
	config := agent.Config{
		Key: get(agent.ParseKey(d.key)), Trust: d.trust.Load(), SaveTrust: func(t *agent.Trust) error { d.trust.Store(t); return nil },
		Driver: d, Installer: d, Observer: d, KeepAlive: cmp.Or(*keepAlive, agent.LightOnly), Certificates: &checked, Seals: &seals, Dial: dialFrom(d.ip()),
	}
	var running sync.WaitGroup
	if d.id%8 != 5 {
		config.Datagrams = agent.NewDatagrams(agent.UDP(socket))
		running.Go(func() { _ = config.Datagrams.Run() })
	}
	ctx, cancel := context.WithCancel(context.Background())
	a := get(agent.New(config))
	mu.Lock()
	d.agent, d.stop = a, func() { cancel(); running.Wait() }
	mu.Unlock()
	running.Go(func() {
		if err := errors.Join(a.Run(ctx), socket.Close()); err != nil {
			add(&rec.Alarms, fmt.Sprintf("s%d's Run at %v: %v", d.id, now(), err))
		}
	})
}

// halt stops the agent. With wipe the switch itself goes down: it loses its flows, and its links their light.
func (d *device) halt(wipe bool) {
	d.life.Lock()
	defer d.life.Unlock()
	if d.stop == nil {
		return
	}
	d.stop()
	mu.Lock()
	defer mu.Unlock()
	d.agent, d.stop = nil, nil
	for i := range d.pending {
		rec.Updates[i].Forgotten = true
	}
	if clear(d.pending); wipe {
		d.table().Table = entries.Table{}
		for slot := range slots {
			d.change(rec.slot(d.id, slot), 0)
		}
		for _, i := range rec.LinksAt[d.id] {
			if value(i) != 0 {
				devices[rec.Links[i].beyond(d.id)].changeLink(i, true)
			}
		}
	}
}

func settled() error {
	for _, d := range devices {
		if status := d.agent.Status(); !status.Settled {
			return fmt.Errorf("s%d has not settled: %+v; its last problem: %s", d.id, status, d.last)
		}
	}
	return nil
}

// storm is uneven in place and in time, unless it is to be timed.
func storm(ctx context.Context, rng *rand.Rand) {
	hot := rand.NewZipf(rng, 1.2, 3, uint64(len(devices)-1))
	pace, until := 1.0, moment(0)
	for due := now(); ctx.Err() == nil; due += time.Duration(float64(time.Second) / float64(*rate) / pace) {
		if time.Sleep(due - now()); due > until && !*timed {
			pace, until = pick(rng, 1, 1, 1, 1, 0.3, 0.01, 3), due+time.Duration(rng.IntN(3000))*time.Millisecond
		}
		if lull.Load() || thinned.Load() && rng.IntN(thinning) > 0 {
			continue
		}
		d := pick(rng, devices...)
		if rng.IntN(2) == 0 {
			d = devices[hot.Uint64()]
		}
		mu.Lock()
		if undo := rng.IntN(6) == 0; rng.IntN(3) == 0 {
			d.changeLink(pick(rng, rec.LinksAt[d.id]...), undo)
		} else if slot := rng.IntN(slots); undo && value(rec.slot(d.id, slot)) != 0 {
			if tag := d.change(rec.slot(d.id, slot), 0); d.agent != nil {
				get(0, d.agent.DeleteFlow(flow(slot, 0), tag))
			}
		} else {
			cookie := uint64(len(rec.Steps[rec.slot(d.id, slot)]))
			if tag := d.change(rec.slot(d.id, slot), cookie); d.agent != nil {
				get(0, d.agent.SetFlow(flow(slot, cookie), tag))
			}
		}
		mu.Unlock()
	}
}

func value(object int) uint64 { return rec.Steps[object][len(rec.Steps[object])-1].Value }

func (d *device) change(object int, v uint64) agent.Tag {
	if d.agent != nil {
		d.pending[len(rec.Updates)] = true
	}
	rec.Updates = append(rec.Updates, Update{Switch: d.id, Object: object, Step: len(rec.Steps[object]), Issued: now(), Certified: never, Forgotten: d.agent == nil})
	rec.Steps[object] = append(rec.Steps[object], Step{now(), v})
	return agent.Tag(len(rec.Updates))
}

func (d *device) changeLink(i int, cut bool) {
	l, wasUp := rec.Links[i], value(i) != 0
	cost := l.Floor + uint64(len(rec.Steps[i])*31%997)
	if cut && wasUp {
		cost = 0
	}
	tag := d.change(i, cost)
	costSet[i] = began.Add(now() + time.Duration(len(rec.Steps[i]))*time.Millisecond)
	if d.agent != nil {
		get(0, d.agent.SetPort(portOf(i), tag))
	}
	if far := devices[l.beyond(d.id)]; wasUp != (cost != 0) && far.agent != nil {
		get(0, far.agent.SetPort(portOf(i), 0))
	}
}

func flow(slot int, cookie uint64) *pb.Flow {
	f := &pb.Flow{Table: 1, Priority: uint32(slot), Cookie: cookie, Match: &pb.Match{Prefix: agent.PrefixBytes(netip.MustParsePrefix("192.0.2.0/24"))}}
	for range *ballast {
		f.Actions = append(f.Actions, &pb.Action{Kind: &pb.Action_Other{Other: "note:" + strings.Repeat("ab", 50)}})
	}
	return f
}

func portOf(i int) agent.Port {
	return agent.Port{Name: port(i), Light: value(i) != 0, Cost: uint32(value(i)), CostSet: costSet[i]}
}

func (d *device) Ports() (ports []agent.Port) {
	mu.Lock()
	defer mu.Unlock()
	for _, i := range rec.LinksAt[d.id] {
		ports = append(ports, portOf(i))
	}
	return ports
}

func (d *device) Flows() iter.Seq[*pb.Flow] {
	mu.Lock()
	defer mu.Unlock()
	flows := d.table().Flows()
	for slot := range slots {
		if cookie := value(rec.slot(d.id, slot)); cookie != 0 {
			flows = append(flows, flow(slot, cookie))
		}
	}
	return slices.Values(flows)
}

func (d *device) Send(port string, frame []byte) {
	inFlight <- flight{way{number(port), d.id}, frame, now() + time.Millisecond}
}

func (d *device) Signed(at agent.Position, _ []byte) {
	add(&rec.Signed, Report{Switch: d.id, Pos: Pos{at.Boot, at.Seq}, At: now()})
}

func (d *device) Saved(r agent.Receipt) {
	mu.Lock()
	defer mu.Unlock()
	rec.Receipts = append(rec.Receipts, Report{d.id, Pos{r.Position.Boot, r.Position.Seq}, now(), r.Version, r.Root})
	if !certSeen[string(r.Certificate)] {
		certSeen[string(r.Certificate)], rec.Certs = true, append(rec.Certs, r.Certificate)
		if onReceipt != nil {
			onReceipt()
			onReceipt = nil
		}
	}
}

func (d *device) Certified(tag agent.Tag, version uint64) {
	mu.Lock()
	defer mu.Unlock()
	if !d.pending[int(tag-1)] {
		rec.Alarms = append(rec.Alarms, fmt.Sprintf("s%d is told twice of %+v", d.id, rec.Updates[tag-1]))
		return
	}
	delete(d.pending, int(tag-1))
	rec.Updates[tag-1].Certified, rec.Updates[tag-1].Version = now(), version
}

func (d *device) Problem(home agent.Controller, err error) {
	d.last = fmt.Sprintf("%.2f: home %d: %v", now().Seconds(), home, err)
	fmt.Fprintf(agentLog, "s%d %s\n", d.id, d.last)
	if errors.Is(err, agent.ErrStolenKey) && !d.robbed.Load() || errors.Is(err, agent.ErrLostReceipt) {
		logf("   ALARM s%d: %v", d.id, err)
		add(&rec.Alarms, fmt.Sprintf("s%d at %v: %v", d.id, now(), err))
	} else if errors.Is(err, agent.ErrRelayed) {
		relayed.Add(1)
	}
}
