package bridge

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

// alter changes a port's link, if it has one, and asks for the work that follows. It needs the lock.
func (ps *ports) alter(p *port, change func(*wire.Link)) {
	if p.link == nil {
		return
	}
	was := p.link.Stance()
	change(p.link)
	is := p.link.Stance()
	if is != was {
		wake.Signal(ps.due)
	}
	if is.BFD != was.BFD {
		wake.Signal(ps.databaseDue)
	}
	if p.link.Alarmed() {
		ps.cutInAlarm = ps.cutInAlarm || was.Health == pipeline.Up && is.Health != pipeline.Up
		wake.Signal(ps.alarmDue)
	}
	ps.reportFault(p)
}

// reportFault tells at once of a link that has a carrier and carries no service, or that carries them with no agent at its far end. Only its recovery waits for the bridge.
func (ps *ports) reportFault(p *port) {
	var kind segment.ConditionKind
	switch {
	case p.Live && p.link.Unattended():
		kind = segment.NoAgent
	case !p.Live || p.link.Carries():
	case p.link.Stance().NoRoom:
		kind = segment.NoRoom
	default:
		kind = segment.GateShut
	}
	if kind == p.fault.Kind || ps.faults == nil {
		return
	}
	change := newUpdate()
	if p.fault.Kind != 0 {
		change.Removed[p.fault.Entry().Key] = true
	}
	if p.fault.Kind = kind; kind != 0 {
		change.Set[p.fault.Entry().Key] = ""
	}
	ps.faults.publish(change)
}

// carry sends frames until ctx or the connection ends.
func (ps *ports) carry(ctx context.Context, conn *openflow.Conn) error {
	for {
		select {
		case f := <-ps.frames:
			_ = conn.Send(f.In, f.Data) // Done tells of a failure.
		case <-conn.Done():
			return conn.Close()
		case <-ctx.Done():
			return nil
		}
	}
}

// sendLast follows carry. The agent's last frames ask its neighbours to wait for it.
func (ps *ports) sendLast(conn *openflow.Conn) error {
	for len(ps.frames) > 0 {
		f := <-ps.frames
		_ = conn.Send(f.In, f.Data) // Sync tells of a failure.
	}
	return conn.Sync()
}

// eachLink alters them all.
func (ps *ports) eachLink(change func(name string, p *port)) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for name, p := range ps.named {
		ps.alter(p, func(*wire.Link) { change(name, p) })
	}
}

// restore takes up the notes in the flows that an earlier run left, the first time that it is called. A link whose note has gone
// with a restart of the bridge gets only its neighbour, for whom its gate can open with no quorum.
func (ps *ports) restore(flows []openflow.Flow) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.restored {
		return
	}
	ps.restored = true
	for name, p := range ps.named {
		ps.alter(p, func(l *wire.Link) { l.SetGate(agent.Gate{Neighbour: ps.kept[name]}) })
	}
	for _, f := range flows {
		n, _ := f.Match.Number(openflow.InPort)
		if p := ps.named[ps.names[openflow.PortNumber(n)]]; p != nil && f.Table == uint8(pipeline.Admit) && len(f.Actions) > 0 {
			note, _ := f.Actions[0].Noted()
			ps.alter(p, func(l *wire.Link) {
				if l.Restore(note, reporter.NewToken(rand.Reader)); !p.Live {
					l.Darken()
				}
			})
		}
	}
	wake.Signal(ps.databaseDue)
}

// Gates implements agent.TokenFencer.
func (ps *ports) Gates() (gates []agent.Gate) {
	ps.eachLink(func(name string, p *port) {
		if s := p.link.Stance(); s.Neighbour != "" {
			gates = append(gates, agent.Gate{Port: name, In: s.In, Out: s.Out, Neighbour: s.Neighbour})
		}
	})
	return gates
}

// AsksForEchoes implements agent.Echoer.
func (*ports) AsksForEchoes() {}

// Remember implements agent.Rememberer.
func (ps *ports) Remember(shut []agent.Gate) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.remembered = shut
}

// SetGates implements agent.TokenFencer.
func (ps *ports) SetGates(open []agent.Gate) {
	gates := map[string]agent.Gate{}
	ps.mu.Lock()
	for _, g := range slices.Concat(ps.remembered, open) {
		gates[g.Port] = g
	}
	ps.mu.Unlock()
	ps.eachLink(func(name string, p *port) {
		if p.link.SetGate(gates[name]); !p.Live {
			p.link.Darken()
		}
	})
}

// Send implements agent.Driver. Only links get frames.
func (ps *ports) Send(name string, payload []byte) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.named[name]; p != nil && p.link != nil {
		ps.put(p, p.link.Send(payload, p.Address)...)
	}
}

func (ps *ports) put(p *port, frames ...[]byte) {
	for _, data := range frames {
		if p.Live && len(ps.frames) < maxQueuedFrames { // The lock keeps other senders out.
			ps.frames <- openflow.Frame{In: p.Number, Data: data}
		}
	}
}

func (ps *ports) frameSeen(e openflow.Frame) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if leg, content, is := pipeline.ReadProbe(e.Data); is && ps.sink != nil {
		ps.sink.ProbeArrived(leg, content)
		return
	}
	name := ps.names[e.In]
	f, ok := frame.Unwrap(e.Data)
	if p := ps.named[name]; ok && p != nil && p.Live && ps.sink != nil {
		ps.alter(p, func(l *wire.Link) {
			switch news := l.Receive(f); {
			case news == wire.Echoed:
				ps.sink.Echoed(name)
			case news == wire.Rests:
				ps.sink.Resting(name)
			case len(f.Payload) > 0:
				ps.sink.Deliver(name, f.Payload)
			}
		})
	}
}

// laid takes the stances by which the bridge now forwards, and tells each neighbour at once of what concerns it.
func (ps *ports) laid(links map[string]wire.Stance, stall time.Duration) {
	ps.eachLink(func(name string, p *port) {
		if p.link.Laid(links[name]) {
			ps.put(p, p.link.Send(nil, p.Address)...)
		}
	})
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.sink != nil {
		ps.sink.SetStall(stall)
	}
}

// rest is for an agent that stops in order.
func (ps *ports) rest() { ps.eachLink(func(_ string, p *port) { p.link.Rest() }) }

// wantedBFD keeps a session on just the links that are open, where both ends will have one. Until it is known which those are, it is nil.
func (ps *ports) wantedBFD() layout.BFD {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if !ps.restored {
		return nil
	}
	wanted := layout.BFD{}
	for name, p := range ps.named {
		if p.link != nil && p.link.Stance().BFD {
			wanted[name] = wire.BFDSettings(ps.bfd)
		}
	}
	return wanted
}

// standInForBFD probes the links whose sessions are down, until ctx ends. It sleeps while there is none.
func (ps *ports) standInForBFD(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-ps.alarmDue:
		}
		ps.eachLink(func(_ string, p *port) {
			if p.link.Alarmed() {
				ps.put(p, p.link.Probe())
			}
		})
		elapsed.Pause(ctx, ps.bfd) // Requests are counted, so they must not come faster.
	}
}
