package bridge

import (
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// Past this bound frames are lost, and sent again by those who sent them.
const maxQueuedFrames = 4096

// ports is the adopted ports, as both the database and the bridge show them. Its lock holds up frames, so no work under it grows with the flows.
type ports struct {
	bfd time.Duration
	// faults gets the links' conditions. It is nil if the agent only reports.
	faults *report
	// frames are to be sent. In is the port to leave by.
	frames chan openflow.Frame
	// due wakes the worker, databaseDue the keeper of the layout, and alarmDue the stand-in for BFD.
	due                   chan<- struct{}
	databaseDue, alarmDue chan struct{}

	mu   sync.Mutex
	sink sink
	// layout is nil until the database has been read. It is replaced, never changed.
	layout *layout.Layout
	// shown is what the bridge has said, in this session.
	shown map[openflow.PortNumber]openflow.Port
	// named has the adopted ports, and names those that have a number.
	named map[string]*port
	names map[openflow.PortNumber]string
	// restored says that the links have taken up what an earlier run left, and kept has the neighbours that were in its file.
	restored bool
	kept     map[string]string
	// remembered has the neighbours of the gates that are shut.
	remembered []agent.Gate
	// cutInAlarm says that since the last look a link has stopped answering the echoes that stand in for its BFD.
	cutInAlarm bool
}

type port struct {
	// Port is zero while the bridge lacks it.
	openflow.Port
	// link is nil for a port in another role.
	link *wire.Link
	// fault is the link's condition, as last reported. Its kind is 0 for none.
	fault segment.Condition
}

func newPorts(bfd time.Duration, due chan<- struct{}, faults *report) *ports {
	return &ports{
		bfd: bfd, faults: faults, frames: make(chan openflow.Frame, maxQueuedFrames), due: due, databaseDue: make(chan struct{}, 1), alarmDue: make(chan struct{}, 1),
		shown: map[openflow.PortNumber]openflow.Port{}, named: map[string]*port{},
	}
}

func (ps *ports) tell(a sink) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.sink = a
}

// Ports implements agent.Driver. The agent hears of links alone: the state of a tenant's port is a condition.
func (ps *ports) Ports() (list []agent.Port) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for name, p := range ps.named {
		if p.link != nil {
			list = append(list, agent.Port{Name: name, Light: p.Live})
		}
	}
	return list
}

func (ps *ports) setLayout(l *layout.Layout) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.layout, ps.names = l, map[openflow.PortNumber]string{}
	for name, p := range ps.named {
		if adopted, stays := l.Ports[name]; !stays || (adopted.Role == layout.Link) != (p.link != nil) {
			ps.setState(name, openflow.Port{})
			delete(ps.named, name)
		}
	}
	for name, adopted := range l.Ports {
		if ps.named[name] == nil {
			if ps.named[name] = (&port{fault: segment.Condition{Port: name}}); adopted.Role == layout.Link {
				ps.named[name].link = wire.NewLink(ps.bfd != wire.NoBFD)
			}
		}
		if adopted.Number != 0 {
			ps.names[adopted.Number] = name
			ps.alter(ps.named[name], func(l *wire.Link) { l.SetPort(wire.PortMTU(adopted.MTU, adopted.Unsized), adopted.Resets) })
		}
		ps.settle(name)
	}
	wake.Signal(ps.due)
}

// saw takes an event of the connection that watches the ports, and reports what portChanged does.
func (ps *ports) saw(event openflow.Event) (lost bool) {
	switch e := event.(type) {
	case openflow.Frame:
		ps.frameSeen(e)
	case openflow.PortChange:
		return ps.portChanged(e)
	}
	return false
}

// portChanged reports whether an open link has just been lost to the bridge.
func (ps *ports) portChanged(e openflow.PortChange) (lost bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.shown[e.Number] = e.Port; e.Remove {
		delete(ps.shown, e.Number)
	}
	name, adopted := ps.names[e.Number]
	if !adopted {
		return false
	}
	p := ps.named[name]
	chosen, open := p.Chosen, p.link != nil && p.link.Stance().Open
	ps.settle(name)
	return open && chosen && !p.Chosen
}

// lose says that the bridge is away, so that no port is known to work.
func (ps *ports) lose() {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	clear(ps.shown)
	for name := range ps.named {
		ps.settle(name)
	}
}

// settle takes the bridge's word of a port's number only with its name, since the database lags. OpenFlow shows 15 bytes of that.
func (ps *ports) settle(name string) {
	const shownName = 15
	is := ps.shown[ps.layout.Ports[name].Number]
	if is.Name != name[:min(len(name), shownName)] {
		is = openflow.Port{}
	}
	ps.setState(name, is)
}

func (ps *ports) setState(name string, is openflow.Port) {
	p := ps.named[name]
	if is.Live = is.Live && !is.NoForward && !is.NoReceive; is == p.Port {
		return
	}
	light := func(lit bool) {
		if ps.sink != nil && p.link != nil {
			_ = ps.sink.SetPort(agent.Port{Name: name, Light: lit}, 0) // Its name was checked when it was adopted.
		}
	}
	stayedLit := p.Live && is.Live && p.Number == is.Number
	if p.Live && !stayedLit {
		light(false)
		p.Live = false
		ps.alter(p, (*wire.Link).Darken)
	}
	// This reports that the gate is shut before the light is, or the view would show an open link meanwhile.
	p.Port = is
	ps.alter(p, func(l *wire.Link) { l.SetChosen(is.Chosen) })
	if is.Live && !stayedLit {
		light(true)
	}
	wake.Signal(ps.due)
}

// sight is the ports at one moment.
type sight struct {
	*layout.Layout
	// present has those that the bridge has, and whether each is lit.
	present map[string]bool
	links   map[string]wire.Stance
	// neighbours has those of all links, present or not.
	neighbours map[string]string
	cutInAlarm bool
}

// unreadable reports whether a port's device has left the switch's namespace, as for a container's, or is deleted. Open vSwitch shows it as down.
func unreadable(p openflow.Port) bool { return p.Address == [6]byte{} && !p.NoForward && !p.NoReceive }

func (ps *ports) look() sight {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	s := sight{ps.layout, make(map[string]bool, len(ps.named)), map[string]wire.Stance{}, map[string]string{}, ps.cutInAlarm}
	ps.cutInAlarm = false
	for name, p := range ps.named {
		if p.link != nil {
			s.neighbours[name] = p.link.Stance().Neighbour
		}
		if p.Number == 0 {
			continue
		}
		if s.present[name] = p.Live || p.link == nil && ps.layout.Ports[name].Roams && unreadable(p.Port); p.link != nil {
			s.links[name] = p.link.Stance()
		}
	}
	return s
}
