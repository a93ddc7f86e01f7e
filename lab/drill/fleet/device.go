package fleet

import (
	"context"
	"iter"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// flowKey holds no pointer, so the garbage collector never scans the flow tables.
type flowKey struct {
	priority uint32
	size     uint8
	prefix   [17]byte
}

func keyOf(f runfolder.Flow) flowKey {
	key := flowKey{priority: f.Priority, size: uint8(len(f.Prefix))}
	copy(key.prefix[:], f.Prefix)
	return key
}

// device is a simulated switch's hardware, which outlasts its agents.
type device struct {
	fleet *Fleet
	group *group
	id    uint32
	name  string
	key   agent.Key
	far   map[string]runfolder.End
	// saved counts its reports that have receipts.
	saved atomic.Uint64

	mu    sync.Mutex
	ports []agent.Port
	// steps holds what has yet to happen to it, in order.
	steps []*runfolder.Step
	flows map[flowKey]int32
	rules entries.Table
	// agent is nil while the power is off. Unplug parts it from the device, stop ends it, and gone is closed once it has ended.
	agent        *agent.Agent
	unplug, stop func()
	gone         chan struct{}
}

func newDevice(f *Fleet, sw runfolder.Switch, key agent.Key) *device {
	d := &device{fleet: f, id: sw.ID, name: sw.Name, key: key, far: map[string]runfolder.End{}, flows: make(map[flowKey]int32, len(sw.Flows))}
	for _, p := range sw.Ports {
		d.ports, d.far[p.Name] = append(d.ports, agent.Port{Name: p.Name, Light: true, Cost: p.Cost}), p.Far
	}
	for _, flow := range sw.Flows {
		d.flows[keyOf(flow)] = int32(flow.Out)
	}
	return d
}

// playDue plays the steps whose time has come. The caller holds the lock.
func (d *device) playDue(ctx context.Context) {
	zero := d.fleet.zero.Load()
	for ; zero != nil && len(d.steps) > 0 && ctx.Err() == nil; d.steps = d.steps[1:] {
		due := zero.Add(d.steps[0].At)
		lag := time.Since(due)
		if lag < 0 {
			return
		}
		d.group.lagged(lag)
		d.play(ctx, d.steps[0], due)
	}
}

// play changes the hardware, and tells the agent.
func (d *device) play(ctx context.Context, step *runfolder.Step, due time.Time) {
	var err error
	switch step.Deed {
	case runfolder.Darken, runfolder.Light:
		port := &d.ports[step.Port]
		if port.Light = step.Deed == runfolder.Light; port.Light {
			port.Cost, port.CostSet = step.Cost, due
		}
		if d.agent != nil {
			err = d.agent.SetPort(*port, 0)
		}
	case runfolder.SetFlow:
		d.flows[keyOf(step.Flow)] = int32(step.Flow.Out)
		if d.agent != nil {
			err = d.agent.SetFlow(d.entry(keyOf(step.Flow), int32(step.Flow.Out)), 0)
		}
	case runfolder.DeleteFlow:
		delete(d.flows, keyOf(step.Flow))
		if d.agent != nil {
			err = d.agent.DeleteFlow(&pb.Flow{Priority: step.Flow.Priority, Match: &pb.Match{Prefix: step.Flow.Prefix}}, 0)
		}
	case runfolder.PowerOff:
		if d.agent != nil {
			d.unplug()
			d.fleet.bury(d.stop)
		}
		d.agent, d.flows = nil, map[flowKey]int32{}
		d.loseRules()
	case runfolder.PowerOn:
		d.boot(ctx)
	}
	if err != nil {
		slog.Error("the agent refused a change", "switch", d.name, "err", err)
	}
}

// skip leaves the hardware as its steps would have, and reports whether it has power.
func (d *device) skip(zero time.Time) (powered bool) {
	powered = true
	for _, step := range d.steps {
		if step.Deed == runfolder.PowerOn {
			powered = true
		} else {
			powered = powered && step.Deed != runfolder.PowerOff
			d.play(context.Background(), step, zero.Add(step.At))
		}
	}
	d.steps = nil
	return powered
}

func (d *device) boot(fleetCtx context.Context) {
	f := d.fleet
	if d.stop != nil {
		d.stop()
	}
	ctx, stop := context.WithCancel(context.WithoutCancel(fleetCtx)) // A parent has one lock for all its children.
	plugged, unplug := context.WithCancel(ctx)
	a, err := agent.New(agent.Config{
		Key: d.key, Trust: f.sites.Lineage(), SaveTrust: f.sites.Follow, Certificates: &f.certificates,
		Dial: f.sites.Dialer(f.access.Site), Datagrams: d.group.datagrams, Schedule: d.group.queue.Do, Alarm: d.group.queue.NewTimer().Set,
		Driver: driver{d, plugged.Err}, Installer: driver{d, plugged.Err}, Seals: &f.seals, Observer: &observer{device: d},
		KeepAlive: agent.LightOnly, // A simulated fibre fails only by going dark.
	})
	if err != nil {
		panic(err) // the key, trust and driver are all there
	}
	// As a real driver does, so that each boot says so, and no later than its links. The view may still have it from the last.
	_ = a.SetFlow(entries.Forwards(), 0) // It is well formed.
	before, gone := d.gone, make(chan struct{})
	d.agent, d.unplug, d.stop, d.gone = a, unplug, stop, gone
	f.agents.Go(func() {
		defer close(gone)
		if before != nil {
			<-before
		}
		f.record.Add(&history.Record_Power{Power: &history.Power{Switch: d.id, On: true}})
		if err := a.Run(ctx); ctx.Err() == nil {
			slog.Error("the agent stopped", "switch", d.name, "err", err)
		}
		if fleetCtx.Err() == nil {
			f.record.Add(&history.Record_Power{Power: &history.Power{Switch: d.id}})
		}
	})
}

func (d *device) entry(key flowKey, out int32) *pb.Flow {
	return &pb.Flow{
		Priority: key.priority,
		Match:    &pb.Match{Prefix: key.prefix[:key.size]},
		Actions:  []*pb.Action{{Kind: &pb.Action_Output{Output: d.fleet.share.OutPorts[out]}}},
	}
}

// receive takes a frame that has reached a port. Light returns to both ends of a fibre at once, so the
// frame must not overtake a step that is due.
func (d *device) receive(ctx context.Context, port int, frame []byte) {
	d.mu.Lock()
	d.playDue(ctx)
	a, p := d.agent, d.ports[port]
	d.mu.Unlock()
	if a != nil && p.Light {
		a.Deliver(p.Name, frame)
	}
}

// locked calls do with the lock held.
func (d *device) locked(ctx context.Context, do func(*device, context.Context)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	do(d, ctx)
}

// status is that of its agent. A switch with no power has nothing to report.
func (d *device) status() agent.Status {
	d.mu.Lock()
	a := d.agent
	d.mu.Unlock()
	if a == nil {
		return agent.Status{Settled: true}
	}
	return a.Status()
}

// driver is one agent's hold on its device.
type driver struct {
	*device
	dead func() error
}

func (d driver) Ports() []agent.Port {
	d.mu.Lock()
	defer d.mu.Unlock()
	return append([]agent.Port(nil), d.ports...)
}

func (d driver) Flows() iter.Seq[*pb.Flow] {
	return func(yield func(*pb.Flow) bool) {
		d.mu.Lock()
		flows, rules := maps.Clone(d.flows), d.rules.Flows()
		d.mu.Unlock()
		for _, f := range rules {
			if !yield(f) {
				return
			}
		}
		for key, out := range flows {
			if !yield(d.entry(key, out)) {
				return
			}
		}
	}
}

func (d driver) Send(port string, frame []byte) {
	if far, wired := d.far[port]; wired && d.dead() == nil {
		d.fleet.fibres.send(far, frame)
	}
}
