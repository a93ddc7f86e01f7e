package runfolder

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// Share is the switches of one process, and all that happens to them.
type Share struct {
	Number     int
	Place      Place
	RoundTrips wan.RoundTrips
	// Loss is as in Options.
	Loss float64
	// FalseDatagrams is this share's part of those in Options.
	FalseDatagrams int
	// BootAfter is how long its process waits before it boots the switches.
	BootAfter time.Duration
	// Neighbours are the other shares that its links lead to.
	Neighbours map[int]Place
	Switches   []Switch
	// Steps is in order of time.
	Steps []Step
	// OutPorts holds the names that flows refer to.
	OutPorts []string
}

// Switch is a switch as it is at time 0.
type Switch struct {
	// ID is its number in the plan.
	ID    uint32
	Name  string
	Ports []Port
	Flows []Flow
}

// Port is a port with a link, and where that leads.
type Port struct {
	Name string
	Cost uint32
	Far  End
}

// End is a port by its place: in a share, in its Switches, and in that one's Ports.
type End struct{ Share, Switch, Port int }

// Flow is a flow entry.
type Flow struct {
	Priority uint32
	// Prefix is as in a match.
	Prefix []byte
	// Out is a place in Share.OutPorts.
	Out int
}

// Deed is what a Step does.
type Deed uint8

// The deeds.
const (
	Darken     Deed = iota // Port loses its light
	Light                  // Port has light, and its link has Cost
	SetFlow                // Flow is added or replaced
	DeleteFlow             // Flow is removed
	PowerOff
	PowerOn // the switch boots with no flows
)

// Step is what one switch notices of an event. Switch and Port are places, as in End.
type Step struct {
	At           time.Duration
	Deed         Deed
	Switch, Port int
	Cost         uint32
	Flow         Flow
}

// dealer turns a workload into shares. It works out the physics once, so that a share needs to know
// nothing of the rest of the network.
type dealer struct {
	shares   []*Share
	outPorts []map[string]int
	// seats and ends are by the network's own numbers. A link from a switch to itself has no ends.
	seats []End
	ends  [][]End
	truth *workload.State
}

// deal fills the shares, given the switches that each is to have.
func deal(w *workload.Workload, shares []*Share, members [][]int) {
	n, index := w.Network, w.Network.Index()
	d := dealer{shares: shares, seats: make([]End, len(n.Switches)), ends: make([][]End, len(n.Links)), truth: workload.NewState(n)}
	for i, share := range shares {
		d.outPorts = append(d.outPorts, map[string]int{})
		for _, sw := range members[i] {
			d.seats[sw] = End{Share: i, Switch: len(share.Switches)}
			share.Switches = append(share.Switches, Switch{ID: uint32(sw), Name: n.Switches[sw].Name})
		}
	}
	for i, l := range n.Links {
		if l.A == l.B {
			continue
		}
		a, b := d.seats[index[l.A]], d.seats[index[l.B]]
		a.Port, b.Port = len(d.at(a).Ports), len(d.at(b).Ports)
		d.wire(a, Port{l.APort, l.Cost, b})
		d.wire(b, Port{l.BPort, l.Cost, a})
		d.ends[i] = []End{a, b}
	}
	for _, f := range w.Flows {
		seat := d.seats[index[f.Switch]]
		d.at(seat).Flows = append(d.at(seat).Flows, Flow{f.Priority, evidence.PrefixBytes(f.Prefix), d.outPort(seat, f.OutPort)})
	}
	for _, e := range w.Events {
		d.play(e, index[e.Switch])
	}
}

func (d *dealer) at(seat End) *Switch { return &d.shares[seat.Share].Switches[seat.Switch] }

func (d *dealer) wire(near End, port Port) {
	d.at(near).Ports = append(d.at(near).Ports, port)
	if far := port.Far.Share; far != near.Share {
		d.shares[near.Share].Neighbours[far] = d.shares[far].Place
	}
}

func (d *dealer) outPort(seat End, name string) int {
	share, known := d.shares[seat.Share], d.outPorts[seat.Share]
	if _, ok := known[name]; !ok {
		known[name], share.OutPorts = len(share.OutPorts), append(share.OutPorts, name)
	}
	return known[name]
}

func (d *dealer) play(e workload.Event, sw int) {
	seat := d.seats[sw]
	add := func(at End, step Step) {
		step.At, step.Switch, step.Port = e.At, at.Switch, at.Port
		d.shares[at.Share].Steps = append(d.shares[at.Share].Steps, step)
	}
	tellEnds := func(link int, deed Deed) {
		for _, end := range d.ends[link] {
			add(end, Step{Deed: deed, Cost: d.truth.Cost(link)})
		}
	}
	tellUpLinks := func(deed Deed) {
		for _, link := range d.truth.LinksOf(sw) {
			if d.truth.Up(link) {
				tellEnds(link, deed)
			}
		}
	}
	if e.Kind == workload.SwitchDown || e.Kind == workload.SwitchUp {
		add(seat, Step{Deed: PowerOff})
	}
	if e.Kind == workload.SwitchDown {
		tellUpLinks(Darken)
	}
	if d.truth.Apply(e) == 0 {
		return
	}
	link, _ := d.truth.LinkAt(e.Switch, e.Port)
	switch e.Kind {
	case workload.LinkDown:
		tellEnds(link, Darken)
	case workload.LinkUp, workload.LinkCost:
		tellEnds(link, Light)
	case workload.FlowAdd:
		add(seat, Step{Deed: SetFlow, Flow: Flow{e.Priority, evidence.PrefixBytes(e.Prefix), d.outPort(seat, e.Port)}})
	case workload.FlowDel:
		add(seat, Step{Deed: DeleteFlow, Flow: Flow{Priority: e.Priority, Prefix: evidence.PrefixBytes(e.Prefix)}})
	case workload.SwitchUp:
		tellUpLinks(Light)
		add(seat, Step{Deed: PowerOn})
	}
}
