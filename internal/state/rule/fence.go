package rule

import (
	"iter"
	"maps"
	"math"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// A label says that its packet has passed the firewall, so a switch with hosts takes labels only from
// its planned neighbours. Its driver keeps a fence, a flow that drops every service's label, and above
// that one gate for each such port, which lets labels by.
const (
	// TrapCookie marks the flow that hands link frames to the agent.
	TrapCookie = Cookie | 1<<32
	// FenceCookie marks the fence and its gates.
	FenceCookie = Cookie | 2<<32
	// StampCookie marks the flows that put a neighbour's token on the frames that are sent to it.
	StampCookie = Cookie | 3<<32
	// DoorCookie marks the flows by which a bridge finds a port's [Bar].
	DoorCookie = Cookie | 14<<32
	// ToAgent is the text of the trap's action. An agent that shows another would refuse any change that has a [Guard].
	ToAgent = "to_agent"
	// FencePriority is that of the fence, just below its gates and the trap.
	FencePriority = math.MaxUint16 - 2
	// StampTable has those flows.
	StampTable = 253
	// AnyLabel is the label in the match of a fence or a gate, and stands for every label of a service.
	// No packet bears it, as no service has so high a number.
	AnyLabel = math.MaxUint64
	// Admit is the text of a gate's one action.
	Admit = "admit"
	// WithToken is the text in the match of a gate that admits only its neighbour, whoever is on the cable.
	WithToken = "any service's label, with the link's token"
)

// TokenGate returns a port's gate as a driver reports it. The controllers never set one, but may remove one that only echoes keep open.
func TokenGate(port string) *pb.Flow {
	return &pb.Flow{
		Priority: FencePriority + 1, Cookie: FenceCookie,
		Match: &pb.Match{InPort: port, Label: AnyLabel, Other: WithToken}, Actions: []*pb.Action{other(Admit)},
	}
}

// Fence counts the flows that say where a switch takes labels. The zero value has none.
type Fence struct {
	// parts counts all under the fence's cookie, and walls those that drop every label.
	traps, parts, walls int
	// guardless counts the traps whose action is not ToAgent.
	guardless int
	gates     map[string]int
}

// Count adds a flow to the count, or with -1 takes it off. It reports whether that has raised the wall, or shut the flow's port.
func (f *Fence) Count(flow *pb.Flow, delta int) (shut bool) {
	switch flow.Cookie {
	case TrapCookie:
		if f.traps += delta; len(flow.Actions) != 1 || flow.Actions[0].GetOther() != ToAgent {
			f.guardless += delta
		}
	case FenceCookie:
		f.parts += delta
	}
	switch port := flow.Match.InPort; {
	case flow.Cookie != FenceCookie || flow.Match.Label != AnyLabel:
	case port == "" && len(flow.Actions) == 0:
		f.walls += delta
		return f.walls == 1
	case len(flow.Actions) == 1 && flow.Actions[0].GetOther() == Admit:
		if f.gates == nil {
			f.gates = map[string]int{}
		}
		if f.gates[port] += delta; f.gates[port] == 0 {
			delete(f.gates, port)
			return true
		}
	}
	return false
}

// Shuts reports whether labels are dropped at a port.
func (f *Fence) Shuts(port string) bool { return f.walls > 0 && f.gates[port] == 0 }

// Admits reports whether a port has a gate.
func (f *Fence) Admits(port string) bool { return f.gates[port] > 0 }

// Gates yields the ports that have one.
func (f *Fence) Gates() iter.Seq[string] { return maps.Keys(f.gates) }

// ReportsOnly tells a bridge whose agent installs nothing: any other puts up its fence first.
func (f *Fence) ReportsOnly() bool { return f.traps > 0 && f.parts == 0 }

// IsBridge tells a real bridge from a switch that only holds what it is given.
func (f *Fence) IsBridge() bool { return f.traps > 0 }

// TakesGuards reports whether the switch may be sent a [Guard].
func (f *Fence) TakesGuards() bool { return f.guardless == 0 }
